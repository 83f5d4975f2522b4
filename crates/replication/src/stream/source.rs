//! Chooses the peer to pull an origin from, so that an entry enters a region about once.

use std::time::Duration;

use recallstore_model::{Origin, ReplicaName, Sequence};

use super::stall::StallTimer;
use crate::config::ProtocolSettings;
use crate::message::{Channel, Link, ReplicaState, Stream};
use crate::table::ReplicaTable;
use crate::table::peer::{Peer, select_channel};

/// For this long, the region's peers are presumed to reach a newly connected replica too. Without
/// this, every replica would pull the backlog across regions after a heal.
pub(crate) const NEW_LINK_DURATION: Duration = Duration::from_secs(2);
/// A peer that lacks more of the entries that this replica holds is not chosen as a relay.
const MAX_RELAY_LAG: u64 = 20_000;
/// The least timeout before frames are requested from another region a second time. Queues and
/// retransmissions on a congested link can silence one connection for over a second.
const CROSS_REGION_TIMEOUT: Duration = Duration::from_secs(3);

/// The suitability of a member as the relay of an origin, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RelayPriority {
    /// Another relay would request the frames that are in flight to this one again.
    Fetching,
    Ready,
    CatchingUp,
}

impl RelayPriority {
    fn new(is_fetching: bool, state: ReplicaState) -> Self {
        match state {
            _ if is_fetching => Self::Fetching,
            ReplicaState::Ready => Self::Ready,
            ReplicaState::CatchingUp => Self::CatchingUp,
        }
    }
}

/// The inputs of the choice of one origin's source at one tick.
///
/// Invariant: replicas of one region that have the same reports choose the same relay.
pub(super) struct SourceSelector<'a> {
    pub settings: &'a ProtocolSettings,
    pub table: &'a ReplicaTable,
    pub origin: Origin,
    /// The last sequence of `origin` that is committed or waiting for a commit.
    pub accepted: Sequence,
    /// The link of the current source.
    pub current: Option<Link>,
    /// A peer that must not be the source now.
    pub slow_relay: Option<ReplicaName>,
    /// Whether this replica is receiving `origin` from another region.
    pub is_fetching: bool,
    pub own_state: ReplicaState,
    pub now: Duration,
}

