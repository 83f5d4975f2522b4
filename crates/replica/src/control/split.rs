//! Proposes splits, and executes the steps that the protocol allows (journal/shard-split.md).
//!
//! The *plan* names the boundary and each member's child. Its proposal and its activation are log
//! entries. A replica has a *stored shard*, which its log belongs to, and a *served shard*.
//!
//! | Phase | A replica enters it when | Effect |
//! |---|---|---|
//! | `proposed` | It holds a proposal. Of several, the one with the lowest hash is in force. | It writes no other proposal, and refuses its own drain. |
//! | `activated` | It holds the activation, which any member writes after the first barrier. | It serves its child, and only that child's members hold its second copies. It still replicates everything. |
//! | `detached` | All members hold the *cut*, the union of their version vectors at the second barrier. | It stores its child's id, closes all links, and drops the sibling's members. |
//! | `complete` | The cleanup has finished. | The sibling's entries are compacted ranges, so sequences stay gapless. |
//!
//! Two replicas link only if their stored shards are equal. A detached replica tells each former
//! member its child in the handshake, so one that was down or has an empty disk follows without the
//! barrier. Until the cleanup ends, the sibling's histories are incomplete, so audits, conflict
//! reports, repairs and backups ignore them.
//!
//! | Invariant | Reason |
//! |---|---|
//! | I1. At most one plan of a shard is activated. | All members have reported the same lowest proposal, and none writes another afterwards. |
//! | I2. The cut has every write that a replica took for its sibling's range. | The commit thread checks the range, and reports the activation only between two commits. |
//! | I3. Every acknowledged write has two copies within its child. | All members have held the cut, and later second copies are in the child. |
//! | I4. A cleanup's compacted range never reaches the sibling. | The child's id is durable, and all links are closed, before the first one is written. |
//! | I5. A parent's token part names only writes of the cut. | A part has the id of the snapshot that computed it, and a parent merges a child's part only if it holds those writes. |

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use recallstore_model::{
    DateTime, ErrorCode, Shard, ShardId, SplitPlan, SplitRecord, SplitRequest, StoreError,
};
use recallstore_replication::{Replicator, SplitStep};
use recallstore_storage::{StorageError, StorageResult, Volume};

use super::default_boundary::find_default_boundary;
use super::shard_state::ShardState;
use super::stored_shard::{has_intact_record, store_shard};
use crate::store::Store;
use crate::{Host, PreparedWrite, ReplicaConfig, Worker};

/// The interval between two attempts to write an activation that has not been committed.
const ACTIVATION_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The plan in force after a request for a split.
pub struct SplitProposal {
    pub plan: SplitPlan,
    /// `None` if the plan is already activated. A repeated proposal has no effect.
    pub write: Option<PreparedWrite>,
}

/// What the splitter needs from the rest of the replica.
pub(crate) trait SplitContext {
    fn update_replicator(&self, update: &mut dyn FnMut(&mut Replicator));
    /// Whether a log entry may be corrupt or missing, and awaits its repair.
    fn has_log_corruption(&self) -> bool;
    /// Prepares the entry of `record`. It blocks.
    fn prepare_split_record(&self, record: &SplitRecord) -> Result<PreparedWrite, StoreError>;
    fn submit_split_record(&self, write: PreparedWrite);
}

/// Moves this replica through the phases of its shard's splits.
///
/// Invariant: the disk has a child's id before any snapshot or link does, so no compacted range of
/// a cleanup reaches the sibling.
pub(crate) struct Splitter {
    restored_at: Option<DateTime>,
    host: Arc<dyn Host>,
    volume: Volume,
    store: Arc<Store>,
    /// Set if a step is due although the snapshot has no new or unfinished plan.
    is_step_requested: AtomicBool,
    /// Set by the scrub, because only the commit worker writes the record.
    is_record_corrupt: AtomicBool,
    /// Used by the commit worker alone, also during I/O.
    progress: Mutex<SplitProgress>,
}

struct SplitProgress {
    /// The state that the protocol and the host know.
    applied: Arc<ShardState>,
    next_activation_at: Duration,
}

