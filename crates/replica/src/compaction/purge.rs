//! Takes a purge through its stages.
//!
//! An obstacle, such as a full disk or a member that is down, delays only the confirmation. Until
//! it is gone, *partial passes* remove the content that they can, and normal passes go on.

use std::sync::atomic::Ordering;
use std::time::Duration;

use recallstore_model::{LogPosition, Timestamp};
use recallstore_storage::StorageResult;

use super::Compactor;
use super::context::CompactionContext;
use super::merging::MergePass;
use super::pass::PassRunner;
use super::purge_request::{Purge, PurgeCause};
use super::schedule::compute_min_pass_interval;
use crate::Progress;
use crate::store::snapshot::Snapshot;

/// A shorter wait is usual, as for a peer's acknowledgement, and is not worth a partial pass.
const OBSTACLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A purge from its start until its confirmation.
pub(super) struct PendingPurge {
    cause: PurgeCause,
    stage: Stage,
    /// Whether `may_confirm_purge` has held since the start.
    is_confirmable: bool,
    /// When the current stage first met an obstacle.
    obstacle_since: Option<Duration>,
    /// The end of the log that was sealed for the latest pass. `None` before the first pass.
    sealed_end: Option<LogPosition>,
    next_pass_at: Duration,
}

enum Stage {
    Merging(MergePass),
    /// Ends with a complete pass over the log, at least up to this position.
    Rewriting(Purge, LogPosition),
    /// Waits for the index. It holds `Purge::started_at`.
    Confirming(Timestamp),
}

impl PendingPurge {
    /// Call after each `Action::FinishPurgePass`.
    pub fn record_pass_end(&mut self, is_complete: bool, snapshot: &Snapshot, now: Duration) {
        self.next_pass_at = now + compute_min_pass_interval(snapshot);
        match &self.stage {
            Stage::Rewriting(purge, _) if is_complete => {
                self.enter_stage(Stage::Confirming(purge.started_at));
            }
            Stage::Rewriting(..) => self.record_obstacle(now),
            Stage::Merging(_) | Stage::Confirming(_) => {}
        }
    }

    /// A periodic purge shows no progress during its merging updates.
    pub fn get_progress(&self, passes: &PassRunner, log_end: LogPosition) -> Option<Progress> {
        let total_bytes = self.sealed_end.unwrap_or(log_end).0;
        passes.get_purge_progress().or(match self.stage {
            Stage::Merging(_) if self.cause == PurgeCause::Schedule => None,
            Stage::Confirming(_) => Some(Progress { done_bytes: total_bytes, total_bytes }),
            _ => Some(Progress { done_bytes: 0, total_bytes }),
        })
    }

    /// A normal pass would only delay a purge that is about to do the same work.
    pub fn allows_normal_pass(&self, now: Duration) -> bool {
        matches!(self.stage, Stage::Merging(_)) || self.is_blocked_for(Duration::ZERO, now)
    }

    /// Otherwise a request waits, so that frequent ones cannot keep a purge from finishing.
    fn yields_to_request(&self, now: Duration) -> bool {
        self.is_blocked_for(Duration::ZERO, now)
            || self.cause == PurgeCause::Schedule && matches!(self.stage, Stage::Merging(_))
    }

    fn enter_stage(&mut self, stage: Stage) {
        (self.stage, self.obstacle_since) = (stage, None);
    }

    fn record_obstacle(&mut self, now: Duration) {
        self.obstacle_since.get_or_insert(now);
    }

    fn is_blocked_for(&self, duration: Duration, now: Duration) -> bool {
        self.obstacle_since.is_some_and(|since| now >= since + OBSTACLE_TIMEOUT + duration)
    }
}

/// A catch-up and salvage files can both put dead content back into the log.
fn may_confirm_purge(context: &dyn CompactionContext) -> bool {
    context.has_caught_up() && !context.has_salvage_files()
}

