//! Gathers the components' states into heartbeats and views, and distributes received heartbeats.

use std::task::Poll;
use std::time::Duration;

use recallstore_model::{ReplicaName, Timestamp, Token, VersionVector};

use super::Replicator;
use crate::clock::version_clock::VersionReport;
use crate::cluster_state::{ClusterState, MAX_ANNOUNCEMENT_DELAY, compute_offset_seconds};
use crate::lost_writes::{LossCheck, LossDetector, LostWrite};
use crate::message::{Heartbeat, Link, Message};
use crate::table::peer::Peer;

impl Replicator {
    pub fn build_version_report(&self) -> VersionReport {
        self.clocks.build_version_report()
    }

    /// Follows the version clock of a replica of another shard, if that is running.
    pub fn handle_version_report(&mut self, report: VersionReport, now: Duration) {
        self.clocks.handle_version_report(report, now);
    }

    /// Identifies the running processes of all members, if they agree on them and none is salvaging.
    /// While it has one value, no member holds entries that its reports omit.
    pub fn find_process_digest(&self) -> Option<u64> {
        self.compute_membership_digest().filter(|digest| self.table.is_digest_agreed(*digest))
    }

    /// Asks all members for heartbeats that are later than this call.
    pub fn start_report_round(&mut self) -> LossCheck {
        self.round += 1;
        self.schedule.record_change();
        LossCheck::new(self.round)
    }

    /// Once all members have answered, returns the entries that any of them holds.
    pub fn poll_reported_entries(&self, check: LossCheck) -> Option<VersionVector> {
        check.poll_reported_entries(&self.table)
    }

    /// Returns `None` if each write of `token` may still arrive.
    pub fn start_loss_check(&mut self, token: &Token) -> Option<LossCheck> {
        self.build_loss_detector()?.find_unreported_write(token)?;
        Some(self.start_report_round())
    }

    /// Once all members have answered, removes the lost writes from `token` and returns them.
    pub fn poll_loss_check(&self, check: LossCheck, token: &mut Token) -> Poll<Vec<LostWrite>> {
        self.build_loss_detector()
            .map_or(Poll::Ready(Vec::new()), |detector| detector.poll_lost_writes(check, token))
    }

