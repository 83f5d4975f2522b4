//! Marks a log that replaced a lost one, until its replica has caught up, and a log that must not serve.
//!
//! The empty files are beside the segments, so that a copy of the log includes them.

use crate::{Directory, StorageError, StorageResult, Volume};

/// A condition of the log that holds while its file exists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LogMarker {
    /// No process has been ready on the log.
    Bootstrapping,
    /// No process has caught up with all members on the log. `Bootstrapping` implies it.
    Resyncing,
    /// The replica was removed from the cluster. The log may lack that entry.
    Removed,
    /// A reverted process may have stored entries under sequences that it had used before.
    Diverged,
    /// The log belongs to the shard `s`.
    Unsplit,
}

impl LogMarker {
    fn as_file_name(self) -> &'static str {
        match self {
            Self::Bootstrapping => "filling",
            Self::Resyncing => "refilling",
            Self::Removed => "removed",
            Self::Diverged => "diverged",
            Self::Unsplit => "unsplit",
        }
    }
}

impl Volume {
    pub fn has_log_marker(&self, marker: LogMarker) -> StorageResult<bool> {
        Ok(self.disk.list_files(Directory::Log)?.iter().any(|name| name == marker.as_file_name()))
    }

    /// Durably creates or removes `marker`. After `DiskFull` nothing has changed.
    pub fn set_log_marker(&self, marker: LogMarker, is_set: bool) -> StorageResult<()> {
        if is_set {
            self.disk.create_file(Directory::Log, marker.as_file_name())?;
        } else {
            self.disk.remove_file(Directory::Log, marker.as_file_name())?;
        }
        self.disk.sync_directory(Directory::Log).map_err(StorageError::Io)
    }
}
