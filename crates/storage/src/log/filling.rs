//! Marks a log that replaced a lost one, until its replica has caught up.
//!
//! The empty file is beside the segments, so that a copy of the log includes it.

use crate::{Directory, StorageError, StorageResult, Volume};

const FILE_NAME: &str = "filling";

impl Volume {
    pub fn has_filling_marker(&self) -> StorageResult<bool> {
        Ok(self.disk.list_files(Directory::Log)?.iter().any(|name| name == FILE_NAME))
    }

    /// Durably creates or removes the marker. After `DiskFull` nothing has changed.
    pub fn set_filling_marker(&self, is_filling: bool) -> StorageResult<()> {
        if is_filling {
            self.disk.create_file(Directory::Log, FILE_NAME)?;
        } else {
            self.disk.remove_file(Directory::Log, FILE_NAME)?;
        }
        self.disk.sync_directory(Directory::Log).map_err(StorageError::Io)
    }
}
