//! Finds a set of entries that includes all that any member held at one moment, and waits until
//! every member holds it.

use recallstore_model::{Timestamp, VersionVector};

use crate::{LossCheck, Replicator};

/// One request for the durable vectors of all members.
///
/// Invariant: its result counts only if the members' processes and this replica's links are those of
/// its start, so that no other disk can have supplied an entry meanwhile.
pub struct ReportRound {
    process_digest: u64,
    link_count: u64,
    check: LossCheck,
    complete_before: Timestamp,
    reported: Option<VersionVector>,
}

pub enum RoundStatus<'a> {
    Pending,
    /// A member has restarted, a link has closed, or the membership has changed.
    Aborted,
    /// Every member holds these entries.
    Replicated(&'a VersionVector),
}

impl ReportRound {
    /// Returns `None` unless all members are connected and agree on their processes.
    pub fn start(replicator: &mut Replicator) -> Option<Self> {
        let process_digest = replicator.find_process_digest()?;
        let reports = replicator.peers.iter().filter_map(|peer| peer.report());
        let commit_times = reports.map(|report| report.clean.commit_time);
        Some(Self {
            process_digest,
            link_count: replicator.clean.link_count,
            complete_before: commit_times.fold(replicator.clean.commit_time, Ord::min),
            check: replicator.start_report_round(),
            reported: None,
        })
    }

    /// The result includes every write that a member stamped before this version time.
    pub fn complete_before(&self) -> Timestamp {
        self.complete_before
    }

    pub fn process_digest(&self) -> u64 {
        self.process_digest
    }

    pub fn is_aborted(&self, replicator: &Replicator) -> bool {
        replicator.find_process_digest() != Some(self.process_digest)
            || replicator.clean.link_count != self.link_count
    }

    pub fn poll_status(&mut self, replicator: &Replicator) -> RoundStatus<'_> {
        if self.is_aborted(replicator) {
            return RoundStatus::Aborted;
        }
        if self.reported.is_none() {
            self.reported = replicator.poll_reported_entries(self.check);
        }
        let is_replicated = |reported: &&VersionVector| {
            let mut held =
                replicator.peers.iter().map(|peer| &peer.durable).chain([&replicator.durable]);
            held.all(|held| {
                reported.iter().all(|(origin, last)| held.contains(origin.incarnation, last))
            })
        };
        self.reported
            .as_ref()
            .filter(is_replicated)
            .map_or(RoundStatus::Pending, RoundStatus::Replicated)
    }
}
