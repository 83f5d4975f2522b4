//! Stores the memories of the index of conflicts, so that a list after a start reads only those
//! (journal/conflict-index-file.md).

use recallstore_model::{Incarnation, LogPosition, Origin, Sequence, VersionVector};
use recallstore_storage::{Directory, LogReader, RowKey, StateFile, StorageResult, Volume};

use super::candidates::Candidates;
use crate::store::snapshot::Snapshot;

const INDEX_FILE: StateFile = StateFile { name: "conflict-index" };
/// A start examines about this much of the log again, with one lookup for each entry.
const SAVE_INTERVAL_BYTES: u64 = 8 << 20;
/// The log grows by at least this many times the file's size between two writes.
const MIN_GROWTH_FACTOR: u64 = 16;

/// `keys` has every memory with a conflict among the entries before `end`, unless both are in `removed`.
pub(super) struct SavedIndex {
    pub end: LogPosition,
    pub keys: Vec<RowKey>,
    pub removed: VersionVector,
}

/// The content of the file: `end`, the process that wrote the log up to there, `keys` and `removed`.
type FileContent = (LogPosition, Incarnation, Vec<[u64; 3]>, Vec<(Origin, Sequence)>);

/// An outdated file is still correct, so the file is written rarely and its loss only costs time.
pub(super) struct IndexFile {
    /// The `end` of the last attempt to write the file. `None` if there is no file.
    end: Option<LogPosition>,
    byte_count: u64,
}

impl IndexFile {
    /// Ignores a file that does not describe a prefix of `log`.
    pub fn open(volume: &Volume, log: &LogReader) -> (Self, Option<SavedIndex>) {
        let content = INDEX_FILE.read_value::<FileContent>(volume);
        let file = Self { end: content.as_ref().map(|_| LogPosition(0)), byte_count: 0 };
        let saved = content.filter(|(end, writer, ..)| find_writer(log, *end) == Some(*writer));
        let to_index = |(end, _, keys, pairs): FileContent| {
            let mut removed = VersionVector::default();
            removed.extend(pairs);
            SavedIndex { end, keys: bytemuck::cast_vec(keys), removed }
        };
        (file, saved.map(to_index))
    }

    /// Writes the file after each flush and each interval of the log. `candidates` are those of the
    /// entries before `end`.
    pub fn save_if_due(
        &mut self,
        volume: &Volume,
        snapshot: &Snapshot,
        end: LogPosition,
        candidates: &Candidates,
    ) -> StorageResult<()> {
        let Some(keys) = candidates.iter_keys() else {
            // A start would otherwise examine everything since the file was written.
            if self.end.take().is_some() {
                _ = volume.disk.remove_file(Directory::Log, INDEX_FILE.name);
            }
            return Ok(());
        };
        let is_due = self.end.is_none_or(|saved_end| {
            let interval_bytes = SAVE_INTERVAL_BYTES.max(MIN_GROWTH_FACTOR * self.byte_count);
            end >= saved_end + interval_bytes as usize
                || saved_end < end.min(snapshot.layout.flushed_range().end)
        });
        let Some(writer) = find_writer(&snapshot.log, end).filter(|_| is_due) else {
            return Ok(());
        };
        let content: FileContent = (
            end,
            writer,
            keys.map(bytemuck::cast).collect(),
            candidates.removed().iter().collect(),
        );
        (self.end, self.byte_count) = (Some(end), size_of_val(&content.2[..]) as u64);
        INDEX_FILE.write_value(volume, &content)
    }
}

/// Call from the scrub. The next write replaces the file.
pub(crate) fn remove_corrupt_index_file(volume: &Volume) {
    if INDEX_FILE.is_corrupt(volume) {
        tracing::warn!("removing the corrupt file of the index of conflicts");
        // After a failure, the next pass of the scrub finds the file again.
        if volume.disk.remove_file(Directory::Log, INDEX_FILE.name).is_ok() {
            _ = volume.disk.sync_directory(Directory::Log);
        }
    }
}

/// Returns the process that appended the last byte before `end`, which identifies that prefix.
fn find_writer(log: &LogReader, end: LogPosition) -> Option<Incarnation> {
    (LogPosition(0) < end && end <= log.end()).then(|| log.find_last_writer(end))
}
