//! The facade of a replica. It owns the components and connects them, and has no logic of its own.

mod contexts;
mod open;
mod workers;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{Incarnation, Sequence, ShardId, SplitPhase, StoreError, Token};
use recallstore_replication::Link;
use recallstore_storage::{ExecutionMode, Volume};

use crate::compaction::Compactor;
use crate::conflicts::ConflictTracker;
use crate::control::split::Splitter;
use crate::control::system_writer::SystemWriter;
use crate::expiry::ExpirySweeper;
use crate::faults::FaultReporter;
use crate::horizon::Checkpointer;
use crate::lsm::LsmScheduler;
use crate::readiness::ReadinessGate;
use crate::repair::Repairer;
use crate::shared_core::SharedCore;
use crate::span_intake::SpanIntake;
use crate::status_reporter::StatusReporter;
use crate::store::Store;
use crate::store::disk_space::DiskSpace;
use crate::time::TimeRecorder;
use crate::write::bulk_catch_up::BulkCatchUp;
use crate::write::{CommitLog, WritePath};
use crate::{
    Auditor, Clocks, ConflictCursor, ConflictPage, ExpiryStatus, Host, KeyRegistry, LogPinner,
    LossAdmin, MemberAdmin, MemoryAccounting, PeerPath, PreparedWrite, ReadPath, ReadResponse,
    ReplicaConfig, RequestResult, SessionLossDetector, ShardState, Status, WriteCallback,
    WriteRequest,
};

/// One replica of the store.
///
/// The host calls `handle_tick` once at the start and then as `Host::schedule_tick` asks,
/// `run_worker` as [`Worker`] describes, and the link and request methods from any thread.
///
/// Locks are taken in this order: the log writer, the lock of a background job, `core`, the store's
/// publish lock. The last two are never held during disk I/O, so a slow disk delays no heartbeat.
pub struct Replica {
    config: ReplicaConfig,
    host: Arc<dyn Host>,
    volume: Volume,
    store: Arc<Store>,
    core: Arc<SharedCore>,
    clocks: Arc<Clocks>,
    readiness: Arc<ReadinessGate>,
    faults: Arc<FaultReporter>,
    intake: Arc<SpanIntake>,
    bulk_catch_up: Arc<BulkCatchUp>,
    compactor: Arc<Compactor>,
    splitter: Arc<Splitter>,
    log: CommitLog,
    conflicts: ConflictTracker,
    /// Used by the checkpoint worker alone, also during I/O.
    time_recorder: Mutex<TimeRecorder>,
    lsm: Arc<LsmScheduler>,
    checkpointer: Checkpointer,
    sweeper: ExpirySweeper,
    repairer: Repairer,
    memory: MemoryAccounting,
    disk_space: DiskSpace,
    /// Makes the ids of adds without an idempotency key unique within this origin.
    anonymous_request_count: AtomicU64,
}

impl Replica {
    pub fn config(&self) -> &ReplicaConfig {
        &self.config
    }

    /// Discards the index files and rebuilds them in the background. Searches stay exact.
    pub fn start_rebuild(&self) {
        self.lsm.start_rebuild();
    }

    /// Purges the content of all versions that are dead or expired now, whatever their age. The status
    /// shows a compaction from this call until that is done. A restart discards the request.
    pub fn start_compaction(&self) {
        self.sweeper.request_sweep();
        self.compactor.request_purge();
    }

    /// Returns the memory of the current compaction pass's plan.
    pub fn count_compaction_bytes(&self) -> u64 {
        self.compactor.count_plan_bytes()
    }

    /// Lists the conflicts of `assistant`, or of all assistants. It blocks.
    pub fn list_conflicts(
        &self,
        assistant: Option<&str>,
        cursor: Option<ConflictCursor>,
        limit: usize,
        token: &Token,
    ) -> RequestResult<ReadResponse<ConflictPage>> {
        self.conflicts.list_conflicts(self.read_path(), assistant, cursor, limit, token)
    }

    /// Returns how many writes this process has seen lose to a concurrent one.
    pub fn get_conflict_count(&self) -> u64 {
        self.conflicts.get_count()
    }

    pub fn get_status(&self) -> Status {
        let Self {
            config, store, core, clocks, readiness, faults, compactor, checkpointer, ..
        } = self;
        let settings = &config.settings;
        StatusReporter { settings, store, core, clocks, readiness, faults, compactor, checkpointer }
            .get_status()
    }

    pub fn get_expiry_status(&self) -> ExpiryStatus {
        self.sweeper.get_status()
    }

    /// Says whether a load balancer should send requests to this replica.
    pub fn probe_readiness(&self) -> Result<(), StoreError> {
        self.readiness.probe_readiness()
    }

    pub fn check_ready(&self) -> Result<(), StoreError> {
        self.readiness.check_ready()
    }

    /// Whether this replica is removed, or has stopped serving for its removal.
    pub fn is_leaving(&self) -> bool {
        self.store.borrow_snapshot().cluster.readiness.is_leaving()
    }

