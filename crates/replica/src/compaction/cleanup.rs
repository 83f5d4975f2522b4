//! The cleanup after a split: it removes the assistants that are outside the stored shard.
//!
//! It rewrites the log one segment at a time, and then each row run and each index run by itself,
//! so it needs no list of entries and little free space. The stored shard is durable before it
//! starts, and no foreign entry is logged afterwards (journal/split-cleanup.md).

use std::sync::atomic::Ordering;
use std::time::Duration;

use recallstore_model::{Dependencies, LogPosition, Shard};
use recallstore_storage::{
    Directory, LogRange, Marker, Run, SegmentRewriter, StorageResult, Volume,
};

use super::Compactor;
use super::context::CompactionContext;
use super::copy::finish_segment;
use super::foreign_entries::{copy_own_entries, has_foreign_entry};
use super::pass::PassRunner;
use super::schedule::{MIN_REWRITE_PAUSE, compute_rewrite_duration, find_rewritable_end};
use crate::Progress;
use crate::store::snapshot::Snapshot;

/// Has the depth of the stored shard's id, `Cleanup::next_segment` and `Cleanup::next_row_run`. Both
/// positions are `FINISHED` after the cleanup. Without the marker, a cleanup starts from the beginning.
const CLEANUP_MARKER: Marker<3> = Marker { suffix: ".cleaned" };
const FINISHED: u64 = u64::MAX;
/// After a failed step, the passes get this much time, in which they may free disk space.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The progress of the cleanup for one stored shard.
#[derive(Default)]
pub(super) struct Cleanup {
    shard_depth: usize,
    end: CleanupEnd,
    /// The log has no foreign entry before this position.
    next_segment: LogPosition,
    /// The row runs before this position have no row of a removed entry.
    next_row_run: LogPosition,
    next_step_at: Duration,
    has_failed: bool,
}

/// The position after the last foreign entry of the log.
#[derive(Default)]
enum CleanupEnd {
    #[default]
    Unknown,
    /// These entries were queued for a commit before the detach, so they may be foreign.
    After(Dependencies),
    At(LogPosition),
}

pub(super) enum CleanupStep {
    /// Call again at once.
    Advanced,
    /// The cleanup limits its disk bandwidth. It would discard a pass that started now.
    Paused,
    /// No cleanup is pending, or it waits for something that a pass may bring about.
    Yielded,
}

impl Cleanup {
    /// Resumes the recorded cleanup. Also returns the depth of the shard whose cleanup has finished.
    pub fn open(volume: &Volume, snapshot: &Snapshot) -> StorageResult<(Self, usize)> {
        let shard_depth = snapshot.stored_shard.id.depth();
        let finished = [shard_depth as u64, FINISHED, FINISHED];
        if shard_depth > 0 && snapshot.log.end() == LogPosition(0) {
            CLEANUP_MARKER.write_values(volume, finished)?;
        }
        let values @ [depth, next_segment, next_row_run] = CLEANUP_MARKER.read_values(volume)?;
        // The index directory can come from an older copy than the log. Only its runs are then rewritten.
        let has_foreign_run = shard_depth > 0
            && (snapshot.layout.index_runs.iter())
                .any(|run| run.has_foreign_assistant(&snapshot.stored_shard));
        let is_finished = values == finished && !has_foreign_run;
        if is_finished || depth != shard_depth as u64 {
            return Ok((Self::default(), if is_finished { shard_depth } else { 0 }));
        }
        let [next_segment, next_row_run] = [next_segment, next_row_run].map(LogPosition);
        Ok((Self { shard_depth, next_segment, next_row_run, ..Self::default() }, 0))
    }

    /// Returns the end of the foreign entries, once all queued ones are in the log.
    fn poll_end(&mut self, snapshot: &Snapshot) -> Option<LogPosition> {
        if let CleanupEnd::After(queued) = &mut self.end {
            queued.remove_satisfied(&snapshot.watermark);
            if queued.origin_count() == 0 {
                self.end = CleanupEnd::At(snapshot.log.end());
            }
        }
        if let CleanupEnd::At(end) = self.end { Some(end) } else { None }
    }
}

