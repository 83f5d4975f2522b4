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
use serde::{Deserialize, Serialize};

use super::removal::holds_all;
use super::{AdmissionError, MemberHello};
use crate::peer::{Peer, find_peer};
use crate::readiness::catch_up::RECONNECT_TIMEOUT;
use crate::stream::receiver::Inbound;
use crate::{Durability, Link, ReplicaState, Replicator};

/// The plan in force for the stored shard of a heartbeat's sender.
///
/// A sender of a proposal writes no other proposal. The durable vector of a sender of an activation
/// has every write that it has committed or acknowledged for the whole parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitReport {
    plan_hash: u128,
    is_activation: bool,
}

/// What the replica must do next for a split.
#[derive(Debug)]
pub enum SplitStep {
    /// Write the activation of the plan.
    Activate(SplitPlan),
    /// Durably store the shard, and then call `Replicator::set_stored_shard`.
    Detach(Shard),
}

#[derive(Default)]
pub(crate) struct SplitState {
    pub stored_shard: Shard,
    /// The stored shard's id, or that of this replica's child after an activation.
    pub served_id: ShardId,
    /// It can be a descendant of the stored shard if the disk is older than the configuration.
    configured_id: ShardId,
    plans: Arc<SplitPlans>,
    /// `None` without a plan, and while this replica blocks the barrier.
    pub report: Option<SplitReport>,
    cut: Option<Cut>,
    assignment: Option<Assignment>,
    /// The former members that belong to the other children of finished splits.
    pub detached_names: BTreeSet<ReplicaName>,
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
    /// Whether the configuration names a split of which the log knows nothing.
    pub fn is_behind_configuration(&self) -> bool {
        self.served_id.is_ancestor_of(self.configured_id)
    }

    /// Whether a detach, and not the configuration, has set the stored shard.
    pub fn is_ahead_of_configuration(&self) -> bool {
        self.configured_id.is_ancestor_of(self.stored_shard.id)
    }

    /// Returns the shard that `member` of the stored shard serves once it holds the same plans.
    fn get_served_id(&self, member: &Member) -> ShardId {
        let plan = self.plans.find_activation(self.stored_shard.id);
        plan.map_or(self.stored_shard.id, |plan| plan.get_child_id(member))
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
}

impl Replicator {
    /// Call at the start with the id of the configuration's shard.
    pub fn set_configured_shard_id(&mut self, id: ShardId) {
        self.membership.split.configured_id = id;
    }

    /// Sets the shard whose members this replica links to. The default is `s`.
    ///
    /// It closes all links, because a peer that has not detached would pass the compacted ranges of
    /// this replica's cleanup on to the sibling.
    pub fn set_stored_shard(&mut self, shard: Shard) {
        for link in self.list_links() {
            self.close_link(link);
        }
        let split = &mut self.membership.split;
        split.assignment.take_if(|assignment| !shard.id.is_ancestor_of(assignment.shard.id));
        (split.stored_shard, split.report, split.cut) = (shard, None, None);
        self.assign_members();
    }

    /// Applies the plans that the log holds. Every write that was checked against the shard of
    /// earlier plans must have passed `handle_commit`, because the report promises that.
    ///
    /// While `has_corruption`, the barrier waits: the vector may overstate what the disk holds, and
    /// the repair may need the other child's copies, or write entries that the other child needs.
    pub fn apply_split_plans(&mut self, plans: &Arc<SplitPlans>, has_corruption: bool) {
        if !Arc::ptr_eq(&self.membership.split.plans, plans) {
            self.membership.split.plans = plans.clone();
            self.assign_members();
        }
        let split = &mut self.membership.split;
        let record = plans.find_record(split.stored_shard.id).filter(|_| !has_corruption);
        let report = record.map(|record| SplitReport {
            plan_hash: record.plan.compute_hash(),
            is_activation: record.is_activation,
        });
        self.is_view_stale |= std::mem::replace(&mut split.report, report) != report;
    }

