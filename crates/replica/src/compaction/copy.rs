//! Copies the segments of a job without their dead data.

use recallstore_model::{CompactedRange, Entry, is_erased};
use recallstore_storage::{
    CachePolicy, ExecutionMode, RewrittenSegment, RowKey, SegmentRewriter, StorageError,
    StorageResult, StoredForm,
};

use super::dead_versions::Supersession;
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
            let dead = dead_entries.next_if(|(dead_position, _)| *dead_position == position);
            let dead = match dead {
                Some((_, dead)) if is_confirmed(snapshot, entry, &dead)? => dead,
                _ => {
                    rewriter.push_entry(position, entry)?;
                    continue;
                }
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

/// Whether the erase that `supersession` relies on, if any, belongs to the assistant of `entry`.
fn is_confirmed(
    snapshot: &Snapshot,
    entry: Entry<'_>,
    supersession: &Supersession,
) -> StorageResult<bool> {
    let Some(creation) = supersession.erased_creation else { return Ok(true) };
    let (key, mode) = (RowKey::for_erase(entry.assistant()), ExecutionMode::Blocking);
    if supersession.form == StoredForm::CompactedRange {
        let erases = snapshot.rows().select_rows(
            key,
            |row| row.version.entry_id() == supersession.superseder,
            1,
            mode,
        )?;
        return Ok(!erases.is_empty());
    }
    let erase = snapshot.rows().find_winner(key, mode)?;
    Ok(erase.is_some_and(|erase| is_erased(creation, erase.timestamp())))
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
