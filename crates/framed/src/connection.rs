//! The handle with which concurrent requests share one connection.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::{fmt, io};

use bytes::Bytes;
use http::StatusCode;
use parking_lot::MutexGuard;
use recallstore_api::headers::Headers;
use recallstore_api::message::{Request, ResponseHead};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::driver::{Driver, SharedState, State, Stream};
use crate::frame::{
    ClientFrame, MAX_FRAME_BYTES, MAX_INLINE_BODY_BYTES, STREAM_WINDOW_BYTES, StreamId,
};

/// Covers the kind and the integers of a request's frame.
const REQUEST_OVERHEAD_BYTES: usize = 64;
/// A reader returns credit once it has taken this many bytes.
const CREDIT_BATCH_BYTES: usize = STREAM_WINDOW_BYTES / 8;

/// Why a stream ended without its whole response.
#[derive(Clone, Debug)]
pub struct SendError {
    /// False only if the server cannot have executed the request.
    pub was_sent: bool,
    pub(crate) cause: Arc<io::Error>,
}

impl fmt::Display for SendError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cause.fmt(formatter)
    }
}

impl std::error::Error for SendError {}

/// The connection closes once all clones and all their responses are dropped.
#[derive(Clone)]
pub struct Connection(Arc<Handle>);

struct Handle(SharedState);

impl Drop for Handle {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.is_unreferenced = true;
        state.wake_driver();
    }
}

impl Connection {
    /// The server must already have selected the protocol. The returned future performs the I/O of
    /// `stream`, and dropping it fails all requests.
    pub fn new(stream: impl AsyncRead + AsyncWrite + Unpin) -> (Self, impl Future<Output = ()>) {
        let state = SharedState::default();
        let mut driver = Driver::new(stream, state.clone());
        (Self(Arc::new(Handle(state))), poll_fn(move |context| driver.poll_connection(context)))
    }

    /// Whether the connection takes further requests.
    pub fn is_open(&self) -> bool {
        self.lock_state().close_cause.is_none()
    }

    /// Sends `request` and waits for the head of its response. Dropping the future or the body
    /// cancels the request.
    pub async fn send_request(
        self,
        request: &Request,
    ) -> Result<(ResponseHead, ResponseBody), SendError> {
        let mut body = ResponseBody {
            connection: self,
            open_id: None,
            first_chunk: Bytes::new(),
            total_byte_count: Some(0),
            uncredited_bytes: 0,
        };
        body.open_id = body.connection.start_stream(request)?;
        if body.open_id.is_none() {
            // This is the server's answer to a shorter head that is still too long.
            let status = StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE;
            return Ok((ResponseHead { status, headers: Headers::default() }, body));
        }
        let take_head = |stream: &mut Stream| stream.response.take();
        let response = body.wait_for_stream(take_head).await?.expect("a head precedes the end");
        body.uncredited_bytes = response.first_chunk.len();
        (body.first_chunk, body.total_byte_count) =
            (response.first_chunk, response.total_byte_count);
        Ok((response.head, body))
    }