impl Compactor {
    /// Whether the log, the rows or the index may have an assistant outside the stored shard.
    pub fn is_cleanup_pending(&self) -> bool {
        self.get_cleaned_depth() != self.store.borrow_snapshot().stored_shard.id.depth()
    }

    /// Returns the depth of the stored shard whose cleanup has finished last.
    pub fn get_cleaned_depth(&self) -> usize {
        self.cleaned_depth.load(Ordering::SeqCst)
    }

    /// Counts only the log, which is most of the work.
    pub(super) fn get_cleanup_progress(&self) -> Option<Progress> {
        let total_bytes = self.store.borrow_snapshot().log.end().0;
        let progress = self.report.lock().cleanup_progress;
        self.is_cleanup_pending()
            .then(|| progress.unwrap_or(Progress { done_bytes: 0, total_bytes }))
    }

    /// Does one step of a pending cleanup. After an error the process must exit.
    pub(super) fn advance_cleanup(
        &self,
        context: &dyn CompactionContext,
        passes: &mut PassRunner,
    ) -> StorageResult<CleanupStep> {
        let (snapshot, now) = (self.store.load_snapshot(), self.host.get_monotonic_time());
        let shard = &snapshot.stored_shard;
        // A replay needs the disk's bandwidth, but on a full disk it needs space first.
        if self.get_cleaned_depth() == shard.id.depth()
            || self.bulk_catch_up.is_active() && !context.is_disk_full()
        {
            return Ok(CleanupStep::Yielded);
        }
        let cleanup = &mut *self.cleanup.lock();
        if cleanup.shard_depth != shard.id.depth() {
            *cleanup = Cleanup { shard_depth: shard.id.depth(), ..Cleanup::default() };
        }
        if now + MIN_REWRITE_PAUSE < cleanup.next_step_at {
            return Ok(if cleanup.has_failed { CleanupStep::Yielded } else { CleanupStep::Paused });
        }
        if let CleanupEnd::Unknown = cleanup.end {
            tracing::info!(%shard, "removing the assistants of other shards");
            snapshot.cache.retain_assistants(|assistant| shard.owns_assistant(assistant));
            cleanup.end = CleanupEnd::After(context.list_queued_entries());
            // The next step loads a snapshot with every commit that has left the queue before.
            return Ok(CleanupStep::Advanced);
        }
        let result = self.run_cleanup_stage(context, passes, cleanup, &snapshot)?;
        cleanup.has_failed = result.is_err();
        if cleanup.has_failed {
            cleanup.next_step_at = now + RETRY_DELAY;
        }
        let has_advanced = context.check_step_result(result);
        Ok(if has_advanced { CleanupStep::Advanced } else { CleanupStep::Yielded })
    }

    /// Rewrites one file, or ends the cleanup. The inner result says whether it did, and its error
    /// is harmless.
    fn run_cleanup_stage(
        &self,
        context: &dyn CompactionContext,
        passes: &mut PassRunner,
        cleanup: &mut Cleanup,
        snapshot: &Snapshot,
    ) -> StorageResult<StorageResult<bool>> {
        let (end, rewritable_end) = (cleanup.poll_end(snapshot), find_rewritable_end(snapshot));
        let total_bytes = end.unwrap_or(snapshot.log.end()).0;
        let done_bytes = cleanup.next_segment.0.min(total_bytes);
        self.report.lock().cleanup_progress = Some(Progress { done_bytes, total_bytes });
        if cleanup.next_segment < end.map_or(rewritable_end, |end| end.min(rewritable_end)) {
            return self.clean_next_segment(context, passes, cleanup);
        }
        Ok(match end {
            Some(end) if end <= rewritable_end => self.clean_next_run(cleanup, snapshot, end),
            Some(end) => {
                // Each seal wakes this worker, so a repeated request would be a busy loop.
                // The whole segment must be flushed, also its entries after `end`.
                let segment_end = snapshot.log.get_segment_range(LogPosition(end.0 - 1)).end;
                if snapshot.log.closed_end() < end
                    || snapshot.layout.growing_memtable_start() < segment_end
                {
                    self.request_seal(end);
                }
                Ok(false)
            }
            None => Ok(false),
        })
    }

