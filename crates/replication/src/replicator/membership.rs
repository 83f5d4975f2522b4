//! The entry points for greetings, member changes and splits.

use std::sync::Arc;

use recallstore_model::{Member, MemberChange, ReplicaName, Shard, ShardId, SplitPlans};

use super::Replicator;
use crate::membership::PeerChange;
use crate::membership::hello::{AdmissionError, MemberHello};
use crate::membership::removal::{DrainTarget, RemovalError};
use crate::membership::split::{ShardRelation, SplitStep};
use crate::message::ReplicaState;

impl Replicator {
    /// The resulting names depend neither on the order of the calls nor on repeats.
    pub fn apply_member_change(&mut self, change: &MemberChange) {
        if let MemberChange::Add(member) = change
            && !self.membership.was_added(member.name)
        {
            self.readiness.record_addition(member.name, self.clocks.get_monotonic_time());
        }
        match self.membership.apply_change(change, &mut self.effects) {
            Some(PeerChange::Add(member)) => self.add_peer(member),
            Some(PeerChange::Remove(name)) if self.table.find_peer(name).is_some() => {
                self.remove_peer(name);
                tracing::info!(member = %name, "removed a member");
            }
            _ => {}
        }
    }

    pub fn build_greeting(&self, receiver: ReplicaName) -> MemberHello {
        let has_entries = !self.table.durable().is_empty();
        MemberHello {
            member: self.table.own_member().clone(),
            shard: self.split.stored_shard().clone(),
            // A removed replica keeps its data for a backup.
            receiver_shard: (self.split.find_receiver_shard(receiver, self.find_member(receiver)))
                .filter(|_| !self.is_removed(receiver)),
            is_shard_confirmed: has_entries || self.split.is_ahead_of_configuration(),
            has_entries,
            is_receiver_removed: self.is_removed(receiver),
            is_sender_removed: self.has_left_cluster(),
            clean: self.build_clean_hello(receiver),
            entry_counts: self.membership.list_entry_counts(receiver, &self.table),
        }
    }

    /// Decides whether to link to the authenticated sender of `hello`.
    pub fn admit_peer(&mut self, hello: &MemberHello) -> Result<(), AdmissionError> {
        let name = hello.member.name;
        // Otherwise a member of another shard would be admitted for having entries.
        self.check_peer_shard(hello)?;
        self.membership.check_sender(hello, &self.table)?;
        self.membership.check_removal_report(hello, &self.table, &mut self.effects)?;
        self.membership.withdraw_removal_report(name);
        self.check_clean_hello(name, &hello.clean)?;
        let catch_up = &self.readiness.catch_up;
        self.membership
            .check_leaving_sender(hello, &self.table, |peer| catch_up.has_copied_peer(peer))?;
        if self.table.find_peer(name).is_none() {
            tracing::debug!("admitting a peer whose addition has not arrived");
            self.add_peer(&hello.member);
        }
        Ok(())
    }

