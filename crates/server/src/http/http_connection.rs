//! Runs HTTP/1.1 or HTTP/2 on a client's connection.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::FutureExt;
use http::header::DATE;
use http::{HeaderMap, HeaderValue, Request, Response, Version};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use jiff::fmt::rfc2822::DateTimePrinter;
use parking_lot::Mutex;
use recallstore_api::message::RequestHead;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;

use super::Api;
use super::connection::{wait_for_close_deadline, wait_for_close_request};
use super::exchange::{Exchange, MAX_CONCURRENT_STREAMS, MAX_HEAD_BYTES};
use super::response_body::CHUNK_BYTES;
use super::upload::Upload;
use crate::runtime::connection_table::ConnectionSlot;
use crate::runtime::event_loops::EventLoops;

/// Each parsed header of HTTP/1.1 takes about 100 bytes of the connection's slot, however short it is.
const MAX_HEADER_COUNT: usize = 256;
/// The bytes of bodies that an HTTP/2 client may send before their requests have taken them.
const LARGE_WINDOW_BYTES: u32 = 1 << 20;
/// The same without a permit of `large_windows`. The slot of the connection covers it.
const SMALL_WINDOW_BYTES: u32 = 64 << 10;

pub(super) async fn serve_http(
    api: &'static Api,
    loops: &'static EventLoops,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    slot: ConnectionSlot,
    mut shutdown: watch::Receiver<()>,
) {
    let state = slot.state();
    let spawner = StreamSpawner { loops, is_next_refused: Arc::default() };
    let window_permit = api.runtime.pools.large_windows.try_acquire().ok();
    let window_bytes =
        if window_permit.is_some() { LARGE_WINDOW_BYTES } else { SMALL_WINDOW_BYTES };
    let window_permit = Mutex::new(window_permit);
    let service = service_fn(|request: Request<Incoming>| {
        let is_http2 = request.version() == Version::HTTP_2;
        if !is_http2 && !state.was_used() {
            *window_permit.lock() = None;
        }
        let is_oversized = count_head_bytes(&request) > MAX_HEAD_BYTES;
        let (head, body) = request.into_parts();
        let head = RequestHead::from_http(&head);
        // The connection's slot covers its first request, so a probe is never refused here.
        let exchange = Exchange::start(api, state, &head.headers, is_http2 && state.was_used());
        let is_refused = exchange.as_ref().is_none_or(|exchange| exchange.is_beyond_share);
        spawner.is_next_refused.store(is_refused, Ordering::Relaxed);
        async move {
            let exchange = exchange.ok_or(h2::Reason::REFUSED_STREAM)?;
            let (head, body) = if is_oversized {
                exchange.refuse_head()
            } else {
                exchange.answer_request(&head, Upload::Http { body, is_http2 }, None).await
            };
            let mut response = Response::new(body);
            *response.status_mut() = head.status;
            // There is room for `Date` and `Content-Length`.
            *response.headers_mut() = head.headers.into_http(2);
            if is_http2 {
                add_never_indexed_date(response.headers_mut());
            }
            Ok::<_, h2::Error>(response)
        }
    });
    let mut builder = Builder::new(spawner.clone());
    builder.http1().max_buf_size(MAX_HEAD_BYTES).max_headers(MAX_HEADER_COUNT);
    (builder.http2().max_concurrent_streams(MAX_CONCURRENT_STREAMS as u32))
        // A client may cancel all of its streams during a stall, and must keep its connection.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .initial_connection_window_size(window_bytes)
        .initial_stream_window_size(window_bytes)
        .max_send_buf_size(CHUNK_BYTES);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    // A connection error concerns only its client, so it is not logged.
    tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        () = wait_for_close_request(api, state, &mut shutdown) => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        biased;
        _ = connection => {}
        () = wait_for_close_deadline(api, state) => {}
    }
}

/// hyper compares only an incomplete head with its buffer size, so a longer one can pass.
fn count_head_bytes(request: &Request<Incoming>) -> usize {
    let headers = request.headers().iter();
    let header_bytes =
        headers.map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
    let target_bytes = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    target_bytes + header_bytes.sum::<usize>()
}

/// Adds the `Date` that hyper would add to an HTTP/2 response. hyper's values would fill the
/// dynamic header table within a minute (journal/request-cpu.md).
fn add_never_indexed_date(headers: &mut HeaderMap) {
    let printer = DateTimePrinter::new();
    if let Ok(text) = printer.timestamp_to_rfc9110_string(&jiff::Timestamp::now()) {
        let mut date = HeaderValue::try_from(text).expect("an HTTP date is ASCII");
        date.set_sensitive(true);
        headers.insert(DATE, date);
    }
}

/// Starts the tasks of an HTTP/2 connection's streams.
#[derive(Clone)]
struct StreamSpawner {
    loops: &'static EventLoops,
    /// Set by the service, which hyper calls directly before it spawns the stream's task.
    is_next_refused: Arc<AtomicBool>,
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamSpawner {
    fn execute(&self, task: F) {
        if self.is_next_refused.swap(false, Ordering::Relaxed) {
            // The first poll ends the stream, unless flow control delays the body of its 429.
            let mut task = Box::pin(task);
            if task.as_mut().now_or_never().is_none() {
                self.loops.spawn_stream(task);
            }
        } else {
            self.loops.spawn_stream(task);
        }
    }
}
