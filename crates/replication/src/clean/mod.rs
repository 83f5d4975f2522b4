//! Tracks the *clean time* of the disk, and keeps a disk from before the horizon out of the cluster
//! (journal/tombstone-horizon.md).
//!
//! A disk stores no add, put or update below a delete that precedes its clean time. A disk that
//! links to one with a lower clean time may receive such versions, and so takes that time first.

mod horizon_vote;
mod obsolete;

use std::collections::BTreeSet;

use recallstore_model::{Checkpoint, Incarnation, ReplicaName, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::horizon_vote::HorizonVote;
pub(crate) use self::obsolete::CleanHello;
use self::obsolete::EntryProbes;
use crate::table::peer::Peer;
use crate::{Replicator, ReportRound};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanTime {
    pub time: Timestamp,
    /// The entry of the checkpoint with `time`, or zero if none is required.
    pub record: (Incarnation, Sequence),
}

/// What a disk stores about the checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanState {
    /// `None` for an empty disk that has not linked to another one yet.
    pub clean: Option<CleanTime>,
    pub horizon: HorizonVote,
}

impl CleanState {
    /// Returns the clean time, which is zero for an empty disk.
    pub fn get_time(&self) -> Timestamp {
        self.clean.unwrap_or_default().time
    }
}

/// The clean time that one member has verified for its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurement {
    pub time: Timestamp,
    /// The time of the latest checkpoint when the measurement started.
    pub previous_time: Timestamp,
    pub process_digest: u64,
}

/// The part of a heartbeat that concerns the checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanReport {
    pub state: CleanState,
    pub measurement: Option<Measurement>,
    /// The heartbeat's durable vector has every write that the sender stamped before this time.
    pub commit_time: Timestamp,
}

impl CleanReport {
    /// Whether the sender stores no version below a delete that precedes `time`.
    fn is_clean_at(&self, time: Timestamp) -> bool {
        self.state.clean.is_none_or(|clean| clean.time >= time)
            || self.measurement.is_some_and(|measurement| measurement.time >= time)
    }
}

/// Invariant: the clean time on the disk is at most that of each peer whose entries can arrive.
#[derive(Default)]
pub(crate) struct CleanTracker {
    state: CleanState,
    /// The last state that is known to be on the disk.
    saved: CleanState,
    /// The greatest clean time that the disk may have while a save is in progress.
    max_stored_time: Timestamp,
    /// A new link discards it, because that peer's disk was not verified.
    measurement: Option<Measurement>,
    /// Counts the links that this process has opened.
    pub link_count: u64,
    /// See `CleanReport::commit_time`.
    pub commit_time: Timestamp,
    /// See `Replicator::set_clean_state`.
    pub may_be_obsolete: bool,
    /// The members whose hello this process has received.
    greeted_by: BTreeSet<ReplicaName>,
    probes: EntryProbes,
}

impl CleanTracker {
    pub fn record_new_link(&mut self) {
        self.link_count += 1;
        self.measurement = None;
    }

    /// Whether the disk must get the current clean time before it gets entries of further origins.
    /// The entries that only an old disk has are those of a finished origin, which has no stream.
    pub fn blocks_new_streams(&self) -> bool {
        self.state.get_time() < self.max_stored_time || self.lacks_saved_time()
    }

    /// Returns a lower clean time and a decision at once. It returns a greater clean time and the
    /// earlier phases of a vote only when they are on the disk.
    fn build_reported_state(&self) -> CleanState {
        let clean = match (self.state.clean, self.saved.clean) {
            _ if self.lacks_saved_time() => None,
            (Some(current), Some(saved)) if saved.time < current.time => Some(saved),
            (current, _) => current,
        };
        let HorizonVote { proposed, prepared, .. } = self.saved.horizon;
        CleanState { clean, horizon: HorizonVote { proposed, prepared, ..self.state.horizon } }
    }

    /// Call when the catch-up ends. A disk that is still empty is clean at any time.
    pub fn end_catch_up(&mut self) {
        let time = self.state.horizon.proposed;
        self.state.clean.get_or_insert(CleanTime { time, ..CleanTime::default() });
        self.may_be_obsolete = false;
    }

    /// A log without a saved state has the clean time zero.
    fn lacks_saved_time(&self) -> bool {
        self.saved.clean.is_none() && self.state.get_time() > Timestamp(0)
    }
}

impl Replicator {
    /// Call at the start with the `state` on the disk. With `may_be_obsolete`, the disk has been
    /// unused for so long that a majority of the region does not suffice for readiness.
    pub fn set_clean_state(&mut self, state: CleanState, may_be_obsolete: bool) {
        let max_stored_time = state.get_time();
        self.clean = CleanTracker {
            state,
            saved: state,
            max_stored_time,
            may_be_obsolete,
            ..CleanTracker::default()
        };
    }

    /// Returns the state that the peers are told.
    pub fn get_clean_state(&self) -> CleanState {
        self.build_clean_report().state
    }

    /// Returns the clean time of a copy of the log, which is zero until the log has that checkpoint.
    pub fn get_backup_clean_time(&self) -> Timestamp {
        let clean = self.get_clean_state().clean;
        let clean = clean
            .filter(|CleanTime { record, .. }| self.table.durable().contains(record.0, record.1));
        clean.unwrap_or_default().time
    }

    /// Call when every local write with an earlier stamp has passed `handle_commit`. Returns a state
    /// that the caller must save, and then pass to `confirm_clean_state`.
    pub fn record_commit_boundary(&mut self, version_time: Timestamp) -> Option<CleanState> {
        let tracker = &mut self.clean;
        tracker.commit_time = version_time;
        tracker.max_stored_time = tracker.max_stored_time.max(tracker.state.get_time());
        let is_saved = tracker.state == tracker.saved && !tracker.blocks_new_streams();
        Some(tracker.state).filter(|state| state.clean.is_some() && !is_saved)
    }

