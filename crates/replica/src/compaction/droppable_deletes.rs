//! Says which deletes the horizon lets a pass drop.

use recallstore_model::{Checkpoint, Dependencies, Incarnation, Sequence, Timestamp, is_erased};
use recallstore_storage::Row;

use crate::store::snapshot::Snapshot;

/// The deletes and the erased versions that one horizon allows to drop.
pub(crate) struct DroppableDeletes {
    horizon: Timestamp,
    /// The cut of the checkpoint whose time is `horizon`. A disk with that clean time may store a
    /// version below any other delete, however old that is.
    cut: Dependencies,
    /// The checkpoint that names `horizon`. The compacted range of a dropped delete depends on it.
    pub record: (Incarnation, Sequence),
}

impl DroppableDeletes {
    /// Returns the deletes that the log's drop point allows.
    pub fn for_drop_point(snapshot: &Snapshot) -> Option<Self> {
        let horizon = snapshot.log.drop_point.horizon;
        let mut checkpoints = snapshot.control.checkpoints.iter_horizons();
        Self::new(snapshot, checkpoints.find(|checkpoint| checkpoint.record.horizon <= horizon)?)
    }

    /// Returns `None` while corruption hides the loss records, which name the deletes that must stay.
    pub(super) fn new(
        snapshot: &Snapshot,
        Checkpoint { record, entry_id, .. }: &Checkpoint,
    ) -> Option<Self> {
        snapshot.control.is_loaded.then(|| Self {
            horizon: record.horizon,
            cut: snapshot.control.checkpoints.collect_cut(record.horizon),
            record: *entry_id,
        })
    }

    #[inline]
    pub fn contains(&self, snapshot: &Snapshot, row: &Row) -> bool {
        row.version.generation < self.horizon
            && snapshot.is_exported_delete(row)
            && self.cut.contains(row.version.incarnation, row.version.sequence)
    }

    /// Whether the entry of `row` was on every disk that the horizon's checkpoint verified.
    pub fn is_expired(&self, row: &Row) -> bool {
        row.timestamp() < self.horizon
            && self.cut.contains(row.version.incarnation, row.version.sequence)
    }

    /// Whether `row` is a version that the expired `erase` hides by itself, and has expired too. It
    /// may be dropped only if all stored versions of its memory may.
    pub fn contains_erased(&self, snapshot: &Snapshot, row: &Row, erase: &Row) -> bool {
        row.has_content()
            && is_erased(row.creation, erase.timestamp())
            && self.is_expired(row)
            && !snapshot.is_repair_generation(row)
    }
}
