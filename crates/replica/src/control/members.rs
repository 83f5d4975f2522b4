//! Reads and changes the members, whose changes are entries beside the API keys.

use recallstore_model::{
    ErrorCode, Member, MemberChange, MemberRecord, ReplicaName, ShardId, SplitRecord, SplitRequest,
    StoreError,
};
use recallstore_replication::{AdmissionError, Durability, MemberHello, Replicator};
use recallstore_storage::{LogMarker, StorageError, StorageResult, Volume};

use super::membership::build_removal_error;
use super::split::{SplitContext, Splitter};
use super::system_writer::SystemWriter;
use crate::faults::FaultReporter;
use crate::readiness::ReadinessGate;
use crate::shared_core::SharedCore;
use crate::store::Store;
use crate::write::check_second_copy;
use crate::{PreparedWrite, ReplicaConfig, SplitProposal, WriteCallback};

/// Invariant: unless its caller accepts a loss, it prepares no removal that can lose an
/// acknowledged write. The `MembershipState` in `core` has the state.
#[derive(Clone, Copy)]
pub struct MemberAdmin<'a> {
    pub(crate) config: &'a ReplicaConfig,
    pub(crate) volume: &'a Volume,
    pub(crate) store: &'a Store,
    pub(crate) core: &'a SharedCore,
    pub(crate) readiness: &'a ReadinessGate,
    pub(crate) faults: &'a FaultReporter,
    pub(crate) splitter: &'a Splitter,
    pub(crate) writer: SystemWriter<'a>,
}