impl Compactor {
    /// A blocked purge starts again when the next one is due, so that it covers the later writes.
    pub(super) fn start_due_purge(
        &self,
        context: &dyn CompactionContext,
        passes: &mut PassRunner,
        slot: &mut Option<PendingPurge>,
    ) {
        let (now, is_confirmable) = (self.host.get_monotonic_time(), may_confirm_purge(context));
        let interval = self.config.settings.compute_purge_interval();
        let due_cause = match slot {
            Some(pending) => (pending.is_blocked_for(interval, now)
                || is_confirmable && !pending.is_confirmable)
                .then_some(pending.cause),
            // A backup may have the only copy of an entry that was declared lost, and so is dead.
            None if passes.schedule.is_restored()
                && context.has_caught_up()
                && context.has_checked_all_losses() =>
            {
                Some(PurgeCause::Restore)
            }
            // It would remove nothing, and the next one could be too late for the deadline.
            None if self.store.borrow_snapshot().aged.is_incomplete => None,
            None => {
                let has_tombstones = self.store.borrow_snapshot().rows().count_tombstones() > 0;
                (passes.schedule.is_purge_due(context.read_version_clock(), has_tombstones))
                    .then_some(PurgeCause::Schedule)
            }
        };
        let is_requested = slot.as_ref().is_none_or(|pending| pending.yields_to_request(now))
            && std::mem::take(&mut self.report.lock().is_purge_requested);
        let Some(cause) = is_requested.then_some(PurgeCause::Request).or(due_cause) else { return };
        let peers = context.list_connected_peers().into_iter();
        passes.mark_pass_partial();
        let pending = slot.insert(PendingPurge {
            cause,
            stage: Stage::Merging(MergePass::new(
                cause == PurgeCause::Request,
                self.config.origin.replica,
                peers,
            )),
            is_confirmable,
            obstacle_since: None,
            sealed_end: None,
            next_pass_at: now,
        });
        // The purges that a restore has undone wrote their own merging updates.
        if cause == PurgeCause::Restore {
            self.enter_rewriting_stage(context, pending);
        }
    }

    /// Does one step other than those of a pass, and returns whether to call again at once.
    pub(super) fn advance_purge(
        &self,
        context: &dyn CompactionContext,
        passes: &mut PassRunner,
        slot: &mut Option<PendingPurge>,
    ) -> bool {
        let Some(pending) = slot else { return false };
        pending.is_confirmable &= may_confirm_purge(context);
        // The flush may need the space that the pass frees.
        if self.lsm.has_failed_flush()
            && passes.exclude_unflushed_segments(&self.store.borrow_snapshot())
        {
            pending.sealed_end = None;
        }
        if passes.needs_index_purge && !passes.has_purge_pass() {
            let purge_time = match pending.stage {
                Stage::Confirming(started_at) => started_at,
                _ => passes.schedule.last_purge_time(),
            };
            let result = self.purge_index(context, passes.scanned_end(), purge_time);
            passes.needs_index_purge = !context.check_step_result(result);
        }
        let now = self.host.get_monotonic_time();
        let (has_advanced, has_obstacle) = match &mut pending.stage {
            Stage::Merging(pass) if pass.is_finished() => {
                // A request also covers the memories that have expired.
                if !pass.is_requested || context.poll_requested_sweep() {
                    self.enter_rewriting_stage(context, pending);
                    return true;
                }
                (false, false)
            }
            Stage::Merging(pass) => {
                let result = self.advance_merge_pass(context, pass);
                let has_failed = result.is_err() || pass.has_had_refusal;
                (context.check_step_result(result), has_failed)
            }
            Stage::Rewriting(..) if passes.has_complete_pass() || now < pending.next_pass_at => {
                return false;
            }
            Stage::Rewriting(purge, end)
                if pending.is_confirmable && self.is_replicated(context, purge) =>
            {
                let purge = purge.clone();
                pending.sealed_end = pending.sealed_end.max(Some(*end));
                self.start_purge_pass(context, passes, pending, purge);
                return true;
            }
            Stage::Confirming(started_at)
                if pending.is_confirmable
                    && !self.has_outdated_jobs.load(Ordering::SeqCst)
                    && !passes.needs_index_purge
                    && !passes.has_purge_pass()
                    // A quarantined file expires in time for the deadline of a periodic purge.
                    && (pending.cause == PurgeCause::Schedule
                        || !context.has_quarantined_files()) =>
            {
                let result = self.confirm_purge(passes, pending.cause, *started_at);
                let is_confirmed = context.check_step_result(result.map(|()| true));
                if is_confirmed {
                    *slot = None;
                    return true;
                }
                (false, true)
            }
            Stage::Rewriting(..) | Stage::Confirming(_) => (false, true),
        };
        if has_obstacle {
            pending.record_obstacle(now);
        }
        self.start_due_partial_pass(context, passes, pending, now);
        has_advanced
    }

