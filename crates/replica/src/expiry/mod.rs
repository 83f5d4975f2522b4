//! Deletes the memories that have expired (journal/expiry.md).
//!
//! Reads hide an expired memory by its date alone. Every member *sweeps* the rows that have become
//! due, and waits at the first memory that is still live. The ready member with the lowest name
//! deletes such memories, once a `DeletePermit` shows that no extension of them can still arrive.

mod permit;
mod sweep;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use recallstore_model::DateTime;
use recallstore_replication::{ReplicaState, Replicator};
use recallstore_storage::{ExecutionMode, ExpiryBound, StorageResult};

use self::permit::{DeletePermit, PermitRequest};
use self::sweep::{Sweep, SweepStep};
use crate::components::Components;
use crate::shared_core::SharedCore;
use crate::store::Store;
use crate::write::WritePath;
use crate::{
    Clocks, ExpiredMemory, Host, ReplicaConfig, RequestError, Worker, WriteAction, WriteOptions,
    WriteRequest, WriteResponse,
};

/// The least time between the starts of two sweeps, unless a purge requests one.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A purge stops waiting for its sweep after this long without progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// The most memories that one write deletes.
const MAX_WRITE_MEMORY_COUNT: usize = 1000;

/// Invariant: no memory is live with an expiry that is within `SweeperState::swept`.
pub(crate) struct ExpirySweeper {
    config: ReplicaConfig,
    host: Arc<dyn Host>,
    store: Arc<Store>,
    core: Arc<SharedCore>,
    clocks: Arc<Clocks>,
    /// Used by the checkpoint worker alone, also during I/O.
    state: Mutex<SweeperState>,
    report: Mutex<SweepReport>,
    writes: Arc<WriteCounts>,
}

#[derive(Default)]
struct SweeperState {
    /// The bound of the last finished sweep.
    swept: ExpiryBound,
    sweep: Option<Sweep>,
    next_sweep_at: Duration,
    permit_request: PermitRequest,
}

/// The state that other threads read or change without waiting for the worker's I/O.
#[derive(Default)]
struct SweepReport {
    /// Counts the calls of `request_sweep`.
    request_count: u64,
    /// The value of `request_count` at the start of the last finished sweep.
    served_request_count: u64,
    /// Whether the purge of the last request has stopped waiting for its sweep.
    is_request_abandoned: bool,
    /// The monotonic time of the last request or progress.
    progress_at: Duration,
    /// The expiry of the live memory at which the sweep waits.
    oldest_expiry: Option<DateTime>,
}

#[derive(Default)]
struct WriteCounts {
    /// The writes that have no result yet.
    running_count: AtomicUsize,
    deleted_count: AtomicU64,
}

#[derive(Clone, Copy, Debug)]
pub struct ExpiryStatus {
    /// The time since the oldest memory expired that this replica has found and that is not deleted.
    pub lag: Duration,
    /// The expired memories that this process has deleted.
    pub deleted_count: u64,
    /// Whether the last requested purge has left memories that had expired.
    pub is_purge_incomplete: bool,
}

impl ExpirySweeper {
    pub fn new(components: &Components) -> Self {
        let Components { config, host, store, core, clocks, .. } = *components;
        Self {
            config: config.clone(),
            host: host.clone(),
            store: store.clone(),
            core: core.clone(),
            clocks: clocks.clone(),
            state: Mutex::default(),
            report: Mutex::default(),
            writes: Arc::default(),
        }
    }

    /// Asks for a sweep that covers every memory which has expired by now.
    pub fn request_sweep(&self) {
        let report = &mut *self.report.lock();
        report.request_count += 1;
        report.is_request_abandoned = false;
        report.progress_at = self.host.get_monotonic_time();
    }

    /// Returns whether the requested sweep has finished, or is abandoned because a member is
    /// unreachable or has a slow clock. The erasure of dead content must not depend on those.
    pub fn poll_requested_sweep(&self) -> bool {
        let has_rows = self.store.borrow_snapshot().rows().has_expiry_rows();
        let report = &mut *self.report.lock();
        let is_finished = !has_rows || report.served_request_count == report.request_count;
        if !is_finished && self.host.get_monotonic_time() >= report.progress_at + PROGRESS_TIMEOUT {
            tracing::debug!("a purge omits the expired memories that are not deleted");
            report.is_request_abandoned = true;
        }
        is_finished || report.is_request_abandoned
    }

    pub fn get_status(&self) -> ExpiryStatus {
        let date = self.clocks.get_date();
        let report = &*self.report.lock();
        let oldest_expiry = report.oldest_expiry.unwrap_or(date);
        ExpiryStatus {
            is_purge_incomplete: report.is_request_abandoned,
            lag: Duration::from_micros(date.0.saturating_sub(oldest_expiry.0).max(0) as u64),
            deleted_count: self.writes.deleted_count.load(Ordering::Relaxed),
        }
    }

