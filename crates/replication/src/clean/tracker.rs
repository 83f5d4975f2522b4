//! Advances the clean time and the horizon, and refuses the links of an *obsolete* disk.
//!
//! Such a disk may store a version whose tombstone the members have dropped. It ships nothing,
//! because even a new update could revive a deleted memory.
//!
//! Each `process_digest` parameter is `None` unless all members are connected and agree on their
//! processes.

use std::collections::BTreeSet;

use recallstore_model::{Checkpoint, ReplicaName, Timestamp};

use super::horizon_vote::HorizonVote;
use super::report::{CleanReport, CleanState, CleanTime, Measurement};
use crate::effects::Effects;
use crate::table::ReplicaTable;
use crate::table::peer::Peer;

/// Why the clean times of two disks allow no link.
pub(crate) enum CleanRefusal {
    OwnDiskObsolete,
    PeerDiskObsolete,
    /// The peer's disk is below a proposed horizon, which this process cannot abort yet.
    HorizonUndecided,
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
    link_count: u64,
    /// See `CleanReport::commit_time`.
    commit_time: Timestamp,
    /// Whether the disk has been unused for so long that it may be obsolete.
    may_be_obsolete: bool,
    /// The members whose hello this process has received.
    greeted_by: BTreeSet<ReplicaName>,
}

impl CleanTracker {
    /// `state` is the one on the disk.
    pub fn new(state: CleanState, may_be_obsolete: bool) -> Self {
        let max_stored_time = state.get_time();
        Self { state, saved: state, max_stored_time, may_be_obsolete, ..Self::default() }
    }

    pub fn link_count(&self) -> u64 {
        self.link_count
    }

    pub fn commit_time(&self) -> Timestamp {
        self.commit_time
    }

    pub fn may_be_obsolete(&self) -> bool {
        self.may_be_obsolete
    }

    /// The result returns to false only if the horizon that it rests on turns out to be aborted.
    pub fn is_obsolete(&self) -> bool {
        self.state.is_below(self.state.horizon.get_min_clean_time())
    }

    pub fn record_new_link(&mut self) {
        self.link_count += 1;
        self.measurement = None;
    }

    /// Whether the disk must get the current clean time before it gets entries of further origins.
    /// The entries that only an old disk has are those of a finished origin, which has no stream.
    pub fn blocks_new_streams(&self) -> bool {
        self.state.get_time() < self.max_stored_time || self.lacks_saved_time()
    }

    /// Call when the catch-up ends. A disk that is still empty is clean at any time.
    pub fn end_catch_up(&mut self) {
        let time = self.state.horizon.proposed;
        self.state.clean.get_or_insert(CleanTime { time, ..CleanTime::default() });
        self.may_be_obsolete = false;
    }

    /// Returns a state that the caller must save, and then pass to `confirm_state`.
    pub fn record_commit_boundary(&mut self, version_time: Timestamp) -> Option<CleanState> {
        self.commit_time = version_time;
        self.max_stored_time = self.max_stored_time.max(self.state.get_time());
        let is_saved = self.state == self.saved && !self.blocks_new_streams();
        Some(self.state).filter(|state| state.clean.is_some() && !is_saved)
    }

    pub fn confirm_state(
        &mut self,
        state: CleanState,
        table: &ReplicaTable,
        effects: &mut Effects,
    ) {
        let previous = self.build_report(table).state;
        (self.saved, self.max_stored_time) = (state, state.get_time());
        effects.invalidate_view_if(self.build_report(table).state != previous);
    }

    pub fn set_measurement(&mut self, measurement: Measurement, effects: &mut Effects) {
        self.measurement = Some(measurement);
        effects.invalidate_view();
    }

    /// Yields the measurement of each member, this one first, if it is one of the current processes
    /// that follows the checkpoint at `previous_time`.
    pub fn iter_measurements(
        &self,
        previous_time: Timestamp,
        process_digest: Option<u64>,
        table: &ReplicaTable,
    ) -> impl Iterator<Item = Option<Timestamp>> {
        self.iter_reports(table).map(move |report| {
            let measurement = report?.measurement?;
            (Some(measurement.process_digest) == process_digest
                && measurement.previous_time == previous_time)
                .then_some(measurement.time)
        })
    }

