//! Records which entries the log has synced, so that recovery notices when its last ones are gone.
//!
//! The file is written after each sync of the log, and is never synced itself. So it can lag or be
//! unreadable after a power loss, but it never names an entry that was not synced.

use std::sync::Arc;

use recallstore_model::{LogPosition, Origin, Sequence};

use crate::volume::FILE_HEADER_BYTES;
use crate::{Directory, File, ReadMode, StorageResult, Volume};

const FILE_NAME: &str = "synced";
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
        let content = postcard::to_stdvec(&sequences).expect("sequences always serialize");
        let checksum = crc32fast::hash(&content).to_le_bytes();
        let result = self.file.take().map_or_else(|| open_file(volume), Ok).and_then(|file| {
            file.write_all_at(&[&content, &checksum], FILE_HEADER_BYTES)?;
            Ok(file)
        });
        self.file = result
            .inspect_err(|error| tracing::debug!(%error, "cannot record the synced sequences"))
            .ok();
    }
}

/// Returns a lower bound of the sequences that this log has synced at some time.
pub fn read_synced_sequences(volume: &Volume) -> Sequences {
    read_file(volume).map(|(_, sequences)| sequences).unwrap_or_default()
}

/// Replaces a corrupt file, because a part of an unreadable sector cannot be written.
fn open_file(volume: &Volume) -> StorageResult<Arc<dyn File>> {
    if let Some((file, _)) = read_file(volume) {
        return Ok(file);
    }
    let file = volume.disk.create_file(Directory::Log, FILE_NAME)?;
    volume.write_header(&*file)?;
    Ok(file)
}

fn read_file(volume: &Volume) -> Option<(Arc<dyn File>, Sequences)> {
    let file = volume.disk.open_file(Directory::Log, FILE_NAME).ok()?;
    volume.read_format_version(&*file, Directory::Log, FILE_NAME).ok()??;
    let byte_count = (file.get_length().ok()? - FILE_HEADER_BYTES) as usize;
    let bytes = file.read_bytes_at(FILE_HEADER_BYTES, byte_count, ReadMode::Blocking).ok()?;
    let (sequences, remainder) = postcard::take_from_bytes(&bytes).ok()?;
    let checksum = crc32fast::hash(&bytes[..bytes.len() - remainder.len()]);
    remainder.starts_with(&checksum.to_le_bytes()).then_some((file, sequences))
}
