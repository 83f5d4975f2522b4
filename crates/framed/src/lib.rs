//! The framed protocol carries the requests of the HTTP API with less work than HTTP/2
//! (journal/framed-protocol.md). The Rust client and forwarding replicas send their requests with
//! [`Connection`]. The side that answers is in the server.

mod connection;
mod driver;
mod frame;
mod socket;

pub use connection::{Connection, ResponseBody, SendError};
pub use frame::{
    ALPN_PROTOCOL, CHUNK_BYTES, ClientFrame, MAX_FRAME_BYTES, MAX_INLINE_BODY_BYTES, PREFACE,
    STREAM_WINDOW_BYTES, ServerFrame, StreamId, append_frame, decode_frame,
};
pub use socket::{FrameReader, FrameWriter};
