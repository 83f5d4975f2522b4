//! The connections that concurrent requests share, by the framed protocol or by HTTP/2.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::http2::Http2Sender;
use crate::health::ATTEMPT_TIMEOUT;

/// Shorter than the idle timeouts of common load balancers and NAT gateways.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// RFC 9113 recommends that every server allow this many concurrent streams.
const MAX_STREAM_COUNT: usize = 100;

#[derive(Clone)]
pub(crate) enum Sender {
    Framed(recallstore_framed::Connection),
    Http2(Http2Sender),
}

/// The result of opening a connection. `None` means that the server speaks only HTTP/1.1.
pub(super) type ConnectResult = io::Result<Option<Sender>>;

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
    pub(super) async fn wait_until_open(&self) -> ConnectResult {
        if self.0.result.borrow().is_none() {
            // The sender is dropped without a result only if its runtime shuts down.
            self.0.result.clone().wait_for(Option::is_some).await.map_err(io::Error::other)?;
        }
        match self.0.result.borrow().as_ref().expect("the result has arrived") {
            Ok(sender) => Ok(sender.clone()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    /// Waits for `response`, and records for how long the connection has answered nothing.
    pub(super) async fn wait_for_response<T>(&self, response: impl Future<Output = T>) -> T {
        self.0.silent_since.lock().get_or_insert_with(Instant::now);
        let result = response.await;
        *self.0.silent_since.lock() = None;
        result
    }

    fn is_usable(&self, now: Instant) -> bool {
        let is_open = match &*self.0.result.borrow() {
            None => self.0.result.has_changed().is_ok(),
            Some(Ok(Some(Sender::Framed(connection)))) => connection.is_open(),
            Some(Ok(Some(Sender::Http2(sender)))) => sender.is_open(),
            Some(_) => false,
        };
        // The network may have dropped a silent connection without a reset.
        is_open && self.0.silent_since.lock().is_none_or(|start| now - start < ATTEMPT_TIMEOUT)
    }
}

/// Holds one slot of each connection, with the time of the connection's last use.
#[derive(Default)]
pub(super) struct SharedPool(Mutex<Vec<(StreamSlot, Instant)>>);

impl SharedPool {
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
