//! Decides when a split may advance, and which members belong to this replica's shard
//! (journal/shard-split.md).
//!
//! Both steps wait for a *barrier*: all members are ready, agree on each other's processes, and
//! report the same [`SplitReport`]. Every member evaluates it, and a repeated step has no effect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use recallstore_model::{
    Member, ReplicaName, Shard, ShardId, SplitPlan, SplitPlans, VersionVector,
};

use super::hello::MemberHello;
use crate::config::RECONNECT_TIMEOUT;
use crate::effects::Effects;
use crate::message::SplitReport;
use crate::table::{ReplicaTable, holds_all};

/// What the replica must do next for a split.
#[derive(Debug)]
pub enum SplitStep {
    /// Write the activation of the plan.
    Activate(SplitPlan),
    /// Durably store the shard, and then call `Replicator::set_stored_shard`.
    Detach(Shard),
}

/// The stored shard of a greeting's sender, compared with this replica's.
pub(crate) enum ShardRelation {
    Equal,
    /// The sender has entries, and has finished fewer splits.
    Ancestor,
    /// The sender is or was a member, and has finished more splits.
    Descendant,
    Unrelated,
}

/// This replica's shard, and the progress of its split.
///
/// Invariant: it returns a step of the plan only at a barrier, and a detach only when all members
/// hold the cut or one of them has detached.
#[derive(Default)]
pub(crate) struct SplitState {
    stored_shard: Shard,
    /// The stored shard's id, or that of this replica's child after an activation.
    served_id: ShardId,
    /// It can be a descendant of the stored shard if the disk is older than the configuration.
    configured_id: ShardId,
    logged_plans: Arc<SplitPlans>,
    /// `logged_plans`, and the activations of finished splits that corruption keeps out of the log.
    plans: SplitPlans,
    /// `None` without a plan, and while this replica blocks the barrier.
    report: Option<SplitReport>,
    cut: Option<Cut>,
    assignment: Option<Assignment>,
    /// The former members that belong to the other children of finished splits.
    detached_names: BTreeSet<ReplicaName>,
    /// The replicas that are no peers, but may have to be told their shard.
    outside_members: BTreeMap<ReplicaName, Member>,
}

/// This replica's shard according to the hello of a member that has detached.
struct Assignment {
    shard: Shard,
    /// Each hello renews it. The sender may have lost its disk, and be unable to confirm anything.
    expires_at: Duration,
}

/// The union of the members' vectors when each had reported the activation. It is fixed, so
/// continuing writes cannot postpone the detach.
struct Cut {
    membership_digest: u64,
    entries: VersionVector,
}

impl SplitState {
    pub fn stored_shard(&self) -> &Shard {
        &self.stored_shard
    }

    pub fn report(&self) -> Option<SplitReport> {
        self.report
    }

    pub fn detached_names(&self) -> &BTreeSet<ReplicaName> {
        &self.detached_names
    }

    pub fn has_other_shards(&self) -> bool {
        !self.served_id.is_root()
    }

    /// Whether this replica has activated a split, and has not detached yet.
    pub fn is_activated(&self) -> bool {
        self.served_id != self.stored_shard.id
    }

    pub fn set_configured_id(&mut self, id: ShardId) {
        self.configured_id = id;
    }

    /// Whether the configuration names a split of which the log knows nothing.
    pub fn is_behind_configuration(&self) -> bool {
        self.served_id.is_ancestor_of(self.configured_id)
    }

    /// Whether a detach, and not the configuration, has set the stored shard.
    pub fn is_ahead_of_configuration(&self) -> bool {
        self.configured_id.is_ancestor_of(self.stored_shard.id)
    }

    /// Call `assign_members` afterwards.
    pub fn set_stored_shard(&mut self, shard: Shard) {
        self.assignment.take_if(|assignment| !shard.id.is_ancestor_of(assignment.shard.id));
        (self.stored_shard, self.report, self.cut) = (shard, None, None);
    }

    /// Returns whether `plans` are new, in which case the caller must call `assign_members`.
    /// While `has_corruption`, this replica reports no plan.
    #[must_use]
    pub fn set_plans(
        &mut self,
        plans: &Arc<SplitPlans>,
        has_corruption: bool,
        effects: &mut Effects,
    ) -> bool {
        let record = plans.find_record(self.stored_shard.id).filter(|_| !has_corruption);
        let report = record.map(|record| SplitReport {
            plan_hash: record.plan.compute_hash(),
            is_activation: record.is_activation,
        });
        effects.invalidate_view_if(std::mem::replace(&mut self.report, report) != report);
        let is_new = !Arc::ptr_eq(&std::mem::replace(&mut self.logged_plans, plans.clone()), plans);
        if is_new {
            let previous = std::mem::replace(&mut self.plans, SplitPlans::clone(plans));
            self.plans.add_finished_splits(&previous, self.stored_shard.id);
        }
        is_new
    }

    /// Takes from `plans` only the splits that the stored shard proves to have finished. Returns
    /// whether one was new, in which case the caller must call `assign_members`.
    #[must_use]
    pub fn add_finished_splits(&mut self, plans: &SplitPlans) -> bool {
        self.plans.add_finished_splits(plans, self.stored_shard.id)
    }

    /// Derives the served shard, and returns the peers that belong to other children of finished splits.
    #[must_use]
    pub fn assign_members(&mut self, table: &ReplicaTable) -> Vec<ReplicaName> {
        self.served_id = self.get_served_id(table.own_member());
        self.detached_names.extend(self.plans.iter_detached_names(self.stored_shard.id));
        let detached = table.iter_peers().filter(|peer| self.record_if_detached(&peer.member));
        detached.map(|peer| peer.member.name).collect()
    }

