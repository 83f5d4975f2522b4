//! The frames of both directions. On the wire, a frame is its length as a little-endian `u32`, and
//! then its postcard encoding. Any change of that encoding needs a new `ALPN_PROTOCOL` and `PREFACE`.

use std::io;

use serde::{Deserialize, Serialize, Serializer};

/// Selects the protocol under TLS.
pub const ALPN_PROTOCOL: &[u8] = b"recallstore/1";
/// Selects the protocol without TLS, and the server repeats it. No HTTP request has its first byte,
/// and an HTTP server refuses it at once, since it has an empty line and is longer than HTTP/2's.
pub const PREFACE: &[u8] = b"\xffrecallstore/1 framed protocol\r\n\r\n";

pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();
/// It has room for a forwarded request, whose head can be twice as long as a client's.
pub const MAX_FRAME_BYTES: usize = 66 << 10;
/// A longer request body waits for `ServerFrame::Continue`, so that its memory is reserved first.
pub const MAX_INLINE_BODY_BYTES: usize = 32 << 10;
/// A long body is sent in pieces of this size, between which other streams have their turn.
pub const CHUNK_BYTES: usize = 16 << 10;
/// The bytes of a response's body that the server may send before it gets `ClientFrame::Credit`.
pub const STREAM_WINDOW_BYTES: usize = 2 << 20;

/// Identifies a request and its response. The ids of a connection start above 0 and increase.
pub type StreamId = u64;

/// A frame for a stream that has ended is ignored, in both directions.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientFrame<'a> {
    Request {
        id: StreamId,
        method: &'a str,
        target: &'a str,
        /// The result of `Headers::as_encoded`.
        #[serde(serialize_with = "serialize_bytes")]
        headers: &'a [u8],
        #[serde(serialize_with = "serialize_bytes")]
        body: &'a [u8],
        /// If it is not 0, `body` is empty, and this many bytes follow `ServerFrame::Continue`.
        deferred_byte_count: usize,
    },
    Data {
        id: StreamId,
        #[serde(serialize_with = "serialize_bytes")]
        bytes: &'a [u8],
    },
    /// Allows `byte_count` further bytes of the response's body.
    Credit {
        id: StreamId,
        byte_count: usize,
    },
    /// Ends the stream. A write may still be committed.
    Cancel {
        id: StreamId,
    },
    Ping,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerFrame<'a> {
    /// It ends the stream if `body` has `total_byte_count` bytes.
    Response {
        id: StreamId,
        status: u16,
        #[serde(serialize_with = "serialize_bytes")]
        headers: &'a [u8],
        /// The length of the whole body, if it is known.
        total_byte_count: Option<usize>,
        #[serde(serialize_with = "serialize_bytes")]
        body: &'a [u8],
    },
    Data {
        id: StreamId,
        #[serde(serialize_with = "serialize_bytes")]
        bytes: &'a [u8],
        is_last: bool,
    },
    /// Asks for the deferred body of a request.
    Continue { id: StreamId },
    /// Ends the stream without executing its request.
    Refuse { id: StreamId },
    /// Ends the stream before the end of its response's body.
    Abort { id: StreamId },
    /// Answers a ping, or shows that a long body is still arriving.
    Pong,
    /// The server executes no request after `last_id`, and closes the connection once the other
    /// streams have ended.
    Close { last_id: StreamId, reason: &'a str },
}

/// serde would otherwise write a slice one byte at a time.
fn serialize_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub fn append_frame(output: &mut Vec<u8>, frame: &impl Serialize) {
    let start = output.len();
    output.extend_from_slice(&[0; LENGTH_BYTES]);
    postcard::to_io(frame, &mut *output).expect("a frame always serializes");
    let byte_count = (output.len() - start - LENGTH_BYTES) as u32;
    output[start..][..LENGTH_BYTES].copy_from_slice(&byte_count.to_le_bytes());
}

/// Decodes the bytes after a frame's length.
pub fn decode_frame<'a, F: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<F> {
    match postcard::take_from_bytes(bytes) {
        Ok((frame, [])) => Ok(frame),
        _ => Err(build_protocol_error(format!("a frame of {} bytes is malformed", bytes.len()))),
    }
}

pub(crate) fn build_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Released clients depend on these bytes.
    #[test]
    fn the_encoding_is_stable() {
        let mut output = Vec::new();
        let (method, target, headers, body) = ("GET", "/", &b"h"[..], &b"b"[..]);
        for frame in [
            ClientFrame::Request { id: 300, method, target, headers, body, deferred_byte_count: 0 },
            ClientFrame::Data { id: 1, bytes: body },
            ClientFrame::Credit { id: 1, byte_count: 2 },
            ClientFrame::Cancel { id: 1 },
            ClientFrame::Ping,
        ] {
            append_frame(&mut output, &frame);
        }
        let expected = b"\x0e\0\0\0\0\xac\x02\x03GET\x01/\x01h\x01b\0\x04\0\0\0\x01\x01\x01b\
            \x03\0\0\0\x02\x01\x02\x02\0\0\0\x03\x01\x01\0\0\0\x04";
        assert_eq!(std::mem::take(&mut output), expected);

        for frame in [
            ServerFrame::Response { id: 1, status: 200, headers, total_byte_count: Some(2), body },
            ServerFrame::Data { id: 1, bytes: body, is_last: true },
            ServerFrame::Continue { id: 1 },
            ServerFrame::Refuse { id: 1 },
            ServerFrame::Abort { id: 1 },
            ServerFrame::Pong,
            ServerFrame::Close { last_id: 1, reason: "r" },
        ] {
            append_frame(&mut output, &frame);
        }
        let expected = b"\x0a\0\0\0\0\x01\xc8\x01\x01h\x01\x02\x01b\x05\0\0\0\x01\x01\x01b\x01\
            \x02\0\0\0\x02\x01\x02\0\0\0\x03\x01\x02\0\0\0\x04\x01\x01\0\0\0\x05\
            \x04\0\0\0\x06\x01\x01r";
        assert_eq!(output, expected);
    }
}
