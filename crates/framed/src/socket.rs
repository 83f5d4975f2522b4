//! The buffers between a socket and its frames.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frame::{LENGTH_BYTES, MAX_FRAME_BYTES, build_protocol_error};

const INITIAL_READ_BYTES: usize = 16 << 10;
/// A write buffer returns to this size after a batch that fits in it. Otherwise each of a thousand
/// mostly idle connections would keep two buffers of its largest response.
const IDLE_WRITE_BYTES: usize = 8 << 10;

/// Its buffer grows only for a frame that does not fit.
#[derive(Default)]
pub struct FrameReader {
    buffer: Vec<u8>,
    /// The range of `buffer` that has been read and not yet taken.
    start: usize,
    end: usize,
}

impl FrameReader {
    /// Reads once, and fails at the end of `stream`. Call it only after `take_frame` returned `None`.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Poll<io::Result<()>> {
        if self.start == 0 && self.end == self.buffer.len() {
            let byte_count =
                (2 * self.end).clamp(INITIAL_READ_BYTES, LENGTH_BYTES + MAX_FRAME_BYTES);
            self.buffer.reserve_exact(byte_count - self.end);
            self.buffer.resize(byte_count, 0);
        }
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        let mut unfilled = ReadBuf::new(&mut self.buffer[self.end..]);
        ready!(Pin::new(stream).poll_read(context, &mut unfilled))?;
        if unfilled.filled().is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        self.end += unfilled.filled().len();
        Poll::Ready(Ok(()))
    }

    /// Returns the next frame without its length, or `None` if it has not arrived completely.
    pub fn take_frame(&mut self) -> io::Result<Option<&[u8]>> {
        let Some((length, rest)) = self.buffer[self.start..self.end].split_first_chunk() else {
            return Ok(None);
        };
        let byte_count = u32::from_le_bytes(*length) as usize;
        if byte_count > MAX_FRAME_BYTES {
            return Err(build_protocol_error(format!(
                "a frame has {byte_count} bytes, but the limit is {MAX_FRAME_BYTES}"
            )));
        }
        let frame = rest.get(..byte_count);
        self.start += frame.map_or(0, |_| LENGTH_BYTES + byte_count);
        Ok(frame)
    }
}

/// Holds the batch of frames that is being written, while the next batch is collected elsewhere.
#[derive(Default)]
pub struct FrameWriter {
    batch: Vec<u8>,
    written_bytes: usize,
}

impl FrameWriter {
    /// Takes the content of `frames`, and leaves the previous batch's allocation there. Call it only
    /// after `poll_flush` has succeeded.
    pub fn start_batch(&mut self, frames: &mut Vec<u8>) {
        debug_assert!(self.batch.is_empty());
        std::mem::swap(&mut self.batch, frames);
    }

    pub fn poll_flush(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<io::Result<()>> {
        if self.batch.is_empty() {
            return Poll::Ready(Ok(()));
        }
        while let unwritten @ [_, ..] = &self.batch[self.written_bytes..] {
            match ready!(Pin::new(&mut *stream).poll_write(context, unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => self.written_bytes += byte_count,
            }
        }
        ready!(Pin::new(stream).poll_flush(context))?;
        let is_small = self.batch.len() <= IDLE_WRITE_BYTES;
        self.batch.clear();
        self.batch.shrink_to(if is_small { IDLE_WRITE_BYTES } else { MAX_FRAME_BYTES });
        self.written_bytes = 0;
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn a_small_batch_frees_the_buffer_of_a_large_one() {
        let (mut writer, mut frames) = (FrameWriter::default(), Vec::new());
        for byte_count in [30_000, 30_000, 100, 100] {
            frames.resize(byte_count, 0);
            writer.start_batch(&mut frames);
            let context = &mut Context::from_waker(Waker::noop());
            assert!(writer.poll_flush(context, &mut tokio::io::sink()).is_ready());
        }
        assert_eq!([writer.batch.capacity(), frames.capacity()], [IDLE_WRITE_BYTES; 2]);
    }

    #[test]
    fn frames_are_the_same_however_the_reads_divide_them() {
        let frames = [0, 1, INITIAL_READ_BYTES - 13, MAX_FRAME_BYTES, 7, MAX_FRAME_BYTES]
            .map(|byte_count| Vec::from_iter((0..byte_count).map(|index| index as u8)));
        let encode_frame =
            |frame: &Vec<u8>| [&(frame.len() as u32).to_le_bytes(), &frame[..]].concat();
        let input = frames.iter().flat_map(encode_frame).collect::<Vec<_>>();
        for read_bytes in [1, 3, 4096, INITIAL_READ_BYTES, input.len()] {
            let (mut reader, mut received) = (FrameReader::default(), Vec::new());
            for mut piece in input.chunks(read_bytes) {
                while !piece.is_empty() {
                    let poll =
                        reader.poll_read(&mut Context::from_waker(Waker::noop()), &mut piece);
                    assert!(matches!(poll, Poll::Ready(Ok(()))));
                    while let Some(frame) = reader.take_frame().unwrap() {
                        received.push(frame.to_vec());
                    }
                }
            }
            assert_eq!(received, frames);
        }
    }
}
