//! The facts that the replica reports to the protocol, and the protocol's answers to its questions.

use std::time::Duration;

use recallstore_model::{Dependencies, Incarnation, Origin, ReplicaName, Sequence, VersionVector};

use super::Replicator;
use crate::backpressure::{self, ClusterBacklogs};
use crate::cluster_state::PeerStatus;
use crate::config::Durability;
use crate::message::{Link, ReplicaState};
use crate::readiness::reversion::Reversion;
use crate::readiness::state::Readiness;
use crate::stream::frame_cache::FrameSpan;
use crate::stream::receiver;

/// The state of the disk and of the index.
impl Replicator {
    /// Call for the origins of a restored backup, whose replicas may not be members.
    pub fn finish_origins(&mut self, origins: &VersionVector) {
        self.table.finish_origins(origins);
    }

    /// Says whether the disk has salvage files, whose entries the durable vector does not show.
    pub fn set_salvaging(&mut self, is_salvaging: bool) {
        self.table.set_salvaging(is_salvaging);
    }

    /// Says whether only the reserve of the disk is free, so that peers send no new content for it.
    pub fn set_disk_full(&mut self, is_disk_full: bool) {
        self.backpressure.set_disk_full(is_disk_full, &mut self.effects);
    }

    /// Says how many more bytes of any entries from peers the disk takes.
    pub fn set_admissible_bytes(&mut self, byte_count: u64) {
        self.backpressure.set_admissible_bytes(byte_count, &mut self.effects);
    }

    /// Call before each commit, and periodically from the commit thread while there is none.
    pub fn set_index_backlog(
        &mut self,
        backlog: f64,
        garbage_backlog: f64,
        has_failed_flush: bool,
        now: Duration,
    ) {
        self.backpressure.set_index_backlog(
            backlog,
            garbage_backlog,
            has_failed_flush,
            now,
            &mut self.effects,
        );
    }

    /// See `ClusterBacklogs::find_limiting_backlog`. Garbage limits only a write that `has_content`.
    pub fn find_limiting_backlog(&self, has_content: bool) -> Option<(ReplicaName, f64)> {
        let (state, now) = (self.get_announced_state(), self.clocks.get_monotonic_time());
        self.backpressure
            .compare_backlogs(state, &self.table, has_content, now)
            .find_limiting_backlog()
    }

    /// See `backpressure::lacks_only_writes_in_flight`.
    pub fn lacks_only_writes_in_flight(&self) -> bool {
        !self.readiness.staleness.is_stale()
            && backpressure::lacks_only_writes_in_flight(&self.table)
    }

    /// Whether the entries that this replica lacks may use over half the reserve. If they are few
    /// and every peer's disk is full, no more can follow, and they would block all later removals.
    pub fn may_catch_up_in_reserve(&self) -> bool {
        let mut reports = self.table.iter_reports().peekable();
        !self.is_in_bulk_catch_up()
            && reports.peek().is_some()
            && reports.all(|report| report.is_disk_full)
    }

    pub(super) fn get_index_backlog_percent(&self) -> u16 {
        self.backpressure.get_index_backlog_percent(&self.table, self.clocks.get_monotonic_time())
    }

    pub(super) fn compare_backlogs(&self) -> ClusterBacklogs<'_> {
        let now = self.clocks.get_monotonic_time();
        self.backpressure.compare_backlogs(self.get_announced_state(), &self.table, true, now)
    }
}

/// Readiness.
impl Replicator {
    /// Whether the catch-up after the start or the latest pause has ended.
    pub fn has_caught_up(&self) -> bool {
        self.readiness.catch_up.has_ended()
    }

    /// Says whether the log holds what its entries depend on. Readiness waits for that.
    pub fn set_complete(&mut self, is_complete: bool) {
        self.readiness.catch_up.set_complete(is_complete);
    }

    /// Says whether recovery cut entries from the log that were synced, and so may have been
    /// acknowledged. Readiness waits while it is `None`, which means not known yet.
    pub fn set_lacks_synced_entries(&mut self, lacks_synced_entries: Option<bool>) {
        self.readiness.catch_up.set_lacks_synced_entries(lacks_synced_entries, &mut self.effects);
    }

    /// Whether the disk was empty, restored or copied, and no process has been ready on it since.
    pub fn is_bootstrapping(&self) -> bool {
        self.table.is_bootstrapping()
    }

