//! Length-prefixed messages on a byte stream.

use std::io;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

/// Smaller parts are coalesced into one write. Larger ones are not copied.
const COALESCING_BYTES: usize = 64 << 10;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct MessageWriter<W> {
    stream: W,
    /// The bytes that `stream` has not accepted yet.
    buffer: BytesMut,
    has_content: bool,
}

impl<W: AsyncWrite + Unpin> MessageWriter<W> {
    pub fn new(stream: W) -> Self {
        Self { stream, buffer: BytesMut::new(), has_content: false }
    }

    /// Buffers the concatenation of `head` and `payload` if it fits, and returns whether it did.
    pub fn try_buffer_message(&mut self, head: &[u8], payload: &[u8]) -> bool {
        let byte_count = head.len() + payload.len();
        let has_capacity = self.buffer.len() + byte_count <= COALESCING_BYTES;
        if has_capacity {
            self.buffer_head(byte_count as u32, head);
            self.buffer.put_slice(payload);
        }
        has_capacity
    }

    /// Appends the concatenation of `head` and `payload`. It may stay buffered until `flush`.
    pub async fn append_message(&mut self, head: &[u8], payload: &[u8]) -> io::Result<()> {
        if self.try_buffer_message(head, payload) {
            return Ok(());
        }
        self.buffer_head(
            u32::try_from(head.len() + payload.len()).map_err(io::Error::other)?,
            head,
        );
        self.stream.write_all_buf(&mut (&mut self.buffer).chain(payload)).await
    }

    /// If it is cancelled, the next call continues with the remaining bytes.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.buffer).await?;
        self.stream.flush().await
    }

    /// Returns whether a message that is not empty was appended since the last call.
    pub fn take_has_content(&mut self) -> bool {
        std::mem::take(&mut self.has_content)
    }

    fn buffer_head(&mut self, byte_count: u32, head: &[u8]) {
        self.has_content |= byte_count > 0;
        self.buffer.put_u32_le(byte_count);
        self.buffer.put_slice(head);
    }
}

/// Each message gets its own allocation, so that one that is kept does not retain others.
/// `report_progress` is called when a part of the message arrives, at most once per interval.
/// It fails with `TimedOut` if no byte arrives for `idle_timeout`.
pub(super) async fn read_message(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
    idle_timeout: Duration,
    mut report_progress: impl FnMut(),
) -> io::Result<Bytes> {
    let byte_count = timeout(idle_timeout, reader.read_u32_le()).await?? as usize;
    if byte_count > max_bytes {
        let message = format!("message has {byte_count} bytes, but the limit is {max_bytes}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let mut buffer = Vec::with_capacity(byte_count).limit(byte_count);
    let mut reported_at = Instant::now();
    while buffer.has_remaining_mut() {
        if reported_at.elapsed() >= PROGRESS_INTERVAL {
            reported_at = Instant::now();
            report_progress();
        }
        if timeout(idle_timeout, reader.read_buf(&mut buffer)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(buffer.into_inner().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn messages_round_trip_and_oversized_or_truncated_ones_fail() {
        let (mut stream, payload) = (Vec::new(), vec![7; 3 * COALESCING_BYTES]);
        let mut writer = MessageWriter::new(&mut stream);
        writer.append_message(b"ab", b"c").await.unwrap();
        writer.append_message(b"", &payload).await.unwrap();
        writer.flush().await.unwrap();

        let mut reader = &stream[..];
        assert_eq!(read_message(&mut reader, 3, Duration::MAX, || {}).await.unwrap(), "abc");
        assert_eq!(
            read_message(&mut reader, payload.len(), Duration::MAX, || {}).await.unwrap(),
            payload
        );
        assert!(read_message(&mut &stream[..], 2, Duration::MAX, || {}).await.is_err());
        assert!(read_message(&mut &stream[..6], 3, Duration::MAX, || {}).await.is_err());
    }

    #[tokio::test]
    async fn a_long_message_reports_progress_before_it_ends() {
        let (mut sender, mut receiver) = tokio::io::duplex(COALESCING_BYTES);
        let send = async {
            sender.write_u32_le(3).await?;
            for _ in 0..3 {
                tokio::time::sleep(2 * PROGRESS_INTERVAL).await;
                sender.write_u8(0).await?;
            }
            Ok(())
        };
        let mut has_reported = false;
        tokio::try_join!(
            send,
            read_message(&mut receiver, 3, Duration::MAX, || has_reported = true)
        )
        .unwrap();
        assert!(has_reported);
    }
}
