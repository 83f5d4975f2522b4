//! The files that only the commit worker writes.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use recallstore_replication::Replicator;
use recallstore_storage::{LogMarker, LogWriter, StorageResult, Volume};

/// Each marker, with whether the log must have it.
pub(super) type RequiredMarkers = [(LogMarker, bool); 2];

/// In this order, `Resyncing` is created before `Bootstrapping` is removed.
pub(super) fn list_required_markers(replicator: &Replicator) -> RequiredMarkers {
    [
        (LogMarker::Resyncing, replicator.is_resyncing()),
        (LogMarker::Bootstrapping, replicator.is_bootstrapping()),
    ]
}

pub(crate) struct CommitLog {
    pub(super) volume: Volume,
    /// It is held during I/O, and only by the commit worker.
    pub(super) writer: Mutex<LogWriter>,
    /// Whether the disk has each marker, by its discriminant.
    has_marker: [AtomicBool; 2],
}

impl CommitLog {
    /// `has_marker` says whether the disk has `LogMarker::Bootstrapping` and `LogMarker::Resyncing`.
    pub fn new(volume: Volume, writer: LogWriter, has_marker: [bool; 2]) -> Self {
        Self { volume, writer: Mutex::new(writer), has_marker: has_marker.map(AtomicBool::new) }
    }

    /// Whether the commit worker must remove a marker.
    pub fn has_stale_marker(&self, replicator: &Replicator) -> bool {
        list_required_markers(replicator).into_iter().any(|(marker, is_required)| {
            !is_required && self.has_marker[marker as usize].load(Ordering::Relaxed)
        })
    }

    pub(super) fn update_markers(&self, markers: RequiredMarkers) -> StorageResult<()> {
        for (marker, is_required) in markers {
            let has_marker = &self.has_marker[marker as usize];
            if has_marker.load(Ordering::Relaxed) != is_required {
                self.volume.set_log_marker(marker, is_required)?;
                has_marker.store(is_required, Ordering::Relaxed);
            }
        }
        Ok(())
    }
}
