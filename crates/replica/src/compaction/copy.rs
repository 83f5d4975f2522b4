//! Copies the segments of a job without their dead data.

use recallstore_model::{CompactedRange, is_erased};
use recallstore_storage::{
    CachePolicy, ExecutionMode, RewrittenSegment, SegmentRewriter, StorageError, StorageResult,
    StoredForm,
};

use super::job::RewriteJob;
use crate::store::snapshot::Snapshot;

pub(super) fn copy_live_entries(
    snapshot: &Snapshot,
    job: &RewriteJob,
    rewriter: SegmentRewriter,
    cache_policy: CachePolicy,
) -> StorageResult<SegmentRewriter> {
    let mut rewriter = rewriter.with_cache_policy(cache_policy);
    let mut dead_entries = job.iter_dead_entries().peekable();
    for result in snapshot.log.with_cache_policy(cache_policy).scan_frames(job.range) {
        let (start, frames) = result?;
        for (offset, entry) in frames.iter_with_offsets() {
            let position = start + offset;
            let mut dead = dead_entries
                .next_if(|(dead_position, _)| *dead_position == position)
                .map(|(_, supersession)| supersession);
            if let Some(creation) = dead.as_ref().and_then(|dead| dead.erased_creation) {
                let erase = snapshot.find_erase(entry.assistant(), ExecutionMode::Blocking)?;
                dead = erase.filter(|erase| is_erased(creation, erase.timestamp())).and(dead);
            }
            let Some(dead) = dead else {
                rewriter.push_entry(position, entry)?;
                continue;
            };
            let dependencies = dead.to_dependencies();
            if dead.form == StoredForm::CompactedRange {
                rewriter.push_skip(position, CompactedRange::replace_entry(entry, dependencies));
            } else {
                rewriter.add_dependencies(&dependencies);
                rewriter.push_entry(position, entry.to_header_only_entry().as_entry())?;
            }
        }
    }
    Ok(rewriter)
}

/// Makes the segment of `rewriter` durable. The inner error is a harmless failure before the
/// rename. The outer one may follow the rename and is fatal, because a later attempt could write
/// a file that overlaps this one only in part.
pub(crate) fn finish_segment(
    rewriter: StorageResult<SegmentRewriter>,
) -> StorageResult<StorageResult<RewrittenSegment>> {
    match rewriter.map(SegmentRewriter::finish_segment) {
        Err(error) | Ok(Err(error @ StorageError::DiskFull)) => Ok(Err(error)),
        Ok(result) => result.map(Ok),
    }
}
