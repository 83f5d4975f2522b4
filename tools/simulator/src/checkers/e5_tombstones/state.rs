//! The checkpoints, and the deletes that were dropped.

use std::collections::BTreeSet;

use recallstore_model::{CheckpointRecord, OperationKind, Timestamp, VersionVector};

use crate::model::{EntryId, Memory, Model, Record};

#[derive(Default)]
pub struct Tombstones {
    pub(super) checkpoints: Vec<(EntryId, CheckpointRecord)>,
    /// For each of `checkpoints`, the number of nodes that existed when it was written.
    pub(super) node_counts: Vec<usize>,
    /// The deletes and erased versions that a replica has removed although nothing superseded them.
    pub(super) dropped: BTreeSet<EntryId>,
}

impl Tombstones {
    pub fn is_dropped(&self, record: &Record) -> bool {
        self.dropped.contains(&record.get_id())
    }

    /// Whether a replica may treat the id of `memory` as never written.
    pub fn may_be_forgotten(&self, memory: &Memory<'_>) -> bool {
        self.is_dropped(memory.winner)
    }

    /// Whether `held` has a checkpoint from before `node` was created, and lacks an entry of its cut.
    pub fn lacks_earlier_cut(&self, node: usize, held: &VersionVector) -> bool {
        let is_held = |id: &EntryId| held.contains(id.0, id.1);
        self.checkpoints.iter().zip(&self.node_counts).any(|((id, record), node_count)| {
            node >= *node_count && is_held(id) && !record.cut_changes.iter().all(is_held)
        })
    }

    /// Yields zero and every logged horizon.
    pub fn iter_horizons(&self) -> impl Iterator<Item = Timestamp> {
        self.iter_records(|_| true).map(|record| record.horizon).chain([Timestamp(0)])
    }

    /// Returns the horizon of an add or import with `timestamp` on a replica that holds `held`.
    pub fn get_horizon_at(&self, held: &VersionVector, timestamp: Timestamp) -> Timestamp {
        let records = self.iter_records(|id| held.contains(id.0, id.1));
        let effective = records.filter(|record| record.effective_at <= timestamp);
        effective.map(|record| record.horizon).max().unwrap_or_default()
    }

    /// Whether `record` is a delete or an erased version below the horizon of a checkpoint for which
    /// `is_included` holds.
    pub fn is_below_horizon(
        &self,
        model: &Model,
        record: &Record,
        is_included: impl Fn(EntryId) -> bool,
    ) -> bool {
        let time = match record.get_operation() {
            OperationKind::Delete => Some(record.generation),
            _ => find_first_erase(model, record).map(|erase| erase.revision.max(record.revision)),
        };
        time.is_some_and(|time| self.iter_records(is_included).any(|each| time < each.horizon))
    }

    pub(super) fn iter_records(
        &self,
        is_included: impl Fn(EntryId) -> bool,
    ) -> impl Iterator<Item = &CheckpointRecord> {
        self.checkpoints.iter().filter(move |(id, _)| is_included(*id)).map(|(_, record)| record)
    }
}

/// Returns the earliest erase that hides the add, put or update `record` by its own creation.
pub(super) fn find_first_erase<'a>(model: &'a Model, record: &Record) -> Option<&'a Record> {
    let erases = model.iter_written_versions(record.entry.as_entry().assistant(), "");
    (erases.filter(|erase| !model.dropped.contains(&erase.get_id())))
        .filter(|erase| record.get_operation().has_content() && record.creation < erase.revision)
        .last()
}