impl Splitter {
    /// Gives `replicator` the stored shard and the plans of the recovered snapshot in `store`.
    pub fn open(
        config: &ReplicaConfig,
        host: Arc<dyn Host>,
        volume: Volume,
        store: Arc<Store>,
        replicator: &mut Replicator,
    ) -> Self {
        let applied = store.borrow_snapshot().shard_state.clone();
        replicator.set_configured_shard_id(config.shard.id);
        replicator.set_stored_shard(applied.stored().clone());
        // The first step finds out whether the log has corruption.
        replicator.apply_split_plans(applied.plans(), true);
        Self {
            restored_at: config.restored_at,
            host,
            volume,
            store,
            is_step_requested: false.into(),
            is_record_corrupt: false.into(),
            progress: Mutex::new(SplitProgress { applied, next_activation_at: Duration::ZERO }),
        }
    }

    /// Returns the plan for the split of `parent_id` that is in force, or a new one. It blocks.
    pub fn prepare_proposal(
        &self,
        context: &dyn SplitContext,
        parent_id: ShardId,
        request: &SplitRequest,
    ) -> Result<SplitProposal, StoreError> {
        let state = self.store.borrow_snapshot().shard_state.clone();
        let record = match state.plans().find_record(parent_id) {
            Some(record) => check_repeat(record, request)?.clone(),
            None if parent_id == state.stored().id => SplitRecord {
                plan: self.build_plan(context, &state, request)?,
                is_activation: false,
            },
            None => return Err(build_unknown_shard_error(parent_id, &state)),
        };
        // The earlier request's entry may still lack its second copy.
        let write = (!record.is_activation).then(|| context.prepare_split_record(&record));
        Ok(SplitProposal { write: write.transpose()?, plan: record.plan })
    }

    /// Call when the protocol has a step that no entry has caused.
    pub fn request_step(&self) {
        self.is_step_requested.store(true, Ordering::Release);
        self.host.wake_worker(Worker::Commit);
    }

    /// Lets the commit worker replace a corrupt or missing part of the stored shard's record.
    pub fn scrub_record(&self) -> StorageResult<()> {
        if !has_intact_record(&self.volume, &self.store.load_snapshot().stored_shard)? {
            self.is_record_corrupt.store(true, Ordering::Relaxed);
            self.request_step();
        }
        Ok(())
    }

    /// Only the commit worker may call this, and only while every write that was checked against
    /// an older snapshot has passed `Replicator::handle_commit`. After an error the process must exit.
    pub fn run_step(&self, context: &dyn SplitContext) -> StorageResult<()> {
        let progress = &mut *self.progress.lock();
        let snapshot = self.store.borrow_snapshot();
        let is_due = self.is_step_requested.swap(false, Ordering::Acquire)
            || !Arc::ptr_eq(&progress.applied, &snapshot.shard_state)
            || progress.applied.find_plan(snapshot.stored_shard.id).is_some();
        if !is_due {
            return Ok(());
        }
        let state = snapshot.shard_state.clone();
        drop(snapshot);
        let (has_corruption, mut step) = (context.has_log_corruption(), None);
        context.update_replicator(&mut |replicator| {
            replicator.apply_split_plans(state.plans(), has_corruption);
            step = replicator.poll_split_step();
            self.is_step_requested.fetch_or(replicator.has_assigned_shard(), Ordering::Release);
        });
        let previous = std::mem::replace(&mut progress.applied, state);
        if previous.served() != progress.applied.served() {
            tracing::info!(shard = %progress.applied.served(), "activated a split");
            self.host.notify_shard_change();
        }
        let result = match step {
            Some(SplitStep::Activate(plan)) => {
                self.write_activation(context, plan, progress);
                Ok(())
            }
            Some(SplitStep::Detach(shard)) => self.detach_shard(context, shard, progress),
            None => Ok(()),
        };
        match result.and_then(|()| self.repair_record(progress.applied.stored())) {
            // The next periodic wake-up tries again.
            Err(StorageError::DiskFull) => {
                self.is_step_requested.store(true, Ordering::Release);
                Ok(())
            }
            result => result,
        }
    }

