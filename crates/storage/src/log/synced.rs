//! Records which entries the log has synced, so that recovery notices when its last ones are gone.
//!
//! The file is written after each sync of the log, and is never synced itself. So it can lag or be
//! unreadable after a power loss, but it never names an entry that was not synced.

use std::sync::Arc;

use recallstore_model::{Entries, Origin, Sequence};

use crate::volume::FILE_HEADER_BYTES;
use crate::{Directory, File, ReadMode, StorageResult, Volume};

const FILE_NAME: &str = "synced";
/// Bounds the write that each commit makes. The most recently appended origins are kept.
const MAX_ORIGIN_COUNT: usize = 32;

pub(super) struct SyncedSequences {
    file: Arc<dyn File>,
    /// The last sequence of each origin, in the order of their last appends.
    sequences: Vec<(Origin, Sequence)>,
}

impl SyncedSequences {
    pub fn open(volume: &Volume) -> StorageResult<Self> {
        if let Some(stored) = Self::read_file(volume) {
            return Ok(stored);
        }
        let file = volume.disk.create_file(Directory::Log, FILE_NAME)?;
        volume.write_header(&*file)?;
        Ok(Self { file, sequences: Vec::new() })
    }

    /// Call after `groups` were synced.
    pub fn record_groups(&mut self, groups: &[&Entries]) -> StorageResult<()> {
        for last in groups.iter().filter_map(|frames| frames.iter().last()) {
            self.sequences.retain(|(origin, _)| origin.incarnation != last.incarnation());
            self.sequences.push((last.origin(), last.sequence()));
        }
        self.sequences.drain(..self.sequences.len().saturating_sub(MAX_ORIGIN_COUNT));
        let content = postcard::to_stdvec(&self.sequences).expect("sequences always serialize");
        let checksum = crc32fast::hash(&content).to_le_bytes();
        Ok(self.file.write_all_at(&[&content, &checksum], FILE_HEADER_BYTES)?)
    }

    fn read_file(volume: &Volume) -> Option<Self> {
        let file = volume.disk.open_file(Directory::Log, FILE_NAME).ok()?;
        volume.read_format_version(&*file, Directory::Log, FILE_NAME).ok()??;
        let byte_count = (file.get_length().ok()? - FILE_HEADER_BYTES) as usize;
        let bytes = file.read_bytes_at(FILE_HEADER_BYTES, byte_count, ReadMode::Blocking).ok()?;
        let (sequences, remainder) = postcard::take_from_bytes(&bytes).ok()?;
        let checksum = crc32fast::hash(&bytes[..bytes.len() - remainder.len()]);
        remainder.starts_with(&checksum.to_le_bytes()).then_some(Self { file, sequences })
    }
}

/// Returns a lower bound of the sequences that this log has synced at some time.
pub fn read_synced_sequences(volume: &Volume) -> Vec<(Origin, Sequence)> {
    SyncedSequences::read_file(volume).map(|stored| stored.sequences).unwrap_or_default()
}
