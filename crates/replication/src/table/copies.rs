//! Answers which peers hold copies of this replica's entries, or can take them.

use std::time::Duration;

use recallstore_model::{Incarnation, Origin, ReplicaName, Sequence, VersionVector};

use super::ReplicaTable;
use super::peer::Peer;
use crate::config::{Durability, ProtocolSettings};
use crate::message::Link;

/// A peer that lacks more of this replica's entries cannot confirm a new write in time.
const MAX_SECOND_COPY_LAG: u64 = 100_000;

impl ReplicaTable {
    pub fn has_ready_peer_in_region(&self) -> bool {
        self.peers.iter().any(|peer| peer.is_same_region && peer.is_ready_in_shard())
    }

    /// The last sequence of an origin that a second copy has synced, as `durability` requires.
    pub fn get_confirmed_sequence(
        &self,
        origin: Incarnation,
        durability: Durability,
    ) -> Option<Sequence> {
        let copies = self.peers.iter().filter(|peer| peer.is_second_copy(durability));
        copies.map(|peer| peer.durable.get(origin)).max()
    }

    /// Whether a peer is likely to confirm a new write in time.
    pub fn has_second_copy(&self, durability: Durability, now: Duration) -> bool {
        let own = self.durable.get(self.origin.incarnation);
        let is_current = (self.get_confirmed_sequence(self.origin.incarnation, durability))
            .is_some_and(|confirmed| own.0.saturating_sub(confirmed.0) <= MAX_SECOND_COPY_LAG);
        is_current || self.has_reconnecting_second_copy(durability, now)
    }

    /// Whether a peer that can hold a second copy has disk space beyond its reserve.
    pub fn has_space_for_second_copy(&self, durability: Durability, now: Duration) -> bool {
        let copies = self.peers.iter().filter(|peer| peer.is_second_copy(durability));
        copies.filter_map(Peer::report).any(|report| !report.is_disk_full)
            || self.has_reconnecting_second_copy(durability, now)
    }

    /// Whether a peer that reconnects after a detach can confirm a write, which then waits instead
    /// of being refused.
    fn has_reconnecting_second_copy(&self, durability: Durability, now: Duration) -> bool {
        (self.iter_reconnecting_peers(now))
            .filter(|peer| peer.is_detach_expected)
            .any(|peer| durability == Durability::Replica || !peer.is_same_region)
    }

    /// Whether at most one connected peer is ready, which then needs this replica for second copies.
    pub fn is_only_copy(&self) -> bool {
        self.peers.iter().filter(|peer| peer.is_ready_in_shard()).count() < 2
    }

    /// Returns how many bytes of this replica's content may be unconfirmed at once, given that its
    /// own disk takes `admissible_bytes`. Every member may send as much, and a frame that no peer
    /// had space for would block all later removals.
    pub fn compute_content_window(&self, admissible_bytes: u64, durability: Durability) -> u64 {
        let copies = self.peers.iter().filter(|peer| peer.is_second_copy(durability));
        let reports = copies.filter_map(Peer::report);
        let peer_bytes = reports.map(|report| report.admissible_bytes).max();
        admissible_bytes.min(peer_bytes.unwrap_or(u64::MAX)) / (self.peers.len() as u64 + 1)
    }

    /// Lists the peers that last reported the entry, each with its link if it is in contact.
    pub fn list_holders(
        &self,
        origin: Incarnation,
        sequence: Sequence,
    ) -> Vec<(ReplicaName, Option<Link>)> {
        let holders = self.peers.iter().filter(|peer| peer.durable.contains(origin, sequence));
        holders.map(|peer| (peer.member.name, peer.link())).collect()
    }

    /// Lists the peers that have not reported one of `entries`, each with whether it is connected.
    pub fn list_pending_peers(
        &self,
        entries: &[(Incarnation, Sequence)],
    ) -> Vec<(ReplicaName, bool)> {
        let lacks_entry = |peer: &&Peer| {
            entries.iter().any(|&(origin, sequence)| !peer.durable.contains(origin, sequence))
        };
        self.peers
            .iter()
            .filter(lacks_entry)
            .map(|peer| (peer.member.name, peer.is_connected()))
            .collect()
    }

    /// Returns the entries that this replica and its current peers hold, if it has a second copy.
    ///
    /// Compaction waits for these peers, so that they get whole entries. It does not wait for one
    /// that is out of service or far behind, as with a full disk, or its own disk would fill too.
    /// If no peer is current, one second copy of each entry suffices.
    pub fn compute_held_by_contacts(&self, settings: &ProtocolSettings) -> Option<VersionVector> {
        let count_lag =
            |peer: &Peer| self.sum_differences(|origin, own| (own, peer.durable.get(origin)));
        let ready = self.peers.iter().filter(|peer| peer.is_ready());
        let min_lag = ready.clone().map(count_lag).min();
        // If all disks are full, no replica goes out of service for that.
        let is_stuck = |peer: &Peer| {
            peer.report().is_some_and(|report| {
                report.is_disk_full && report.blocked_duration >= settings.stale_timeout
            })
        };
        let current = Vec::from_iter(ready.filter(|peer| {
            let lag = count_lag(peer);
            (Some(lag) == min_lag || lag <= settings.replay_entry_count) && !is_stuck(peer)
        }));
        let copies = self.peers.iter().filter(|peer| peer.is_second_copy(Durability::Replica));
        copies.clone().next()?;
        let get_common = |(origin, own): (Origin, Sequence)| {
            let get_held = |peer: &Peer| peer.durable.get(origin.incarnation).min(own);
            let common = current.iter().copied().map(get_held).min();
            (origin, common.or_else(|| copies.clone().map(get_held).max()).unwrap_or_default())
        };
        let mut held = VersionVector::default();
        held.extend(self.durable.iter().map(get_common));
        Some(held)
    }

    /// Whether two ready peers of the served shard hold each entry that this replica holds.
    pub fn is_safe_to_wipe(&self) -> bool {
        // The own origin is always active, and all peers in contact agree on the inactive ones.
        self.active_origins.iter().all(|&Origin { incarnation, .. }| {
            let own = self.durable.get(incarnation);
            let is_copy =
                |peer: &&Peer| peer.is_ready_in_shard() && peer.durable.contains(incarnation, own);
            self.peers.iter().filter(is_copy).count() >= 2
        })
    }

    /// Counts the entries that no peer of another region has reported, if there is such a peer.
    pub fn count_single_region_entries(&self) -> Option<u64> {
        let remote = self.peers.iter().filter(|peer| !peer.is_same_region);
        let add_entries = |sum: u64, Origin { incarnation, .. }| {
            let held = remote.clone().map(|peer| peer.durable.get(incarnation)).max()?;
            Some(sum.saturating_add(self.durable.get(incarnation).0.saturating_sub(held.0)))
        };
        if remote.clone().any(Peer::is_connected) {
            return self.active_origins.iter().copied().try_fold(0, add_entries);
        }
        // In a cut-off region, an origin becomes inactive before any other region holds it.
        remote.clone().next()?;
        self.durable.iter().map(|(origin, _)| origin).try_fold(0, add_entries)
    }
}
