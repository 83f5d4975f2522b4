//! Establishes with all members that no extension of an expired memory can still arrive.
//!
//! A member refuses an update of a memory that it holds as expired. The first report round shows
//! that every member's clock has passed a date, and that all hold a set of entries. No member then
//! commits an update of a memory whose versions are in that set and have expired at that date. The
//! second round fetches the updates that they committed earlier.

use recallstore_model::{DateTime, Timestamp, Version, VersionVector};
use recallstore_replication::{Replicator, ReportRound, RoundStatus};

use crate::config::compute_max_key_age;
use crate::shared_core::SharedCore;
use crate::store::snapshot::Snapshot;
use crate::{Clocks, Settings};

/// Allows the deletes of some expired memories, in any snapshot from its creation on.
pub(super) struct DeletePermit {
    /// The wall clock of every member had reached it.
    date: DateTime,
    /// Every member held these entries before the second round.
    replicated: VersionVector,
    /// The timestamp of the deletes. Every put that this replica lacks has a later one.
    pub timestamp: Timestamp,
}

impl DeletePermit {
    /// Whether a memory that expires at `expires_at`, and whose heads have `versions`, may be deleted.
    pub fn covers_memory(&self, expires_at: DateTime, versions: &[Version]) -> bool {
        expires_at <= self.date
            && versions.iter().all(|each| self.replicated.contains(each.incarnation, each.sequence))
    }
}

#[derive(Default)]
pub(super) enum PermitRequest {
    #[default]
    None,
    Pending(Box<Rounds>),
    Granted(DeletePermit),
}

pub(super) struct Rounds {
    /// The wall clock of every member had reached it before `first` started.
    date: DateTime,
    first: ReportRound,
    /// The version time at the start of `first`.
    started_at: Timestamp,
    second: Option<ReportRound>,
}

impl PermitRequest {
    /// Asks for a new permit, unless one is pending, a member is unreachable, or the wall clock of a
    /// member is before `expires_at`.
    pub fn start_request(
        &mut self,
        replicator: &mut Replicator,
        version_time: Timestamp,
        expires_at: DateTime,
    ) {
        if matches!(self, Self::Pending(_)) {
            return;
        }
        let date = DateTime::from(replicator.find_earliest_wall_time());
        let first = (date >= expires_at).then(|| replicator.start_replication_round()).flatten();
        *self = first.map_or(Self::None, |first| {
            Self::Pending(Box::new(Rounds { date, first, started_at: version_time, second: None }))
        });
    }

    /// Advances the rounds, and returns the permit if it is valid for `snapshot`.
    pub fn poll_permit(
        &mut self,
        core: &SharedCore,
        clocks: &Clocks,
        snapshot: &Snapshot,
        settings: &Settings,
    ) -> Option<&DeletePermit> {
        if let Self::Pending(rounds) = self
            && let Some(next) =
                core.update(|core, _| rounds.poll_rounds(&mut core.replicator, snapshot, settings))
        {
            *self = next;
        }
        let Self::Granted(permit) = self else { return None };
        // The commit would refuse an older timestamp.
        let min_timestamp = clocks.read_version_clock() - settings.compute_max_backdating();
        (permit.timestamp > min_timestamp).then_some(permit)
    }
}

impl Rounds {
    /// Returns the state that follows the rounds, once they have finished or were aborted.
    fn poll_rounds(
        &mut self,
        replicator: &mut Replicator,
        snapshot: &Snapshot,
        settings: &Settings,
    ) -> Option<PermitRequest> {
        let date = self.date;
        let replicated = match replicator.poll_replication_round(&mut self.first) {
            RoundStatus::Pending => return None,
            RoundStatus::Aborted => return Some(PermitRequest::None),
            RoundStatus::Replicated(entries) => entries,
        };
        let second = match &mut self.second {
            Some(round) => round,
            // A commit checks the date before it syncs, so each member must have finished the commits
            // that it had started before its clock reached `date`.
            slot => slot.insert(
                replicator
                    .start_replication_round()
                    .filter(|round| round.complete_before() > self.started_at)?,
            ),
        };
        let timestamp =
            second.complete_before() - compute_max_key_age(settings.compute_key_lifetime());
        // The snapshot is older than the protocol's state.
        let RoundStatus::Replicated(reported) = replicator.poll_replication_round(second) else {
            return None;
        };
        let is_applied = snapshot.is_complete()
            && reported
                .iter()
                .all(|(origin, last)| snapshot.watermark.contains(origin.incarnation, last));
        is_applied.then(|| {
            tracing::debug!("all members have agreed on an expiry date");
            PermitRequest::Granted(DeletePermit { date, replicated: replicated.clone(), timestamp })
        })
    }
}
