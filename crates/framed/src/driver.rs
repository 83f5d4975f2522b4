//! Writes the queued frames of a connection, and passes the received ones to their streams.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http::StatusCode;
use parking_lot::Mutex;
use recallstore_api::headers::Headers;
use recallstore_api::message::ResponseHead;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::SendError;
use crate::frame::{
    CHUNK_BYTES, ClientFrame, ServerFrame, StreamId, append_frame, build_protocol_error,
    decode_frame,
};
use crate::socket::{FrameReader, FrameWriter};

pub(crate) type SharedState = Arc<Mutex<State>>;

#[derive(Default)]
pub(crate) struct State {
    pub streams: foldhash::HashMap<StreamId, Stream>,
    pub last_id: StreamId,
    /// Why the connection takes no further request.
    pub close_cause: Option<Arc<io::Error>>,
    pub has_ended: bool,
    pub is_unreferenced: bool,
    pub received_frame_count: u64,
    pub ping_waker: Option<Waker>,
    queued_frames: Vec<u8>,
    /// No byte of a later request has been passed to the socket.
    last_written_id: StreamId,
    /// The streams whose deferred bodies the server has asked for. They take turns.
    uploads: VecDeque<StreamId>,
    driver_waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct Stream {
    /// The part of the request's body that has not been queued.
    pub deferred_body: Bytes,
    /// Present from its arrival until the reader takes it.
    pub response: Option<ReceivedResponse>,
    pub has_received_head: bool,
    pub chunks: VecDeque<Bytes>,
    pub end: Option<Result<(), SendError>>,
    pub waker: Option<Waker>,
}

pub(crate) struct ReceivedResponse {
    pub head: ResponseHead,
    pub total_byte_count: Option<usize>,
    pub first_chunk: Bytes,
}

impl Stream {
    fn fail(&mut self, was_sent: bool, cause: &Arc<io::Error>) {
        let was_sent = was_sent || self.has_received_head;
        self.end.get_or_insert_with(|| Err(SendError { was_sent, cause: cause.clone() }));
        wake_task(&mut self.waker);
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

impl State {
    pub fn queue_frame(&mut self, frame: &ClientFrame<'_>) {
        append_frame(&mut self.queued_frames, frame);
        self.wake_driver();
    }

    pub fn wake_driver(&mut self) {
        wake_task(&mut self.driver_waker);
    }

    fn find_open_stream(&mut self, id: StreamId) -> Option<&mut Stream> {
        self.streams.get_mut(&id).filter(|stream| stream.end.is_none())
    }

    fn handle_frame(&mut self, frame: ServerFrame<'_>) -> io::Result<()> {
        self.received_frame_count += 1;
        wake_task(&mut self.ping_waker);
        let build_error = |id| build_protocol_error(format!("response {id} is malformed"));
        match frame {
            ServerFrame::Response { id, status, headers, total_byte_count, body } => {
                let Some(stream) = self.find_open_stream(id) else { return Ok(()) };
                let (Ok(status), Some(headers), false) = (
                    StatusCode::from_u16(status),
                    Headers::decode(headers),
                    stream.has_received_head,
                ) else {
                    return Err(build_error(id));
                };
                let (head, first_chunk) =
                    (ResponseHead { status, headers }, Bytes::copy_from_slice(body));
                stream.response = Some(ReceivedResponse { head, total_byte_count, first_chunk });
                stream.has_received_head = true;
                stream.end = (total_byte_count == Some(body.len())).then_some(Ok(()));
                wake_task(&mut stream.waker);
            }
            ServerFrame::Data { id, bytes, is_last } => {
                let Some(stream) = self.find_open_stream(id) else { return Ok(()) };
                if !stream.has_received_head {
                    return Err(build_error(id));
                }
                stream.chunks.extend((!bytes.is_empty()).then(|| Bytes::copy_from_slice(bytes)));
                stream.end = is_last.then_some(Ok(()));
                wake_task(&mut stream.waker);
            }
            ServerFrame::Continue { id } => self.uploads.push_back(id),
            ServerFrame::Refuse { id } => {
                self.fail_stream(id, false, "the server has too many concurrent requests");
            }
            ServerFrame::Abort { id } => {
                self.fail_stream(id, true, "the server has aborted the response");
            }
            ServerFrame::Pong => {}
            ServerFrame::Close { last_id, reason } => {
                let message = format!("the server is closing the connection: {reason:?}");
                let cause = self.close_cause.insert(io::Error::other(message).into());
                let unexecuted = self.streams.iter_mut().filter(|(id, _)| **id > last_id);
                unexecuted.for_each(|(_, stream)| stream.fail(false, cause));
            }
        }
        Ok(())
    }

    fn fail_stream(&mut self, id: StreamId, was_sent: bool, message: &'static str) {
        if let Some(stream) = self.find_open_stream(id) {
            stream.fail(was_sent, &io::Error::other(message).into());
        }
    }

    /// Queues one chunk of one deferred body, so that a request waits for at most that much.
    fn queue_upload_chunk(&mut self) {
        while let Some(id) = self.uploads.pop_front() {
            let Some(Stream { deferred_body, .. }) = self.find_open_stream(id) else { continue };
            let bytes = &deferred_body.split_to(deferred_body.len().min(2 * CHUNK_BYTES));
            if !deferred_body.is_empty() {
                self.uploads.push_back(id);
            }
            return append_frame(&mut self.queued_frames, &ClientFrame::Data { id, bytes });
        }
    }

    fn end_connection(&mut self, error: io::Error) {
        let cause = self.close_cause.get_or_insert_with(|| error.into());
        for (id, stream) in &mut self.streams {
            stream.fail(*id <= self.last_written_id, cause);
        }
        self.has_ended = true;
        wake_task(&mut self.ping_waker);
    }
}

pub(crate) struct Driver<S> {
    stream: S,
    state: SharedState,
    reader: FrameReader,
    writer: FrameWriter,
    has_write_failed: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Driver<S> {
    pub fn new(stream: S, state: SharedState) -> Self {
        let (reader, writer) = Default::default();
        Self { stream, state, reader, writer, has_write_failed: false }
    }

    /// It reads first, so that no request is written to a connection that is known to have ended.
    pub fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Err(error) = self.read_frames(context) {
            self.state.lock().end_connection(error);
            return Poll::Ready(());
        }
        loop {
            // After a failed write, the reads deliver the server's last frames and then fail too.
            let flush = if self.has_write_failed {
                Poll::Pending
            } else {
                self.writer.poll_flush(context, &mut self.stream)
            };
            let mut state = self.state.lock();
            if state.is_unreferenced {
                return Poll::Ready(());
            }
            let is_writable = matches!(flush, Poll::Ready(Ok(())));
            if is_writable {
                state.queue_upload_chunk();
            } else if let Poll::Ready(Err(error)) = flush {
                state.close_cause.get_or_insert_with(|| error.into());
                self.has_write_failed = true;
            }
            if !is_writable || state.queued_frames.is_empty() {
                state.driver_waker = Some(context.waker().clone());
                return Poll::Pending;
            }
            state.last_written_id = state.last_id;
            self.writer.start_batch(&mut state.queued_frames);
        }
    }

    /// Reads until the socket is empty, or until the task has used up tokio's budget.
    fn read_frames(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.reader.poll_read(context, &mut self.stream)?.is_ready() {
            let mut state = self.state.lock();
            while let Some(bytes) = self.reader.take_frame()? {
                state.handle_frame(decode_frame(bytes)?)?;
            }
        }
        Ok(())
    }
}

impl<S> Drop for Driver<S> {
    fn drop(&mut self) {
        self.state.lock().end_connection(io::ErrorKind::ConnectionAborted.into());
    }
}
