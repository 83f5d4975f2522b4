//! Gives the compactor its inputs from the replica, and executes its actions.

use std::sync::atomic::Ordering;

use recallstore_model::{ErrorCode, LogPosition};
use recallstore_storage::{Directory, LogRange, ReadMode, Run, SegmentRewriter, StorageResult};

use super::compactor::{Action, Compactor};
use super::copy::copy_live_entries;
use super::job::RewriteJob;
use super::merging::{MergeAction, MergePass, MergeWrite};
use crate::snapshot::Snapshot;
use crate::{Progress, Replica, RequestError, Worker};

impl Replica {
    /// Purges the content of all versions that are dead now, whatever their age. The status shows
    /// a compaction from this call until that is done. A restart discards the request.
    pub fn start_compaction(&self) {
        let report = &mut *self.maintenance.compaction.report.lock();
        report.is_purge_requested = true;
        let total_bytes = self.snapshot.load().log.end().0;
        report.purge_progress.get_or_insert(Progress { done_bytes: 0, total_bytes });
        self.host.wake_worker(Worker::Compact);
    }

    pub(crate) fn get_compaction_progress(&self) -> Option<Progress> {
        self.maintenance.compaction.report.lock().purge_progress
    }

    /// Returns the memory of the current pass's plan.
    pub fn count_compaction_bytes(&self) -> u64 {
        self.maintenance.compaction.report.lock().plan_bytes
    }

    /// Does one step of compaction, and returns whether to call again at once.
    pub(crate) fn compact_log(&self) -> StorageResult<bool> {
        // Salvage files may hold dead content, and may still put it back into the log.
        if !self.may_compact() || self.maintenance.has_salvage_files() {
            return Ok(false);
        }
        let compactor = &mut *self.maintenance.compaction.compactor.lock();
        let time = self.read_version_clock();
        if let Err(error) = compactor.schedule.start_first_interval(&self.volume, time) {
            self.report_storage_error(&error);
        }
        self.start_due_pass(compactor);
        let is_merging = self.tolerate_failure(Worker::Compact, self.advance_merge_pass(compactor));
        let (snapshot, now) = (self.snapshot.load_full(), self.host.get_monotonic_time());
        let action =
            compactor.advance_pass(&snapshot, now, |purge| self.build_garbage_policy(purge));
        let result = match action {
            Ok(Action::Wait) => Ok(false),
            Ok(Action::Continue) => Ok(true),
            Ok(Action::Rewrite(job)) => Ok(self.rewrite_segments(compactor, &snapshot, &job)?),
            Ok(Action::PurgeIndex(end)) => {
                // The snapshot would keep the replaced runs on the disk.
                drop(snapshot);
                self.purge_index(compactor, end)
            }
            Err(error) => Err(error),
        };
        self.update_compaction_report(compactor);
        Ok(self.tolerate_failure(Worker::Compact, result) || is_merging)
    }

    /// A repair changes the forms of entries, so planned jobs may be outdated.
    pub(in crate::maintenance) fn discard_compaction_jobs(&self) {
        let compactor = &mut *self.maintenance.compaction.compactor.lock();
        // The successor of a lost delete may be all that still marks content as dead.
        let log_end = self.snapshot.load().log.end();
        compactor.discard_plan(log_end);
        if compactor.has_pass() {
            self.request_seal(log_end);
        }
    }

    /// A purge does all that a normal pass would, so it replaces one.
    fn start_due_pass(&self, compactor: &mut Compactor) {
        if compactor.get_purge().is_some() {
            return;
        }
        let report = &self.maintenance.compaction.report;
        let is_requested = std::mem::take(&mut report.lock().is_purge_requested);
        let merge_pass = &mut *self.maintenance.compaction.merge_pass.lock();
        if is_requested
            || merge_pass.is_none() && compactor.schedule.is_purge_due(self.read_version_clock())
        {
            let peers = self.update_core(|core, _| core.replicator.list_peer_statuses());
            let peers = peers.iter().filter(|peer| peer.state.is_some()).map(|peer| peer.name);
            *merge_pass = Some(MergePass::new(is_requested, self.config.origin.replica, peers));
        }
        if self.is_replaying() {
            return;
        }
        let (snapshot, now) = (self.snapshot.load_full(), self.host.get_monotonic_time());
        if let Some(end) = compactor.schedule.poll_seal(&snapshot, now) {
            self.request_seal(end);
        }
        if !compactor.has_pass() && compactor.schedule.is_pass_due(&snapshot, now) {
            compactor.start_pass(&snapshot, now, None);
        }
    }

