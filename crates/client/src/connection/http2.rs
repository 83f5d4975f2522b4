//! HTTP/2 connections, which concurrent requests share.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Reason, RecvStream};
use http::{Request, Response, header};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::connector::Stream;
use super::{IDLE_TIMEOUT, TransportError};
use crate::health::ATTEMPT_TIMEOUT;

/// RFC 9113 recommends that every server allow this many concurrent streams.
const MAX_STREAM_COUNT: usize = 100;
/// The windows let a large response cross regions in one round trip.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;

pub(super) type Driver = h2::client::Connection<Box<dyn Stream>>;

/// The result of opening a connection. `None` means that the server speaks only HTTP/1.1.
pub(super) type ConnectResult = io::Result<Option<SendRequest<Bytes>>>;

/// The returned driver performs the socket I/O, and ends once nothing refers to the connection.
pub(super) async fn perform_handshake(
    stream: Box<dyn Stream>,
) -> io::Result<(SendRequest<Bytes>, Driver)> {
    let mut builder = h2::client::Builder::new();
    (builder.enable_push(false))
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    builder.handshake(stream).await.map_err(io::Error::other)
}

/// Returns whether the server answers an HTTP/2 ping.
pub(super) async fn probe_server(driver: &mut Driver) -> bool {
    let mut pings = driver.ping_pong().expect("a connection is probed once");
    tokio::select! {
        result = pings.ping(h2::Ping::opaque()) => result.is_ok(),
        _ = driver => false,
    }
}

struct SharedConnection {
    /// Holds `None` while the connection is being opened.
    result: watch::Receiver<Option<ConnectResult>>,
    /// When the first request after the last response was sent.
    silent_since: Mutex<Option<Instant>>,
}

/// The right to one stream of a connection, which may not be open yet. The reference count is the
/// number of streams.
#[derive(Clone)]
pub(crate) struct StreamSlot(Arc<SharedConnection>);

impl StreamSlot {
    /// Returns `None` if the server speaks only HTTP/1.1.
    pub(super) async fn wait_until_open(self) -> io::Result<Option<Http2Stream>> {
        if self.0.result.borrow().is_none() {
            // The sender is dropped without a result only if its runtime shuts down.
            self.0.result.clone().wait_for(Option::is_some).await.map_err(io::Error::other)?;
        }
        let sender = match self.0.result.borrow().as_ref().expect("the result has arrived") {
            Ok(sender) => sender.clone(),
            Err(error) => return Err(io::Error::new(error.kind(), error.to_string())),
        };
        Ok(sender.map(|sender| Http2Stream { sender, slot: self }))
    }

    fn is_usable(&self, now: Instant) -> bool {
        let is_open = match &*self.0.result.borrow() {
            None => self.0.result.has_changed().is_ok(),
            Some(Ok(Some(sender))) => {
                let readiness = sender.clone().poll_ready(&mut Context::from_waker(Waker::noop()));
                !matches!(readiness, Poll::Ready(Err(_)))
            }
            Some(_) => false,
        };
        // The network may have dropped a silent connection without a reset.
        is_open && self.0.silent_since.lock().is_none_or(|start| now - start < ATTEMPT_TIMEOUT)
    }
}

pub(crate) struct Http2Stream {
    sender: SendRequest<Bytes>,
    pub(super) slot: StreamSlot,
}

impl Http2Stream {
    /// `request` must have an absolute URI.
    pub(super) async fn send_request(
        &mut self,
        request: Request<Bytes>,
    ) -> Result<Response<RecvStream>, TransportError> {
        let (mut head, body) = request.into_parts();
        if !body.is_empty() {
            head.headers.insert(header::CONTENT_LENGTH, body.len().into());
        }
        let result = self.sender.send_request(Request::from_parts(head, ()), body.is_empty());
        let (response, mut upload) = result.map_err(|error| TransportError::new(false, error))?;
        if !body.is_empty() {
            // If the stream has already ended, `response` has the server's answer or the cause.
            _ = upload.send_data(body, true);
        }
        self.slot.0.silent_since.lock().get_or_insert_with(Instant::now);
        let result = response.await;
        *self.slot.0.silent_since.lock() = None;
        result.map_err(|error| TransportError::new(!is_unprocessed(&error), error))
    }
}

/// Whether the server guarantees that it has not processed the stream (RFC 9113, section 8.7).
fn is_unprocessed(error: &h2::Error) -> bool {
    let reason = if error.is_go_away() { Reason::NO_ERROR } else { Reason::REFUSED_STREAM };
    error.is_remote() && error.reason() == Some(reason)
}

pub(super) async fn read_chunk(body: &mut RecvStream) -> io::Result<Option<Bytes>> {
    let Some(chunk) = body.data().await.transpose().map_err(io::Error::other)? else {
        return Ok(None);
    };
    body.flow_control().release_capacity(chunk.len()).map_err(io::Error::other)?;
    Ok(Some(chunk))
}

/// Holds one slot of each connection, with the time of the connection's last use.
#[derive(Default)]
pub(super) struct Http2Pool(Mutex<Vec<(StreamSlot, Instant)>>);

impl Http2Pool {
    /// Calls `start_connecting` if no connection has a free stream. A connection that is still
    /// being opened counts too, so a stall opens one connection for `MAX_STREAM_COUNT` requests.
    pub fn reserve_stream(
        &self,
        now: Instant,
        start_connecting: impl FnOnce(watch::Sender<Option<ConnectResult>>),
    ) -> StreamSlot {
        let mut connections = self.0.lock();
        connections
            .retain(|(slot, last_use)| now - *last_use < IDLE_TIMEOUT && slot.is_usable(now));
        for (slot, last_use) in connections.iter_mut() {
            if Arc::strong_count(&slot.0) <= MAX_STREAM_COUNT {
                *last_use = now;
                return slot.clone();
            }
        }
        let (sender, result) = watch::channel(None);
        start_connecting(sender);
        let slot =
            StreamSlot(Arc::new(SharedConnection { result, silent_since: Mutex::default() }));
        connections.push((slot.clone(), now));
        slot
    }
}
