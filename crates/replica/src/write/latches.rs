//! Orders the writes whose plans another write has outdated (journal/plan-latches.md).
//!
//! A first plan is optimistic and takes no latch. A second one runs on the plan worker while a latch
//! keeps its keys unchanged, so that no stream of other writes can starve it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use recallstore_model::{ErrorCode, StoreError};
use recallstore_storage::RowKey;

use super::keys::{PlanKeys, ReadSet, WriteSet};
use super::queue::LocalWrite;
use crate::time::stall_detector::STALL_THRESHOLD;

/// A latch holds back the entries of peers for at most this long. It is below the peers' timeout
/// for a second copy.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(1);
/// An expensive write is refused at this age, and any other at `STALL_THRESHOLD`.
const EXPENSIVE_WRITE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitingLatch,
    AwaitingWorker,
    Planning,
    AwaitingCommit,
}

struct OutdatedWrite {
    id: u64,
    stage: Stage,
    /// The plan worker has it during `Stage::Planning`.
    local: Option<LocalWrite>,
    keys: PlanKeys,
    byte_count: usize,
    is_expensive: bool,
    expires_at: Duration,
    holds_peers_until: Duration,
}

/// Invariant: no two writes that conflict hold latches at once, and each gets its latch before any
/// younger one that conflicts with it.
#[derive(Default)]
pub(super) struct PlanLatches {
    /// In the order of their submission.
    writes: VecDeque<OutdatedWrite>,
    next_id: u64,
}

impl PlanLatches {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn iter_byte_counts(&self) -> impl Iterator<Item = usize> + Clone {
        self.writes.iter().map(|write| write.byte_count)
    }

    /// Makes `local` wait for a latch.
    pub fn insert_write(&mut self, local: LocalWrite) {
        let is_expensive = local.write.is_expensive();
        let timeout = if is_expensive { EXPENSIVE_WRITE_TIMEOUT } else { STALL_THRESHOLD };
        let submitted_at = local.submitted_at;
        let index = self.writes.iter().rposition(|write| {
            write.local.as_ref().is_none_or(|other| other.submitted_at <= submitted_at)
        });
        self.next_id += 1;
        let write = OutdatedWrite {
            id: self.next_id,
            stage: Stage::AwaitingLatch,
            keys: local.write.keys.clone(),
            byte_count: local.write.byte_count(),
            local: Some(local),
            is_expensive,
            expires_at: submitted_at + timeout,
            holds_peers_until: Duration::ZERO,
        };
        self.writes.insert(index.map_or(0, |index| index + 1), write);
    }

    /// Latches the keys of each waiting write that conflicts with no holder and no older write, and
    /// returns the number of new latches. Call it between commits, so that the new plans see all.
    ///
    /// The latches hold back the entries of peers only if `may_hold_peers`.
    pub fn grant_latches(&mut self, may_hold_peers: bool, now: Duration) -> usize {
        let (mut reads, mut writes) = (ReadSet::default(), WriteSet::default());
        let (mut has_expensive_holder, mut granted_count) = (false, 0);
        for holder in self.writes.iter().filter(|write| write.stage != Stage::AwaitingLatch) {
            reads.add_plan(&holder.keys);
            writes.add_plan(&holder.keys);
            has_expensive_holder |= holder.is_expensive;
        }
        for write in self.writes.iter_mut().filter(|write| write.stage == Stage::AwaitingLatch) {
            let has_conflict =
                reads.is_outdated_by(&write.keys) || writes.outdates_plan(&write.keys);
            // One of the worker's threads always remains for cheap plans.
            if !(has_conflict || write.is_expensive && has_expensive_holder) {
                write.stage = Stage::AwaitingWorker;
                write.holds_peers_until =
                    if may_hold_peers { now + MAX_HOLD_DURATION } else { now };
                has_expensive_holder |= write.is_expensive;
                granted_count += 1;
            }
            reads.add_plan(&write.keys);
            writes.add_plan(&write.keys);
        }
        granted_count
    }

    pub fn has_waiting_writes(&self) -> bool {
        self.writes.iter().any(|write| write.stage == Stage::AwaitingLatch)
    }

    /// Returns the oldest latched write that needs a plan, and the id for `finish_plan`.
    pub fn start_plan(&mut self) -> Option<(u64, LocalWrite)> {
        let write = self.writes.iter_mut().find(|write| write.stage == Stage::AwaitingWorker)?;
        write.stage = Stage::Planning;
        Some((write.id, write.local.take()?))
    }

    /// `local` is `None` if the new plan has failed, which releases the latch.
    pub fn finish_plan(&mut self, id: u64, local: Option<LocalWrite>) {
        let index = self.writes.iter().position(|write| write.id == id);
        let index = index.expect("a write stays while it is planned");
        if local.is_none() {
            self.writes.remove(index);
            return;
        }
        (self.writes[index].stage, self.writes[index].local) = (Stage::AwaitingCommit, local);
    }

    pub fn has_planned_writes(&self) -> bool {
        self.writes.iter().any(|write| write.stage == Stage::AwaitingCommit)
    }

    /// Releases the latches of the finished plans. They must come first in the next group.
    pub fn take_planned_writes(&mut self) -> Vec<LocalWrite> {
        let mut planned = Vec::new();
        self.writes.retain_mut(|write| {
            let is_planned = write.stage == Stage::AwaitingCommit;
            planned.extend(write.local.take_if(|_| is_planned));
            !is_planned
        });
        planned
    }

    /// Makes each of `group` wait for a latch if it would change a latched key.
    pub fn hold_local_writes(&mut self, group: &mut Vec<LocalWrite>) {
        let mut latched = ReadSet::default();
        for holder in self.writes.iter().filter(|write| write.stage != Stage::AwaitingLatch) {
            latched.add_plan(&holder.keys);
        }
        for local in group.extract_if(.., |local| latched.is_outdated_by(&local.write.keys)) {
            tracing::debug!("a write waits behind a latch");
            self.insert_write(local);
        }
    }

    /// Returns the keys that no entry of a peer may change at the time `now`.
    pub fn collect_held_keys(&self, now: Duration) -> BTreeSet<RowKey> {
        let holders = self.writes.iter().filter(|write| now < write.holds_peers_until);
        holders.flat_map(|holder| holder.keys.iter_dependencies()).collect()
    }

    /// Refuses the writes whose clients may have given up, except those that the worker has.
    pub fn refuse_expired_writes(&mut self, now: Duration) {
        self.writes.retain_mut(|write| {
            let Some(local) = write.local.take_if(|_| now >= write.expires_at) else { return true };
            let message = "other writes changed the memories of this write while it was planned; \
                           retry it, or send smaller batches";
            (local.callback)(Err(StoreError::new(ErrorCode::Overloaded, message)));
            false
        });
    }
}