    /// Call periodically while the stored shard has a plan, and while `has_assigned_shard`.
    pub fn poll_split_step(&mut self) -> Option<SplitStep> {
        if self.has_assigned_shard() {
            return self.poll_assigned_shard().map(SplitStep::Detach);
        }
        let Some(membership_digest) = self.find_barrier_digest() else {
            self.membership.split.cut = None;
            return None;
        };
        let (split, members) = (&self.membership.split, Vec::from_iter(self.iter_members()));
        let record = split.plans.find_record(split.stored_shard.id)?;
        let plan = &record.plan;
        // An activation cannot be undone, so only the second copies can delay the detach.
        let allows_single_member_regions =
            plan.allows_single_member_regions || record.is_activation;
        plan.check_member_counts(members, allows_single_member_regions).ok()?;
        if !record.is_activation {
            return Some(SplitStep::Activate(plan.clone()));
        }
        let child = plan.find_child(split.served_id)?;
        self.is_cut_replicated(membership_digest).then_some(SplitStep::Detach(child))
    }

    /// Whether a hello has named a descendant of the stored shard as this replica's shard.
    pub fn has_assigned_shard(&self) -> bool {
        self.membership.split.assignment.is_some()
    }

    /// Whether `name` belongs to another child of a finished split.
    pub fn is_detached(&self, name: ReplicaName) -> bool {
        self.membership.split.detached_names.contains(&name)
    }

    /// Lists this replica and its peers, as far as they are unreachable or not ready.
    pub fn list_unready_members(&self) -> Vec<ReplicaName> {
        let is_ready = self.get_announced_state() == ReplicaState::Ready;
        let peers = self.peers.iter().filter(|peer| !peer.is_ready());
        peers
            .map(|peer| peer.member.name)
            .chain((!is_ready).then_some(self.origin.replica))
            .collect()
    }

    /// Returns a member of the served shard whose link has just closed, and which may link
    /// again in a moment. A request that needs the answers of all reachable members waits for it.
    pub fn find_reconnecting_peer(&self) -> Option<ReplicaName> {
        self.iter_reconnecting_peers().next().map(|peer| peer.member.name)
    }

    /// Whether a peer that reconnects after a detach can confirm a write, which then waits instead
    /// of being refused.
    pub(crate) fn has_reconnecting_second_copy(&self, durability: Durability) -> bool {
        (self.iter_reconnecting_peers())
            .filter(|peer| peer.is_detach_expected)
            .any(|peer| durability == Durability::Replica || !peer.is_same_region)
    }

    /// Call before `link` is removed. A reset can close it, and after an activation so can a detach.
    /// So a ready peer counts as reachable for as long as it would if the link were only silent.
    pub(crate) fn expect_reconnection(&mut self, link: Link) {
        let split = &self.membership.split;
        if let Some(peer) = find_peer(&mut self.peers, link)
            && let Some(connection) = peer.connection.as_ref().filter(|_| peer.is_ready_in_shard())
        {
            peer.is_detach_expected = split.served_id != split.stored_shard.id;
            peer.reconnection_deadline = connection.last_received_at + self.settings.peer_timeout;
        }
    }

    fn iter_reconnecting_peers(&self) -> impl Iterator<Item = &Peer> {
        let now = self.clock.get_monotonic_time();
        self.peers
            .iter()
            .filter(move |peer| now < peer.reconnection_deadline && !peer.is_connected())
    }

    /// Returns the shard that the splits which this replica has finished give `receiver`.
    pub(super) fn find_receiver_shard(&self, receiver: ReplicaName) -> Option<Shard> {
        let split = &self.membership.split;
        // A removed replica keeps its data for a backup.
        let member = (self.find_member(receiver).or(split.outside_members.get(&receiver)))
            .filter(|_| !self.is_removed(receiver))?;
        split.plans.find_child(split.plans.locate_member(member, split.stored_shard.id))
    }

    /// Fails unless the sender of `hello` has the same stored shard. A member that has finished
    /// more splits tells this replica its shard, or its removal.
    pub(super) fn check_peer_shard(&mut self, hello: &MemberHello) -> Result<(), AdmissionError> {
        let (name, stored) = (hello.member.name, self.membership.split.stored_shard.clone());
        if hello.shard == stored {
            return if self.has_missed_split() {
                Err(AdmissionError::MissedSplit(name))
            } else {
                Ok(())
            };
        }
        let is_known = self.find_member(name).is_some() || self.is_detached(name);
        if hello.shard.id.is_ancestor_of(stored.id) && hello.has_entries {
            // The reply tells the sender its shard, also if its addition is lost or has not arrived.
            self.membership
                .split
                .outside_members
                .entry(name)
                .or_insert_with(|| hello.member.clone());
            self.record_probe(name, &hello.clean);
        } else if stored.id.is_ancestor_of(hello.shard.id) && (is_known || hello.has_entries) {
            if hello.is_receiver_removed {
                self.record_entry_counts(&hello.entry_counts);
                self.record_removal_report(name);
                return Err(AdmissionError::RemovedByPeer(name));
            }
            let is_descendant = |shard: &&Shard| {
                stored.id.is_ancestor_of(shard.id)
                    && stored.range.contains_range(&shard.range)
                    && shard.validate().is_ok()
            };
            // A sender that was told its own shard may lack the plan, and be the last one that knows.
            let split = &self.membership.split;
            let activated =
                (split.plans.find_child(split.served_id)).filter(|_| hello.is_shard_confirmed);
            let candidates = [hello.receiver_shard.as_ref(), activated.as_ref()];
            if let Some(assigned) = candidates.into_iter().flatten().find(is_descendant) {
                self.withdraw_removal_report(name);
                self.record_assignment(assigned.clone());
            }
            self.record_probe_answers(&hello.clean);
        }
        let [found, expected] = [&hello.shard, &stored].map(Shard::to_string);
        Err(AdmissionError::WrongShard { name, found, expected })
    }