    /// Takes the time of `checkpoint` as the clean time, if the disks that it has verified are still
    /// those of the members.
    pub fn adopt_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        process_digest: Option<u64>,
        table: &ReplicaTable,
    ) {
        let Checkpoint { record, entry_id, .. } = checkpoint;
        let is_verified = |report: Option<CleanReport>| {
            report.is_some_and(|report| report.is_clean_at(record.time))
        };
        if self.state.clean.is_some_and(|clean| clean.time < record.time)
            && process_digest == Some(record.process_digest)
            && self.iter_reports(table).all(is_verified)
        {
            tracing::debug!("adopting a checkpoint");
            self.state.clean = Some(CleanTime { time: record.time, record: *entry_id });
        }
    }

    /// Proposes the horizon `time`, unless a member is unreachable or has a lower clean time. So no
    /// partition or downtime makes a member's disk obsolete.
    pub fn propose_horizon(
        &mut self,
        time: Timestamp,
        process_digest: Option<u64>,
        table: &ReplicaTable,
    ) {
        let vote = self.state.horizon;
        if time > vote.proposed
            && vote.find_undecided().is_none()
            && self.find_least_time(process_digest, table, CleanState::get_time) >= time
        {
            tracing::debug!("proposing a horizon");
            self.state.horizon.proposed = time;
        }
    }

    /// Moves the undecided proposal to its next phase, if all members have stored the current one.
    pub fn advance_vote(&mut self, process_digest: Option<u64>, table: &ReplicaTable) {
        let Some(time) = self.state.horizon.find_undecided() else { return };
        let have_all_stored = |get_phase: fn(HorizonVote) -> Timestamp| {
            let get_time = |state: &CleanState| state.get_time().min(get_phase(state.horizon));
            self.find_least_time(process_digest, table, get_time) >= time
        };
        if have_all_stored(|vote| vote.prepared) {
            tracing::debug!("committing a horizon");
            self.state.horizon.committed = time;
        } else if have_all_stored(|vote| vote.proposed) {
            self.state.horizon.prepared = time;
        }
    }

    /// The caller must close all links if the disk is obsolete afterwards.
    pub fn merge_vote(&mut self, vote: HorizonVote, effects: &mut Effects) {
        let was_obsolete = self.is_obsolete();
        self.state.horizon.merge_vote(vote);
        effects.invalidate_view_if(was_obsolete != self.is_obsolete());
        if !was_obsolete && self.is_obsolete() {
            tracing::error!(
                "this disk is older than the tombstone retention, and must be replaced"
            );
        }
    }

    pub fn build_report(&self, table: &ReplicaTable) -> CleanReport {
        let mut state = self.build_reported_state();
        // The disk may be a snapshot whose abort no member has learned, and they may have committed.
        if !self.has_greeted_all_members(table) {
            state.horizon = state.horizon.omit_abort();
        }
        CleanReport { state, measurement: self.measurement, commit_time: self.commit_time }
    }

    pub fn build_hello_state(&self, table: &ReplicaTable) -> CleanState {
        let mut state = self.build_report(table).state;
        // A refused peer learns why, also if this disk has not stored that vote yet.
        state.horizon.merge_vote(self.state.horizon.omit_abort());
        state
    }

    /// Takes the vote in the `state` of a greeting from `sender`. Fails if either disk is obsolete,
    /// or if that is not decided yet.
    pub fn handle_hello(
        &mut self,
        sender: ReplicaName,
        state: &CleanState,
        table: &ReplicaTable,
        effects: &mut Effects,
    ) -> Result<(), CleanRefusal> {
        self.greeted_by.insert(sender);
        self.compare_horizons(state, table, effects)
    }

    /// Takes the lower clean time and the later vote. Fails if the link must close.
    pub fn handle_report(
        &mut self,
        report: &CleanReport,
        table: &ReplicaTable,
        effects: &mut Effects,
    ) -> Result<(), CleanRefusal> {
        self.compare_horizons(&report.state, table, effects)?;
        let Some(other) = report.state.clean else { return Ok(()) };
        let own = self.state.clean.get_or_insert(other);
        if !report.is_clean_at(own.time) {
            tracing::debug!("lowering the clean time to that of a peer");
            *own = other;
            self.measurement = None;
        }
        Ok(())
    }

    /// Whether the log lacks the checkpoint of its clean time, and some member may supply it. Without
    /// that checkpoint's cut, this replica could write a version below a verified delete.
    pub fn lacks_record(&self, process_digest: Option<u64>, table: &ReplicaTable) -> bool {
        let (origin, sequence) = self.state.clean.unwrap_or_default().record;
        !table.durable().contains(origin, sequence)
            && (process_digest.is_none()
                || table.iter_peers().any(|peer| peer.durable.contains(origin, sequence)))
    }

    /// Merges the vote of `other`, and fails unless this disk may take the clean time of `other`. It
    /// aborts a proposed horizon that would forbid that.
    fn compare_horizons(
        &mut self,
        other: &CleanState,
        table: &ReplicaTable,
        effects: &mut Effects,
    ) -> Result<(), CleanRefusal> {
        self.merge_vote(other.horizon, effects);
        let own = self.state;
        if self.is_obsolete() {
            return Err(CleanRefusal::OwnDiskObsolete);
        }
        if other.is_below(own.horizon.get_min_clean_time()) {
            return Err(CleanRefusal::PeerDiskObsolete);
        }
        let Some(proposed) = own.horizon.find_undecided() else { return Ok(()) };
        let would_lower_time = other.is_below(proposed) && own.get_time() >= proposed;
        // The disk below the proposal aborts too, because the other may await a removed member.
        if (would_lower_time || own.is_below(proposed)) && self.has_greeted_all_members(table) {
            tracing::debug!("aborting a proposed horizon");
            self.state.horizon.aborted = proposed;
        } else if would_lower_time {
            return Err(CleanRefusal::HorizonUndecided);
        }
        Ok(())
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

    /// A log without a saved state has the clean time zero.
    fn lacks_saved_time(&self) -> bool {
        self.saved.clean.is_none() && self.state.get_time() > Timestamp(0)
    }

    /// Whether this process knows each horizon that was prepared everywhere before it started, even
    /// if its own disk is a snapshot.
    fn has_greeted_all_members(&self, table: &ReplicaTable) -> bool {
        table.iter_peers().all(|peer| self.greeted_by.contains(&peer.member.name))
    }

    /// Yields the report of each member, this one first, or `None` for an unreachable one.
    fn iter_reports(&self, table: &ReplicaTable) -> impl Iterator<Item = Option<CleanReport>> {
        let get_report = |peer: &Peer| Some(peer.report()?.clean);
        [Some(self.build_report(table))].into_iter().chain(table.iter_peers().map(get_report))
    }

    /// Returns the least result of `get_time` for all members, or zero without a `process_digest`.
    fn find_least_time(
        &self,
        process_digest: Option<u64>,
        table: &ReplicaTable,
        get_time: impl Fn(&CleanState) -> Timestamp,
    ) -> Timestamp {
        let times = self.iter_reports(table).map(|report| Some(get_time(&report?.state)));
        process_digest.and(times.min().flatten()).unwrap_or_default()
    }
}
