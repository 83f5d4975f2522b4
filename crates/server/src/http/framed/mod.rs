//! Serves the framed protocol. One task reads a batch of requests, executes them and writes their
//! responses together. Only a request that must wait gets a task of its own.

mod streams;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::abortable;
use recallstore_api::headers::Headers;
use recallstore_api::message::RequestHead;
use recallstore_framed::{
    ClientFrame, FrameReader, FrameWriter, MAX_INLINE_BODY_BYTES, ServerFrame, StreamId,
    decode_frame,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;

pub(super) use self::streams::DeferredUpload;
use self::streams::{MAX_QUEUED_BYTES, SharedStreams, Shutdown, StreamHandle};
use super::Api;
use super::connection::{wait_for_close_deadline, wait_for_close_request};
use super::exchange::{Exchange, MAX_CONCURRENT_STREAMS, MAX_HEAD_BYTES};
use super::upload::Upload;
use crate::runtime::connection_table::{ConnectionSlot, ConnectionState};
use crate::runtime::event_loops::EventLoops;
use crate::sharding::transport::ShardPeer;

/// After this time in one poll, further requests get tasks. Those queue behind the work of other
/// connections, show their delay to the admission, and can move to other event loops.
const MAX_INLINE_DURATION: Duration = Duration::from_micros(500);
const MAX_READS_PER_POLL: usize = 16;

/// `peer` is the other replica if `stream` arrived on the peer port. `shutdown` has the same meaning
/// as for `serve_clients`.
pub(super) async fn serve_frames(
    api: &'static Api,
    loops: &'static EventLoops,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    slot: ConnectionSlot,
    peer: Option<ShardPeer>,
    mut shutdown: watch::Receiver<()>,
) {
    let (state, streams) = (slot.state().clone(), SharedStreams::default());
    let dispatcher = Dispatcher {
        api,
        loops,
        state: state.clone(),
        peer,
        streams: streams.clone(),
        last_id: 0,
        is_closing: false,
    };
    // A task of its own, so that no request pays for polling its timers.
    let (supervise, _supervisor) = async move {
        wait_for_close_request(api, &state, &mut shutdown).await;
        streams.lock().request_shutdown(Shutdown::Graceful);
        wait_for_close_deadline(api, &state).await;
        streams.lock().request_shutdown(Shutdown::Immediate);
    }
    .remote_handle();
    tokio::spawn(supervise);
    let (reader, writer) = (Some(FrameReader::default()), FrameWriter::default());
    let mut connection = Connection { stream, reader, writer, dispatcher };
    // A connection error concerns only its client, so it is not logged.
    _ = poll_fn(|context| connection.poll_connection(context)).await;
}

struct Connection<S> {
    stream: S,
    /// Absent after a malformed frame.
    reader: Option<FrameReader>,
    writer: FrameWriter,
    dispatcher: Dispatcher,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    fn poll_connection(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (waker, shutdown) = {
            let mut streams = self.dispatcher.streams.lock();
            (streams.connection_waker.take(), streams.shutdown)
        };
        if shutdown.is_some() {
            self.dispatcher.start_closing("it is idle, evicted or stopping");
        }
        let is_drained = self.read_requests(context)?;
        loop {
            let is_flushed = self.writer.poll_flush(context, &mut self.stream)?.is_ready();
            let mut streams = self.dispatcher.streams.lock();
            if is_flushed && streams.start_batch(&mut self.writer) {
                continue;
            }
            if shutdown == Some(Shutdown::Immediate) {
                return Poll::Ready(Ok(()));
            }
            let can_read = streams.count_queued_bytes() < MAX_QUEUED_BYTES;
            if can_read && !is_drained || streams.shutdown != shutdown {
                context.waker().wake_by_ref();
            }
            let waker = waker.filter(|waker| waker.will_wake(context.waker()));
            streams.connection_waker = Some(waker.unwrap_or_else(|| context.waker().clone()));
            if is_flushed && self.dispatcher.is_closing && streams.count_streams() == 0 {
                drop(streams);
                ready!(Pin::new(&mut self.stream).poll_shutdown(context))?;
                return Poll::Ready(Ok(()));
            }
            return Poll::Pending;
        }
    }

    /// Returns false if it has stopped before the socket was empty.
    fn read_requests(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let mut inline_deadline = None;
        for _ in 0..MAX_READS_PER_POLL {
            let Some(reader) = &mut self.reader else { return Ok(true) };
            // Pongs and refusals do not wait for room in the queue.
            if self.dispatcher.streams.lock().count_queued_bytes() >= MAX_QUEUED_BYTES {
                break;
            }
            if reader.poll_read(context, &mut self.stream)?.is_pending() {
                return Ok(true);
            }
            let mut handle_frames = || {
                while let Some(bytes) = reader.take_frame()? {
                    self.dispatcher.handle_frame(decode_frame(bytes)?, &mut inline_deadline)?;
                }
                io::Result::Ok(())
            };
            if let Err(error) = handle_frames() {
                self.reader = None;
                self.dispatcher.streams.lock().cancel_all_streams();
                self.dispatcher.start_closing(&error.to_string());
            }
        }
        Ok(false)
    }
}

/// Starts the requests of one connection. Dropping it cancels them.
struct Dispatcher {
    api: &'static Api,
    loops: &'static EventLoops,
    state: Arc<ConnectionState>,
    peer: Option<ShardPeer>,
    streams: SharedStreams,
    last_id: StreamId,
    is_closing: bool,
}

impl Dispatcher {
    fn start_closing(&mut self, reason: &str) {
        if !std::mem::replace(&mut self.is_closing, true) {
            self.streams.lock().queue_frame(&ServerFrame::Close { last_id: self.last_id, reason });
        }
    }

    /// Fails if `frame` violates the protocol.
    fn handle_frame(
        &mut self,
        frame: ClientFrame<'_>,
        inline_deadline: &mut Option<Instant>,
    ) -> io::Result<()> {
        let build_error = |id, fault| Err(io::Error::other(format!("request {id} has {fault}")));
        match frame {
            ClientFrame::Request { .. } if self.is_closing => {}
            ClientFrame::Request { id, .. } if id <= self.last_id => {
                return build_error(id, "an id that does not increase");
            }
            ClientFrame::Request { id, method, target, headers, body, deferred_byte_count } => {
                let (Ok(method), true, Some(headers)) =
                    (method.parse(), target.starts_with('/'), Headers::decode(headers))
                else {
                    return build_error(id, "a malformed method, target or header");
                };
                let stream = StreamHandle { streams: self.streams.clone(), id };
                let upload = match (body.len(), deferred_byte_count) {
                    (..=MAX_INLINE_BODY_BYTES, 0) => Upload::Complete(Bytes::copy_from_slice(body)),
                    (0, byte_count) => {
                        Upload::Deferred(DeferredUpload::new(stream.clone(), byte_count))
                    }
                    _ => return build_error(id, "a body that must be deferred"),
                };
                self.last_id = id;
                let now = Instant::now();
                let is_inline = now < *inline_deadline.get_or_insert(now + MAX_INLINE_DURATION);
                let head = RequestHead { method, target: target.to_owned(), headers };
                self.start_request(stream, head, upload, is_inline);
            }
            ClientFrame::Data { id, bytes } => {
                let mut streams = self.streams.lock();
                if !streams.receive_data(id, bytes) {
                    return build_error(id, "sent more of its body than it was asked for");
                }
                // On a slow link, a forwarder's ping can wait behind the body beyond its timeout.
                if self.peer.is_some() {
                    streams.queue_frame(&ServerFrame::Pong);
                }
            }
            ClientFrame::Credit { id, byte_count } => {
                self.streams.lock().add_credit(id, byte_count)
            }
            ClientFrame::Cancel { id } => self.streams.lock().cancel_stream(id),
            ClientFrame::Ping => self.streams.lock().queue_frame(&ServerFrame::Pong),
        }
        Ok(())
    }

    fn start_request(
        &self,
        stream: StreamHandle,
        head: RequestHead,
        upload: Upload,
        is_inline: bool,
    ) {
        let (id, peer) = (stream.id, self.peer);
        let other_count = self.streams.lock().open_stream(id);
        // All tenants share a forwarder's connection, so only their shares of streams may limit it.
        let is_within_limit = peer.is_some() || other_count < MAX_CONCURRENT_STREAMS;
        // The connection's slot covers one request. A cancelled one is open until its task ends.
        let needs_stream = other_count > 0 || self.state.has_open_request();
        let start_exchange = || Exchange::start(self.api, &self.state, &head.headers, needs_stream);
        let Some(exchange) = is_within_limit.then(start_exchange).flatten() else {
            let mut streams = self.streams.lock();
            streams.cancel_stream(id);
            return streams.queue_frame(&ServerFrame::Refuse { id });
        };
        // Only a frame's size limits a forwarded head, which has additional headers.
        let head_bytes = head.target.len() + head.headers.as_encoded().len();
        let is_oversized = peer.is_none() && head_bytes > MAX_HEAD_BYTES;
        // A refusal ends at once, and so does not occupy the few permits for refusals.
        let is_inline = is_inline || exchange.is_beyond_share;
        let mut request = Box::pin(async move {
            let (response_head, body) = if is_oversized {
                exchange.refuse_head()
            } else {
                exchange.answer_request(&head, upload, peer).await
            };
            // The stream's permit covers the request or its response, but not both.
            drop(head);
            stream.send_response(response_head, body).await;
        });
        // The task's first poll replaces this waker.
        if is_inline && request.poll_unpin(&mut Context::from_waker(Waker::noop())).is_ready() {
            return;
        }
        let (request, task) = abortable(request);
        self.streams.lock().set_task(id, task);
        self.loops.spawn_stream(request.map(drop));
    }
}

impl Drop for Dispatcher {
    fn drop(&mut self) {
        self.streams.lock().cancel_all_streams();
    }
}
