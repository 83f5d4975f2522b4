//! Sends all that an HTTP/2 connection writes in one poll with one system call.
//!
//! h2 flushes after every DATA frame of more than a few hundred bytes. On a connection that many
//! requests share, each would therefore cost a TLS record, a system call and a wake-up of the
//! receiver (journal/forwarding.md).

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

const BUFFER_BYTES: usize = 64 << 10;

/// A buffered stream that ignores flushes, because `run_with_batched_writes` makes them.
pub(crate) struct BatchingStream<S>(Arc<Mutex<BufWriter<S>>>);

/// Runs the future of `use_stream`, and flushes `stream` whenever that future waits.
pub(crate) async fn run_with_batched_writes<S: AsyncWrite + Unpin, F: Future>(
    stream: S,
    use_stream: impl FnOnce(BatchingStream<S>) -> F,
) -> F::Output {
    let writer = Arc::new(Mutex::new(BufWriter::with_capacity(BUFFER_BYTES, stream)));
    let mut future = pin!(use_stream(BatchingStream(writer.clone())));
    poll_fn(|context| {
        let result = future.as_mut().poll(context);
        // A full socket wakes this task later, and a broken one also fails the future's next read.
        _ = Pin::new(&mut *writer.lock()).poll_flush(context);
        result
    })
    .await
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for BatchingStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BatchingStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
