//! Records up to which horizon the log may lack tombstones (journal/tombstone-horizon.md).

use recallstore_model::{LogPosition, Timestamp};

use crate::{Coverage, Directory, Marker, StorageResult, Volume};

const DROP_MARKER: Marker<2> = Marker { suffix: ".dropped" };

/// Compaction may have dropped the deletes before `horizon`. The versions below them were all before
/// `position`, and no run or cached view may still have one of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DropPoint {
    pub horizon: Timestamp,
    pub position: LogPosition,
}

impl DropPoint {
    /// Makes it durable, which must precede the first drop.
    pub fn save(self, volume: &Volume) -> StorageResult<()> {
        DROP_MARKER.write_values(volume, [self.horizon.0, self.position.0])?;
        Ok(volume.disk.sync_directory(Directory::Log)?)
    }

    /// Whether the run with `coverage` certainly has no version below a dropped delete. A run keeps
    /// a compacted version until a merge joins it with its delete.
    pub fn allows_run(self, coverage: &Coverage) -> bool {
        let range = coverage.range;
        range.start >= self.position
            || range.start == LogPosition(0) && range.end >= self.position
            || coverage.drop_horizon >= self.horizon
    }

    /// Recovery may have cut the log at `log_end` since the drop.
    pub(super) fn read(volume: &Volume, log_end: LogPosition) -> StorageResult<Self> {
        let [horizon, position] =
            DROP_MARKER.list_values(volume)?.into_iter().max().unwrap_or_default();
        Ok(Self { horizon: Timestamp(horizon), position: LogPosition(position).min(log_end) })
    }
}
