//! The entries that some replica has compacted.

use std::collections::{BTreeMap, BTreeSet};

use recallstore_model::{Entry, VersionVector};

use crate::model::{EntryId, get_entry_id};

/// What any replica has compacted. Other checkers accept such an entry in its smaller form.
#[derive(Default)]
pub struct CompactedEntries {
    pub header_only: BTreeSet<EntryId>,
    pub removed: BTreeSet<EntryId>,
    /// For each removed entry, the versions of its memory that were declared lost afterwards.
    pub(super) later_losses: BTreeMap<EntryId, Vec<EntryId>>,
    /// For each dependency, the members that the first replica to name it had to wait for.
    pub(super) awaited_members: BTreeMap<EntryId, Vec<usize>>,
}

impl CompactedEntries {
    pub fn contains(&self, entry: Entry<'_>) -> bool {
        self.header_only.contains(&get_entry_id(entry)) || self.is_removed(entry)
    }

    /// Whether `held` lacks an entry that another depended on before `node` counted as a member.
    pub fn lacks_earlier_dependency(&self, node: usize, held: &VersionVector) -> bool {
        (self.awaited_members.iter())
            .any(|(id, awaited)| !awaited.contains(&node) && !held.contains(id.0, id.1))
    }

    /// Whether some entry depends on `id` or on a later entry of its origin.
    pub fn is_dependency(&self, id: EntryId) -> bool {
        self.awaited_members.range(id..).next().is_some_and(|(later, _)| later.0 == id.0)
    }

    pub fn is_removed(&self, entry: Entry<'_>) -> bool {
        self.removed.contains(&get_entry_id(entry))
    }
}