    /// Does one step of the merging updates that precede a purge, and then starts that purge.
    fn advance_merge_pass(&self, compactor: &mut Compactor) -> StorageResult<bool> {
        let slot = &mut *self.maintenance.compaction.merge_pass.lock();
        let Some(pass) = slot else { return Ok(false) };
        match pass.advance_pass(&self.snapshot.load_full(), self.host.get_monotonic_time())? {
            MergeAction::Wait => return Ok(false),
            MergeAction::Continue => {}
            MergeAction::Submit(writes) => {
                writes.into_iter().for_each(|write| self.submit_merge(pass, write));
            }
            MergeAction::StartPurge => {
                self.prepare_purge(compactor, pass.is_requested);
                *slot = None;
            }
        }
        Ok(true)
    }

    fn submit_merge(&self, pass: &mut MergePass, merge: MergeWrite) {
        match self.prepare_valid_write(&merge.request, ReadMode::Blocking) {
            Ok(write) if write.byte_count() == 0 => merge.finish_write(),
            Ok(write) => {
                pass.end_delay();
                let host = self.host.clone();
                let callback = move |result: Result<_, _>| {
                    if result.is_ok() {
                        merge.finish_write();
                        host.wake_worker(Worker::Compact);
                    }
                };
                self.submit_write(write, Box::new(callback));
            }
            // A compacted sibling waits for its successor, which must not delay all other content.
            Err(RequestError::Failed(error))
                if error.code == ErrorCode::CatchingUp
                    && !pass.is_requested
                    && self.check_ready().is_ok() =>
            {
                merge.finish_write();
            }
            Err(error) => tracing::debug!(%error, "a merging update was refused"),
        }
    }

    /// Call it after taking the request, so that the purge covers every write that preceded that.
    fn prepare_purge(&self, compactor: &mut Compactor, is_requested: bool) {
        let snapshot = self.snapshot.load_full();
        let purged_generation = self.maintenance.compaction.report.lock().purged_generation;
        self.maintenance.min_pinned_generation.store(purged_generation, Ordering::SeqCst);
        self.request_seal(snapshot.log.end());
        let purge = self.define_purge(&snapshot, is_requested);
        compactor.start_pass(&snapshot, self.host.get_monotonic_time(), Some(purge));
    }

    fn rewrite_segments(
        &self,
        compactor: &mut Compactor,
        snapshot: &Snapshot,
        job: &RewriteJob,
    ) -> StorageResult<bool> {
        let (log, incarnation) = (&snapshot.log, self.config.origin.incarnation);
        let cache_policy = self.select_policy_for_size(log.count_stored_bytes(log.range()));
        let rewriter = SegmentRewriter::create(&self.volume, log, job.range, incarnation)
            .and_then(|rewriter| copy_live_entries(snapshot, job, rewriter, cache_policy));
        let is_installed = self.install_segment(rewriter)?;
        // A normal pass goes on, since its other jobs may have no damage or need less free space.
        if !is_installed && compactor.get_purge().is_some() {
            compactor.discard_plan(job.range.end);
        }
        Ok(is_installed)
    }

    fn purge_index(&self, compactor: &mut Compactor, end: LogPosition) -> StorageResult<bool> {
        // A run holds no dead content of its own range, so one run must cover everything.
        let first_run =
            self.snapshot.load().layout.index_runs.first().map(|run| run.file().range());
        let covered = first_run.filter(|range| range.start == LogPosition(0)).unwrap_or_default();
        if covered.end < end {
            return self.merge_index_runs(Some(end));
        }
        if !self.remove_orphaned_runs(Directory::Index, covered)? {
            return Ok(false);
        }
        // Only this worker rewrites segments, so each staged one belongs to a job that has failed.
        for name in self.volume.disk.list_files(Directory::Log)? {
            if LogRange::from_temporary_name(&name).is_some() {
                self.volume.disk.remove_file(Directory::Log, &name)?;
            }
        }
        for directory in [Directory::Log, Directory::Index] {
            self.volume.disk.sync_directory(directory)?;
        }
        let purge = compactor.finish_purge(&self.volume)?;
        let generation = self.maintenance.log_generation.load(Ordering::SeqCst);
        self.maintenance.compaction.report.lock().purged_generation = generation;
        // After a periodic purge, the deadline lets open backups continue until the next one.
        if purge.is_requested {
            self.maintenance.min_pinned_generation.store(generation, Ordering::SeqCst);
        }
        tracing::info!("finished an erasure pass");
        Ok(true)
    }

    fn update_compaction_report(&self, compactor: &Compactor) {
        let merge_pass = &self.maintenance.compaction.merge_pass;
        let is_merging = merge_pass.lock().as_ref().is_some_and(|pass| pass.is_requested);
        let report = &mut *self.maintenance.compaction.report.lock();
        let requested_progress =
            report.purge_progress.filter(|_| report.is_purge_requested || is_merging);
        report.purge_progress = compactor.get_purge_progress().or(requested_progress);
        report.plan_bytes = compactor.count_plan_bytes();
    }
}
