//! The state that a connection shares with the tasks of its requests: the open streams, and the
//! frames that wait for the socket.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures_util::future::AbortHandle;
use parking_lot::Mutex;
use recallstore_api::message::ResponseHead;
use recallstore_framed::{
    CHUNK_BYTES, FrameWriter, STREAM_WINDOW_BYTES, ServerFrame, StreamId, append_frame,
};

use crate::http::response_body::ResponseBody;

/// The first frame of a response is queued only while fewer bytes are. Until then its request keeps
/// its permits, so the responses that a client does not read stay counted.
pub(super) const MAX_QUEUED_BYTES: usize = 24 << 10;
/// The same for further frames. Long responses thus never fill the queue, and short ones pass them.
const MAX_QUEUED_BYTES_FOR_DATA: usize = (MAX_QUEUED_BYTES - CHUNK_BYTES) / 2;

pub(super) type SharedStreams = Arc<Mutex<Streams>>;

#[derive(Default)]
pub(super) struct Streams {
    open: foldhash::HashMap<StreamId, Stream>,
    queued_frames: Vec<u8>,
    /// The streams that wait until `queued_frames` is shorter.
    blocked_ids: Vec<StreamId>,
    /// Absent while the connection is being polled, because it then writes the frames anyway.
    pub connection_waker: Option<Waker>,
    pub shutdown: Option<Shutdown>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shutdown {
    /// The connection answers its open streams first.
    Graceful,
    /// The connection only writes what its socket takes at once.
    Immediate,
}

/// Dropping it cancels its request.
#[derive(Default)]
struct Stream {
    /// Absent while the connection polls the request itself.
    task: Option<AbortHandle>,
    /// Set while the request waits for its body, for credit or for the queue.
    waker: Option<Waker>,
    is_blocked: bool,
    credit_bytes: usize,
    /// The bytes of the body that the client was asked for, and has not sent yet.
    requested_bytes: usize,
    /// The bytes of the body that the request has not taken. Absent unless it is reading them.
    received: Option<Vec<u8>>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.task.as_ref().inspect(|task| task.abort());
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

impl Streams {
    pub fn count_streams(&self) -> usize {
        self.open.len()
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.queued_frames.len()
    }

    /// Returns the number of the other open streams.
    pub fn open_stream(&mut self, id: StreamId) -> usize {
        self.open.entry(id).or_default().credit_bytes = STREAM_WINDOW_BYTES;
        self.open.len() - 1
    }

    pub fn set_task(&mut self, id: StreamId, task: AbortHandle) {
        self.open.entry(id).and_modify(|stream| stream.task = Some(task));
    }

    pub fn cancel_stream(&mut self, id: StreamId) {
        self.open.remove(&id);
    }

    pub fn cancel_all_streams(&mut self) {
        self.open.clear();
    }

    pub fn request_shutdown(&mut self, shutdown: Shutdown) {
        self.shutdown = Some(shutdown);
        wake_task(&mut self.connection_waker);
    }

    pub fn add_credit(&mut self, id: StreamId, byte_count: usize) {
        let Some(stream) = self.open.get_mut(&id) else { return };
        stream.credit_bytes = stream.credit_bytes.saturating_add(byte_count);
        wake_task(&mut stream.waker);
    }

    /// Returns false if the stream has not asked for that many bytes of its body.
    pub fn receive_data(&mut self, id: StreamId, bytes: &[u8]) -> bool {
        let Some(stream) = self.open.get_mut(&id) else { return true };
        let Some(remaining) = stream.requested_bytes.checked_sub(bytes.len()) else { return false };
        stream.requested_bytes = remaining;
        if let Some(received) = &mut stream.received {
            received.extend_from_slice(bytes);
        }
        wake_task(&mut stream.waker);
        true
    }

    pub fn queue_frame(&mut self, frame: &ServerFrame<'_>) {
        append_frame(&mut self.queued_frames, frame);
        wake_task(&mut self.connection_waker);
    }

    /// Passes the queued frames to `writer`, which must be idle. Returns false if there are none.
    pub fn start_batch(&mut self, writer: &mut FrameWriter) -> bool {
        if self.queued_frames.is_empty() {
            return false;
        }
        writer.start_batch(&mut self.queued_frames);
        for id in self.blocked_ids.drain(..) {
            if let Some(stream) = self.open.get_mut(&id) {
                stream.is_blocked = false;
                wake_task(&mut stream.waker);
            }
        }
        true
    }

