//! Logs the checkpoints that let old tombstones be dropped (journal/tombstone-horizon.md).
//!
//! Each member measures the time up to which its disk is clean. The member with the lowest name
//! logs the least result as a checkpoint, which also names the horizon. `compaction/tombstones.rs`
//! then drops the deletes below that horizon.

pub(crate) mod clean_file;
pub(crate) mod context;
mod erased_versions;
mod measurement;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{CheckpointRecord, CheckpointTable, Timestamp, VersionVector};
use recallstore_replication::{CleanState, Replicator, ReportRound, RoundStatus};
use recallstore_storage::{Marker, StorageError, StorageResult, Volume};

use self::context::CheckpointContext;
use self::measurement::{MeasurementPass, PassStatus};
use crate::ReplicaConfig;
use crate::store::Store;
use crate::store::snapshot::Snapshot;

const CHECKPOINTS_PER_RETENTION: u32 = 4;
/// A result that allows no checkpoint is measured again this often, since a purge can raise it.
const MEASUREMENTS_PER_RETENTION: u32 = 16;
/// The time of the latest checkpoint, and the running time at which this disk first held it.
const ARRIVAL_MARKER: Marker<2> = Marker { suffix: ".checkpoint" };

/// Invariant: it logs a checkpoint only if every current process has verified its time, and names a
/// horizon only if that has been a checkpoint's time for the tombstone retention.
pub(crate) struct Checkpointer {
    config: ReplicaConfig,
    volume: Volume,
    store: Arc<Store>,
    /// Used by the checkpoint worker alone, also during I/O.
    state: Mutex<CheckpointerState>,
    /// Whether the write of a record has no result yet.
    is_logging: Arc<AtomicBool>,
    /// The running time of the latest step.
    running_nanoseconds: AtomicU64,
}

/// How far the checkpoints are behind the version clock.
#[derive(Clone, Copy, Debug)]
pub struct HorizonStatus {
    /// Before the first checkpoint, it is the running time.
    pub clean_time_age: Duration,
    /// `None` before the first horizon.
    pub horizon_age: Option<Duration>,
}

struct CheckpointerState {
    /// The values of `ARRIVAL_MARKER`.
    arrival: (Timestamp, Duration),
    pass: Option<MeasurementPass>,
    /// The running time at which the last pass ended.
    measured_at: Option<Duration>,
    /// Finds the cut of the next record.
    cut_round: Option<ReportRound>,
}

impl Checkpointer {
    pub fn open(config: ReplicaConfig, volume: Volume, store: Arc<Store>) -> StorageResult<Self> {
        let [time, running_time] = ARRIVAL_MARKER.read_values(&volume)?;
        let arrival = (Timestamp(time), Duration::from_nanos(running_time));
        let state = CheckpointerState { arrival, pass: None, measured_at: None, cut_round: None };
        Ok(Self {
            config,
            volume,
            store,
            state: Mutex::new(state),
            is_logging: Arc::default(),
            running_nanoseconds: AtomicU64::default(),
        })
    }

    pub fn build_status(&self, state: CleanState, version_time: Timestamp) -> HorizonStatus {
        let get_age = |time| (time > Timestamp(0)).then(|| version_time.duration_since(time));
        let running_time = Duration::from_nanos(self.running_nanoseconds.load(Ordering::Relaxed));
        HorizonStatus {
            clean_time_age: get_age(state.get_time()).unwrap_or(running_time),
            horizon_age: get_age(state.horizon.committed),
        }
    }

    /// Call on the commit worker, when every write that it has stamped has passed `handle_commit`.
    pub fn save_clean_state(&self, context: &impl CheckpointContext) -> StorageResult<()> {
        let time = context.read_version_clock();
        let Some(state) =
            context.update_replicator(|replicator| replicator.record_commit_boundary(time))
        else {
            return Ok(());
        };
        match clean_file::write_clean_state(&self.volume, state) {
            Err(StorageError::DiskFull) => return Ok(()),
            result => result?,
        }
        context.update_replicator(|replicator| replicator.confirm_clean_state(state));
        Ok(())
    }

