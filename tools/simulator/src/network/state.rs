//! The connections between nodes, and the packets in transit.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use recallstore_model::{Incarnation, VersionVector};
use recallstore_replica::{Channel, Link, ReplicaState};

use crate::bandwidth::SharedLink;

pub struct Network {
    pub(super) connections: BTreeMap<u64, Connection>,
    /// The connections that have ended since the last tick began, for the checkers of that tick.
    pub ended_connections: BTreeMap<u64, Connection>,
    pub(super) connection_count: u64,
    /// Indexed by sender, then receiver.
    pub(super) blocked_until: Vec<Vec<Duration>>,
    pub(super) region_link: SharedLink,
    /// If present, `region_link` carries only what this node receives from other regions.
    pub(super) limited_node: Option<usize>,
    /// When a message other than a heartbeat was last sent.
    pub last_activity_at: Duration,
    pub cross_region_frame_bytes: usize,
}

impl Network {
    pub fn new(node_count: usize) -> Self {
        Self {
            connections: BTreeMap::new(),
            ended_connections: BTreeMap::new(),
            connection_count: 0,
            blocked_until: vec![vec![Duration::ZERO; node_count]; node_count],
            region_link: SharedLink::default(),
            limited_node: None,
            last_activity_at: Duration::ZERO,
            cross_region_frame_bytes: 0,
        }
    }

    pub fn resize(&mut self, node_count: usize) {
        self.blocked_until.resize(node_count, Vec::new());
        self.blocked_until.iter_mut().for_each(|row| row.resize(node_count, Duration::ZERO));
    }

    /// Returns the end of `node` and the peer's end of an open link.
    pub fn get_endpoints(&self, node: usize, link: Link) -> (&Endpoint, &Endpoint) {
        let [first, second] =
            self.connections.get(&link.id).unwrap_or_else(|| &self.ended_connections[&link.id]);
        if first.node == node { (first, second) } else { (second, first) }
    }

    /// Returns the address of the peer, unless `node` has closed its end.
    pub(super) fn find_peer_address(
        &self,
        node: usize,
        connection_id: u64,
        channel: Channel,
    ) -> Option<Address> {
        let ends = self.connections.get(&connection_id)?;
        let own_side = ends.iter().position(|end| end.node == node && !end.is_closed)?;
        Some(Address { connection_id, side: 1 - own_side, channel })
    }
}

/// The dialing end, then the accepting end.
pub(super) type Connection = [Endpoint; 2];

#[derive(Default)]
pub struct Endpoint {
    pub node: usize,
    pub opened_at: Duration,
    pub watermark_at_open: VersionVector,
    /// The state in the last heartbeat that this end received.
    pub peer_state: Option<ReplicaState>,
    pub peer_blocked_duration: Duration,
    pub peer_backlog_percent: u16,
    pub(super) is_peer_disk_full: bool,
    pub peer_unreadable_origins: Vec<Incarnation>,
    /// What the peer reported up to its first heartbeat as a ready replica.
    pub reported_when_ready: Option<VersionVector>,
    /// What the peer has reported in all heartbeats that this end received.
    pub reported: VersionVector,
    pub incarnation: Incarnation,
    pub(super) is_closed: bool,
    /// The packets on their way to this end, by channel.
    pub(super) queues: [PacketQueue; 2],
}

#[derive(Default)]
pub(super) struct PacketQueue {
    /// Each with its earliest arrival time. A delivery is scheduled whenever this is not empty.
    pub(super) packets: VecDeque<(Duration, Packet)>,
    pub(super) stalled_until: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct Address {
    pub(super) connection_id: u64,
    pub(super) side: usize,
    pub(super) channel: Channel,
}

pub(super) enum Packet {
    Open,
    /// `unsent_bytes` of its payload have yet to cross the link between the regions.
    Message {
        bytes: Bytes,
        unsent_bytes: usize,
    },
    Close,
}