    pub fn load_shard_state(&self) -> Arc<ShardState> {
        self.store.borrow_snapshot().shard_state.clone()
    }

    /// It takes no lock, and writes no shared memory.
    pub fn get_served_shard_id(&self) -> ShardId {
        self.store.borrow_snapshot().shard.id
    }

    /// Returns `None` if this replica knows of no split of `parent_id`.
    pub fn get_split_phase(&self, parent_id: ShardId) -> Option<SplitPhase> {
        self.load_shard_state().find_phase(parent_id, self.compactor.get_cleaned_depth())
    }

    pub fn list_links(&self) -> Vec<Link> {
        self.core.update(|core, _| core.replicator.list_links())
    }

    /// Returns the first of `entries` that the watermark does not cover.
    pub fn find_missing_entry(
        &self,
        entries: &[(Incarnation, Sequence)],
    ) -> Option<(Incarnation, Sequence)> {
        let watermark = &self.store.borrow_snapshot().watermark;
        entries.iter().copied().find(|(origin, sequence)| !watermark.contains(*origin, *sequence))
    }

    /// Fails shortly after a pause of the process, during which a write may have been waiting.
    pub fn check_not_stalled(&self) -> Result<(), StoreError> {
        self.core.stalls.check_not_stalled(self.host.get_monotonic_time())
    }

    pub fn get_free_disk_bytes(&self) -> std::io::Result<u64> {
        self.volume.disk.get_free_bytes()
    }

    pub fn read_path(&self) -> ReadPath<'_> {
        ReadPath::new(&self.store, self, self.config.dimension)
    }

    pub fn peer_path(&self) -> PeerPath<'_> {
        let Self { config, host, store, core, intake, repairer, .. } = self;
        PeerPath { config, host: &**host, store, core, intake, repair: &repairer.responder }
    }

    pub fn clocks(&self) -> &Clocks {
        &self.clocks
    }

    pub fn memory(&self) -> &MemoryAccounting {
        &self.memory
    }

    pub fn keys(&self) -> KeyRegistry<'_> {
        let Self { store, core, readiness, .. } = self;
        KeyRegistry {
            store,
            core,
            readiness,
            reads: self.read_path(),
            writer: self.system_writer(),
        }
    }

    pub fn members(&self) -> MemberAdmin<'_> {
        let Self { config, volume, store, core, readiness, faults, splitter, .. } = self;
        let writer = self.system_writer();
        MemberAdmin { config, volume, store, core, readiness, faults, splitter, writer }
    }

    pub fn losses(&self) -> LossAdmin<'_> {
        LossAdmin { readiness: &self.readiness, faults: &self.faults, writer: self.system_writer() }
    }

    pub fn session_losses(&self) -> SessionLossDetector<'_> {
        SessionLossDetector { store: &self.store, core: &self.core, clocks: &self.clocks }
    }

    pub fn auditor(&self) -> Auditor<'_> {
        let Self { config, readiness, faults, compactor, .. } = self;
        Auditor { hash_seed: config.hash_seed(), readiness, faults, compactor }
    }

    pub fn log_pinner(&self) -> LogPinner<'_> {
        let Self { volume, store, core, readiness, faults, compactor, repairer, .. } = self;
        LogPinner { volume, store, core, readiness, faults, compactor, catalog: &repairer.catalog }
    }

    fn system_writer(&self) -> SystemWriter<'_> {
        SystemWriter { writes: self.write_path() }
    }

    fn write_path(&self) -> WritePath<'_> {
        WritePath {
            config: &self.config,
            host: &*self.host,
            store: &self.store,
            core: &self.core,
            log: &self.log,
            disk_space: &self.disk_space,
            bulk_catch_up: &self.bulk_catch_up,
            reads: self.read_path(),
            environment: self,
            anonymous_request_count: &self.anonymous_request_count,
        }
    }

    /// Validates `request` and reads what it depends on. It writes nothing.
    pub fn prepare_write(
        &self,
        request: &Arc<WriteRequest>,
        mode: ExecutionMode,
    ) -> RequestResult<PreparedWrite> {
        self.write_path().prepare_write(request, mode)
    }

    /// Queues `write` for the next commit. It never blocks.
    pub fn submit_write(&self, write: PreparedWrite, callback: WriteCallback) {
        self.write_path().submit_write(write, callback);
    }

    /// Returns whether this replica has stored a write to `assistant` with `idempotency_key`.
    pub fn holds_attempt(
        &self,
        assistant: &str,
        idempotency_key: &[u8],
        mode: ExecutionMode,
    ) -> RequestResult<bool> {
        self.write_path().holds_attempt(assistant, idempotency_key, mode)
    }

    /// Returns how long the host should let writes accumulate before each run of the commit worker.
    pub fn get_commit_delay(&self) -> Duration {
        self.core.update(|core, now| core.committer.compute_commit_delay(now))
    }
}