    /// Call at the start if an earlier process, or a restore, left the disk bootstrapping.
    pub fn resume_bootstrapping(&mut self) {
        tracing::debug!("resuming on a partly filled disk");
        self.table.set_bootstrapping(true);
    }

    /// Whether the disk was empty, restored or copied, and has not caught up with all members since.
    pub fn is_resyncing(&self) -> bool {
        self.readiness.resync.is_pending()
    }

    /// Call at the start if the disk is bootstrapping, or an earlier process left its resync unfinished.
    pub fn start_resync(&mut self) {
        self.readiness.resync.start();
    }

    /// Says that an attempt to connect to `name` may still succeed within `timeout`.
    pub fn expect_contact(&mut self, name: ReplicaName, timeout: Duration, now: Duration) {
        if self.table.find_peer(name).is_some() {
            self.readiness.catch_up.expect_contact(name, now + timeout);
        }
    }

    /// Says that a member which this replica does not know may still greet it within `timeout`.
    pub fn expect_greetings(&mut self, timeout: Duration, now: Duration) {
        self.readiness.catch_up.expect_greetings(now + timeout);
    }

    /// Whether a reachable member that this replica does not know may not have greeted it yet.
    pub fn is_expecting_greetings(&self, now: Duration) -> bool {
        self.readiness.catch_up.is_expecting_greetings(now)
    }

    /// Whether readiness waits only for `finish_shard_exchange`.
    pub fn is_awaiting_shard_exchange(&self) -> bool {
        self.readiness.catch_up.is_awaiting_shard_exchange() && self.split.has_other_shards()
    }

    /// Call after the host has copied the keys and the time of a ready replica, or has found none.
    pub fn finish_shard_exchange(&mut self) {
        if self.split.has_other_shards() {
            self.readiness.catch_up.finish_shard_exchange();
        }
    }

    /// Call after a commit of received frames from which no origin was excluded. The origins that
    /// it had no room for only wait for their turn.
    pub fn record_apply_progress(&mut self) {
        self.readiness.staleness.record_apply_progress(&self.receiver);
    }

    /// If this returns a value, the replica has no links and serves nothing, and it must exit.
    pub fn get_reversion(&self) -> Option<Reversion> {
        self.reversion.get_reversion()
    }

    /// Of several causes, it returns the one that allows the least.
    pub(super) fn compute_readiness(&self) -> Readiness {
        if self.has_left_cluster() {
            let unreplicated_entry_count = self.membership.count_unreplicated_entries(&self.table);
            Readiness::Removed { unreplicated_entry_count }
        } else if self.has_missed_split() {
            Readiness::MissedSplit
        } else if self.is_obsolete() {
            let unreplicated_entry_count = self.probes.count_missing_entries(self.durable());
            Readiness::Obsolete { unreplicated_entry_count }
        } else if self.membership.is_draining() {
            Readiness::Draining
        } else {
            self.readiness.get_readiness()
        }
    }

    /// Returns the state for heartbeats. A leaving or stale replica is no second copy.
    pub(super) fn get_announced_state(&self) -> ReplicaState {
        self.compute_readiness().to_state()
    }

    /// See `OwnStatus::is_blocked`.
    pub(super) fn is_blocked(&self) -> bool {
        self.readiness.staleness.is_blocked(self.clocks.get_monotonic_time())
    }
}

/// The streams. `Receiver` and `Sender` describe the results.
impl Replicator {
    pub fn get_accepted_sequence(&self, origin: Origin) -> Sequence {
        self.receiver.get_accepted_sequence(origin, &self.table)
    }

    pub fn is_entry_in_transit(&self, origin: Incarnation, sequence: Sequence) -> bool {
        self.sender.is_entry_in_transit(origin, sequence, &self.table)
    }

    pub fn list_queued_entries(&self) -> Dependencies {
        self.receiver.list_queued_entries()
    }

    pub fn count_awaited_frames(&self, span: &FrameSpan) -> usize {
        self.receiver.count_awaited_frames(span)
    }

    /// Whether accepted frames need a commit now. Otherwise they join the next one, which the next
    /// tick starts at the latest.
    pub fn is_commit_due(&self) -> bool {
        self.receiver.is_commit_due(&self.table)
    }

    pub fn is_urgent(&self, origin: Origin) -> bool {
        receiver::is_urgent(origin, &self.table)
    }