    /// Call after a repair. The successor of a lost delete may be all that marks content as dead.
    pub(super) fn extend_purge(&self, context: &dyn CompactionContext, pending: &mut PendingPurge) {
        pending.sealed_end = None;
        if !matches!(pending.stage, Stage::Merging(_)) {
            self.enter_rewriting_stage(context, pending);
        }
    }

    /// Call it after taking the request, so that the purge covers every write that preceded that.
    fn enter_rewriting_stage(&self, context: &dyn CompactionContext, pending: &mut PendingPurge) {
        let snapshot = self.store.load_snapshot();
        let purged_generation = self.report.lock().purged_generation;
        self.min_pinned_generation.store(purged_generation, Ordering::SeqCst);
        self.request_seal(snapshot.log.end());
        let purge = self.define_purge(context, &snapshot, pending.cause);
        pending.enter_stage(Stage::Rewriting(purge, snapshot.log.end()));
        pending.next_pass_at = Duration::ZERO;
    }

    /// On a full disk, the writes that one pass made room for leave garbage for another.
    fn start_due_partial_pass(
        &self,
        context: &dyn CompactionContext,
        passes: &mut PassRunner,
        pending: &mut PendingPurge,
        now: Duration,
    ) {
        let snapshot = self.store.load_snapshot();
        let has_new_garbage = |end| context.is_disk_full() && end < snapshot.log.end();
        if pending.is_blocked_for(Duration::ZERO, now)
            && now >= pending.next_pass_at
            && !passes.has_purge_pass()
            && pending.sealed_end.is_none_or(has_new_garbage)
        {
            let purge = self.define_purge(context, &snapshot, pending.cause);
            let Some(policy) = self.build_garbage_policy(context, Some(&purge)) else { return };
            tracing::info!("an erasure is delayed, and removes what it can meanwhile");
            context.request_salvage_purge(policy);
            self.start_purge_pass(context, passes, pending, purge);
            passes.mark_pass_partial();
        }
    }

    fn start_purge_pass(
        &self,
        context: &dyn CompactionContext,
        passes: &mut PassRunner,
        pending: &mut PendingPurge,
        purge: Purge,
    ) {
        let snapshot = self.store.load_snapshot();
        // Otherwise each repeat would leave a small segment and two small runs.
        pending.sealed_end.take_if(|_| context.is_disk_full());
        let end = *pending.sealed_end.get_or_insert(snapshot.log.end());
        self.request_seal(end);
        passes.start_pass(&snapshot, self.host.get_monotonic_time(), Some((purge, end)));
    }

    fn confirm_purge(
        &self,
        passes: &mut PassRunner,
        cause: PurgeCause,
        started_at: Timestamp,
    ) -> StorageResult<()> {
        passes.schedule.record_purge(&self.volume, cause, started_at)?;
        let generation = self.log_generation.load(Ordering::SeqCst);
        self.report.lock().purged_generation = generation;
        // After a periodic purge, the deadline lets open backups continue until the next one.
        if cause != PurgeCause::Schedule {
            self.min_pinned_generation.store(generation, Ordering::SeqCst);
        }
        tracing::info!("finished an erasure pass");
        Ok(())
    }
}
