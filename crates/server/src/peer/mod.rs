//! Links between replicas. A link is two mutual-TLS connections, one for each `Channel`.
//! Of each pair of members, the one with the lower name dials.

mod framing;
mod handshake;
mod link;
#[cfg(all(test, target_os = "linux"))]
mod measurement;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use recallstore_model::ReplicaName;
use recallstore_replica::{Channel, Replica};

pub(crate) use link::LinkTable;

use self::handshake::{Connection, Handshaker};
use self::link::run_link;
use crate::MemberConfig;
use crate::host::ProcessHost;
use crate::listener::Listener;
use crate::tls::{CurrentTls, generate_random_bytes};

pub(crate) const MAX_CONCURRENT_HANDSHAKES: usize = 256;
const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// A misconfigured peer fails 20 handshakes a second.
const REFUSAL_LOG_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Transport {
    replica: Arc<Replica>,
    host: Arc<ProcessHost>,
    handshaker: Handshaker,
    /// Each peer's latest accepted connection that still lacks the other one of its link.
    unpaired: Mutex<HashMap<ReplicaName, Connection>>,
    next_refusal_log: Mutex<Instant>,
}

impl Transport {
    pub fn new(replica: Arc<Replica>, host: Arc<ProcessHost>, tls: &CurrentTls) -> Arc<Self> {
        let handshaker = Handshaker::new(replica.config().clone(), tls);
        let next_refusal_log = Instant::now().into();
        Arc::new(Self { replica, host, handshaker, unpaired: Mutex::default(), next_refusal_log })
    }

    pub async fn maintain_links(self: Arc<Self>, listener: Listener, members: Vec<MemberConfig>) {
        let own_name = self.replica.config().origin.replica;
        for member in members.into_iter().filter(|member| member.name > own_name) {
            tokio::spawn(self.clone().dial_member(member));
        }
        loop {
            let (stream, address, permit) = listener.accept_connection().await;
            let transport = self.clone();
            tokio::spawn(async move {
                let result = transport.handshaker.accept_channel(stream).await;
                drop(permit);
                match result {
                    Ok(connection) => transport.pair_connection(connection).await,
                    Err(error) => transport.log_refusal(address, &error),
                }
            });
        }
    }

    async fn dial_member(self: Arc<Self>, member: MemberConfig) {
        let mut logged_failure = String::new();
        loop {
            let link_id = u64::from_le_bytes(generate_random_bytes());
            let dial_channel = |channel| self.handshaker.dial_channel(&member, link_id, channel);
            match tokio::try_join!(dial_channel(Channel::Control), dial_channel(Channel::Bulk)) {
                Ok(connections) => {
                    logged_failure.clear();
                    run_link(&self.replica, &self.host, connections.into()).await;
                }
                Err(error) if format!("{error:#}") == logged_failure => {}
                Err(error) => {
                    logged_failure = format!("{error:#}");
                    let MemberConfig { name, peer_address, .. } = &member;
                    tracing::info!("cannot connect to {name} at {peer_address}: {logged_failure}");
                }
            }
            tokio::time::sleep(DIAL_INTERVAL).await;
        }
    }

    async fn pair_connection(&self, second: Connection) {
        let first = {
            let mut unpaired = self.unpaired.lock();
            // A connection of another link is closed. If that link is current, the peer redials.
            let first = unpaired.remove(&second.peer);
            let Some(first) = first.filter(|first| first.complements(&second)) else {
                unpaired.insert(second.peer, second);
                return;
            };
            first
        };
        run_link(&self.replica, &self.host, [first, second]).await;
    }

    fn log_refusal(&self, address: SocketAddr, error: &anyhow::Error) {
        let (mut next_log, now) = (self.next_refusal_log.lock(), Instant::now());
        if now >= *next_log && !handshake::is_disconnection(error) {
            *next_log = now + REFUSAL_LOG_INTERVAL;
            tracing::warn!("refused a peer connection from {address}: {error:#}");
        }
    }
}