    pub fn confirm_clean_state(&mut self, state: CleanState) {
        let previous = self.get_clean_state();
        (self.clean.saved, self.clean.max_stored_time) = (state, state.get_time());
        self.effects.invalidate_view_if(self.get_clean_state() != previous);
    }

    /// Publishes the clean `time` that a scan has found after `round`, unless that was aborted.
    pub fn set_measurement(
        &mut self,
        round: &ReportRound,
        time: Timestamp,
        previous_time: Timestamp,
    ) {
        if !round.is_aborted(self.find_link_epoch()) {
            let process_digest = round.process_digest();
            self.clean.measurement = Some(Measurement { time, previous_time, process_digest });
            self.effects.invalidate_view();
        }
    }

    /// Yields the measurement of each member, this one first, if it is one of the current processes
    /// that follows the checkpoint at `previous_time`.
    pub fn iter_measurements(
        &self,
        previous_time: Timestamp,
    ) -> impl Iterator<Item = Option<Timestamp>> {
        let digest = self.find_process_digest();
        self.iter_clean_reports().map(move |report| {
            let measurement = report?.measurement?;
            (Some(measurement.process_digest) == digest
                && measurement.previous_time == previous_time)
                .then_some(measurement.time)
        })
    }

    /// Takes the time of `checkpoint` as the clean time, if the disks that it has verified are still
    /// those of the members.
    pub fn adopt_checkpoint(&mut self, Checkpoint { record, entry_id, .. }: &Checkpoint) {
        let is_verified = |report: Option<CleanReport>| {
            report.is_some_and(|report| report.is_clean_at(record.time))
        };
        if let Some(clean) = self.clean.state.clean
            && clean.time < record.time
            && self.find_process_digest() == Some(record.process_digest)
            && self.iter_clean_reports().all(is_verified)
        {
            tracing::debug!("adopting a checkpoint");
            self.clean.state.clean = Some(CleanTime { time: record.time, record: *entry_id });
        }
    }

    /// Proposes the horizon `time`, unless a member is unreachable or has a lower clean time. So no
    /// partition or downtime makes a member's disk obsolete.
    pub fn propose_horizon(&mut self, time: Timestamp) {
        let vote = self.clean.state.horizon;
        if time > vote.proposed
            && vote.find_undecided().is_none()
            && self.find_least_time(CleanState::get_time) >= time
        {
            tracing::debug!("proposing a horizon");
            self.clean.state.horizon.proposed = time;
        }
    }

    /// Moves the undecided proposal to its next phase, if all members have stored the current one.
    pub(crate) fn advance_horizon_vote(&mut self) {
        let Some(time) = self.clean.state.horizon.find_undecided() else { return };
        if self.find_least_time(|state| state.get_time().min(state.horizon.prepared)) >= time {
            tracing::debug!("committing a horizon");
            self.clean.state.horizon.committed = time;
        } else if self.find_least_time(|state| state.get_time().min(state.horizon.proposed)) >= time
        {
            self.clean.state.horizon.prepared = time;
        }
    }

    pub(crate) fn build_clean_report(&self) -> CleanReport {
        let CleanTracker { measurement, commit_time, .. } = self.clean;
        let mut state = self.clean.build_reported_state();
        // The disk may be a snapshot whose abort no member has learned, and they may have committed.
        if !self.has_greeted_all_members() {
            state.horizon = state.horizon.omit_abort();
        }
        CleanReport { state, measurement, commit_time }
    }

    /// Takes the lower clean time and the later vote. Returns false if the link must close.
    pub(crate) fn handle_clean_report(&mut self, report: &CleanReport) -> bool {
        if self.compare_horizons(&report.state).is_err() {
            return false;
        }
        let Some(other) = report.state.clean else { return true };
        let own = self.clean.state.clean.get_or_insert(other);
        if !report.is_clean_at(own.time) {
            tracing::debug!("lowering the clean time to that of a peer");
            *own = other;
            self.clean.measurement = None;
        }
        true
    }

    /// Whether this process knows each horizon that was prepared everywhere before it started, even
    /// if its own disk is a snapshot.
    fn has_greeted_all_members(&self) -> bool {
        self.table.iter_peers().all(|peer| self.clean.greeted_by.contains(&peer.member.name))
    }

    /// Whether the log lacks the checkpoint of its clean time, and some member may supply it. Without
    /// that checkpoint's cut, this replica could write a version below a verified delete.
    pub(crate) fn lacks_clean_record(&self) -> bool {
        let (origin, sequence) = self.clean.state.clean.unwrap_or_default().record;
        !self.table.durable().contains(origin, sequence)
            && (self.find_process_digest().is_none()
                || self.table.iter_peers().any(|peer| peer.durable.contains(origin, sequence)))
    }

    /// Yields the report of each member, this one first, or `None` for an unreachable one.
    fn iter_clean_reports(&self) -> impl Iterator<Item = Option<CleanReport>> {
        let get_report = |peer: &Peer| Some(peer.report()?.clean);
        [Some(self.build_clean_report())].into_iter().chain(self.table.iter_peers().map(get_report))
    }

    /// Returns zero unless all members are connected and agree on their processes.
    fn find_least_time(&self, get_time: impl Fn(&CleanState) -> Timestamp) -> Timestamp {
        let times = self.iter_clean_reports().map(|report| Some(get_time(&report?.state)));
        self.find_process_digest().and(times.min().flatten()).unwrap_or_default()
    }
}
