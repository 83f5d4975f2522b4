//! The framed protocol between any two replicas of a cluster, with mutual TLS on the peer port. It carries
//! forwarded requests and the calls between shards (journal/forwarding.md).

mod connection;
mod handshake;

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::Method;
use parking_lot::RwLock;
use recallstore_api::headers::Headers;
use recallstore_api::message::{Request, RequestHead};
use recallstore_model::{Member, ReplicaName, TokenKey};
use recallstore_replica::ReplicaConfig;

pub(crate) use self::connection::{MemberConnection, OpenConnection, RemoteBody};
pub(crate) use self::handshake::{ShardHandshaker, ShardPeer, build_alpn_protocol};
use super::ShardDirectory;
use crate::runtime::event_loops::EventLoops;
use crate::tls::CurrentTls;

/// The prefix of the paths that only the peer port serves.
pub(crate) const PEER_PATH_PREFIX: &str = "/peer/";

/// Has at most one connection to each member, which it opens on demand.
pub(crate) struct ShardTransport {
    pub handshaker: Arc<ShardHandshaker>,
    shards: Arc<ShardDirectory>,
    loops: &'static EventLoops,
    connections: RwLock<HashMap<ReplicaName, Arc<MemberConnection>>>,
}

impl ShardTransport {
    pub fn new(
        config: &ReplicaConfig,
        shards: Arc<ShardDirectory>,
        loops: &'static EventLoops,
        tls: &CurrentTls,
        token_key: &TokenKey,
    ) -> Self {
        let handshaker = Arc::new(ShardHandshaker::new(config, tls, token_key));
        Self { handshaker, shards, loops, connections: RwLock::default() }
    }

    /// Returns the connection to `member`, which may be closed.
    pub fn get_connection(&self, member: &Member) -> Arc<MemberConnection> {
        let address = self.shards.resolve_peer_address(member);
        let find_current = |connections: &HashMap<_, Arc<MemberConnection>>| {
            connections.get(&member.name).filter(|each| each.address() == address).cloned()
        };
        if let Some(connection) = find_current(&self.connections.read()) {
            return connection;
        }
        let mut connections = self.connections.write();
        find_current(&connections).unwrap_or_else(|| {
            let connection = Arc::new(MemberConnection::new(member.name, address));
            self.loops.spawn_task(connection.clone().serve_demand(self.handshaker.clone()));
            if let Some(outdated) = connections.insert(member.name, connection.clone()) {
                outdated.retire();
            }
            connection
        })
    }

    /// Sends `body` to `POST /peer/NAME` on `member`, and returns the body of a response with status
    /// 200. It fails if `member` is silent for 2 s, and has no other timeout.
    pub async fn call_member(&self, member: &Member, name: &str, body: Bytes) -> Result<Bytes> {
        let connection = self.get_connection(member).wait_until_open().await?;
        let target = format!("{PEER_PATH_PREFIX}{name}");
        let head = RequestHead { method: Method::POST, target, headers: Headers::default() };
        let (head, mut body) = connection.send_request(&Request { head, body }).await?;
        let body = body.read_to_end().await.context("the response is incomplete")?;
        ensure!(head.status.is_success(), "{}", String::from_utf8_lossy(&body).trim_end());
        Ok(body)
    }
}
