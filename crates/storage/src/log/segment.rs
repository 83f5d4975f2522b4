//! One file of the log: a file header, then whole frames.

use std::sync::Arc;

use recallstore_model::{Incarnation, LogPosition};

use crate::volume::FILE_HEADER_BYTES;
use crate::{Directory, File, StorageResult, Volume};

pub(super) const SEGMENT_SUFFIX: &str = ".log";

#[derive(Clone)]
pub(super) struct Segment {
    pub start: LogPosition,
    /// The only process that ever appended to this file.
    pub writer: Incarnation,
    pub file: Arc<dyn File>,
}

impl Segment {
    pub fn to_file_offset(&self, position: LogPosition) -> u64 {
        FILE_HEADER_BYTES + (position - self.start)
    }

    pub fn rewrite_header(&self, volume: &Volume) -> StorageResult<()> {
        tracing::warn!(start = %self.start, "rewriting a damaged segment header");
        let file = self.open_for_repair(volume)?;
        volume.write_header(&*file)?;
        Ok(file.sync_data()?)
    }

    /// Opens a second descriptor. Linux reports a failed write-back once per descriptor, so a
    /// repair that synced `file` could hide the loss of a concurrent commit's frames.
    pub fn open_for_repair(&self, volume: &Volume) -> StorageResult<Arc<dyn File>> {
        let name = format_file_name(self.start, self.writer, SEGMENT_SUFFIX);
        Ok(volume.disk.open_file(Directory::Log, &name)?)
    }
}

pub(super) fn format_file_name(start: LogPosition, writer: Incarnation, suffix: &str) -> String {
    format!("{start}-{writer}{suffix}")
}
