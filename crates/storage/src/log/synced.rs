//! Records which entries the log has synced, so that recovery notices when its last ones are gone.
//!
//! The record is synced after the log and before an acknowledgement, so it names every acknowledged
//! entry, and none that was not synced. Two files alternate, because a power loss can tear one.

use std::sync::Arc;

use recallstore_model::{LogPosition, Origin, Sequence, VersionVector};

use super::state_file::{StateFile, overwrite_value};
use crate::{Directory, File, StorageResult, Volume};

const FILES: [StateFile; 2] = [StateFile { name: "synced" }, StateFile { name: "synced-2" }];
/// Beyond this many origins, the oldest ones whose entries have rows on disk are left out.
const MIN_ORIGIN_COUNT: usize = 32;

type Sequences = Vec<(Origin, Sequence)>;

#[derive(Default)]
pub(super) struct SyncedSequences {
    /// Each is `None` before its first write, and after a failed one.
    files: [Option<Arc<dyn File>>; 2],
    /// The index of the file with the older record. `None` before the first write.
    next_index: Option<usize>,
    /// The last sequence of each origin and a log position after it, in the order of their appends.
    origins: Vec<(Origin, Sequence, LogPosition)>,
}

impl SyncedSequences {
    /// `sequence` must be synced, and lie before `end`.
    pub fn advance_origin(&mut self, origin: Origin, sequence: Sequence, end: LogPosition) {
        let index = self.origins.iter().position(|known| known.0.incarnation == origin.incarnation);
        let previous = index.map_or(sequence, |index| self.origins.remove(index).1);
        self.origins.push((origin, sequence.max(previous), end));
    }

    /// Keeps the write of each commit small.
    pub fn remove_flushed_origins(&mut self, flushed_end: LogPosition) {
        let flushed_count = self.origins.partition_point(|(.., end)| *end <= flushed_end);
        self.origins
            .drain(..flushed_count.min(self.origins.len().saturating_sub(MIN_ORIGIN_COUNT)));
    }

    /// A failure only weakens the detection of a loss, so it is no error.
    pub fn write_file(&mut self, volume: &Volume) {
        let sequences = self.list_sequences();
        let index = *self.next_index.get_or_insert_with(|| find_older_file(volume));
        let file = self.files[index].take().map_or_else(|| open_file(volume, &FILES[index]), Ok);
        let result = file.and_then(|file| {
            overwrite_value(&*file, &sequences)?;
            file.sync_data()?;
            Ok(file)
        });
        match result {
            Ok(file) => (self.files[index], self.next_index) = (Some(file), Some(1 - index)),
            Err(error) => tracing::debug!(%error, "cannot record the synced sequences"),
        }
    }

    /// Replaces each corrupt file. `write_file` renews neither a header nor an unreadable sector.
    pub fn repair_files(&mut self, volume: &Volume) -> StorageResult<()> {
        let sequences = self.list_sequences();
        for (state_file, open_file) in FILES.iter().zip(&mut self.files) {
            if state_file.is_corrupt(volume) {
                *open_file = None;
                state_file.write_value(volume, &sequences)?;
            }
        }
        Ok(())
    }

    fn list_sequences(&self) -> Sequences {
        self.origins.iter().map(|known| (known.0, known.1)).collect()
    }
}

/// It can also be true during a commit, which overwrites one of the files.
pub fn has_corrupt_synced_file(volume: &Volume) -> bool {
    FILES.iter().any(|file| file.is_corrupt(volume))
}

/// Returns a lower bound of the sequences that this log has synced at some time. An origin can
/// occur twice.
pub fn read_synced_sequences(volume: &Volume) -> Sequences {
    read_records(volume).concat()
}

fn read_records(volume: &Volume) -> [Sequences; 2] {
    FILES.map(|file| file.read_value(volume).unwrap_or_default())
}

fn find_older_file(volume: &Volume) -> usize {
    let ([first, second], mut covered) = (read_records(volume), VersionVector::default());
    covered.extend(second);
    first.iter().any(|(origin, last)| !covered.contains(origin.incarnation, *last)).into()
}

/// Replaces a corrupt file, because a part of an unreadable sector cannot be written.
fn open_file(volume: &Volume, state_file: &StateFile) -> StorageResult<Arc<dyn File>> {
    if state_file.read_value::<Sequences>(volume).is_some() {
        return Ok(volume.disk.open_file(Directory::Log, state_file.name)?);
    }
    let file = volume.disk.create_file(Directory::Log, state_file.name)?;
    volume.write_header(&*file)?;
    volume.disk.sync_directory(Directory::Log)?;
    Ok(file)
}
