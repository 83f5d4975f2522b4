//! Rewrites log segments without their dead data, and replaces them in the log.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use recallstore_model::{LogPosition, Skip, is_erased};
use recallstore_storage::{
    LogWriter, ReadMode, SegmentRewriter, StorageError, StorageResult, StoredForm,
};

use super::garbage::RewriteJob;
use crate::{Replica, Worker};

impl Replica {
    pub(super) fn copy_live_entries(&self, mut job: RewriteJob) -> StorageResult<SegmentRewriter> {
        let snapshot = self.snapshot.load_full();
        let cache_policy =
            self.select_policy_for_size(snapshot.log.count_stored_bytes(snapshot.log.range()));
        let mut rewriter = SegmentRewriter::create(
            &self.volume,
            &snapshot.log,
            job.range,
            self.config.origin.incarnation,
        )?
        .with_cache_policy(cache_policy);
        job.dead_entries.sort_unstable_by_key(|dead| dead.position);
        let mut dead_entries = job.dead_entries.into_iter().peekable();
        for result in snapshot.log.with_cache_policy(cache_policy).scan_frames(job.range) {
            let (start, frames) = result?;
            for (position, entry) in
                frames.iter_with_offsets().map(|(offset, entry)| (start + offset, entry))
            {
                let mut dead = dead_entries
                    .next_if(|dead| dead.position == position)
                    .map(|dead| dead.supersession);
                if let Some(creation) = dead.as_ref().and_then(|dead| dead.erased_creation) {
                    let erase = snapshot.find_erase(entry.assistant(), ReadMode::Blocking)?;
                    dead = erase.filter(|erase| is_erased(creation, erase.timestamp())).and(dead);
                }
                let Some(dead) = dead else {
                    rewriter.push_entry(position, entry)?;
                    continue;
                };
                let dependencies = dead.to_dependencies();
                if dead.form == StoredForm::Skip {
                    rewriter.push_skip(position, Skip::replace_entry(entry, dependencies));
                } else {
                    rewriter.add_dependencies(&dependencies);
                    rewriter.push_entry(position, entry.to_bare_entry().as_entry())?;
                }
            }
        }
        Ok(rewriter)
    }

    /// Finishes and publishes a rewritten segment, and returns whether it did. Any failure before
    /// the rename is harmless. One that may follow it is fatal, because a later attempt could
    /// write a file that overlaps this one only in part.
    pub(super) fn install_segment(
        &self,
        rewriter: StorageResult<SegmentRewriter>,
    ) -> StorageResult<bool> {
        let segment = match rewriter.map(SegmentRewriter::finish_segment) {
            Err(error) | Ok(Err(error @ StorageError::DiskFull)) => {
                return Ok(self.tolerate_failure(Worker::Compact, Err(error)));
            }
            Ok(result) => result?,
        };
        self.publish_snapshot(|next| {
            self.maintenance.retired_logs.lock().push(next.log.clone());
            next.log.replace_segments(&segment);
        });
        self.maintenance.log_generation.fetch_add(1, Ordering::SeqCst);
        self.update_core(|core, _| core.replicator.discard_recent_frames());
        segment.remove_replaced_files(&self.volume)?;
        self.host.wake_worker(Worker::Scrub);
        tracing::debug!("replaced log segments");
        Ok(true)
    }

    /// Asks the commit worker to end the segment and the tail that hold entries before `end`.
    pub(super) fn request_seal(&self, end: LogPosition) {
        self.maintenance.seal_target.fetch_max(end.0, Ordering::SeqCst);
        self.host.wake_worker(Worker::Commit);
    }

    /// Call between commits.
    pub(crate) fn seal_log_on_request(&self, writer: &mut LogWriter) {
        let target = LogPosition(self.maintenance.seal_target.swap(0, Ordering::SeqCst));
        if target == LogPosition(0) {
            return;
        }
        self.publish_snapshot(|next| {
            if next.log.closed_end() < target {
                writer.close_segment();
                writer.extend_reader(&mut next.log);
            }
            if next.layout.growing_tail_start() < next.log.closed_end() {
                Arc::make_mut(&mut next.layout).start_tail(next.log.end(), &self.config);
            }
        });
        self.host.wake_worker(Worker::Flush);
        self.host.wake_worker(Worker::Compact);
    }
}
