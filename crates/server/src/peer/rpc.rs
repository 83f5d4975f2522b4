//! Requests and responses between replicas, on the links that replication maintains.
//!
//! Those links are authenticated already, so no API key is forwarded to another member.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use recallstore_model::ReplicaName;
use recallstore_replica::{Call, Channel, Host, Link, Message, Replica, VersionBound};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::cluster_audit::SliceRequest;
use crate::host::ProcessHost;

const LINK_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The error describes why the member gave no result.
pub(crate) type CallResult<T> = Result<T, String>;

#[derive(Serialize, Deserialize)]
pub(crate) struct LockQuery {
    pub ticket_number: u64,
    pub bounds: Vec<VersionBound>,
}

/// Encoded as JSON, so that members of different versions ignore each other's new fields.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    GetReport,
    GetWatermark,
    /// Also cancels the caller's previous slice.
    DigestSlice(SliceRequest),
    CancelSlice,
    /// Asks the receiver to drain, and to write its own removal.
    Leave,
    LockMemories(LockQuery),
}

pub(crate) struct PeerCalls {
    next_id: AtomicU64,
    pending: Mutex<HashMap<(Link, u64), oneshot::Sender<Bytes>>>,
    request_sender: mpsc::UnboundedSender<(Link, Call)>,
    request_receiver: tokio::sync::Mutex<mpsc::UnboundedReceiver<(Link, Call)>>,
}

/// Forgets a call when its caller stops waiting.
struct PendingCall<'a> {
    calls: &'a PeerCalls,
    key: (Link, u64),
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.calls.pending.lock().remove(&self.key);
    }
}

/// Where the response to a request goes.
pub(crate) struct Caller {
    pub link: Link,
    id: u64,
}

impl PeerCalls {
    pub fn new() -> Self {
        let (request_sender, request_receiver) = mpsc::unbounded_channel();
        let (next_id, pending) = Default::default();
        Self { next_id, pending, request_sender, request_receiver: request_receiver.into() }
    }

    pub fn deliver_call(&self, link: Link, call: Call) {
        if !call.is_response {
            _ = self.request_sender.send((link, call));
        } else if let Some(sender) = self.pending.lock().remove(&(link, call.id)) {
            _ = sender.send(call.payload);
        }
    }

    pub async fn receive_request(&self) -> (Caller, serde_json::Result<PeerRequest>) {
        let received = self.request_receiver.lock().await.recv().await;
        let (link, call) = received.expect("the sender is a field of self");
        (Caller { link, id: call.id }, serde_json::from_slice(&call.payload))
    }
}

impl ProcessHost {
    /// Waits for the response for as long as the link to `peer` stays open.
    pub async fn call_peer<T: DeserializeOwned>(
        &self,
        replica: &Replica,
        peer: ReplicaName,
        request: &PeerRequest,
    ) -> CallResult<T> {
        let link = replica.list_links().into_iter().find(|link| link.peer == peer);
        let own_name = replica.config().origin.replica;
        let link = link.ok_or_else(|| format!("it is unreachable from {own_name}"))?;
        self.call_link(replica, link, request).await
    }

    /// Waits for the response for as long as `link` stays open.
    pub async fn call_link<T: DeserializeOwned>(
        &self,
        replica: &Replica,
        link: Link,
        request: &PeerRequest,
    ) -> CallResult<T> {
        let id = self.calls.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, mut receiver) = oneshot::channel();
        self.calls.pending.lock().insert((link, id), sender);
        let _registration = PendingCall { calls: &self.calls, key: (link, id) };
        self.send_message(link, Channel::Control, encode_call(id, false, request));
        loop {
            if let Ok(payload) = timeout(LINK_CHECK_INTERVAL, &mut receiver).await {
                let payload = payload.expect("a sender is kept while its receiver exists");
                return serde_json::from_slice(&payload)
                    .map_err(|error| format!("its response is invalid: {error}"))?;
            }
            if !replica.list_links().contains(&link) {
                let own_name = replica.config().origin.replica;
                return Err(format!("its link to {own_name} was closed"));
            }
        }
    }

    pub fn send_response(
        &self,
        caller: Caller,
        channel: Channel,
        result: CallResult<impl Serialize>,
    ) {
        self.send_message(caller.link, channel, encode_call(caller.id, true, &result));
    }
}

fn encode_call(id: u64, is_response: bool, body: &impl Serialize) -> Message {
    let payload = serde_json::to_vec(body).expect("call bodies always serialize").into();
    Message::Call(Call { id, is_response, payload })
}