    /// Returns true at the server's next frame of any kind, because the pong can queue behind a long
    /// body. Returns false if the connection has ended. Only one ping may wait at a time.
    pub async fn send_ping(&self) -> bool {
        let previous_count = {
            let mut state = self.lock_state();
            state.queue_frame(&ClientFrame::Ping);
            state.received_frame_count
        };
        poll_fn(|context| {
            let mut state = self.lock_state();
            let has_answered = state.received_frame_count > previous_count;
            if has_answered || state.has_ended {
                return Poll::Ready(has_answered);
            }
            state.ping_waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock()
    }

    /// Returns `None` if the head of `request` does not fit in a frame.
    fn start_stream(&self, request: &Request) -> Result<Option<StreamId>, SendError> {
        let Request { head, body } = request;
        let (method, target, headers) =
            (head.method.as_str(), &*head.target, head.headers.as_encoded());
        let head_bytes = REQUEST_OVERHEAD_BYTES + method.len() + target.len() + headers.len();
        let Some(spare_bytes) = MAX_FRAME_BYTES.checked_sub(head_bytes) else { return Ok(None) };
        let is_inline = body.len() <= spare_bytes.min(MAX_INLINE_BODY_BYTES);
        let (body, deferred_body) =
            if is_inline { (&body[..], Bytes::new()) } else { (&[][..], body.clone()) };
        let deferred_byte_count = deferred_body.len();

        let mut state = self.lock_state();
        if let Some(cause) = state.close_cause.clone() {
            return Err(SendError { was_sent: false, cause });
        }
        state.last_id += 1;
        let id = state.last_id;
        state.streams.insert(id, Stream { deferred_body, ..Stream::default() });
        let frame = ClientFrame::Request { id, method, target, headers, body, deferred_byte_count };
        state.queue_frame(&frame);
        Ok(Some(id))
    }
}

/// The unread part of a response.
pub struct ResponseBody {
    connection: Connection,
    /// `None` once all that the stream has received has been taken from the connection.
    open_id: Option<StreamId>,
    first_chunk: Bytes,
    total_byte_count: Option<usize>,
    uncredited_bytes: usize,
}

impl ResponseBody {
    /// The length of the whole body, unless the server produces it while it is being read.
    pub fn total_byte_count(&self) -> Option<usize> {
        self.total_byte_count
    }

    /// Returns the next bytes, or `None` at the end of the body.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, SendError> {
        if !self.first_chunk.is_empty() {
            return Ok(Some(std::mem::take(&mut self.first_chunk)));
        }
        let Some(id) = self.open_id else { return Ok(None) };
        if self.uncredited_bytes >= CREDIT_BATCH_BYTES {
            let byte_count = std::mem::take(&mut self.uncredited_bytes);
            self.connection.lock_state().queue_frame(&ClientFrame::Credit { id, byte_count });
        }
        let chunk = self.wait_for_stream(|stream| stream.chunks.pop_front()).await?;
        self.uncredited_bytes += chunk.as_ref().map_or(0, Bytes::len);
        Ok(chunk)
    }

    /// A body that arrives as one chunk, as most do, is not copied.
    pub async fn read_to_end(&mut self) -> Result<Bytes, SendError> {
        let first_chunk = self.read_chunk().await?.unwrap_or_default();
        let Some(second_chunk) = self.read_chunk().await? else { return Ok(first_chunk) };
        let mut joined =
            Vec::with_capacity(self.total_byte_count.unwrap_or(0).min(STREAM_WINDOW_BYTES));
        joined.extend_from_slice(&first_chunk);
        joined.extend_from_slice(&second_chunk);
        while let Some(chunk) = self.read_chunk().await? {
            joined.extend_from_slice(&chunk);
        }
        Ok(joined.into())
    }

    /// Waits until `take` returns a value, or returns `None` if the stream has ended without one.
    async fn wait_for_stream<T>(
        &mut self,
        take: impl Fn(&mut Stream) -> Option<T>,
    ) -> Result<Option<T>, SendError> {
        poll_fn(|context| {
            let Some(id) = self.open_id else { return Poll::Ready(Ok(None)) };
            let mut state = self.connection.lock_state();
            let stream = state.streams.get_mut(&id).expect("only its reader removes a stream");
            let value = take(stream);
            match &stream.end {
                Some(Ok(())) if stream.chunks.is_empty() => {
                    state.streams.remove(&id);
                    self.open_id = None;
                }
                _ if value.is_some() => {}
                Some(Err(error)) => return Poll::Ready(Err(error.clone())),
                _ => {
                    stream.waker = Some(context.waker().clone());
                    return Poll::Pending;
                }
            }
            Poll::Ready(Ok(value))
        })
        .await
    }
}

impl Drop for ResponseBody {
    fn drop(&mut self) {
        let Some(id) = self.open_id else { return };
        let mut state = self.connection.lock_state();
        if state.streams.remove(&id).is_some_and(|stream| stream.end.is_none()) {
            state.queue_frame(&ClientFrame::Cancel { id });
        }
    }
}
