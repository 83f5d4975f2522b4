//! The entry points for checkpoints, the clean time and the horizon.

use recallstore_model::{Checkpoint, Incarnation, ReplicaName, Timestamp};

use super::Replicator;
use crate::clean::horizon_vote::HorizonVote;
use crate::clean::report::{CleanHello, CleanState, CleanTime, Measurement};
use crate::clean::tracker::{CleanRefusal, CleanTracker};
use crate::membership::hello::AdmissionError;
use crate::report_round::{LinkEpoch, ReportRound, RoundStatus};

impl Replicator {
    /// Call at the start with the `state` on the disk. With `may_be_obsolete`, the disk has been
    /// unused for so long that a majority of the region does not suffice for readiness.
    pub fn set_clean_state(&mut self, state: CleanState, may_be_obsolete: bool) {
        self.clean = CleanTracker::new(state, may_be_obsolete);
    }

    /// Returns the state that the peers are told.
    pub fn get_clean_state(&self) -> CleanState {
        self.clean.build_report(&self.table).state
    }

    /// Returns the clean time of a copy of the log, which is zero until the log has that checkpoint.
    pub fn get_backup_clean_time(&self) -> Timestamp {
        let clean = self.get_clean_state().clean;
        let clean =
            clean.filter(|CleanTime { record, .. }| self.durable().contains(record.0, record.1));
        clean.unwrap_or_default().time
    }

    /// Call when every local write with an earlier stamp has passed `handle_commit`. Returns a state
    /// that the caller must save, and then pass to `confirm_clean_state`.
    pub fn record_commit_boundary(&mut self, version_time: Timestamp) -> Option<CleanState> {
        self.clean.record_commit_boundary(version_time)
    }

    pub fn confirm_clean_state(&mut self, state: CleanState) {
        self.clean.confirm_state(state, &self.table, &mut self.effects);
    }

    /// Returns `None` unless all members are connected and agree on their processes.
    pub fn start_replication_round(&mut self) -> Option<ReportRound> {
        let epoch = self.find_link_epoch()?;
        Some(ReportRound::new(
            epoch,
            self.start_report_round(),
            self.clean.commit_time(),
            &self.table,
        ))
    }

    /// Returns a time that the uncorrected wall clock of every member has reached.
    pub fn find_earliest_wall_time(&self) -> Timestamp {
        self.clocks.find_earliest_wall_time(&self.table)
    }

    pub fn poll_replication_round<'a>(&self, round: &'a mut ReportRound) -> RoundStatus<'a> {
        round.poll_status(self.find_link_epoch(), &self.table)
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
            self.clean.set_measurement(
                Measurement { time, previous_time, process_digest },
                &mut self.effects,
            );
        }
    }

    /// See `CleanTracker::iter_measurements`.
    pub fn iter_measurements(
        &self,
        previous_time: Timestamp,
    ) -> impl Iterator<Item = Option<Timestamp>> {
        self.clean.iter_measurements(previous_time, self.find_process_digest(), &self.table)
    }

    /// See `CleanTracker::adopt_checkpoint`.
    pub fn adopt_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.clean.adopt_checkpoint(checkpoint, self.find_process_digest(), &self.table);
    }

    /// See `CleanTracker::propose_horizon`.
    pub fn propose_horizon(&mut self, time: Timestamp) {
        self.clean.propose_horizon(time, self.find_process_digest(), &self.table);
    }

    /// Call with the greatest horizon in the log.
    pub fn record_logged_horizon(&mut self, horizon: Timestamp) {
        let vote = HorizonVote { committed: horizon, ..HorizonVote::default() };
        self.clean.merge_vote(vote, &mut self.effects);
        self.close_links_if_obsolete();
    }

    /// Whether the disk precedes the horizon. It then has no links.
    pub fn is_obsolete(&self) -> bool {
        self.clean.is_obsolete()
    }

    pub(super) fn close_links_if_obsolete(&mut self) {
        if self.is_obsolete() {
            self.close_all_links();
        }
    }

    pub(super) fn build_clean_hello(&self, receiver: ReplicaName) -> CleanHello {
        let answers =
            (!self.is_obsolete()).then(|| self.probes.list_answers(receiver, self.durable()));
        CleanHello {
            state: self.clean.build_hello_state(&self.table),
            probed_origins: self.list_probed_origins(),
            held_sequences: answers.unwrap_or_default(),
        }
    }

    /// Fails if either disk is obsolete, or if that is not decided yet.
    pub(super) fn check_clean_hello(
        &mut self,
        name: ReplicaName,
        hello: &CleanHello,
    ) -> Result<(), AdmissionError> {
        let result = self.clean.handle_hello(name, &hello.state, &self.table, &mut self.effects);
        self.close_links_if_obsolete();
        result.map_err(|refusal| match refusal {
            CleanRefusal::OwnDiskObsolete => {
                self.probes.record_answers(hello, self.table.durable(), &mut self.effects);
                AdmissionError::ObsoleteDisk(name)
            }
            CleanRefusal::HorizonUndecided => {
                tracing::debug!("deferring the link to a disk below a proposed horizon");
                AdmissionError::HorizonUndecided(name)
            }
            CleanRefusal::PeerDiskObsolete => {
                tracing::debug!("refusing an obsolete peer");
                self.probes.record_probe(name, hello);
                AdmissionError::ObsoletePeer(name)
            }
        })
    }

    /// Lists the origins of an old disk that the members have not confirmed in full.
    pub(super) fn list_probed_origins(&self) -> Vec<Incarnation> {
        if !self.is_obsolete() && !self.has_missed_split() {
            return Vec::new();
        }
        self.probes.list_unconfirmed_origins(self.durable())
    }

    fn find_link_epoch(&self) -> Option<LinkEpoch> {
        Some(LinkEpoch {
            process_digest: self.find_process_digest()?,
            link_count: self.clean.link_count(),
        })
    }
}
