//! The connection to one member, and whether that member answers.
//!
//! A request is sent only on a connection whose member has answered a recent ping. So a write to a
//! member that was paused or cut off earlier goes elsewhere, instead of getting an unknown outcome.
//! A connection that misses a ping is dropped, which fails its requests.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::FutureExt;
use recallstore_api::message::{Request, ResponseHead};
use recallstore_framed::{Connection, ResponseBody, SendError};
use recallstore_model::ReplicaName;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::ShardHandshaker;
use crate::peer::connector::Connector;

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
    Open(Connection),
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
        let (sender, driver) = Connection::new(stream);
        tokio::select! {
            biased;
            () = driver => Ok(()),
            result = self.send_pings(sender) => result,
        }
    }

    /// Returns `Ok` after the `IDLE_TIMEOUT`, or if the connection has closed.
    async fn send_pings(&self, sender: Connection) -> Result<()> {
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
            match timeout(SILENCE_TIMEOUT, sender.send_ping()).await {
                Ok(true) if is_idle => _ = self.status.send_replace(Status::Open(sender.clone())),
                Ok(true) => {}
                Ok(false) => return Ok(()),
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
    sender: Connection,
    request: CountedRequest,
}

impl OpenConnection {
    pub fn member_name(&self) -> ReplicaName {
        self.request.0.name
    }

    pub async fn send_request(
        self,
        request: &Request,
    ) -> Result<(ResponseHead, RemoteBody), SendError> {
        let (head, body) = self.sender.send_request(request).await?;
        Ok((head, RemoteBody { body, _request: self.request }))
    }
}

/// Keeps the pings going until it is dropped.
pub(crate) struct RemoteBody {
    body: ResponseBody,
    _request: CountedRequest,
}

impl RemoteBody {
    pub fn total_byte_count(&self) -> Option<usize> {
        self.body.total_byte_count()
    }

    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, SendError> {
        self.body.read_chunk().await
    }

    pub async fn read_to_end(&mut self) -> Result<Bytes, SendError> {
        self.body.read_to_end().await
    }
}