    fn build_plan(
        &self,
        context: &dyn SplitContext,
        state: &ShardState,
        request: &SplitRequest,
    ) -> Result<SplitPlan, StoreError> {
        let (parent, (mut members, mut unready_names)) = (state.stored(), Default::default());
        context.update_replicator(&mut |replicator| {
            members = Vec::from_iter(replicator.iter_members().cloned());
            unready_names = replicator.list_unready_members();
        });
        let find_boundary = || find_default_boundary(&self.store.load_snapshot(), parent);
        let plan = SplitPlan::new(parent, &members, request, find_boundary)?;
        if !unready_names.is_empty() {
            let (id, cause) = (parent.id, SplitRequest::NOT_READY_MESSAGE);
            let message = format!("cannot split shard {id}: its members {unready_names:?} {cause}");
            return Err(StoreError::new(ErrorCode::PreconditionFailed, message));
        }
        Ok(SplitPlan { restored_at_micros: self.restored_at.map(|time| time.0), ..plan })
    }

    fn write_activation(
        &self,
        context: &dyn SplitContext,
        plan: SplitPlan,
        progress: &mut SplitProgress,
    ) {
        let now = self.host.get_monotonic_time();
        if now < progress.next_activation_at {
            return;
        }
        progress.next_activation_at = now + ACTIVATION_RETRY_DELAY;
        match context.prepare_split_record(&SplitRecord { plan, is_activation: true }) {
            Ok(write) => context.submit_split_record(write),
            Err(error) => tracing::debug!(%error, "cannot prepare the activation of a split"),
        }
    }

    fn detach_shard(
        &self,
        context: &dyn SplitContext,
        shard: Shard,
        progress: &mut SplitProgress,
    ) -> StorageResult<()> {
        store_shard(&self.volume, &shard)?;
        tracing::info!(%shard, "detached from the other child of a split");
        context.update_replicator(&mut |replicator| replicator.set_stored_shard(shard.clone()));
        self.store.publish_snapshot(|next| next.stored_shard = Arc::new(shard));
        progress.applied = self.store.borrow_snapshot().shard_state.clone();
        // The protocol lacks the plans that another thread has published meanwhile.
        self.request_step();
        self.host.notify_shard_change();
        self.host.wake_worker(Worker::Compact);
        Ok(())
    }

    fn repair_record(&self, stored: &Shard) -> StorageResult<()> {
        if self.is_record_corrupt.load(Ordering::Relaxed) {
            store_shard(&self.volume, stored)?;
            self.is_record_corrupt.store(false, Ordering::Relaxed);
        }
        Ok(())
    }
}

/// Returns `record`, unless `request` asks for another boundary.
fn check_repeat<'a>(
    record: &'a SplitRecord,
    request: &SplitRequest,
) -> Result<&'a SplitRecord, StoreError> {
    let SplitPlan { parent, boundary, upper_members, .. } = &record.plan;
    let requested_members = request.upper_members.clone().map(BTreeSet::from_iter);
    let difference = if request.boundary.as_ref().is_some_and(|requested| requested != boundary) {
        format!("boundary {boundary:?}")
    } else if requested_members.is_some_and(|requested| requested != *upper_members) {
        format!("upper_members {}", upper_members.iter().join(","))
    } else {
        return Ok(record);
    };
    let message = format!("shard {} already has a split with {difference}", parent.id);
    Err(StoreError::new(ErrorCode::PreconditionFailed, message))
}

fn build_unknown_shard_error(parent_id: ShardId, state: &ShardState) -> StoreError {
    let stored_id = state.stored().id;
    if parent_id == state.served().id {
        let cause = SplitRequest::NOT_READY_MESSAGE;
        let message = format!(
            "cannot split shard {parent_id}: its members {cause} before the split of {stored_id} \
             has detached them"
        );
        return StoreError::new(ErrorCode::PreconditionFailed, message);
    }
    let message =
        format!("this replica belongs to shard {stored_id}, and has no plan for {parent_id}");
    StoreError::new(ErrorCode::NotFound, message)
}
