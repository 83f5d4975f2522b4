//! What the checkers remember across replicas and restarts.

use std::collections::{BTreeMap, BTreeSet};

use recallstore_model::{
    Entry, Incarnation, MemberChange, Origin, OwnedEntry, Sequence, ShardId, VectorId,
    VersionVector,
};

use super::c4_merged_updates::EntityTags;
use super::c6_clocks::VersionOffsets;
use super::e1_retention::CompactedEntries;
use super::e5_tombstones::Tombstones;
use super::m2_drain::Drain;
use super::p1_splits::Splits;
use super::provenance::Provenances;
use super::s7_losses::Losses;
use super::w5_backpressure::ExemptBytes;
use super::x1_expiry::Expiries;

#[derive(Default)]
pub struct Observations {
    pub(super) vector_ids: BTreeMap<(String, String), VectorId>,
    pub(super) entity_tags: EntityTags,
    pub(super) provenances: Provenances,
    pub(super) digests_by_watermark: BTreeMap<(ShardId, Vec<(Origin, Sequence)>), String>,
    pub(super) max_frame_bytes: u64,
    pub(super) exempt_bytes: ExemptBytes,
    pub(super) version_offsets: VersionOffsets,
    /// Every entry of the model.
    pub(super) written: VersionVector,
    pub(super) compacted: CompactedEntries,
    pub losses: Losses,
    pub splits: Splits,
    pub(super) tombstones: Tombstones,
    pub(super) expiries: Expiries,
    /// The processes that started with an empty or partly filled disk and have not been ready since.
    pub(super) empty_processes: BTreeSet<Incarnation>,
    pub(super) member_changes: Vec<(MemberChange, OwnedEntry)>,
    pub(super) drains: BTreeMap<Incarnation, Drain>,
}

impl Observations {
    pub fn is_compacted(&self, entry: Entry<'_>) -> bool {
        self.compacted.contains(entry)
    }

    pub fn is_removed(&self, entry: Entry<'_>) -> bool {
        self.compacted.is_removed(entry)
    }
}