    fn clean_next_segment(
        &self,
        context: &dyn CompactionContext,
        passes: &mut PassRunner,
        cleanup: &mut Cleanup,
    ) -> StorageResult<StorageResult<bool>> {
        let Some(segments) = self.claim_segments() else { return Ok(Ok(false)) };
        let (snapshot, now) = (self.store.load_snapshot(), self.host.get_monotonic_time());
        let range = snapshot.log.get_segment_range(cleanup.next_segment);
        if let Some(rewriter) = self.copy_segment(&snapshot, range).transpose() {
            match finish_segment(rewriter)? {
                Ok(segment) => {
                    segments.publish_segment(&segment, || context.discard_recent_frames())?
                }
                Err(error) => return Ok(Err(error)),
            }
            // Its jobs can list entries that are gone now.
            passes.discard_pass();
        }
        cleanup.next_segment = range.end;
        cleanup.next_step_at =
            now + compute_rewrite_duration(snapshot.log.count_stored_bytes(range));
        Ok(self.record_cleanup_progress(cleanup))
    }

    /// Returns `None` if the segment of `range` has no foreign entry.
    fn copy_segment(
        &self,
        snapshot: &Snapshot,
        range: LogRange,
    ) -> StorageResult<Option<SegmentRewriter>> {
        let log_bytes = snapshot.log.count_stored_bytes(snapshot.log.range());
        let cache_policy = self.bulk_catch_up.select_policy_for_size(log_bytes);
        let (log, shard) = (snapshot.log.with_cache_policy(cache_policy), &*snapshot.stored_shard);
        if !has_foreign_entry(&log, range, shard)? {
            return Ok(None);
        }
        let rewriter =
            SegmentRewriter::create(&self.volume, &log, range, self.config.origin.incarnation)?;
        copy_own_entries(&log, range, shard, rewriter.with_cache_policy(cache_policy)).map(Some)
    }

    /// Call once the log has no foreign entry, and all before `end` are flushed.
    fn clean_next_run(
        &self,
        cleanup: &mut Cleanup,
        snapshot: &Snapshot,
        end: LogPosition,
    ) -> StorageResult<bool> {
        if cleanup.next_row_run < end {
            let Some(range) = self.lsm.rewrite_row_run(cleanup.next_row_run)? else {
                return Ok(false);
            };
            cleanup.next_row_run = range.end;
            return self.record_cleanup_progress(cleanup);
        }
        let (shard, layout) = (&*snapshot.stored_shard, &snapshot.layout);
        if let Some(run) = layout.index_runs.iter().find(|run| run.has_foreign_assistant(shard)) {
            return Ok(self.lsm.rewrite_index_run(run.file().range().start)?.is_some());
        }
        // A piece of a rebuild may have read its segments before they were rewritten.
        if layout.list_index_gaps().iter().any(|gap| gap.start < end) {
            return Ok(false);
        }
        self.finish_cleanup(shard)
    }

    fn record_cleanup_progress(&self, cleanup: &Cleanup) -> StorageResult<bool> {
        let values = [cleanup.shard_depth as u64, cleanup.next_segment.0, cleanup.next_row_run.0];
        // A power loss could otherwise bring a replaced segment back, which a start uses if its
        // rewrite is unreadable.
        self.volume.disk.sync_directory(Directory::Log)?;
        CLEANUP_MARKER.write_values(&self.volume, values).map(|()| true)
    }

    fn finish_cleanup(&self, shard: &Shard) -> StorageResult<bool> {
        // Otherwise a power loss could bring a replaced file back after the phase `complete`.
        for directory in Directory::ALL {
            self.volume.disk.sync_directory(directory)?;
        }
        CLEANUP_MARKER.write_values(&self.volume, [shard.id.depth() as u64, FINISHED, FINISHED])?;
        self.cleaned_depth.store(shard.id.depth(), Ordering::SeqCst);
        self.report.lock().cleanup_progress = None;
        tracing::info!(%shard, "removed the assistants of other shards");
        Ok(true)
    }
}