impl SourceSelector<'_> {
    pub fn choose_source(&self) -> Option<Link> {
        let nearest = (self.iter_holders().filter(|peer| !self.is_slow_relay(peer)))
            .max_by_key(|peer| (peer.is_same_region, peer.link() == self.current));
        let owner = self.table.find_owner(self.origin).filter(|owner| {
            // An equally near source stays while it has more, because its frames are in flight.
            nearest.is_none_or(|peer| {
                peer.link() != self.current || peer.is_same_region != owner.is_same_region
            })
        });
        let holder = owner.or(nearest).or_else(|| self.iter_holders().next())?;
        if holder.is_same_region {
            return holder.link();
        }
        let relay = self.choose_relay(holder);
        let relay = relay.or(nearest.filter(|peer| peer.is_same_region));
        relay.unwrap_or(holder).link()
    }

    /// Returns the holder after the current source, this region's first, so that repeated stalls try all.
    pub fn choose_replacement(&self) -> Option<Link> {
        let mut holders: Vec<&Peer> = self.iter_holders().collect();
        holders.sort_by_key(|peer| !peer.is_same_region);
        let next = holders.iter().skip_while(|peer| peer.link() != self.current).nth(1);
        next.or(holders.first())?.link()
    }

    /// Returns the last time at which the next frames of the current `stream` were known to be in transit.
    pub fn find_last_progress(&self, stream: Stream) -> Option<Duration> {
        let source = self.table.find_linked_peer(self.current?)?;
        let (connection, report) = (source.connection.as_ref()?, source.report()?);
        let channel =
            select_channel(source.is_same_region, source.current_origin() == Some(self.origin));
        // The control channel carries one stream, and the heartbeats wait behind its frames.
        if channel == Channel::Control || report.streams_in_transit.contains(&stream.number) {
            return Some(connection.last_payload_at[channel as usize]);
        }
        let awaits_relay = report.fetched_origins.contains(&self.origin.incarnation)
            && !source.has_entries_after(self.origin, self.accepted);
        awaits_relay.then_some(connection.last_received_at)
    }

    /// Whether the current source, whose wait `timer` measures, must be replaced.
    pub fn has_stalled(&self, timer: &StallTimer) -> bool {
        let (current, now, stall_timeout) = (self.current, self.now, self.settings.stall_timeout);
        let Some(since) = timer.find_expired_wait(stall_timeout, now) else { return false };
        let find_peer = |link: Option<Link>| self.table.find_linked_peer(link?);
        let crosses_regions =
            find_peer(self.choose_replacement()).is_some_and(|peer| !peer.is_same_region);
        // Within a region, silence means a pause or a crash, and not congestion.
        let has_silent_relay = (find_peer(current).filter(|peer| peer.is_same_region))
            .and_then(|peer| peer.connection.as_ref())
            .is_some_and(|connection| now >= connection.last_received_at + stall_timeout);
        // A replacement that has supplied all that it held may now be waiting for this replica.
        let is_exhausted_replacement = self.iter_holders().all(|peer| peer.link() != current)
            && self.choose_source() != current;
        !crosses_regions
            || has_silent_relay
            || is_exhausted_replacement
            || now >= since + CROSS_REGION_TIMEOUT
    }

    /// Whether a connected peer holds entries of the origin that this replica has not accepted.
    pub fn is_behind(&self) -> bool {
        self.iter_holders().next().is_some()
    }

    fn iter_holders(&self) -> impl Iterator<Item = &Peer> {
        self.table.iter_peers().filter(|peer| peer.has_entries_after(self.origin, self.accepted))
    }

    fn is_slow_relay(&self, peer: &Peer) -> bool {
        self.slow_relay == Some(peer.member.name)
    }

    /// Returns the peer that pulls the origin from `remote` into this region, or `None` if this replica
    /// does. All replicas of the region rank its members alike, from a start that depends on the origin.
    fn choose_relay(&self, remote: &Peer) -> Option<&Peer> {
        let Self { table, origin, .. } = *self;
        let is_link_new = self.now < remote.connection.as_ref()?.opened_at + NEW_LINK_DURATION;
        let mut region: Vec<Option<&Peer>> =
            table.iter_peers().filter(|peer| peer.is_same_region).map(Some).chain([None]).collect();
        region.sort_by_key(|member| member.map_or(table.origin().replica, |peer| peer.member.name));
        let precedes_origin =
            |peer: &&Peer| !peer.is_same_region && peer.member.name < origin.replica;
        let start = table.iter_peers().filter(precedes_origin).count() % region.len();
        region.rotate_left(start);
        let min_sequence = table.durable().get(origin.incarnation).0.saturating_sub(MAX_RELAY_LAG);
        let get_priority = |member: Option<&Peer>| {
            let Some(peer) = member else {
                return Some(RelayPriority::new(self.is_fetching, self.own_state));
            };
            let report = peer.report()?;
            let is_fetching = report.fetched_origins.contains(&origin.incarnation);
            // A large frame can take seconds to commit, but waiting for a full disk does not help.
            let ProtocolSettings { stall_timeout, stale_timeout, .. } = *self.settings;
            let max_delay = if report.is_disk_full { stall_timeout } else { stale_timeout };
            let is_eligible = (is_fetching
                || is_link_new
                || report.connected_peers.contains(&remote.member.name))
                && !self.is_slow_relay(peer)
                && report.blocked_duration < max_delay
                && peer.durable.get(origin.incarnation).0 >= min_sequence;
            is_eligible.then(|| RelayPriority::new(is_fetching, report.state))
        };
        let candidates =
            region.into_iter().filter_map(|member| Some((get_priority(member)?, member)));
        candidates.min_by_key(|(priority, _)| *priority)?.1
    }
}