impl MemberAdmin<'_> {
    /// Applies the changes that were committed since the last tick.
    pub fn refresh_members(&self) {
        self.core
            .update(|core, _| core.apply_member_changes(&self.store.borrow_snapshot().control));
    }

    /// Sorted by name. Includes this replica, unless it was removed.
    pub fn list_members(&self) -> Vec<Member> {
        let mut members: Vec<_> =
            self.core.update(|core, _| core.replicator.iter_members().cloned().collect());
        members.sort_unstable();
        members
    }

    /// Like `list_members`, but a member stays as in `previous` while a change of it that this
    /// replica wrote has no second copy, because that change can still be lost.
    pub fn list_confirmed_members(&self, previous: &[Member]) -> Vec<Member> {
        let mut members: Vec<_> = self.core.update(|core, _| {
            let snapshot = self.store.borrow_snapshot();
            let unconfirmed_names: Vec<_> = (snapshot.control.member_change_entries.iter())
                .filter(|(_, origin, sequence)| {
                    origin.replica == self.config.origin.replica
                        && core.replicator.list_holders(origin.incarnation, *sequence).is_empty()
                })
                .map(|(name, ..)| *name)
                .collect();
            let is_unconfirmed = |member: &Member| unconfirmed_names.contains(&member.name);
            let confirmed = core.replicator.iter_members().filter(|member| !is_unconfirmed(member));
            let unchanged = previous.iter().filter(|member| is_unconfirmed(member));
            confirmed.chain(unchanged).cloned().collect()
        });
        members.sort_unstable();
        members
    }

    pub fn list_removed_members(&self) -> Vec<ReplicaName> {
        self.core.update(|core, _| core.replicator.list_removed_members())
    }

    /// Whether damage hides entries from before this start, which may be membership changes.
    pub fn has_hidden_member_changes(&self) -> bool {
        self.core.update(|core, _| core.replicator.is_membership_corrupt())
    }

    pub fn build_greeting(&self, receiver: ReplicaName) -> MemberHello {
        self.core.update(|core, _| core.replicator.build_greeting(receiver))
    }

    /// Call with the greeting of an authenticated peer, before `handle_connect`.
    pub fn admit_peer(&self, member_hello: &MemberHello) -> Result<(), AdmissionError> {
        // The checkpoint worker may not have seen the latest record, whose horizon can exclude the peer.
        let horizon = self.store.borrow_snapshot().control.checkpoints.get_horizon();
        self.core.update(|core, _| {
            core.replicator.record_logged_horizon(horizon);
            let result = core.replicator.admit_peer(member_hello);
            if core.replicator.has_assigned_shard() {
                self.splitter.request_step();
            }
            result
        })
    }

    /// Returns the plan in force for the split of `parent_id`, with the write that proposes it. It
    /// blocks, and changes nothing.
    pub fn prepare_split(
        &self,
        parent_id: ShardId,
        request: &SplitRequest,
    ) -> Result<SplitProposal, StoreError> {
        self.readiness.load_ready_snapshot()?.control.check_loaded()?;
        self.refresh_members();
        self.splitter.prepare_proposal(self, parent_id, request)
    }

    /// Returns a member that is reachable, but has no link because a split has just closed it.
    pub fn find_reconnecting_peer(&self) -> Option<ReplicaName> {
        self.core.update(|core, _| core.replicator.find_reconnecting_peer())
    }

    /// The write needs no ready peer, because the new member may be the only possible second copy.
    pub fn prepare_member_addition(&self, member: Member) -> Result<PreparedWrite, StoreError> {
        self.readiness.check_ready()?;
        let name = member.name;
        let conflict = self.core.update(|core, _| match core.replicator.find_member(name) {
            Some(existing) if *existing != member => {
                Some("is a member with another region or address")
            }
            None if core.replicator.is_removed(name) => {
                Some("was removed, and a name is never reused")
            }
            _ => None,
        });
        if let Some(cause) = conflict {
            return Err(StoreError::new(ErrorCode::PreconditionFailed, format!("{name} {cause}")));
        }
        self.prepare_member_change(&MemberChange::Add(member))
    }

    /// Prepares a repeat of the removal of `name`, or returns `None` if `name` is still a member.
    pub fn prepare_repeated_removal(
        &self,
        name: ReplicaName,
        accepts_loss: bool,
    ) -> Result<Option<PreparedWrite>, StoreError> {
        let snapshot = self.readiness.load_ready_snapshot()?;
        let (is_member, is_removed) = self.core.update(|core, _| {
            (core.replicator.find_member(name).is_some(), core.replicator.is_removed(name))
        });
        if is_member {
            return Ok(None);
        } else if !is_removed {
            return Err(StoreError::new(ErrorCode::NotFound, format!("there is no member {name}")));
        }
        let drained = MemberChange::Remove(name);
        let was_drained =
            snapshot.control.member_changes.contains(&build_record(self.config, &drained));
        self.prepare_removal(&if was_drained && !accepts_loss {
            drained
        } else {
            build_undrained_removal(name, accepts_loss)
        })
        .map(Some)
    }

    /// Unless `accepts_loss` is set, it fails if an acknowledged write could be lost.
    pub fn prepare_unreachable_removal(
        &self,
        name: ReplicaName,
        accepts_loss: bool,
    ) -> Result<PreparedWrite, StoreError> {
        self.readiness.check_ready()?;
        (self.core.update(|core, _| core.replicator.check_unreachable_removal(name, accepts_loss)))
            .map_err(|cause| build_removal_error(name, &cause))?;
        self.prepare_removal(&build_undrained_removal(name, accepts_loss))
    }

    /// Waits until two other members hold this replica's entries, and then writes its removal.
    /// After a refusal the replica serves again.
    pub fn leave_cluster(&self, callback: WriteCallback) {
        let name = self.config.origin.replica;
        let write = match self.prepare_member_change(&MemberChange::Remove(name)) {
            Ok(write) => write,
            Err(error) => return callback(Err(error)),
        };
        self.core.update(|core, now| {
            core.membership.start_drain(&core.replicator, write, callback, now)
        });
    }

    /// Only the commit worker may call this.
    pub(crate) fn update_removed_marker(&self) -> StorageResult<()> {
        let (is_removed, has_marker) = self.core.update(|core, _| {
            (core.replicator.has_left_cluster(), core.membership.has_removed_marker)
        });
        if is_removed != has_marker {
            match self.volume.set_log_marker(LogMarker::Removed, is_removed) {
                Err(StorageError::DiskFull) => return Ok(()),
                result => result?,
            }
            self.core.update(|core, _| core.membership.has_removed_marker = is_removed);
        }
        Ok(())
    }

    fn prepare_removal(&self, change: &MemberChange) -> Result<PreparedWrite, StoreError> {
        self.core.update(|core, _| check_second_copy(&core.replicator, Durability::Replica))?;
        self.prepare_member_change(change)
    }

    /// Changes commute and repeats have no effect, so they need no key and no timestamp bounds.
    fn prepare_member_change(&self, change: &MemberChange) -> Result<PreparedWrite, StoreError> {
        self.prepare_control_record(build_record(self.config, change).encode())
    }

    /// Prepares the entry with the id and the text of `record`. It blocks.
    fn prepare_control_record(
        &self,
        record: (String, String),
    ) -> Result<PreparedWrite, StoreError> {
        self.readiness.load_ready_snapshot()?.control.check_loaded()?;
        self.writer.prepare_records([record])
    }
}

impl SplitContext for MemberAdmin<'_> {
    fn update_replicator(&self, update: &mut dyn FnMut(&mut Replicator)) {
        self.core.update(|core, _| {
            // A barrier must count every member whose addition precedes the plan.
            core.apply_member_changes(&self.store.borrow_snapshot().control);
            update(&mut core.replicator);
        });
    }

    fn has_log_corruption(&self) -> bool {
        self.faults.count_pending_corruption() > 0 || !self.store.borrow_snapshot().is_complete()
    }

    fn prepare_split_record(&self, record: &SplitRecord) -> Result<PreparedWrite, StoreError> {
        self.prepare_control_record(record.encode())
    }

    fn submit_split_record(&self, write: PreparedWrite) {
        self.writer.writes.submit_write(write, Box::new(drop));
    }
}

fn build_record(config: &ReplicaConfig, change: &MemberChange) -> MemberRecord {
    let restored_at_micros = config.restored_at.map(|time| time.0);
    MemberRecord { restored_at_micros, change: change.clone() }
}

fn build_undrained_removal(name: ReplicaName, accepts_loss: bool) -> MemberChange {
    if accepts_loss {
        MemberChange::RemoveWithForce(name)
    } else {
        MemberChange::RemoveUnreachable(name)
    }
}
