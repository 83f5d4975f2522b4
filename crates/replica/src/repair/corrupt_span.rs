//! Reads frames for a stream from a log segment whose repair has not finished.
//!
//! That repair can need entries which a peer commits only after it has received these frames.

use std::collections::BTreeMap;

use recallstore_model::{Entries, Incarnation, LogPosition, OwnedEntry, Sequence};
use recallstore_replication::{FrameSpan, TARGET_MESSAGE_BYTES};
use recallstore_storage::{LogRange, StorageResult};

use crate::faults::FaultReporter;
use crate::store::snapshot::Snapshot;

/// The size of each corrupt entry that a repair has located, and its replacement if it has one.
pub(crate) type CorruptEntries = BTreeMap<LogPosition, (usize, Option<OwnedEntry>)>;

/// Like `Snapshot::read_span`, but passes the corrupt entries that a repair has located. It uses
/// their replacements, and ends before a frame of `origin` that still lacks one.
pub(super) fn read_corrupt_span(
    corrupt_entries: &CorruptEntries,
    faults: &FaultReporter,
    snapshot: &Snapshot,
    origin: Incarnation,
    after: Sequence,
    max_bytes: usize,
) -> Option<FrameSpan> {
    let (mut entries, mut next, mut scanned) = (Vec::new(), after.next(), after);
    let mut whole_count = 0;
    'extents: while whole_count == 0
        && let Some((range, last)) = snapshot.rows().locate_sequence(origin, scanned.next())
    {
        scanned = last;
        let segments = snapshot.log.split_by_segment(range);
        for result in segments.flat_map(|part| scan_entries(snapshot, corrupt_entries, part)) {
            let Ok(owned) = result.inspect_err(|error| faults.report_storage_error(error)) else {
                break 'extents;
            };
            let entry = owned.as_entry();
            if entry.incarnation() != origin || entry.sequence() < next {
                continue;
            }
            if entry.first_sequence() > next {
                break 'extents;
            }
            next = entry.sequence().next();
            if entry.ends_frame() {
                whole_count = entries.len() + 1;
            }
            entries.push(owned);
        }
    }
    let frames = Entries::from_iter(entries[..whole_count].iter().map(OwnedEntry::as_entry));
    let span = FrameSpan::new(frames.select_sequences(origin, after.next()..=next))?;
    tracing::debug!("shipping frames from a damaged segment");
    span.truncate_frames(max_bytes.min(TARGET_MESSAGE_BYTES))
}

/// Yields the entries of `range`, which lies in one segment, without those that await a replacement.
/// The caller must stop at an error.
fn scan_entries(
    snapshot: &Snapshot,
    corrupt_entries: &CorruptEntries,
    range: LogRange,
) -> impl Iterator<Item = StorageResult<OwnedEntry>> {
    let log = &snapshot.log;
    let mut position = log.find_first_position(range.start);
    let read_next_entry = move || {
        (position < range.end).then(|| -> StorageResult<Option<OwnedEntry>> {
            let (byte_count, entry) = match log.read_entry_at(position) {
                Ok(entry) => (entry.as_entry().byte_count(), Some(entry)),
                Err(error) => corrupt_entries.get(&position).cloned().ok_or(error)?,
            };
            position = log.find_next_position(position, byte_count);
            Ok(entry)
        })
    };
    std::iter::from_fn(read_next_entry).filter_map(Result::transpose)
}