    /// Whether a hello has reported a split whose activation this disk lacks, although it has been
    /// in service. All members held that activation, so the disk is old, and may have served since.
    ///
    /// Such a replica serves nothing and links to no peer. It follows the split only after the members
    /// have confirmed each of its entries, because a cleanup could remove the last copies of writes.
    pub(crate) fn has_missed_split(&self) -> bool {
        let split = &self.membership.split;
        // A corrupt membership hides the activation, but then the replica takes no writes.
        split.assignment.as_ref().is_some_and(|assignment| assignment.shard.id != split.served_id)
            && !self.is_bootstrapping
            && !self.is_membership_corrupt()
    }

    fn record_assignment(&mut self, shard: Shard) {
        let expires_at = self.clock.get_monotonic_time() + RECONNECT_TIMEOUT;
        self.membership.split.assignment = Some(Assignment { shard, expires_at });
        if self.has_missed_split() {
            self.list_links().into_iter().for_each(|link| self.close_link(link));
            self.is_view_stale = true;
        }
    }

    fn poll_assigned_shard(&mut self) -> Option<Shard> {
        let has_queued_frames = self.inbound.values().any(Inbound::has_queued_frames);
        if !self.has_missed_split() || self.are_all_entries_confirmed() && !has_queued_frames {
            return Some(self.membership.split.assignment.as_ref()?.shard.clone());
        }
        let now = self.clock.get_monotonic_time();
        let assignment = &mut self.membership.split.assignment;
        self.is_view_stale |=
            assignment.take_if(|assignment| now >= assignment.expires_at).is_some();
        None
    }

    /// Returns the agreed membership digest if all members are ready and report the same plan.
    fn find_barrier_digest(&self) -> Option<u64> {
        let own = self.membership.split.report?;
        let mut reports = self.peers.iter().map(|peer| peer.report()?.split);
        let is_agreed =
            reports.all(|report| report == Some(own)) && self.list_unready_members().is_empty();
        self.find_agreed_digest().filter(|_| is_agreed)
    }

    /// Fixes the cut for `membership_digest`, and returns whether all members hold it.
    fn is_cut_replicated(&mut self, membership_digest: u64) -> bool {
        let mut vectors = self.peers.iter().map(|peer| &peer.durable).chain([&self.durable]);
        let cut = &mut self.membership.split.cut;
        cut.take_if(|cut| cut.membership_digest != membership_digest);
        let cut = cut.get_or_insert_with(|| {
            let mut entries = VersionVector::default();
            entries.extend(vectors.clone().flat_map(VersionVector::iter));
            Cut { membership_digest, entries }
        });
        vectors.all(|vector| holds_all(vector, &cut.entries))
    }

    /// Drops the peers of finished splits' other children, and marks those of an unfinished one's.
    fn assign_members(&mut self) {
        let split = &mut self.membership.split;
        split.served_id = split.get_served_id(&self.membership.own);
        split.detached_names.extend(split.plans.iter_detached_names(split.stored_shard.id));
        let mut detached_names = Vec::new();
        for peer in &mut self.peers {
            peer.is_in_sibling = split.is_in_sibling(&peer.member);
            detached_names
                .extend(split.record_if_detached(&peer.member).then_some(peer.member.name));
        }
        for name in detached_names {
            tracing::info!(member = %name, "detached from a member of another shard");
            self.remove_peer(name);
        }
        self.is_view_stale = true;
    }
}