    /// Yields this replica too, unless it was removed.
    pub fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.membership.iter_members(&self.table)
    }

    pub fn find_member(&self, name: ReplicaName) -> Option<&Member> {
        self.membership.find_member(name, &self.table)
    }

    pub fn list_removed_members(&self) -> Vec<ReplicaName> {
        self.membership.list_removed_members()
    }

    pub fn is_removed(&self, name: ReplicaName) -> bool {
        self.membership.is_removed(name)
    }

    pub fn has_left_cluster(&self) -> bool {
        self.membership.has_left_cluster()
    }

    /// Removes this replica without a log entry, until contact with all members disproves that.
    pub fn assume_removal(&mut self) {
        self.membership.assume_removal(&mut self.effects);
    }

    /// Says whether corruption hides stored entries, any of which may be a removal.
    pub fn set_membership_corrupt(&mut self, is_corrupt: bool) {
        self.membership.set_corrupt(is_corrupt);
    }

    pub fn is_membership_corrupt(&self) -> bool {
        self.membership.is_corrupt()
    }

    /// A repair must not wait for a member whose removal the same corruption hides.
    /// `pending_removals` are stored, but cannot be applied before the repair.
    pub fn is_in_contact_with_all_remaining(&self, pending_removals: &[ReplicaName]) -> bool {
        let is_removed = |name: ReplicaName| {
            self.membership.is_excluded(name) || pending_removals.contains(&name)
        };
        self.table.iter_peers().all(|peer| peer.is_connected() || is_removed(peer.member.name))
    }

    /// The target is fixed, so continuing writes cannot postpone a removal.
    pub fn build_drain_target(&self) -> DrainTarget {
        DrainTarget::new(self.table.durable().clone(), self.round)
    }

    /// Stops serving and confirming writes. Of replicas that do so concurrently, the last sees that
    /// the others are not ready, so two members always remain.
    pub fn start_drain(&mut self) -> DrainTarget {
        self.membership.set_draining(true);
        self.start_report_round();
        self.publish_view();
        // This precedes any further `Progress`, which a peer would take for a ready replica's copy.
        self.send_heartbeats();
        self.build_drain_target()
    }

    pub fn cancel_drain(&mut self) {
        self.membership.set_draining(false);
        self.effects.invalidate_view();
    }

    pub fn check_drained(&self, target: &DrainTarget) -> Result<(), RemovalError> {
        self.removal_guard.check_drained(target, &self.membership, &self.table)
    }

    pub fn check_unreachable_removal(
        &self,
        name: ReplicaName,
        accepts_loss: bool,
    ) -> Result<(), RemovalError> {
        let Self { removal_guard, membership, table, .. } = self;
        let resyncing = self.readiness.resync.list_resyncing_members(table);
        removal_guard.check_unreachable_removal(name, accepts_loss, resyncing, membership, table)
    }

    /// Call at the start with the id of the configuration's shard.
    pub fn set_configured_shard_id(&mut self, id: ShardId) {
        self.split.set_configured_id(id);
    }

    /// Sets the shard whose members this replica links to. The default is `s`.
    ///
    /// It closes all links, because a peer that has not detached would pass the compacted ranges of
    /// this replica's cleanup on to the sibling.
    pub fn set_stored_shard(&mut self, shard: Shard) {
        self.close_all_links();
        self.split.set_stored_shard(shard);
        self.assign_members();
    }

    /// Applies the plans that the log holds. Every write that was checked against the shard of
    /// earlier plans must have passed `handle_commit`, because the report promises that.
    ///
    /// While `has_corruption`, the barrier waits: the vector may overstate what the disk holds, and
    /// the repair may need the other child's copies, or write entries that the other child needs.
    pub fn apply_split_plans(&mut self, plans: &Arc<SplitPlans>, has_corruption: bool) {
        if self.split.set_plans(plans, has_corruption, &mut self.effects) {
            self.assign_members();
        }
    }

    /// Applies the finished splits among `plans`, whose entries wait in salvage files. Their commit
    /// can need a loss decision, and thus a link to each member of the stored shard and to no other.
    pub fn apply_salvaged_splits(&mut self, plans: &SplitPlans) {
        if self.split.add_finished_splits(plans) {
            self.assign_members();
        }
    }

    /// Call periodically while the stored shard has a plan, and while `has_assigned_shard`.
    pub fn poll_split_step(&mut self) -> Option<SplitStep> {
        let Some(assigned) = self.split.get_assigned_shard() else {
            let ready_digest =
                self.find_process_digest().filter(|_| self.list_unready_members().is_empty());
            let members = self.membership.iter_members(&self.table).collect();
            return self.split.poll_step(ready_digest, members, &self.table);
        };
        if !self.has_missed_split()
            || self.list_probed_origins().is_empty() && !self.receiver.has_queued_frames()
        {
            return Some(SplitStep::Detach(assigned.clone()));
        }
        self.split.expire_assignment(self.clocks.get_monotonic_time(), &mut self.effects);
        None
    }

    /// Whether a greeting has named a descendant of the stored shard as this replica's shard.
    pub fn has_assigned_shard(&self) -> bool {
        self.split.get_assigned_shard().is_some()
    }

    /// Whether `name` belongs to another child of a finished split.
    pub fn is_detached(&self, name: ReplicaName) -> bool {
        self.split.detached_names().contains(&name)
    }

    /// Lists this replica and its peers, as far as they are unreachable or not ready.
    pub fn list_unready_members(&self) -> Vec<ReplicaName> {
        let is_ready = self.get_announced_state() == ReplicaState::Ready;
        let peers = self.table.iter_peers().filter(|peer| !peer.is_ready());
        peers
            .map(|peer| peer.member.name)
            .chain((!is_ready).then_some(self.table.origin().replica))
            .collect()
    }

    /// Whether this replica is removed, is draining for its removal, or has missed a split.
    pub(super) fn is_leaving(&self) -> bool {
        self.membership.is_draining() || self.has_left_cluster() || self.has_missed_split()
    }

    /// Whether a greeting has reported a split whose activation this disk lacks, although it has been
    /// in service. All members held that activation, so the disk is old, and may have served since.
    ///
    /// Such a replica serves nothing and links to no peer. It follows the split only after the members
    /// have confirmed each of its entries, because a cleanup could remove the last copies of writes.
    pub(super) fn has_missed_split(&self) -> bool {
        // A corrupt membership hides the activation, but then the replica takes no writes.
        self.split.lacks_assigned_activation()
            && !self.table.is_bootstrapping()
            && !self.membership.is_corrupt()
    }

    pub(super) fn count_known_members(&self) -> usize {
        self.membership.count_known_members(self.split.detached_names(), &self.table)
    }

    /// Fails unless the sender of `hello` has the same stored shard. A member that has finished
    /// more splits tells this replica its shard, or its removal.
    fn check_peer_shard(&mut self, hello: &MemberHello) -> Result<(), AdmissionError> {
        let name = hello.member.name;
        match self.split.compare_shards(hello, self.find_member(name).is_some()) {
            ShardRelation::Equal if self.has_missed_split() => {
                return Err(AdmissionError::MissedSplit(name));
            }
            ShardRelation::Equal => return Ok(()),
            ShardRelation::Ancestor => {
                self.split.record_outside_member(&hello.member);
                self.probes.record_probe(name, &hello.clean);
            }
            ShardRelation::Descendant => {
                self.membership.check_removal_report(hello, &self.table, &mut self.effects)?;
                if self.split.record_assignment(hello, self.clocks.get_monotonic_time()) {
                    self.membership.withdraw_removal_report(name);
                    if self.has_missed_split() {
                        self.close_all_links();
                        self.effects.invalidate_view();
                    }
                }
                self.probes.record_answers(&hello.clean, self.table.durable(), &mut self.effects);
            }
            ShardRelation::Unrelated => {}
        }
        let [found, expected] = [&hello.shard, self.split.stored_shard()].map(Shard::to_string);
        Err(AdmissionError::WrongShard { name, found, expected })
    }

    /// Drops the peers of finished splits' other children, and marks those of an unfinished one's.
    fn assign_members(&mut self) {
        let detached_names = self.split.assign_members(&self.table);
        self.table.mark_siblings(|member| self.split.is_in_sibling(member));
        for name in detached_names {
            tracing::info!(member = %name, "detached from a member of another shard");
            self.remove_peer(name);
        }
        self.effects.invalidate_view();
    }

    fn add_peer(&mut self, member: &Member) {
        if self.split.record_if_detached(member) {
            return;
        }
        if self.table.add_peer(member, self.split.is_in_sibling(member)) {
            tracing::info!(member = %member.name, "added a member");
        }
        self.effects.invalidate_view();
    }

    /// Closes the link to `name`, and removes that peer from all components.
    fn remove_peer(&mut self, name: ReplicaName) {
        if let Some(link) = self.table.find_peer(name).and_then(|peer| peer.link()) {
            self.close_link(link);
        }
        self.table.remove_peer(name);
        self.removal_guard.remove_peer(name);
        self.readiness.catch_up.remove_peer(name);
        self.reversion.remove_peer(name);
    }
}

