//! The plans that one log holds, and the shard that they give each member.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;

use super::{Shard, ShardId, SplitPlan, SplitRecord};
use crate::{DateTime, Member, ReplicaName};

/// For each parent, the plan in force: its activation, or else the proposal with the lowest hash.
/// It is a function of the set of records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SplitPlans(BTreeMap<ShardId, SplitRecord>);

impl SplitPlans {
    /// Ignores the `records` of a cluster with another `restored_at`.
    pub fn new<'a>(
        records: impl IntoIterator<Item = &'a SplitRecord>,
        restored_at: Option<DateTime>,
    ) -> Self {
        let restored_at_micros = restored_at.map(|time| time.0);
        let ascending = (records.into_iter())
            .filter(|record| record.plan.restored_at_micros == restored_at_micros)
            .sorted_by_key(|record| (record.is_activation, Reverse(record.plan.compute_hash())));
        let mut plans = BTreeMap::new();
        plans.extend(ascending.map(|record| (record.plan.parent.id, record.clone())));
        Self(plans)
    }

    /// Adds the activations in `other` of the splits that led to `stored_id`, and returns whether
    /// one was new.
    pub fn add_finished_splits(&mut self, other: &Self, stored_id: ShardId) -> bool {
        let is_new = |id: &ShardId| {
            other.find_activation(*id).is_some() && self.find_activation(*id).is_none()
        };
        let new_ids = stored_id.ancestors().filter(is_new).collect_vec();
        self.0.extend(new_ids.iter().map(|id| (*id, other.0[id].clone())));
        !new_ids.is_empty()
    }

    pub fn find_record(&self, parent_id: ShardId) -> Option<&SplitRecord> {
        self.0.get(&parent_id)
    }

    pub fn find_plan(&self, parent_id: ShardId) -> Option<&SplitPlan> {
        self.find_record(parent_id).map(|record| &record.plan)
    }

    pub fn find_activation(&self, parent_id: ShardId) -> Option<&SplitPlan> {
        self.find_record(parent_id).filter(|record| record.is_activation).map(|record| &record.plan)
    }

    /// Returns the shard that `member` of `stored` serves: its child after an activation, and
    /// otherwise `stored` itself.
    pub fn find_served_shard(&self, member: &Member, stored: &Shard) -> Shard {
        let plan = self.find_activation(stored.id);
        let child = plan.and_then(|plan| plan.find_child(plan.get_child_id(member)));
        child.unwrap_or_else(|| stored.clone())
    }

    /// Returns the deepest shard of `member` that follows from the splits that led to `stored_id`.
    /// If that is unrelated to `stored_id`, the member has left with another child.
    ///
    /// A log that is still being copied can lack any of those activations. The result is then an
    /// ancestor of the member's shard, and never a shard to which it does not belong.
    pub fn locate_member(&self, member: &Member, stored_id: ShardId) -> ShardId {
        let ancestors = stored_id.ancestors().collect_vec().into_iter().rev();
        ancestors.fold(ShardId::ROOT, |id, ancestor| match self.find_activation(ancestor) {
            Some(plan) if id == ancestor => plan.get_child_id(member),
            plan => (plan.and_then(|plan| plan.find_listed_child_id(member.name)))
                .or_else(|| ancestor.find_child_toward(member.initial_shard_id))
                .unwrap_or(id),
        })
    }

    /// Returns the shard with `child_id`, if the activation of its parent is known.
    pub fn find_child(&self, child_id: ShardId) -> Option<Shard> {
        self.find_activation(child_id.parent()?)?.find_child(child_id)
    }

    /// Yields the names that the splits which led to `stored_id` list for their other children.
    pub fn iter_detached_names(&self, stored_id: ShardId) -> impl Iterator<Item = ReplicaName> {
        let plans = stored_id.ancestors().filter_map(|ancestor| self.find_activation(ancestor));
        plans.flat_map(move |plan| {
            let is_in_lower_child = plan.to_children()[0].id.is_related_to(stored_id);
            if is_in_lower_child { &plan.upper_members } else { &plan.lower_members }
                .iter()
                .copied()
        })
    }
}
