//! The framed protocol carries the requests of the HTTP API with less work than HTTP/2
//! (journal/framed-protocol.md). The Rust client and forwarding replicas send their requests with
//! [`Connection`]. The side that answers is in the server.
//!
//! A client selects the protocol by the ALPN name `recallstore/1`, or by a preface without TLS.
//!
//! - A request body over 32 KiB is sent only when the replica has reserved its memory and asks for
//!   it.
//! - Long bodies are sent in chunks, which short messages overtake. A response stays at most 2 MiB
//!   ahead of its reader.
//! - A replica that refuses a stream or closes a connection says which requests it has not
//!   executed, so a client can send those elsewhere.
//! - The results of a search of one assistant have a binary form (`crates/api/src/binary.rs`). All
//!   other bodies are JSON.
//! - A malformed frame closes its connection.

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