#[cfg(test)]
mod tests {
    use recallstore_model::{Incarnation, Origin, Timestamp};

    use super::*;
    use crate::{CleanState, CleanTime, HorizonVote};

    fn build_member(name: &str, region: &str) -> Member {
        let (name, region) = (name.parse().unwrap(), region.to_owned());
        let (url, peer_address, initial_shard_id) = Default::default();
        Member { name, region, url, peer_address, initial_shard_id }
    }

    #[test]
    fn a_removal_and_a_conflicting_addition_win_in_either_order() {
        let additions =
            [("kept", "a"), ("kept", "a"), ("twice", "a"), ("twice", "b"), ("removed", "a")];
        let mut changes =
            additions.map(|(name, region)| MemberChange::Add(build_member(name, region))).to_vec();
        changes.push(MemberChange::Remove("removed".parse().unwrap()));
        for _ in 0..2 {
            changes.reverse();
            let own = build_member("own", "a");
            let origin = Origin { incarnation: Incarnation(1), replica: own.name };
            let (settings, durable, now) = Default::default();
            let mut replicator =
                Replicator::new(settings, origin, &[own], durable, Default::default(), now);
            changes.iter().for_each(|change| replicator.apply_member_change(change));
            let names =
                Vec::from_iter(replicator.iter_members().map(|member| member.name.as_str()));
            assert_eq!(names, ["kept", "own"]);
        }
    }

    /// The proposer waited for the hello of a removed member, and only a link could bring that removal.
    #[test]
    fn a_disk_below_a_proposed_horizon_aborts_it() {
        let members = ["proposer", "lowered", "removed"].map(|name| build_member(name, "a"));
        let start_replicator = |index: usize, member_count, clean_time, proposed| {
            let origin = Origin { incarnation: Incarnation(1), replica: members[index].name };
            let ((settings, durable, now), members) =
                (Default::default(), &members[..member_count]);
            let mut replicator =
                Replicator::new(settings, origin, members, durable, Default::default(), now);
            let clean = Some(CleanTime { time: Timestamp(clean_time), ..CleanTime::default() });
            let horizon = HorizonVote { proposed: Timestamp(proposed), ..HorizonVote::default() };
            replicator.set_clean_state(CleanState { clean, horizon }, false);
            replicator
        };
        let (mut proposer, mut lowered) =
            (start_replicator(0, 3, 20, 20), start_replicator(1, 2, 10, 0));
        let result = proposer.admit_peer(&lowered.build_greeting(members[0].name));
        assert!(matches!(result, Err(AdmissionError::HorizonUndecided(_))), "{result:?}");
        lowered.admit_peer(&proposer.build_greeting(members[1].name)).unwrap();
        proposer.admit_peer(&lowered.build_greeting(members[0].name)).unwrap();
    }
}
