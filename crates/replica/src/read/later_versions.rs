//! Finds the versions that can have replaced the state which an ETag names on another member.

use recallstore_model::{Dependencies, Generation, Incarnation, Sequence, Timestamp};
use recallstore_storage::{ExecutionMode, LogSummary, Row, RowKey, StorageResult};
use serde::{Deserialize, Serialize};

use super::ReadPath;

/// The position of one memory's state. Every write that has read that state is above it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VersionBound {
    /// The words of the memory's `RowKey`.
    pub key: [u64; 3],
    generation: Generation,
    /// The time of the latest write that the state includes.
    timestamp: Timestamp,
}

impl VersionBound {
    pub(crate) fn new(key: RowKey, generation: Generation, timestamp: Timestamp) -> Self {
        Self { key: bytemuck::cast(key), generation, timestamp }
    }

    fn is_below(&self, row: &Row) -> bool {
        (self.generation, self.timestamp) < (row.version.generation, row.version.revision_time())
    }
}

impl ReadPath<'_> {
    /// Returns, for each origin, the last entry that is a current version above one of `bounds`.
    ///
    /// It also answers while this replica is not ready. It omits the runs that every member has
    /// held, so it seldom reads the disk.
    pub fn list_later_versions(
        &self,
        bounds: &[VersionBound],
        mode: ExecutionMode,
    ) -> StorageResult<Vec<(Incarnation, Sequence)>> {
        let snapshot = self.store.load_snapshot();
        let is_replicated = |summary: &LogSummary| {
            (summary.iter_last_sequences()).all(|(origin, last)| {
                snapshot.cluster.stable_vector.contains(origin.incarnation, last)
            })
        };
        let rows = snapshot.rows().skip_runs_while(is_replicated);
        let mut entries = Dependencies::default();
        for bound in bounds {
            let heads = rows.find_heads(bytemuck::cast(bound.key), mode)?;
            let later = heads.iter().filter(|row| bound.is_below(row));
            entries.extend(later.map(|row| row.version.entry_id()));
        }
        Ok(entries.iter().collect())
    }
}
