//! The checkpoints, and the deletes that were dropped.

use std::collections::BTreeSet;

use recallstore_model::{Anchor, CheckpointRecord, OperationKind, Timestamp, VersionVector};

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

    /// Whether `record` is below `horizon`, and in the cut of the checkpoint with that time.
    pub fn is_expired(&self, record: &Record, horizon: Timestamp) -> bool {
        record.revision < horizon && self.is_in_cut(record.get_id(), horizon)
    }

    /// Whether every member held the entry at the checkpoint with `time`.
    pub(super) fn is_in_cut(&self, (origin, sequence): EntryId, time: Timestamp) -> bool {
        (self.iter_records(|_| true).filter(|each| each.time <= time))
            .flat_map(|each| &each.cut_changes)
            .any(|last| last.0 == origin && last.1 >= sequence)
    }

    /// Returns the anchor of a replica that holds `held`.
    pub fn get_anchor(&self, held: &VersionVector) -> Anchor {
        self.iter_records(|id| held.contains(id.0, id.1)).fold(Anchor::default(), advance_anchor)
    }

    /// Yields the anchors that a replica can have had between holding `first` and `last`.
    pub fn iter_anchors(
        &self,
        first: &VersionVector,
        last: &VersionVector,
    ) -> impl Iterator<Item = Anchor> {
        let initial = self.get_anchor(first);
        let later =
            self.iter_records(|id| last.contains(id.0, id.1) && !first.contains(id.0, id.1));
        let later = later.scan(initial, |anchor, record| {
            *anchor = advance_anchor(*anchor, record);
            Some(*anchor)
        });
        std::iter::once(initial).chain(later)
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
            OperationKind::Delete => Some(record.generation.to_timestamp()),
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

fn advance_anchor(anchor: Anchor, record: &CheckpointRecord) -> Anchor {
    Anchor {
        horizon: anchor.horizon.max(record.horizon),
        checkpoint_number: anchor.checkpoint_number.max(record.number),
    }
}

/// Returns the earliest erase that hides the add, put or update `record` by its own creation.
pub(super) fn find_first_erase<'a>(model: &'a Model, record: &Record) -> Option<&'a Record> {
    let erases = model.iter_written_versions(record.entry.as_entry().assistant(), "");
    (erases.filter(|erase| !model.dropped.contains(&erase.get_id())))
        .filter(|erase| record.get_operation().has_content() && record.creation < erase.revision)
        .last()
}
