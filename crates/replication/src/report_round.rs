//! Finds a set of entries that includes all that any member held at one moment, and waits until
//! every member holds it.

use recallstore_model::{Timestamp, VersionVector};

use crate::lost_writes::LossCheck;
use crate::table::{ReplicaTable, holds_all};

/// The members' processes and this replica's links. While it is unchanged, no other disk can supply
/// an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LinkEpoch {
    pub process_digest: u64,
    /// The number of links that this process has opened.
    pub link_count: u64,
}

/// One request for the durable vectors of all members.
///
/// Invariant: its result counts only within the `LinkEpoch` of its start.
pub struct ReportRound {
    epoch: LinkEpoch,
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
    /// `own_commit_time` is this replica's `CleanReport::commit_time`.
    pub(crate) fn new(
        epoch: LinkEpoch,
        check: LossCheck,
        own_commit_time: Timestamp,
        table: &ReplicaTable,
    ) -> Self {
        let commit_times = table.iter_reports().map(|report| report.clean.commit_time);
        let complete_before = commit_times.fold(own_commit_time, Ord::min);
        Self { epoch, check, complete_before, reported: None }
    }

    /// The result includes every write that a member stamped before this version time.
    pub fn complete_before(&self) -> Timestamp {
        self.complete_before
    }

    pub fn process_digest(&self) -> u64 {
        self.epoch.process_digest
    }

    /// `epoch` is `None` while the members disagree on their processes.
    pub(crate) fn is_aborted(&self, epoch: Option<LinkEpoch>) -> bool {
        epoch != Some(self.epoch)
    }

    pub(crate) fn poll_status(
        &mut self,
        epoch: Option<LinkEpoch>,
        table: &ReplicaTable,
    ) -> RoundStatus<'_> {
        if self.is_aborted(epoch) {
            return RoundStatus::Aborted;
        }
        if self.reported.is_none() {
            self.reported = self.check.poll_reported_entries(table);
        }
        let is_replicated = |reported: &&VersionVector| {
            table.iter_durable_vectors().all(|held| holds_all(held, reported))
        };
        self.reported
            .as_ref()
            .filter(is_replicated)
            .map_or(RoundStatus::Pending, RoundStatus::Replicated)
    }
}
