//! Replaces *foreign entries*, whose assistant belongs to another shard, by compacted ranges.
//!
//! The sequences stay gapless, so watermarks, dependencies and tokens keep their meaning. Such a
//! range names no superseder, so it must never reach the shard that owns the entry.

use recallstore_model::{CompactedRange, Dependencies, Entries, Entry, Shard};
use recallstore_replication::FrameSpan;
use recallstore_storage::{
    ExecutionMode, LogRange, LogReader, Row, SegmentRewriter, StorageResult,
};

use crate::store::snapshot::Snapshot;

pub(crate) fn is_foreign_entry(entry: Entry<'_>, shard: &Shard) -> bool {
    !entry.is_compacted_range() && !shard.owns_assistant(entry.assistant())
}

/// Returns whether the memory with `rows` is outside the stored shard. A row has only a hash of
/// its assistant, so this reads an entry. Only a cleanup removes all entries of a memory.
pub(crate) fn is_foreign_memory(snapshot: &Snapshot, rows: &[Row]) -> StorageResult<bool> {
    if snapshot.stored_shard.id.is_root() {
        return Ok(false);
    }
    let Some(row) = rows.iter().find(|row| snapshot.has_entry(row)) else { return Ok(true) };
    let entry = snapshot.read_row_entry(row, ExecutionMode::Blocking)?;
    Ok(is_foreign_entry(entry.as_entry(), &snapshot.stored_shard))
}

/// Returns `span` with a compacted range for each run of foreign entries within a frame, or `None`
/// if it has no foreign entry.
pub(crate) fn filter_span(span: &FrameSpan, shard: &Shard) -> Option<FrameSpan> {
    let is_foreign = |entry: &Entry<'_>| is_foreign_entry(*entry, shard);
    if shard.id.is_root() || !span.frames().iter().any(|entry| is_foreign(&entry)) {
        return None;
    }
    let (mut bytes, mut entries) = (Vec::new(), span.frames().iter().peekable());
    while let Some(entry) = entries.next() {
        if !is_foreign(&entry) {
            bytes.extend_from_slice(entry.as_bytes());
            continue;
        }
        let mut range = CompactedRange::replace_entry(entry, Dependencies::default());
        while !range.ends_frame
            && let Some(next) = entries.next_if(is_foreign)
        {
            let first = range.first;
            range =
                CompactedRange { first, ..CompactedRange::replace_entry(next, range.dependencies) };
        }
        bytes.extend_from_slice(range.encode().as_entry().as_bytes());
    }
    let (frames, _) = Entries::parse_frames(bytes.into());
    Some(FrameSpan::new(frames).expect("the filter keeps the sequences and the ends of frames"))
}

/// Reads `range` of `log` up to its first foreign entry, and returns whether there is one.
pub(super) fn has_foreign_entry(
    log: &LogReader,
    range: LogRange,
    shard: &Shard,
) -> StorageResult<bool> {
    itertools::process_results(log.scan_frames(range), |mut groups| {
        groups.any(|(_, frames)| frames.iter().any(|entry| is_foreign_entry(entry, shard)))
    })
}

/// Pushes the entries in `range` of `log` to `rewriter`, with the foreign ones replaced.
pub(super) fn copy_own_entries(
    log: &LogReader,
    range: LogRange,
    shard: &Shard,
    mut rewriter: SegmentRewriter,
) -> StorageResult<SegmentRewriter> {
    for result in log.scan_frames(range) {
        let (start, frames) = result?;
        for (offset, entry) in frames.iter_with_offsets() {
            if is_foreign_entry(entry, shard) {
                let range = CompactedRange::replace_entry(entry, Dependencies::default());
                rewriter.push_skip(start + offset, range);
            } else {
                rewriter.push_entry(start + offset, entry)?;
            }
        }
    }
    Ok(rewriter)
}
