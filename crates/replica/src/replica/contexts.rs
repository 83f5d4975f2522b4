//! Connects the interfaces that reads, writes, compaction and checkpoints need to their providers.

use std::sync::Arc;

use recallstore_model::{
    CheckpointRecord, DateTime, Dependencies, Entries, ErrorCode, Incarnation, LogPosition,
    ReplicaName, Sequence, StoreError, Timestamp, VersionVector,
};
use recallstore_replication::Replicator;
use recallstore_storage::{ExecutionMode, LogWriter, RowKey, StorageError, StorageResult};

use crate::compaction::context::CompactionContext;
use crate::compaction::dead_versions::GarbagePolicy;
use crate::compaction::merging::{MergePass, MergeWrite};
use crate::error::Failure;
use crate::horizon::context::CheckpointContext;
use crate::read::environment::ReadEnvironment;
use crate::store::snapshot::Snapshot;
use crate::time::DateOffset;
use crate::write::environment::WriteEnvironment;
use crate::{MemoryPressure, Replica, RequestError, Worker, WriteAction, WriteCallback};

impl ReadEnvironment for Replica {
    fn load_ready_snapshot(&self) -> Result<Arc<Snapshot>, StoreError> {
        self.readiness.load_ready_snapshot()
    }

    fn read_version_clock(&self) -> Timestamp {
        self.clocks.read_version_clock()
    }

    fn read_date(&self) -> DateTime {
        self.clocks.get_date()
    }

    fn advance_version_clock(&self, timestamp: Timestamp) {
        self.clocks.advance_version_clock(timestamp);
    }

    fn list_holders(&self, origin: Incarnation, sequence: Sequence) -> Vec<ReplicaName> {
        let peers = self.core.update(|core, _| core.replicator.list_holders(origin, sequence));
        let mut names = Vec::from_iter(peers.into_iter().map(|(name, _)| name));
        names.push(self.config.origin.replica);
        names.sort_unstable();
        names
    }

    fn get_log_generation(&self) -> u64 {
        self.compactor.get_log_generation()
    }

    fn is_generation_erased(&self, generation: u64) -> bool {
        self.compactor.is_generation_erased(generation)
    }

    fn report_storage_error(&self, error: &StorageError) {
        self.faults.report_storage_error(error);
    }

    fn convert_failure(&self, failure: Failure) -> RequestError {
        self.faults.convert_failure(failure)
    }
}

impl WriteEnvironment for Replica {
    fn get_memory_pressure(&self) -> MemoryPressure {
        self.memory.get_memory_pressure()
    }

    fn has_failed_flush(&self) -> bool {
        self.lsm.has_failed_flush()
    }

    fn get_garbage_backlog(&self) -> f64 {
        self.compactor.meter.get_limiting_backlog()
    }

    fn measure_garbage_backlog(&self, free_bytes: u64) {
        self.compactor.measure_backlog(self, free_bytes);
    }

    fn measure_date_offset(&self) -> DateOffset {
        self.clocks.measure_date_offset()
    }

    fn check_clock_for_erase(&self, action: &WriteAction) -> Result<(), StoreError> {
        self.clocks.check_clock_for_erase(action)
    }

    fn check_repaired_updates(&self, frame: &Entries, keys: &[RowKey]) -> Result<(), StoreError> {
        self.repairer.fences.check_updates(frame, keys)
    }

    fn run_log_maintenance(&self, writer: &mut LogWriter) {
        self.repairer.state_files.repair_synced_files(writer);
        self.compactor.seal_log_on_request(writer);
        self.repairer.fences.activate_fences();
    }

    fn report_header_only_entry(&self) {
        self.repairer.header_only_winners.request_scan();
    }
}

impl CompactionContext for Replica {
    fn read_version_clock(&self) -> Timestamp {
        self.clocks.read_version_clock()
    }

    fn has_caught_up(&self) -> bool {
        self.readiness.has_caught_up()
    }

    fn is_disk_full(&self) -> bool {
        self.disk_space.is_full()
    }

    fn list_connected_peers(&self) -> Vec<ReplicaName> {
        let peers = self.core.update(|core, _| core.replicator.list_peer_statuses());
        peers.iter().filter(|peer| peer.state.is_some()).map(|peer| peer.name).collect()
    }

    fn compute_held_by_contacts(&self) -> Option<VersionVector> {
        self.core.update(|core, _| core.replicator.compute_held_by_contacts())
    }

    fn list_queued_entries(&self) -> Dependencies {
        self.core.update(|core, _| core.replicator.list_queued_entries())
    }

    fn has_salvage_files(&self) -> bool {
        self.faults.has_salvage_files()
    }

    fn has_quarantined_files(&self) -> bool {
        !self.repairer.quarantine.is_empty()
    }

    fn has_checked_all_losses(&self) -> bool {
        self.repairer.has_checked_all_losses(&self.store.load_snapshot())
    }

    fn poll_requested_sweep(&self) -> bool {
        self.sweeper.poll_requested_sweep()
    }

    fn request_salvage_purge(&self, policy: GarbagePolicy) {
        self.repairer.salvage_purge.request_purge(policy);
    }

    fn submit_merge(&self, pass: &mut MergePass, merge: MergeWrite) {
        match self.write_path().prepare_valid_write(&merge.request, ExecutionMode::Blocking) {
            Ok(write) if write.byte_count() == 0 => merge.finish_write(),
            Ok(write) => {
                pass.end_delay();
                let host = self.host.clone();
                let callback = move |result: Result<_, _>| {
                    if result.is_ok() {
                        merge.finish_write();
                        host.wake_worker(Worker::Compact);
                    }
                };
                self.submit_write(write, Box::new(callback));
            }
            // A compacted sibling waits for its successor, which must not delay all other content.
            Err(RequestError::Failed(error))
                if error.code == ErrorCode::CatchingUp
                    && !pass.is_requested
                    && self.readiness.check_ready().is_ok() =>
            {
                merge.finish_write();
            }
            // A split has moved the assistant to another shard since the scan.
            Err(RequestError::Failed(error)) if error.code == ErrorCode::WrongShard => {
                merge.finish_write();
            }
            Err(error) => tracing::debug!(%error, "a merging update was refused"),
        }
    }

    fn discard_recent_frames(&self) {
        self.core.update(|core, _| core.replicator.discard_recent_frames());
    }

    fn report_storage_error(&self, error: &StorageError) {
        self.faults.report_storage_error(error);
    }

    fn check_step_result(&self, result: StorageResult<bool>) -> bool {
        self.faults.tolerate_failure(Worker::Compact, result)
    }
}

impl CheckpointContext for Replica {
    fn update_replicator<T>(&self, update: impl FnOnce(&mut Replicator) -> T) -> T {
        self.core.update(|core, _| update(&mut core.replicator))
    }

    fn read_version_clock(&self) -> Timestamp {
        self.clocks.read_version_clock()
    }

    fn can_verify_disk(&self) -> bool {
        self.readiness.borrow_ready_snapshot().is_ok_and(|snapshot| {
            snapshot.check_readable().is_ok() && self.repairer.has_checked_all_losses(&snapshot)
        }) && self.repairer.quarantine.is_empty()
    }

    fn request_flush(&self, end: LogPosition) {
        self.compactor.request_seal(end);
    }

    fn submit_record(&self, record: &CheckpointRecord, callback: WriteCallback) {
        match self.system_writer().prepare_records(record.encode()) {
            Ok(write) => self.submit_write(write, callback),
            Err(error) => callback(Err(error)),
        }
    }
}
