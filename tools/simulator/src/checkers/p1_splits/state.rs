//! What the checker knows of the splits.

use std::collections::{BTreeMap, BTreeSet};

use recallstore_model::{
    Dependencies, Entry, Member, Shard, ShardId, ShardRange, SplitPlan, SplitRecord, VersionVector,
};

use crate::model::{EntryId, get_entry_id};

#[derive(Default)]
pub struct Splits {
    /// Every proposal and activation that any disk was given, with its entry.
    pub(super) records: Vec<(SplitRecord, EntryId)>,
    /// By parent. A lost activation stays, because maps and tokens outlive it.
    pub(super) activations: BTreeMap<ShardId, SplitPlan>,
    /// The parents from which some replica has detached.
    pub(super) finished_ids: BTreeSet<ShardId>,
    /// By last entry, the shard that the origin of a frame served when it committed that.
    pub(super) served_at_commit: BTreeMap<EntryId, ShardId>,
    /// The entries that some replica has replaced because they are outside its stored shard.
    pub(super) cleaned: BTreeSet<EntryId>,
    /// For each shard, the writes that its token parts have named.
    pub(super) token_writes: BTreeMap<ShardId, Dependencies>,
}

impl Splits {
    pub fn has_plan(&self) -> bool {
        !self.records.is_empty()
    }

    /// Whether some replica has detached from the split that separates two unrelated shards.
    pub fn is_detached(&self, left: ShardId, right: ShardId) -> bool {
        let parent_id = left.ancestors().find(|ancestor| ancestor.is_ancestor_of(right));
        parent_id.is_some_and(|id| self.finished_ids.contains(&id))
    }

    pub fn is_cleaned(&self, entry: Entry<'_>) -> bool {
        self.cleaned.contains(&get_entry_id(entry))
    }

    /// Whether `held` lacks a proposal or an activation.
    pub fn has_record_after(&self, held: &VersionVector) -> bool {
        self.records.iter().any(|(_, id)| !held.contains(id.0, id.1))
    }

    /// Returns the shard of `member` after all activations so far.
    pub fn locate_member(&self, member: &Member) -> Shard {
        let mut shard = Shard::default();
        while let Some(plan) = self.activations.get(&shard.id) {
            shard = select_child(plan, member);
        }
        shard
    }

    /// Returns the range of the shard `id`, whose parent must have an activation.
    pub fn get_range(&self, id: ShardId) -> ShardRange {
        let Some(parent_id) = id.parent() else { return ShardRange::default() };
        let child = self.activations.get(&parent_id).and_then(|plan| plan.find_child(id));
        child.unwrap_or_else(|| panic!("violation P1: no split has created shard {id}")).range
    }
}

/// Applies the documented rule, without the product's code for it.
pub(super) fn select_child(plan: &SplitPlan, member: &Member) -> Shard {
    let [lower, upper] = plan.to_children();
    let is_added_to_upper = member.initial_shard_id.to_string().starts_with(&upper.id.to_string());
    let is_upper = plan.upper_members.contains(&member.name)
        || !plan.lower_members.contains(&member.name) && is_added_to_upper;
    if is_upper { upper } else { lower }
}
