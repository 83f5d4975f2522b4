//! Derives the served shard from the stored shard and the logged plans, and checks writes against it.

use std::sync::Arc;

use recallstore_model::{
    DateTime, ErrorCode, Member, MemberChange, Shard, ShardId, SplitPhase, SplitPlan, SplitPlans,
    StoreError,
};

use crate::ReplicaConfig;
use crate::store::snapshot::Snapshot;

/// The shards and the plans of one snapshot.
#[derive(Clone, Debug)]
pub struct ShardState {
    own_member: Member,
    restored_at: Option<DateTime>,
    stored: Arc<Shard>,
    served: Arc<Shard>,
    plans: Arc<SplitPlans>,
    /// The set of records only grows, so its size identifies it.
    record_count: usize,
}

impl ShardState {
    /// Returns the state of a log of `stored` without plans.
    pub(crate) fn new(config: &ReplicaConfig, stored: Arc<Shard>) -> Self {
        let own_member = config.members.iter().find(|member| member.name == config.origin.replica);
        Self {
            own_member: own_member.expect("members includes this replica").clone(),
            restored_at: config.restored_at,
            served: stored.clone(),
            stored,
            plans: Arc::default(),
            record_count: 0,
        }
    }

    /// The shard that the log belongs to, and whose members replicate it.
    pub fn stored(&self) -> &Shard {
        &self.stored
    }

    /// The shard whose requests this replica answers: the stored one, or its child after an activation.
    pub fn served(&self) -> &Shard {
        &self.served
    }

    /// Returns the plan in force for `parent_id`. A competing proposal can replace it until it is
    /// activated.
    pub fn find_plan(&self, parent_id: ShardId) -> Option<&SplitPlan> {
        self.plans.find_plan(parent_id)
    }

    pub fn find_activation(&self, parent_id: ShardId) -> Option<&SplitPlan> {
        self.plans.find_activation(parent_id)
    }

    pub(crate) fn plans(&self) -> &Arc<SplitPlans> {
        &self.plans
    }

    /// Returns the phase of the split of `parent_id`, or `None` if this replica knows of none. The
    /// cleanup has finished for the stored shard's ancestor at `cleaned_depth`.
    pub(crate) fn find_phase(
        &self,
        parent_id: ShardId,
        cleaned_depth: usize,
    ) -> Option<SplitPhase> {
        if parent_id.is_ancestor_of(self.stored.id) {
            let is_cleaned = cleaned_depth > parent_id.depth();
            return Some(if is_cleaned { SplitPhase::Complete } else { SplitPhase::Detached });
        }
        let record = self.plans.find_record(parent_id)?;
        Some(if record.is_activation { SplitPhase::Activated } else { SplitPhase::Proposed })
    }

    /// Returns the phase of the latest split.
    pub(crate) fn get_phase(&self, cleaned_depth: usize) -> SplitPhase {
        let find_phase = |parent_id| self.find_phase(parent_id, cleaned_depth);
        find_phase(self.stored.id)
            .or_else(|| find_phase(self.stored.id.parent()?))
            .unwrap_or_default()
    }

    /// Fails unless a new `member` belongs to the served shard. The other child would never receive
    /// an addition that follows the activation.
    pub(crate) fn check_addition(&self, member: &Member) -> Result<(), StoreError> {
        let (Member { name, initial_shard_id, .. }, stored_id) = (member, self.stored.id);
        // The sender may not know of a detach yet, and then tries the other child's members.
        if !initial_shard_id.is_related_to(stored_id) {
            return Err(build_other_shard_error(member, *initial_shard_id));
        }
        let is_in_stored_shard = self.plans.locate_member(member, stored_id) == stored_id;
        if !is_in_stored_shard || initial_shard_id.depth() > stored_id.depth() + 1 {
            return Err(StoreError::invalid_request(format!(
                "{name} has initial_shard_id {initial_shard_id}, but a new member of this \
                 replica's shard needs {}",
                self.served.id
            )));
        }
        self.check_served_member(member)
    }

    /// Fails if `member` serves the other child of an unfinished split.
    pub(crate) fn check_served_member(&self, member: &Member) -> Result<(), StoreError> {
        let id = self.plans.find_served_shard(member, &self.stored).id;
        if id == self.served.id { Ok(()) } else { Err(build_other_shard_error(member, id)) }
    }

    /// Fails from the proposal to the detach, because concurrent drains could empty a child.
    pub(crate) fn check_drain(&self) -> Result<(), StoreError> {
        if self.find_plan(self.stored.id).is_none() {
            return Ok(());
        }
        let (name, id) = (self.own_member.name, self.stored.id);
        let message = format!("cannot remove {name}: the split of shard {id} is unfinished");
        Err(StoreError::new(ErrorCode::PreconditionFailed, message))
    }

    /// Fails if a plan other than `proposed` is in force, or the stored shard is not its parent.
    pub(crate) fn check_proposal(&self, proposed: &SplitPlan) -> Result<(), StoreError> {
        let parent_id = proposed.parent.id;
        let is_in_force = |plan| plan == proposed;
        if self.find_plan(parent_id).map_or(parent_id == self.stored.id, is_in_force) {
            return Ok(());
        }
        let message = format!("another request is splitting shard {parent_id}; repeat this one");
        Err(StoreError::new(ErrorCode::Overloaded, message))
    }
}

impl Snapshot {
    /// Derives `shard` and `shard_state` again if the stored shard or the plans have changed.
    pub fn update_shard_state(&mut self) {
        let (previous, records) = (&*self.shard_state, &self.control.split_records);
        if previous.record_count == records.len()
            && Arc::ptr_eq(&previous.stored, &self.stored_shard)
        {
            return;
        }
        let plans = SplitPlans::new(records, previous.restored_at);
        self.shard = Arc::new(plans.find_served_shard(&previous.own_member, &self.stored_shard));
        self.shard_state = Arc::new(ShardState {
            stored: self.stored_shard.clone(),
            served: self.shard.clone(),
            plans: Arc::new(plans),
            record_count: records.len(),
            ..previous.clone()
        });
    }

    pub(crate) fn check_member_change(&self, change: &MemberChange) -> Result<(), StoreError> {
        let (state, name) = (&*self.shard_state, change.name());
        if let MemberChange::Add(member) = change {
            return state.check_addition(member);
        } else if name == state.own_member.name {
            return state.check_drain();
        }
        let added = self.control.member_changes.iter().find_map(|record| match &record.change {
            MemberChange::Add(member) if member.name == name => Some(member.initial_shard_id),
            _ => None,
        });
        let initial_shard_id = added.unwrap_or_default();
        state.check_served_member(&Member { name, initial_shard_id, ..state.own_member.clone() })
    }
}

fn build_other_shard_error(member: &Member, shard_id: ShardId) -> StoreError {
    let name = member.name;
    let message =
        format!("{name} belongs to shard {shard_id}; send the request to a member of that");
    StoreError::new(ErrorCode::WrongShard, message)
}
