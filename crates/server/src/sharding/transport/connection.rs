//! The connection to one member, and whether that member answers.
//!
//! A request is sent only on a connection whose member has answered a recent ping. So a write to a
//! member that was paused or cut off earlier goes elsewhere, instead of getting an unknown outcome.
//! A connection that misses a ping is dropped, which fails its requests.

use std::fmt;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::FutureExt;
use h2::client::SendRequest;
use h2::{Ping, PingPong, Reason, RecvStream};
use http::header;
use recallstore_api::message::{Request, ResponseHead};
use recallstore_model::ReplicaName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::ShardHandshaker;
use crate::peer::connector::Connector;
use crate::runtime::write_batching::run_with_batched_writes;

/// Bounds the data of one response that waits here for its reader.
pub(crate) const STREAM_WINDOW_BYTES: usize = 2 << 20;
/// It is so large that responses with slow readers do not stop the others.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// Most responses then arrive as one frame, which needs no copy.
const MAX_FRAME_BYTES: u32 = 256 << 10;
/// A connection in use is pinged at this interval. An unused one is pinged before its next use.
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A member that needs longer for a ping or for a connection counts as unreachable.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection takes four round trips. One that succeeds late serves later requests.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// It is below the server's default, so that no request races with a close by the server.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone)]
enum Status {
    /// The connection is closed or idle.
    Unconfirmed,
    Open(SendRequest<Bytes>),
    /// The last ping or connection failed for this cause.
    Failed(Arc<str>),
}

pub(crate) struct MemberConnection {
    name: ReplicaName,
    address: String,
    status: watch::Sender<Status>,
    /// Holds a permit if a request has asked for the connection since the last ping or attempt.
    demand: Notify,
    /// The requests whose responses have not ended.
    request_count: AtomicUsize,
    is_retired: AtomicBool,
}

impl MemberConnection {
    pub(super) fn new(name: ReplicaName, address: &str) -> Self {
        Self {
            name,
            address: address.to_owned(),
            status: watch::Sender::new(Status::Unconfirmed),
            demand: Notify::new(),
            request_count: 0.into(),
            is_retired: false.into(),
        }
    }

    pub(super) fn address(&self) -> &str {
        &self.address
    }

    /// Ends `serve_demand` once the current connection has closed.
    pub(super) fn retire(&self) {
        self.is_retired.store(true, Ordering::Relaxed);
        self.demand.notify_one();
    }

    /// Whether the last ping or connection failed. If so, it starts another in the background.
    pub fn probe_failure(&self) -> bool {
        let has_failed = matches!(*self.status.borrow(), Status::Failed(_));
        if has_failed {
            self.demand.notify_one();
        }
        has_failed
    }

    /// Returns the connection if its member has answered recently, and otherwise asks for it.
    pub fn try_open(self: &Arc<Self>) -> Option<OpenConnection> {
        // Counted first, so that the pings continue until the request has ended.
        let request = CountedRequest::new(self.clone());
        self.demand.notify_one();
        match &*self.status.borrow() {
            Status::Open(sender) => Some(OpenConnection { sender: sender.clone(), request }),
            _ => None,
        }
    }

    /// Waits for at most `SILENCE_TIMEOUT`, and for the result of at most one connection attempt.
    pub async fn wait_until_open(self: Arc<Self>) -> Result<OpenConnection> {
        let mut changes = self.status.subscribe();
        let wait_for_result = async {
            loop {
                if let Some(connection) = self.try_open() {
                    return Ok(connection);
                }
                changes.changed().await.expect("self has the sender");
                if let Status::Failed(cause) = &*changes.borrow_and_update() {
                    return Err(anyhow!("{cause}"));
                }
            }
        };
        timeout(SILENCE_TIMEOUT, wait_for_result).await.unwrap_or_else(|_| Err(describe_silence()))
    }

    /// Connects whenever a request asks for it. It runs until the member's address changes.
    pub(super) async fn serve_demand(self: Arc<Self>, handshaker: Arc<ShardHandshaker>) {
        let mut connector = Connector::new(self.address.clone());
        loop {
            self.demand.notified().await;
            if self.is_retired.load(Ordering::Relaxed) {
                return;
            }
            match self.run_connection(&handshaker, &mut connector).await {
                Ok(()) => _ = self.status.send_replace(Status::Unconfirmed),
                Err(error) => {
                    self.record_failure(&error);
                    sleep(RECONNECT_DELAY).await;
                }
            }
        }
    }

    fn record_failure(&self, error: &anyhow::Error) {
        let cause = format!("{error:#}");
        if !matches!(
            self.status.send_replace(Status::Failed(cause.as_str().into())),
            Status::Failed(_)
        ) {
            tracing::info!("cannot send requests to {} at {}: {cause}", self.name, self.address);
        }
    }

    /// Returns `Ok` after a connection that has worked was closed, by either side.
    async fn run_connection(
        &self,
        handshaker: &ShardHandshaker,
        connector: &mut Connector,
    ) -> Result<()> {
        let connect = async {
            let [socket] = connector.open_sockets().await?;
            handshaker.dial_member(socket, self.name).await
        };
        let wait_for_connection = async {
            let mut connect = pin!(timeout(CONNECT_TIMEOUT, connect));
            let result = match timeout(SILENCE_TIMEOUT, &mut connect).await {
                Ok(result) => result,
                Err(_) => {
                    self.record_failure(&describe_silence());
                    connect.await
                }
            };
            result.context("connection timeout")?
        };
        let result: Result<_> = wait_for_connection.await;
        let stream = result.inspect_err(|_| connector.record_handshake_failure())?;
        run_with_batched_writes(stream, |stream| self.run_http2(stream)).await
    }