    /// Does one step at `running_time`, and returns whether to call again at once.
    pub fn run_step(
        &self,
        context: &impl CheckpointContext,
        running_time: Duration,
    ) -> StorageResult<bool> {
        self.running_nanoseconds.store(running_time.as_nanos() as u64, Ordering::Relaxed);
        let (state, snapshot) = (&mut *self.state.lock(), self.store.load_snapshot());
        let (table, retention) =
            (&snapshot.control.checkpoints, self.config.settings.tombstone_retention);
        let latest = table.iter_checkpoints().next();
        if latest.is_some() {
            context.update_replicator(|replicator| {
                replicator.record_logged_horizon(table.get_horizon())
            });
        }
        if !snapshot.control.is_loaded || !context.can_verify_disk() {
            return Ok(false);
        }
        let latest_time = table.get_latest_time();
        let age = self.measure_latest_age(state, latest_time, running_time)?;
        let cluster_uptime =
            latest.map_or(Duration::ZERO, |latest| latest.record.cluster_uptime) + age;
        let mut records = table.iter_checkpoints().map(|checkpoint| &checkpoint.record);
        let expired = records.find(|record| record.cluster_uptime + retention <= cluster_uptime);
        let (clean_time, measurements) = context.update_replicator(|replicator| {
            latest.inspect(|latest| replicator.adopt_checkpoint(latest));
            expired.inspect(|record| replicator.propose_horizon(record.time));
            let measurements = Vec::from_iter(replicator.iter_measurements(latest_time));
            (replicator.get_clean_state().get_time(), measurements)
        });
        // A backup has the clean time of its source, so a lowered one is raised again soon.
        let retry_interval = retention / MEASUREMENTS_PER_RETENTION;
        let interval = if clean_time < latest_time {
            retry_interval
        } else {
            retention / CHECKPOINTS_PER_RETENTION
        };
        let is_due = match measurements[0] {
            Some(_) => state.measured_at.is_none_or(|time| running_time >= time + retry_interval),
            None => age >= interval || measurements.iter().any(Option::is_some),
        };
        if state.pass.is_none() && is_due {
            state.pass = MeasurementPass::start(context, latest_time, &self.config.settings);
        }
        self.advance_record(context, state, table, cluster_uptime);
        self.advance_pass(context, state, &snapshot, running_time)
    }

    /// Returns for how long this disk has held the checkpoint at `latest_time`, in running time.
    fn measure_latest_age(
        &self,
        state: &mut CheckpointerState,
        latest_time: Timestamp,
        running_time: Duration,
    ) -> StorageResult<Duration> {
        // The running time restarts if its file is lost.
        if state.arrival.0 != latest_time || state.arrival.1 > running_time {
            ARRIVAL_MARKER
                .write_values(&self.volume, [latest_time.0, running_time.as_nanos() as u64])?;
            (state.arrival, state.pass) = ((latest_time, running_time), None);
        }
        Ok(running_time - state.arrival.1)
    }

    fn advance_pass(
        &self,
        context: &impl CheckpointContext,
        state: &mut CheckpointerState,
        snapshot: &Snapshot,
        running_time: Duration,
    ) -> StorageResult<bool> {
        let Some(pass) = &mut state.pass else { return Ok(false) };
        let status = pass.advance_pass(context, snapshot)?;
        if status == PassStatus::Ended {
            (state.pass, state.measured_at) = (None, Some(running_time));
        }
        Ok(status != PassStatus::Waiting)
    }

    /// Logs the next checkpoint once all members have measured it and hold its cut. The cut follows
    /// their scans, because a disk may hide an old version only by a delete that arrived late.
    fn advance_record(
        &self,
        context: &impl CheckpointContext,
        state: &mut CheckpointerState,
        table: &CheckpointTable,
        cluster_uptime: Duration,
    ) {
        let latest_time = table.get_latest_time();
        let result = context.update_replicator(|replicator| {
            let Some(time) = self.find_next_time(replicator, latest_time) else {
                state.cut_round = None;
                return None;
            };
            let round = match &mut state.cut_round {
                Some(round) => round,
                slot => slot.insert(replicator.start_replication_round()?),
            };
            let process_digest = round.process_digest();
            let cut = match replicator.poll_replication_round(round) {
                RoundStatus::Pending => return None,
                RoundStatus::Aborted => None,
                RoundStatus::Replicated(cut) => Some(VersionVector::clone(cut)),
            };
            state.cut_round = None;
            Some((time, process_digest, cut?, replicator.get_clean_state().horizon.committed))
        });
        let Some((time, process_digest, cut, max_horizon)) = result else { return };
        let mut times = table.iter_checkpoints().map(|checkpoint| checkpoint.record.time);
        let record = CheckpointRecord {
            number: table.get_anchor().checkpoint_number + 1,
            time,
            process_digest,
            cluster_uptime,
            horizon: times.find(|time| *time <= max_horizon).unwrap_or_default(),
            logged_at: context.read_version_clock(),
            cut_changes: table.list_cut_changes(&cut),
        };
        tracing::debug!("logging a checkpoint");
        self.is_logging.store(true, Ordering::SeqCst);
        let is_logging = self.is_logging.clone();
        context
            .submit_record(&record, Box::new(move |_| is_logging.store(false, Ordering::SeqCst)));
    }

    /// Returns the time of the next checkpoint, if there can be one and this member must log it.
    fn find_next_time(&self, replicator: &Replicator, latest_time: Timestamp) -> Option<Timestamp> {
        let is_first =
            replicator.iter_members().all(|member| member.name >= self.config.origin.replica);
        let time = replicator.iter_measurements(latest_time).min().flatten();
        time.filter(|time| {
            *time > latest_time && is_first && !self.is_logging.load(Ordering::SeqCst)
        })
    }
}
