//! Decides which deletes and headers of erased memories may be dropped, and prepares the runs for
//! that (journal/tombstone-horizon.md, journal/erased-headers.md).
//!
//! A run keeps the record of a compacted version until a merge joins it with its delete. So the
//! order is: merge the runs up to the horizon's checkpoint, advance the log's `DropPoint`, drop the
//! deletes from the log, and let later merges omit their rows and index records.

use recallstore_model::{
    Checkpoint, Incarnation, LogPosition, OperationKind, SYSTEM_ASSISTANT, Sequence, Timestamp,
};
use recallstore_storage::{
    Directory, DropPoint, ExecutionMode, LogRange, Row, RowKey, Run, RunSet, StorageResult,
};

use super::Compactor;
use super::droppable_deletes::DroppableDeletes;
use crate::store::snapshot::Snapshot;

/// Whether a repair may replace a corrupt entry by the compacted range of a dropped delete.
pub(crate) enum DropPermission {
    /// The entry is no delete or erased version below a horizon.
    NotDroppable,
    Pending,
    /// The range must depend on this checkpoint.
    Granted((Incarnation, Sequence)),
}

impl Compactor {
    /// Advances the drop point to the greatest horizon that is due at the version time `time`, and
    /// whose checkpoint is in the first run of the rows and of the index.
    pub(super) fn advance_drop_point(&self, time: Timestamp) -> StorageResult<()> {
        let snapshot = self.store.load_snapshot();
        let layout = &snapshot.layout;
        let merged_end = get_first_end(&layout.row_runs).min(get_first_end(&layout.index_runs));
        for checkpoint in snapshot.control.checkpoints.iter_horizons() {
            if checkpoint.record.horizon <= snapshot.log.drop_point.horizon {
                break;
            }
            if self.is_horizon_due(checkpoint, time)
                && let Some(point) = locate_checkpoint(&snapshot, checkpoint)?
                && point.position <= merged_end
            {
                return self.publish_drop_point(point).map(drop);
            }
        }
        Ok(())
    }

    /// Prepares the drop of the corrupt entry of `row`, of which a peer may have no copy any more.
    /// An index merge could wait for a rebuild that the corruption blocks, so it discards the runs.
    pub fn request_drop(&self, row: &Row, time: Timestamp) -> StorageResult<DropPermission> {
        let snapshot = self.store.load_snapshot();
        let hash = row.key.assistant_hash;
        let is_erase = |row: &Row| row.operation() == Some(OperationKind::Erase);
        let rows = snapshot.rows().scan_hash_range(hash..=hash);
        let erases: Vec<Row> = (rows.take_while(|row| row.as_ref().map_or(true, is_erase)))
            .collect::<StorageResult<_>>()?;
        let is_droppable = |checkpoint: &&Checkpoint| {
            DroppableDeletes::new(&snapshot, checkpoint).is_some_and(|deletes| {
                let mut expired = erases.iter().filter(|erase| deletes.is_expired(erase));
                deletes.contains(&snapshot, row)
                    || expired.any(|erase| deletes.contains_erased(&snapshot, row, erase))
            })
        };
        let checkpoints = snapshot.control.checkpoints.iter_horizons().take_while(is_droppable);
        let Some(checkpoint) = checkpoints.last() else { return Ok(DropPermission::NotDroppable) };
        let granted = DropPermission::Granted(checkpoint.entry_id);
        if checkpoint.record.horizon <= snapshot.log.drop_point.horizon {
            return Ok(granted);
        }
        let point = locate_checkpoint(&snapshot, checkpoint)?;
        let Some(point) = point.filter(|_| self.is_horizon_due(checkpoint, time)) else {
            return Ok(DropPermission::Pending);
        };
        if get_first_end(&snapshot.layout.row_runs) < point.position {
            self.request_seal(point.position);
            self.lsm.merge_row_runs(Some(point.position))?;
            return Ok(DropPermission::Pending);
        }
        let range = LogRange { start: LogPosition(0), end: point.position };
        let Some((_claim, index_end)) =
            self.store.claim_range(Directory::Index, |snapshot, busy| {
                let is_idle = !busy.iter().any(|other| other.overlaps(range));
                is_idle.then(|| (range, get_first_end(&snapshot.layout.index_runs)))
            })
        else {
            return Ok(DropPermission::Pending);
        };
        if index_end < point.position {
            tracing::debug!("discarding the index runs before a dropped delete");
            self.lsm.drop_index_runs(|run| run.overlaps(range));
        }
        Ok(if self.publish_drop_point(point)? { granted } else { DropPermission::Pending })
    }

    /// Until then a write can have a timestamp before `checkpoint`, and must name the deletes that it
    /// replaces for the conflict reports.
    fn is_horizon_due(&self, checkpoint: &Checkpoint, time: Timestamp) -> bool {
        time >= checkpoint.record.logged_at + self.config.settings.compute_max_backdating()
    }

    /// Returns false while another thread does the same.
    fn publish_drop_point(&self, point: DropPoint) -> StorageResult<bool> {
        let Some(_guard) = self.drop_point_lock.try_lock() else { return Ok(false) };
        let previous = self.store.borrow_snapshot().log.drop_point;
        if point.horizon > previous.horizon {
            let point = DropPoint { position: point.position.max(previous.position), ..point };
            point.save(&self.volume)?;
            self.store.publish_snapshot(|next| next.log.drop_point = point);
            tracing::debug!("advanced the drop point");
        }
        Ok(true)
    }
}

/// Returns the drop point of the horizon that `checkpoint` names. Every version below that horizon's
/// deletes was compacted before the checkpoint arrived.
fn locate_checkpoint(
    snapshot: &Snapshot,
    checkpoint: &Checkpoint,
) -> StorageResult<Option<DropPoint>> {
    let key = RowKey::for_memory(SYSTEM_ASSISTANT, &checkpoint.id);
    let row = snapshot.rows().find_winner(key, ExecutionMode::Blocking)?;
    Ok(row.map(|row| DropPoint { horizon: checkpoint.record.horizon, position: row.position + 1 }))
}

/// Returns zero if no run starts at the beginning of the log.
pub(super) fn get_first_end<R: Run>(runs: &RunSet<R>) -> LogPosition {
    let range = runs.first().map(|run| run.file().range());
    range.filter(|range| range.start == LogPosition(0)).unwrap_or_default().end
}