    async fn run_http2(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
        let mut builder = h2::client::Builder::new();
        (builder.enable_push(false).max_frame_size(MAX_FRAME_BYTES))
            .initial_window_size(STREAM_WINDOW_BYTES as u32)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // The late frames of one tenant's cancelled requests must not close the connection.
            .max_local_error_reset_streams(None);
        let (sender, mut driver) = builder.handshake(stream).await?;
        let pings = driver.ping_pong().expect("this is the first call");
        tokio::select! {
            biased;
            _ = driver => Ok(()),
            result = self.send_pings(sender, pings) => result,
        }
    }

    /// Returns `Ok` after the `IDLE_TIMEOUT`, or if the connection has closed.
    async fn send_pings(&self, sender: SendRequest<Bytes>, mut pings: PingPong) -> Result<()> {
        self.status.send_replace(Status::Open(sender.clone()));
        loop {
            sleep(PING_INTERVAL).await;
            let is_idle = self.demand.notified().now_or_never().is_none()
                && self.request_count.load(Ordering::Relaxed) == 0;
            if is_idle {
                self.status.send_replace(Status::Unconfirmed);
                if timeout(IDLE_TIMEOUT, self.demand.notified()).await.is_err() {
                    return Ok(());
                }
            }
            match timeout(SILENCE_TIMEOUT, pings.ping(Ping::opaque())).await {
                Ok(Ok(_)) if is_idle => _ = self.status.send_replace(Status::Open(sender.clone())),
                Ok(Ok(_)) => {}
                Ok(Err(_)) => return Ok(()),
                Err(_) => return Err(describe_silence()),
            }
        }
    }
}

fn describe_silence() -> anyhow::Error {
    anyhow!("it has not answered within {SILENCE_TIMEOUT:?}")
}

/// Keeps its connection from counting as idle.
struct CountedRequest(Arc<MemberConnection>);

impl CountedRequest {
    fn new(connection: Arc<MemberConnection>) -> Self {
        connection.request_count.fetch_add(1, Ordering::Relaxed);
        Self(connection)
    }
}

impl Drop for CountedRequest {
    fn drop(&mut self) {
        self.0.request_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The right to send one request.
pub(crate) struct OpenConnection {
    sender: SendRequest<Bytes>,
    request: CountedRequest,
}

impl OpenConnection {
    pub fn member_name(&self) -> ReplicaName {
        self.request.0.name
    }

    pub async fn send_request(
        mut self,
        Request { head, body }: Request,
    ) -> Result<(ResponseHead, RemoteBody), SendError> {
        let uri = format!("https://peer{}", head.target);
        let request = http::Request::builder().method(head.method).uri(uri).body(());
        let mut request = request
            .map_err(|_| SendError { was_sent: false, cause: Reason::PROTOCOL_ERROR.into() })?;
        *request.headers_mut() = head.headers.into_http(1);
        // This keeps a value out of the HPACK table, which the requests of all tenants share.
        request.headers_mut().values_mut().for_each(|value| value.set_sensitive(true));
        if !body.is_empty() {
            request.headers_mut().insert(header::CONTENT_LENGTH, body.len().into());
        }
        let result = self.sender.send_request(request, body.is_empty());
        let (response, mut upload) =
            result.map_err(|cause| SendError { was_sent: false, cause })?;
        if !body.is_empty() {
            // If the stream has already ended, `response` has the member's answer or the cause.
            _ = upload.send_data(body, true);
        }
        let response = response.await;
        let response =
            response.map_err(|cause| SendError { was_sent: !is_unprocessed(&cause), cause })?;
        let (head, stream) = response.into_parts();
        Ok((ResponseHead::from_http(&head), RemoteBody { stream, _request: self.request }))
    }
}

/// Whether the server guarantees that it has not processed the stream (RFC 9113, section 8.7).
fn is_unprocessed(error: &h2::Error) -> bool {
    let reason = if error.is_go_away() { Reason::NO_ERROR } else { Reason::REFUSED_STREAM };
    error.is_remote() && error.reason() == Some(reason)
}

#[derive(Debug)]
pub(crate) struct SendError {
    /// Whether the member may have executed the request.
    pub was_sent: bool,
    cause: h2::Error,
}

impl fmt::Display for SendError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "its connection ended before a response ({})", self.cause)
    }
}

impl std::error::Error for SendError {}

pub(crate) struct RemoteBody {
    stream: RecvStream,
    _request: CountedRequest,
}

impl RemoteBody {
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, h2::Error> {
        let Some(chunk) = self.stream.data().await.transpose()? else { return Ok(None) };
        self.stream.flow_control().release_capacity(chunk.len())?;
        Ok(Some(chunk))
    }

    /// A body that arrives as one chunk, as most do, is not copied.
    pub async fn read_to_end(&mut self) -> Result<Bytes, h2::Error> {
        let first_chunk = self.read_chunk().await?.unwrap_or_default();
        let Some(second_chunk) = self.read_chunk().await? else { return Ok(first_chunk) };
        let mut joined = [first_chunk, second_chunk].concat();
        while let Some(chunk) = self.read_chunk().await? {
            joined.extend_from_slice(&chunk);
        }
        Ok(joined.into())
    }
}