    /// Whether the received frames of `origin` are recent writes, and not a backlog.
    pub fn is_live(&self, origin: Origin) -> bool {
        self.receiver.find_inbound(origin).is_some_and(|inbound| inbound.is_live())
    }

    /// Whether entries of `origin` are in transit from another region to this replica's log.
    pub fn is_fetching(&self, origin: Origin) -> bool {
        self.receiver.find_inbound(origin).is_some_and(|inbound| inbound.is_fetching(&self.table))
            && !self.is_blocked()
    }

    /// Whether a connected peer holds entries of `origin` that this replica has not accepted.
    pub fn is_behind(&self, origin: Origin) -> bool {
        self.receiver.is_behind(origin, &self.table)
    }

    pub fn is_in_bulk_catch_up(&self) -> bool {
        self.receiver.is_in_bulk_catch_up()
    }

    pub fn count_recent_frame_bytes(&self) -> u64 {
        self.sender.count_recent_frame_bytes()
    }
}

/// The peers and their entries. `ReplicaTable` describes the results.
impl Replicator {
    pub fn durable(&self) -> &VersionVector {
        self.table.durable()
    }

    /// Whether the peer of `link` has reported that it is filling an empty or restored disk.
    pub fn is_peer_bootstrapping(&self, link: Link) -> bool {
        let report = self.table.find_linked_peer(link).and_then(|peer| peer.report());
        report.is_some_and(|report| report.is_bootstrapping)
    }

    /// Whether the peer of `link` has reported that it serves clients.
    pub fn is_peer_ready(&self, link: Link) -> bool {
        self.table.find_linked_peer(link).is_some_and(|peer| peer.is_ready())
    }

    pub fn list_links(&self) -> Vec<Link> {
        self.table.list_links()
    }

    pub fn is_connected_to_all(&self) -> bool {
        self.table.is_connected_to_all()
    }

    pub fn has_ready_peer_in_region(&self) -> bool {
        self.table.has_ready_peer_in_region()
    }

    pub fn has_salvaging_peer(&self) -> bool {
        self.table.iter_reports().any(|report| report.is_salvaging)
    }

    /// Returns a member of the served shard whose link has just closed, and which may link
    /// again in a moment. A request that needs the answers of all reachable members waits for it.
    pub fn find_reconnecting_peer(&self) -> Option<ReplicaName> {
        let mut peers = self.table.iter_reconnecting_peers(self.clocks.get_monotonic_time());
        peers.next().map(|peer| peer.member.name)
    }

    pub fn get_confirmed_sequence(
        &self,
        origin: Incarnation,
        durability: Durability,
    ) -> Option<Sequence> {
        self.table.get_confirmed_sequence(origin, durability)
    }

    pub fn has_second_copy(&self, durability: Durability) -> bool {
        self.table.has_second_copy(durability, self.clocks.get_monotonic_time())
            && !self.is_leaving()
    }

    pub fn has_space_for_second_copy(&self, durability: Durability) -> bool {
        self.table.has_space_for_second_copy(durability, self.clocks.get_monotonic_time())
    }

    pub fn compute_content_window(&self, admissible_bytes: u64, durability: Durability) -> u64 {
        self.table.compute_content_window(admissible_bytes, durability)
    }

    pub fn list_holders(
        &self,
        origin: Incarnation,
        sequence: Sequence,
    ) -> Vec<(ReplicaName, Option<Link>)> {
        self.table.list_holders(origin, sequence)
    }

    pub fn list_pending_peers(
        &self,
        entries: &[(Incarnation, Sequence)],
    ) -> Vec<(ReplicaName, bool)> {
        self.table.list_pending_peers(entries)
    }

    pub fn list_reported_vectors(&self) -> Vec<(Origin, VersionVector)> {
        self.table.list_reported_vectors()
    }

    pub fn compute_held_by_contacts(&self) -> Option<VersionVector> {
        self.table.compute_held_by_contacts(&self.settings)
    }

    pub fn is_safe_to_wipe(&self) -> bool {
        self.table.is_safe_to_wipe()
    }

    pub fn count_missing_entries(&self) -> u64 {
        self.table.count_missing_entries()
    }

    pub fn count_single_region_entries(&self) -> Option<u64> {
        self.table.count_single_region_entries()
    }

    pub fn list_peer_statuses(&self) -> Vec<PeerStatus> {
        self.table.list_peer_statuses()
    }
}
