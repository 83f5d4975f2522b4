//! Removes from the index the content that a pass has removed from the log.

use recallstore_model::{LogPosition, Timestamp};
use recallstore_storage::{Directory, LogRange, Marker, Run, StorageError, StorageResult, Volume};

use super::Compactor;
use super::context::CompactionContext;
use super::schedule::PURGE_MARKER;
use super::tombstones::get_first_end;

/// While a purge merges the index, the value for `PURGE_MARKER` once that is done. Otherwise zero.
const INDEX_PURGE_MARKER: Marker<1> = Marker { suffix: ".erasing" };

/// Discards the index if the previous process stopped during its purge. Each process would start
/// that merge from the beginning, but a rebuild from the purged log keeps its progress.
pub(crate) fn finish_interrupted_purge(volume: &Volume) -> StorageResult<()> {
    let purge_time = INDEX_PURGE_MARKER.read_values(volume)?;
    if purge_time == [0] {
        return Ok(());
    }
    tracing::info!("rebuilding the index, because a restart interrupted its erasure");
    for name in volume.disk.list_files(Directory::Index)? {
        if LogRange::from_file_name(&name).is_some() {
            volume.disk.remove_file(Directory::Index, &name)?;
        }
    }
    volume.disk.sync_directory(Directory::Index)?;
    PURGE_MARKER.write_values(volume, purge_time)?;
    INDEX_PURGE_MARKER.write_values(volume, [0])
}

impl Compactor {
    /// Returns whether no file has content any more that the passes up to `end` have found dead.
    pub(super) fn purge_index(
        &self,
        context: &dyn CompactionContext,
        end: LogPosition,
        purge_time: Timestamp,
    ) -> StorageResult<bool> {
        // The next drop of tombstones waits for this merge, and the previous one frees its rows in it.
        let merges_rows = {
            let snapshot = self.store.borrow_snapshot();
            snapshot.control.checkpoints.get_horizon() > Timestamp(0)
                && get_first_end(&snapshot.layout.row_runs) < end
        };
        if merges_rows && let Err(error) = self.lsm.merge_row_runs(Some(end)) {
            context.report_storage_error(&error);
        }
        // A run holds no dead content of its own range, so one run must cover everything. It keeps
        // the ids of its tombstones until it is written after their drop.
        let needs_merge = self.get_first_index_range().end < end;
        if needs_merge || self.may_have_dropped_ids() {
            let has_space = self.volume.disk.get_free_bytes()? >= self.count_index_bytes(end);
            // A rebuild could lose the space of the discarded index to new writes.
            self.update_index_purge_marker(if has_space { purge_time.0 } else { 0 })?;
            if !has_space {
                // An error would pause this worker, whose passes may free the space.
                context.report_storage_error(&StorageError::DiskFull);
                return Ok(false);
            }
            if needs_merge {
                self.lsm.merge_index_runs(Some(end))?;
            } else if self.lsm.rewrite_index_run(LogPosition(0))?.is_none() {
                return Ok(false);
            }
        }
        let covered = self.get_first_index_range();
        if covered.end < end {
            return Ok(false);
        }
        self.update_index_purge_marker(0)?;
        if !self.store.remove_orphaned_runs(&self.volume, Directory::Index, covered)? {
            return Ok(false);
        }
        // With the claim, each staged segment belongs to a job that has failed.
        let Some(_segments) = self.claim_segments() else { return Ok(false) };
        for name in self.volume.disk.list_files(Directory::Log)? {
            if LogRange::from_temporary_name(&name).is_some() {
                self.volume.disk.remove_file(Directory::Log, &name)?;
            }
        }
        for directory in [Directory::Log, Directory::Index] {
            self.volume.disk.sync_directory(directory)?;
        }
        Ok(true)
    }

    /// Whether the log drops tombstones, and has lost entries since the first index run was written.
    fn may_have_dropped_ids(&self) -> bool {
        let snapshot = self.store.borrow_snapshot();
        let first_run = snapshot.layout.index_runs.first();
        snapshot.log.drop_point.horizon > Timestamp(0)
            && first_run.is_some_and(|run| run.file().count_removed_bytes(&snapshot.log) > 0)
    }

    /// Returns an empty range if the index starts with a gap.
    fn get_first_index_range(&self) -> LogRange {
        let range =
            self.store.borrow_snapshot().layout.index_runs.first().map(|run| run.file().range());
        range.filter(|range| range.start == LogPosition(0)).unwrap_or_default()
    }

    fn count_index_bytes(&self, end: LogPosition) -> u64 {
        let snapshot = self.store.borrow_snapshot();
        let files = snapshot.layout.index_runs.iter().map(|run| run.file());
        files.filter(|file| file.range().start < end).map(|file| file.byte_count()).sum()
    }

    fn update_index_purge_marker(&self, value: u64) -> StorageResult<()> {
        if INDEX_PURGE_MARKER.read_values(&self.volume)? == [value] {
            return Ok(());
        }
        INDEX_PURGE_MARKER.write_values(&self.volume, [value])
    }
}