    /// Queues `frame` of a response, once the queue has room and the stream has credit for it.
    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        id: StreamId,
        frame: &ServerFrame<'_>,
    ) -> Poll<()> {
        let (body_bytes, max_queued_bytes, is_last) = match *frame {
            ServerFrame::Response { body, total_byte_count, .. } => {
                (body.len(), MAX_QUEUED_BYTES, total_byte_count == Some(body.len()))
            }
            ServerFrame::Data { bytes, is_last, .. } => {
                (bytes.len(), MAX_QUEUED_BYTES_FOR_DATA, is_last)
            }
            _ => (0, usize::MAX, true),
        };
        // The task of a cancelled stream is about to be dropped.
        let Some(stream) = self.open.get_mut(&id) else { return Poll::Pending };
        let has_room = self.queued_frames.len() < max_queued_bytes;
        if !has_room && !std::mem::replace(&mut stream.is_blocked, true) {
            self.blocked_ids.push(id);
        }
        if !has_room || stream.credit_bytes < body_bytes {
            stream.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        stream.credit_bytes -= body_bytes;
        if is_last {
            stream.task = None;
            self.open.remove(&id);
        }
        self.queue_frame(frame);
        Poll::Ready(())
    }
}

/// A request's access to its stream.
#[derive(Clone)]
pub(super) struct StreamHandle {
    pub streams: SharedStreams,
    pub id: StreamId,
}

impl StreamHandle {
    /// Returns once the whole response is queued, which ends the stream.
    pub async fn send_response(&self, head: ResponseHead, mut body: ResponseBody) {
        let (id, total_byte_count) = (self.id, body.count_remaining_bytes());
        let (status, headers) = (head.status.as_u16(), head.headers.as_encoded());
        // The first bytes of a body of known length are ready, and share the frame of the head.
        let mut has_sent_head = total_byte_count.is_none_or(|byte_count| byte_count == 0);
        if has_sent_head {
            let frame = ServerFrame::Response { id, status, headers, total_byte_count, body: &[] };
            self.send_frame(&frame).await;
        }
        let mut remaining_bytes = total_byte_count;
        while remaining_bytes != Some(0) {
            let chunk = match poll_fn(|context| body.poll_chunk(context)).await {
                Some(Ok(chunk)) => chunk,
                Some(Err(_)) => return self.send_frame(&ServerFrame::Abort { id }).await,
                None => {
                    return self
                        .send_frame(&ServerFrame::Data { id, bytes: &[], is_last: true })
                        .await;
                }
            };
            for bytes in chunk.as_slice().chunks(CHUNK_BYTES) {
                remaining_bytes = remaining_bytes.map(|byte_count| byte_count - bytes.len());
                let frame = if std::mem::replace(&mut has_sent_head, true) {
                    ServerFrame::Data { id, bytes, is_last: remaining_bytes == Some(0) }
                } else {
                    ServerFrame::Response { id, status, headers, total_byte_count, body: bytes }
                };
                self.send_frame(&frame).await;
            }
        }
    }

    async fn send_frame(&self, frame: &ServerFrame<'_>) {
        poll_fn(|context| self.streams.lock().poll_send(context, self.id, frame)).await;
    }
}

/// A body that the client sends only after the first read, when its memory is reserved.
pub(in crate::http) struct DeferredUpload {
    stream: StreamHandle,
    remaining_bytes: usize,
}

impl DeferredUpload {
    pub(super) fn new(stream: StreamHandle, byte_count: usize) -> Self {
        Self { stream, remaining_bytes: byte_count }
    }

    pub fn remaining_bytes(&self) -> usize {
        self.remaining_bytes
    }

    pub fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        let (mut streams, id) = (self.stream.streams.lock(), self.stream.id);
        let Some(stream) = streams.open.get_mut(&id) else { return Poll::Pending };
        if let Some(received) = stream.received.as_mut().filter(|bytes| !bytes.is_empty()) {
            self.remaining_bytes -= received.len();
            return Poll::Ready(std::mem::take(received).into());
        }
        stream.waker = Some(context.waker().clone());
        if stream.received.is_none() {
            (stream.received, stream.requested_bytes) = (Some(Vec::new()), self.remaining_bytes);
            streams.queue_frame(&ServerFrame::Continue { id });
        }
        Poll::Pending
    }
}

impl Drop for DeferredUpload {
    /// The rest of a refused request's body has no reservation, so it is discarded on arrival.
    fn drop(&mut self) {
        if let Some(stream) = self.stream.streams.lock().open.get_mut(&self.stream.id) {
            stream.received = None;
        }
    }
}