    fn build_loss_detector(&self) -> Option<LossDetector<'_>> {
        self.find_process_digest().map(|_| LossDetector {
            table: &self.table,
            membership: &self.membership,
            known_member_count: self.count_known_members(),
        })
    }

    fn compute_membership_digest(&self) -> Option<u64> {
        self.table
            .compute_process_digest()
            .filter(|_| !self.receiver.has_only_copy_in_queue(&self.table))
    }

    pub(super) fn send_heartbeats(&mut self) {
        let common = self.build_common_heartbeat();
        let build = |peer: &Peer| Some((peer.link()?, self.build_heartbeat(peer, &common)));
        for (link, mut heartbeat) in Vec::from_iter(self.table.iter_peers().filter_map(build)) {
            self.table.announce_entries(link, &mut heartbeat);
            self.reversion.record_sent_heartbeat(link.peer, &heartbeat);
            self.effects.send_control(link, Message::Heartbeat(heartbeat));
        }
    }

    /// Builds the fields that are equal for all peers. `build_heartbeat` replaces the others.
    fn build_common_heartbeat(&self) -> Heartbeat {
        let Self { table, receiver, .. } = self;
        let fetched = receiver.iter_inbound().filter(|(origin, _)| self.is_fetching(*origin));
        Heartbeat {
            incarnation: table.origin().incarnation,
            state: self.get_announced_state(),
            clock: self.clocks.build_clock_report(None),
            is_bootstrapping: table.is_bootstrapping(),
            may_be_obsolete: self.clean.may_be_obsolete(),
            is_resyncing: self.is_resyncing(),
            is_salvaging: table.is_salvaging(),
            is_disk_full: self.backpressure.is_disk_full(),
            is_stale_second_copy: false,
            is_apply_bound: receiver.is_apply_bound(),
            admissible_bytes: self.backpressure.get_announced_space(),
            index_backlog_percent: self.get_index_backlog_percent(),
            removal_backlog_percent: self
                .backpressure
                .get_removal_backlog_percent(table, self.clocks.get_monotonic_time()),
            blocked_duration: self
                .readiness
                .staleness
                .get_blocked_duration(self.clocks.get_monotonic_time()),
            membership_digest: self.compute_membership_digest(),
            round: self.round,
            clean: self.clean.build_report(table),
            echoed_round: 0,
            connected_peers: table.iter_connected_peers().map(|peer| peer.member.name).collect(),
            streams_in_transit: Vec::new(),
            fetched_origins: fetched.map(|(origin, _)| origin.incarnation).collect(),
            removed: self.membership.list_removed_members(),
            durable: Vec::new(),
            finished: Vec::new(),
            version_clock: self.clocks.build_version_report(),
            unreadable_origins: Vec::new(),
            absent_since_addition: Vec::new(),
            last_received: None,
            shard_id: self.split.stored_shard().id,
            split: self.split.report(),
            is_clock_unconfirmed: !self.clocks.is_confirmed(),
        }
    }

    fn build_heartbeat(&self, peer: &Peer, common: &Heartbeat) -> Box<Heartbeat> {
        let mut heartbeat = Box::new(Heartbeat {
            clock: self.clocks.build_clock_report(Some(peer)),
            is_stale_second_copy: self.is_stale_second_copy(peer),
            echoed_round: peer.report().map_or(0, |report| report.round),
            streams_in_transit: self.sender.list_streams_in_transit(peer),
            unreadable_origins: self.sender.list_unreadable_origins(peer),
            absent_since_addition: self
                .readiness
                .resync
                .list_absent_since_addition(peer, &self.table),
            last_received: peer.last_received.filter(|_| !peer.is_connected()),
            ..common.clone()
        });
        if !peer.is_same_region {
            heartbeat.fetched_origins.clear();
        }
        heartbeat
    }

    /// See `Heartbeat::is_stale_second_copy`.
    fn is_stale_second_copy(&self, peer: &Peer) -> bool {
        self.has_caught_up()
            && !self.is_leaving()
            && self.backpressure.is_disk_full()
            && self.readiness.staleness.is_stale_but_applies(peer, self.clocks.get_monotonic_time())
    }

    pub(super) fn handle_heartbeat(&mut self, link: Link, heartbeat: &Heartbeat, now: Duration) {
        if heartbeat.shard_id != self.split.stored_shard().id {
            tracing::debug!("closing a link whose handshake preceded a detach");
            return self.close_link(link);
        }
        if self.table.find_linked_peer(link).is_none()
            || self.detect_reversion(link.peer, heartbeat)
        {
            return;
        }
        if self.clean.handle_report(&heartbeat.clean, &self.table, &mut self.effects).is_err() {
            self.close_links_if_obsolete();
            return self.close_link(link);
        }
        self.clocks.handle_version_report(heartbeat.version_clock, now);
        let previous = self.table.record_heartbeat(link, heartbeat, now, &mut self.effects);
        if !heartbeat.durable.is_empty()
            || previous.as_ref().is_none_or(|previous| !previous.has_same_status(heartbeat))
        {
            self.schedule.record_change();
        }
        if let Some(peer) = self.table.find_linked_peer(link) {
            self.removal_guard.record_heartbeat(peer, &heartbeat.removed);
            self.readiness.record_heartbeat(peer, previous.as_ref(), heartbeat);
        }
        for link in self.membership.exclude_members(link.peer, &heartbeat.removed, &self.table) {
            self.close_link(link);
        }
    }

    /// Stops the service for good and returns true if `heartbeat` proves a reversion of this process.
    fn detect_reversion(&mut self, sender: ReplicaName, heartbeat: &Heartbeat) -> bool {
        let last_sequence = self.sender.get_last_sendable_sequence(&self.table);
        let is_reverted =
            self.reversion.detect_reversion(sender, heartbeat, last_sequence, &self.table);
        if is_reverted {
            self.close_all_links();
            self.readiness.catch_up.record_reversion();
            self.publish_view();
        }
        is_reverted
    }

    pub(super) fn publish_view(&mut self) {
        let (digest, is_idle) = (self.find_process_digest(), self.schedule.is_idle());
        self.stability.update_stable_vector(digest, is_idle, &self.table);
        if digest.is_some() {
            self.removal_guard.record_agreement(&self.table);
        }
        if !is_idle {
            self.table.settle_origins(
                |name| {
                    self.membership.is_removed(name) || self.split.detached_names().contains(&name)
                },
                |origin| self.receiver.find_inbound(origin).is_some(),
            );
        }
        let readiness = self.compute_readiness();
        self.readiness.record_publication(readiness);
        let (clocks, date) = self.clocks.compare_wall_clocks(&self.table);
        let version_time = self.clocks.build_version_report().time;
        let reported_before = match digest {
            Some(_) => version_time - MAX_ANNOUNCEMENT_DELAY,
            None => Timestamp(0),
        };
        self.clocks.confirm_time(&self.table);
        let unreached = self.table.iter_peers().filter(|peer| !peer.is_connected());
        self.effects.publish_view(ClusterState {
            readiness,
            known_member_count: self.count_known_members(),
            unreached_replicas: unreached.map(|peer| peer.member.name).collect(),
            peer_backlogs: (self.table.iter_connected_peers())
                .map(|peer| (peer.member.name, self.readiness.catch_up.get_target(peer).to_vec()))
                .filter(|(_, entries)| !entries.is_empty())
                .collect(),
            active_origins: self.table.iter_active_origins().collect(),
            stable_vector: self.stability.stable_vector().clone(),
            token_origin_count: self.settings.token_origin_count,
            reported_before,
            are_finished_origins_settled: !self.table.has_active_finished_origin(),
            version_time,
            clocks,
            date_offset_seconds: compute_offset_seconds(version_time, date),
            is_clock_behind: self.clocks.is_behind(),
        });
    }
}