    /// Whether `member` belongs to the stored shard, but serves the other child.
    pub fn is_in_sibling(&self, member: &Member) -> bool {
        self.get_served_id(member) != self.served_id
    }

    /// Records `member` if it belongs to another child of a finished split, and returns whether so.
    pub fn record_if_detached(&mut self, member: &Member) -> bool {
        let stored_id = self.stored_shard.id;
        let is_detached = !self.plans.locate_member(member, stored_id).is_related_to(stored_id);
        if is_detached {
            self.detached_names.insert(member.name);
            self.outside_members.insert(member.name, member.clone());
        }
        is_detached
    }

    /// Returns the next step of the plan. `ready_digest` identifies the processes of the `members`,
    /// if all are ready and agree on them.
    pub fn poll_step(
        &mut self,
        ready_digest: Option<u64>,
        members: Vec<&Member>,
        table: &ReplicaTable,
    ) -> Option<SplitStep> {
        let Some(membership_digest) = ready_digest.filter(|_| self.is_report_agreed(table)) else {
            self.cut = None;
            return None;
        };
        let record = self.plans.find_record(self.stored_shard.id)?;
        let plan = &record.plan;
        // An activation cannot be undone, so only the second copies can delay the detach.
        let allows_single_member_regions =
            plan.allows_single_member_regions || record.is_activation;
        plan.check_member_counts(members, allows_single_member_regions).ok()?;
        if !record.is_activation {
            return Some(SplitStep::Activate(plan.clone()));
        }
        let child = plan.find_child(self.served_id)?;
        self.is_cut_replicated(membership_digest, table).then_some(SplitStep::Detach(child))
    }

    /// Returns the shard that the splits which this replica has finished give `receiver`. `member`
    /// is its record, if it is a member.
    pub fn find_receiver_shard(
        &self,
        receiver: ReplicaName,
        member: Option<&Member>,
    ) -> Option<Shard> {
        let member = member.or(self.outside_members.get(&receiver))?;
        self.plans.find_child(self.plans.locate_member(member, self.stored_shard.id))
    }

    /// `is_member` says whether the sender of `hello` is a current member.
    pub fn compare_shards(&self, hello: &MemberHello, is_member: bool) -> ShardRelation {
        let (own_id, sender_id) = (self.stored_shard.id, hello.shard.id);
        let is_known = is_member || self.detached_names.contains(&hello.member.name);
        if hello.shard == self.stored_shard {
            ShardRelation::Equal
        } else if sender_id.is_ancestor_of(own_id) && hello.has_entries {
            ShardRelation::Ancestor
        } else if own_id.is_ancestor_of(sender_id) && (is_known || hello.has_entries) {
            ShardRelation::Descendant
        } else {
            ShardRelation::Unrelated
        }
    }

    /// Makes greetings tell `member` its shard, also if its addition is lost or has not arrived.
    pub fn record_outside_member(&mut self, member: &Member) {
        self.outside_members.entry(member.name).or_insert_with(|| member.clone());
    }

    /// Takes this replica's shard from the `hello` of a descendant, and returns whether it has one.
    pub fn record_assignment(&mut self, hello: &MemberHello, now: Duration) -> bool {
        let stored = &self.stored_shard;
        let is_descendant = |shard: &Shard| {
            stored.id.is_ancestor_of(shard.id)
                && stored.range.contains_range(&shard.range)
                && shard.validate().is_ok()
        };
        // A sender that was told its own shard may lack the plan, and be the last one that knows.
        let activated = self.plans.find_child(self.served_id).filter(|_| hello.is_shard_confirmed);
        let mut candidates = [hello.receiver_shard.clone(), activated].into_iter().flatten();
        let Some(shard) = candidates.find(is_descendant) else { return false };
        self.assignment = Some(Assignment { shard, expires_at: now + RECONNECT_TIMEOUT });
        true
    }

    /// Returns the descendant of the stored shard that a greeting has named as this replica's shard.
    pub fn get_assigned_shard(&self) -> Option<&Shard> {
        self.assignment.as_ref().map(|assignment| &assignment.shard)
    }

    /// Whether the assigned shard stems from an activation that this replica has not applied.
    pub fn lacks_assigned_activation(&self) -> bool {
        self.get_assigned_shard().is_some_and(|shard| shard.id != self.served_id)
    }

    pub fn expire_assignment(&mut self, now: Duration, effects: &mut Effects) {
        let expired = self.assignment.take_if(|assignment| now >= assignment.expires_at);
        effects.invalidate_view_if(expired.is_some());
    }

    /// Returns the shard that `member` of the stored shard serves once it holds the same plans.
    fn get_served_id(&self, member: &Member) -> ShardId {
        let plan = self.plans.find_activation(self.stored_shard.id);
        plan.map_or(self.stored_shard.id, |plan| plan.get_child_id(member))
    }

    /// Whether this replica reports a plan, and all peers report the same.
    fn is_report_agreed(&self, table: &ReplicaTable) -> bool {
        let mut reports = table.iter_peers().map(|peer| peer.report()?.split);
        self.report.is_some() && reports.all(|report| report == self.report)
    }

    /// Fixes the cut for `membership_digest`, and returns whether all members hold it.
    fn is_cut_replicated(&mut self, membership_digest: u64, table: &ReplicaTable) -> bool {
        let mut vectors = table.iter_durable_vectors();
        self.cut.take_if(|cut| cut.membership_digest != membership_digest);
        let cut = self.cut.get_or_insert_with(|| {
            let mut entries = VersionVector::default();
            entries.extend(vectors.clone().flat_map(VersionVector::iter));
            Cut { membership_digest, entries }
        });
        vectors.all(|vector| holds_all(vector, &cut.entries))
    }
}