    /// Does one step, and returns whether to call again at once. The replica must have caught up.
    pub fn run_step(&self, write_path: &WritePath<'_>) -> StorageResult<bool> {
        if self.writes.running_count.load(Ordering::SeqCst) > 0 {
            return Ok(false);
        }
        let (state, now) = (&mut *self.state.lock(), self.host.get_monotonic_time());
        // The date and the snapshot follow every request that is counted here.
        let (request_count, is_requested) = {
            let report = &*self.report.lock();
            (report.request_count, report.request_count > report.served_request_count)
        };
        let (date, snapshot) = (self.clocks.get_date(), self.store.load_snapshot());
        // After the clock was set back, the sweep would wait for memories that have not expired.
        state.sweep.take_if(|sweep| sweep.bound.date > date);
        if state.sweep.is_none() && (now >= state.next_sweep_at || is_requested) {
            let bound = ExpiryBound { date, end: snapshot.log.end() };
            state.sweep = Some(Sweep::new(bound, request_count, self.clocks.read_version_clock()));
            state.next_sweep_at = now + SWEEP_INTERVAL;
        }
        let Some(sweep) = &mut state.sweep else { return Ok(false) };
        let permit = state.permit_request.poll_permit(
            &self.core,
            &self.clocks,
            &snapshot,
            &self.config.settings,
        );
        let SweepStep { deletable, oldest_expiry, has_advanced, is_finished } =
            sweep.advance_sweep(&snapshot, state.swept, permit)?;
        {
            let report = &mut *self.report.lock();
            report.oldest_expiry = oldest_expiry;
            report.progress_at = if has_advanced { now } else { report.progress_at };
            if is_finished {
                report.served_request_count = sweep.request_count;
            }
        }
        if let Some(permit) = permit.filter(|_| !deletable.is_empty()) {
            self.submit_deletes(write_path, deletable, permit);
        } else if let Some(expires_at) = oldest_expiry {
            let earliest_date = self.core.update(|core, _| {
                let replicator = &mut core.replicator;
                if self.is_first_ready_member(replicator) {
                    state.permit_request.start_request(
                        replicator,
                        self.clocks.read_version_clock(),
                        expires_at,
                    );
                }
                DateTime::from(replicator.find_earliest_wall_time())
            });
            // A wrong clock can prolong this wait without bound, so it must not delay the memories
            // that were written since, and that have expired by every clock.
            if earliest_date < expires_at && now >= state.next_sweep_at {
                state.next_sweep_at = now + SWEEP_INTERVAL;
                if sweep.has_later_row(&snapshot, earliest_date)? {
                    let swept = ExpiryBound { date: DateTime(expires_at.0 - 1), ..sweep.bound };
                    (state.swept, state.sweep) = (swept, None);
                }
            }
        } else if is_finished {
            (state.swept, state.sweep) = (sweep.bound, None);
        } else {
            return Ok(true);
        }
        Ok(false)
    }

    fn is_first_ready_member(&self, replicator: &Replicator) -> bool {
        let peers = replicator.list_peer_statuses();
        let mut ready = peers.iter().filter(|peer| peer.state == Some(ReplicaState::Ready));
        ready.all(|peer| peer.name > self.config.origin.replica)
    }

    /// The next step finds a memory again if its write fails.
    fn submit_deletes(
        &self,
        write_path: &WritePath<'_>,
        memories: Vec<(String, ExpiredMemory)>,
        permit: &DeletePermit,
    ) {
        for (assistant, memories) in group_by_assistant(memories) {
            let action = WriteAction::Expire { memories, timestamp: permit.timestamp };
            let request = WriteRequest { assistant, action, options: WriteOptions::default() };
            let (writes, host) = (self.writes.clone(), self.host.clone());
            writes.running_count.fetch_add(1, Ordering::SeqCst);
            let callback = move |result: Result<WriteResponse, _>| {
                let count = result.map_or(0, |response| response.receipts.len());
                writes.deleted_count.fetch_add(count as u64, Ordering::Relaxed);
                if writes.running_count.fetch_sub(1, Ordering::SeqCst) == 1 && count > 0 {
                    host.wake_worker(Worker::Checkpoint);
                }
            };
            match write_path.prepare_valid_write(&Arc::new(request), ExecutionMode::Blocking) {
                Ok(write) => write_path.submit_write(write, Box::new(callback)),
                Err(RequestError::Failed(error)) => callback(Err(error)),
                Err(RequestError::Retry(_)) => unreachable!("the mode is Blocking"),
            }
        }
    }
}

/// Returns the memories of each write.
fn group_by_assistant(
    mut memories: Vec<(String, ExpiredMemory)>,
) -> Vec<(String, Vec<ExpiredMemory>)> {
    memories.sort_unstable_by(|left, right| (&left.0, &left.1.id).cmp(&(&right.0, &right.1.id)));
    let mut groups = Vec::<(String, Vec<ExpiredMemory>)>::new();
    // A memory has several rows after concurrent updates.
    for (assistant, memory) in memories.into_iter().dedup() {
        match groups.last_mut() {
            Some((name, group)) if *name == assistant && group.len() < MAX_WRITE_MEMORY_COUNT => {
                group.push(memory);
            }
            _ => groups.push((assistant, vec![memory])),
        }
    }
    groups
}
