//! Records which entries the log has synced, so that recovery notices when its last ones are gone.
//!
//! The file is written after each sync of the log, and is never synced itself. So it can lag or be
//! unreadable after a power loss, but it never names an entry that was not synced.

use std::sync::Arc;

use recallstore_model::{LogPosition, Origin, Sequence};

use super::state_file::{StateFile, overwrite_value};
use crate::{Directory, File, StorageResult, Volume};

const FILE: StateFile = StateFile { name: "synced" };
/// Beyond this many origins, the oldest ones whose entries have rows on disk are left out.
const MIN_ORIGIN_COUNT: usize = 32;

type Sequences = Vec<(Origin, Sequence)>;

#[derive(Default)]
pub(super) struct SyncedSequences {
    /// `None` before the first write, and after a failed one.
    file: Option<Arc<dyn File>>,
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
        let sequences: Sequences = self.origins.iter().map(|known| (known.0, known.1)).collect();
        let result = self.file.take().map_or_else(|| open_file(volume), Ok).and_then(|file| {
            overwrite_value(&*file, &sequences)?;
            Ok(file)
        });
        self.file = result
            .inspect_err(|error| tracing::debug!(%error, "cannot record the synced sequences"))
            .ok();
    }
}

/// Returns a lower bound of the sequences that this log has synced at some time.
pub fn read_synced_sequences(volume: &Volume) -> Sequences {
    FILE.read_value(volume).unwrap_or_default()
}

/// Replaces a corrupt file, because a part of an unreadable sector cannot be written.
fn open_file(volume: &Volume) -> StorageResult<Arc<dyn File>> {
    if FILE.read_value::<Sequences>(volume).is_some() {
        return Ok(volume.disk.open_file(Directory::Log, FILE.name)?);
    }
    let file = volume.disk.create_file(Directory::Log, FILE.name)?;
    volume.write_header(&*file)?;
    Ok(file)
}
