//! The losses that were injected and declared.

use std::collections::{BTreeMap, BTreeSet};

use recallstore_model::{Dependencies, VersionVector};

use crate::model::EntryId;

#[derive(Default)]
pub struct Losses {
    /// The entries whose last intact copy a fault has destroyed.
    pub unrecoverable: BTreeSet<EntryId>,
    /// The entries that overlap an unreadable sector, so that their names may be illegible.
    pub unreadable: BTreeSet<EntryId>,
    /// The entries that a replica has given up. Other checkers accept any skip for them.
    pub abandoned: BTreeSet<EntryId>,
    /// The abandoned entries that a loss record names.
    pub(in crate::checkers) declared: BTreeSet<EntryId>,
    /// What the skips of the abandoned entries depend on.
    pub(super) dependencies: Dependencies,
    /// The abandoned entries that a repair has written again.
    pub(super) recovered: BTreeSet<EntryId>,
    /// The abandoned entries that a replica with rows from skips has declared lost.
    pub(super) declared_without_history: BTreeSet<EntryId>,
    /// The updates that repairs wrote.
    pub(super) repair_updates: BTreeSet<EntryId>,
    /// For each delete that a repair wrote, the watermark of its replica.
    pub(super) watermarks_at_delete: BTreeMap<EntryId, VersionVector>,
}

impl Losses {
    pub fn has_missing_dependency(&self, held: &VersionVector) -> bool {
        self.dependencies.iter().any(|(origin, sequence)| !held.contains(origin, sequence))
    }
}
