//! Recovers the stored state, and builds the components of a replica from it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{Timestamp, VersionVector};
use recallstore_replication::{ClockSynchronizer, Replicator};
use recallstore_storage::{Disk, LogMarker, LogWriter, StorageError, StorageResult, Volume};

use crate::compaction::Compactor;
use crate::components::Components;
use crate::conflicts::ConflictTracker;
use crate::control::membership::MembershipState;
use crate::control::split::Splitter;
use crate::expiry::ExpirySweeper;
use crate::faults::FaultReporter;
use crate::horizon::Checkpointer;
use crate::horizon::clean_file::restore_clean_state;
use crate::lsm::LsmScheduler;
use crate::readiness::ReadinessGate;
use crate::repair::corruption::CorruptionRegistry;
use crate::repair::{Repairer, StoredRepairState};
use crate::shared_core::{Core, SharedCore};
use crate::ship_queue::ShipQueue;
use crate::span_intake::SpanIntake;
use crate::store::Store;
use crate::store::disk_space::DiskSpace;
use crate::store::parent_search::ParentSearch;
use crate::store::recovery::recover_snapshot;
use crate::store::snapshot::Snapshot;
use crate::time::TimeRecorder;
use crate::write::bulk_catch_up::BulkCatchUp;
use crate::write::{CommitLog, Committer};
use crate::{Clocks, Counters, Host, MemoryAccounting, Replica, ReplicaConfig};

impl Replica {
    /// Recovers the stored state. The replica then catches up with its peers before it serves.
    pub fn open(
        config: ReplicaConfig,
        disk: Arc<dyn Disk>,
        host: Arc<dyn Host>,
    ) -> StorageResult<Self> {
        let volume =
            Volume { disk, cluster_id: config.cluster_id, restore_marker: config.restore_marker };
        if volume.has_log_marker(LogMarker::Diverged)? {
            return Err(StorageError::ReusedSequences);
        }
        let mut snapshot = recover_snapshot(&volume, &config)?;
        let ReplicaConfig { origin, members, settings, .. } = &config;
        let now = host.get_monotonic_time();
        let stored_repairs = StoredRepairState::read(&volume)?;
        let pending_repair_count = stored_repairs.count_pending_repairs(&snapshot.watermark);
        let (time_recorder, clock_reading) =
            TimeRecorder::open(&volume, &snapshot.watermark, settings, now)?;
        snapshot.aged = Arc::new(time_recorder.to_aged_state());
        let mut max_timestamp = Timestamp(0);
        (snapshot.rows())
            .visit_summaries(|summary| max_timestamp = max_timestamp.max(summary.max_timestamp()));
        let synchronizer = ClockSynchronizer::new(clock_reading, max_timestamp, now);
        let version_clock = synchronizer.clock().clone();
        let durable = snapshot.watermark.clone();
        let mut replicator = Replicator::new(
            settings.protocol.clone(),
            *origin,
            members,
            durable,
            synchronizer,
            now,
        );
        replicator.set_salvaging(pending_repair_count > 0);
        replicator.set_lacks_synced_entries((pending_repair_count == 0).then_some(false));
        replicator.finish_origins(&config.restored_watermark);
        let downtime =
            clock_reading.map(|reading| host.get_wall_time().duration_since(reading.wall_time));
        restore_clean_state(&volume, &mut replicator, &snapshot, downtime, settings)?;
        let log_markers = restore_log_markers(&volume, &mut replicator)?;
        let membership = MembershipState::open(&config, &volume, &mut replicator)?;
        let store = Arc::new(Store::new(snapshot.clone()));
        let splitter =
            Splitter::open(&config, host.clone(), volume.clone(), store.clone(), &mut replicator);
        let core = Core {
            replicator,
            membership,
            committer: Committer::new(settings.small_write_bytes),
            ship_queue: ShipQueue::default(),
            parent_search: ParentSearch::default(),
            counters: Counters::default(),
            next_maintenance_at: now,
            scheduled_tick_at: Duration::ZERO,
        };
        let writer = create_log_writer(&volume, &config, &snapshot);
        let bulk_catch_up = Arc::new(BulkCatchUp::new(settings, host.clone()));
        let corruption = Arc::new(Mutex::new(CorruptionRegistry::new(pending_repair_count)));
        let lsm = Arc::new(LsmScheduler::new(
            config.clone(),
            host.clone(),
            volume.clone(),
            store.clone(),
            bulk_catch_up.clone(),
            corruption.clone(),
        ));
        let compactor = Compactor::open(
            config.clone(),
            host.clone(),
            volume.clone(),
            store.clone(),
            bulk_catch_up.clone(),
            lsm.clone(),
        )?;
        let protocol = settings.protocol.clone();
        let core = Arc::new(SharedCore::new(
            core,
            protocol,
            host.clone(),
            store.clone(),
            version_clock.clone(),
            now,
        ));
        let clocks = Arc::new(Clocks::new(host.clone(), store.clone(), version_clock));
        let readiness =
            Arc::new(ReadinessGate::new(origin.replica, host.clone(), store.clone(), core.clone()));
        let faults =
            Arc::new(FaultReporter::new(corruption, host.clone(), core.clone(), lsm.clone()));
        let intake =
            Arc::new(SpanIntake::new(config.dimension, host.clone(), store.clone(), core.clone()));
        let compactor = Arc::new(compactor);
        let splitter = Arc::new(splitter);
        let components = Components {
            config: &config,
            host: &host,
            volume: &volume,
            store: &store,
            core: &core,
            clocks: &clocks,
            readiness: &readiness,
            faults: &faults,
            intake: &intake,
            bulk_catch_up: &bulk_catch_up,
            compactor: &compactor,
            splitter: &splitter,
        };
        let sweeper = ExpirySweeper::new(&components);
        let repairer = Repairer::new(&components, stored_repairs, now);
        let replica = Self {
            conflicts: ConflictTracker::open(&snapshot, &volume, settings),
            checkpointer: Checkpointer::open(config.clone(), volume.clone(), store.clone())?,
            time_recorder: Mutex::new(time_recorder),
            log: CommitLog::new(volume.clone(), writer, log_markers),
            anonymous_request_count: 0.into(),
            memory: MemoryAccounting::new(
                lsm.clone(),
                store.clone(),
                core.clone(),
                compactor.clone(),
            ),
            disk_space: DiskSpace::new(settings),
            config,
            host,
            volume,
            store,
            core,
            clocks,
            readiness,
            faults,
            intake,
            bulk_catch_up,
            lsm,
            compactor,
            sweeper,
            repairer,
            splitter,
        };
        replica.core.update_at_start(|core| {
            core.apply_member_changes(&replica.store.borrow_snapshot().control)
        });
        Ok(replica)
    }
}

/// Makes `replicator` continue an unfinished bootstrap or resync, or begin one for a copied log.
/// Returns whether the log has the marker of each.
fn restore_log_markers(volume: &Volume, replicator: &mut Replicator) -> StorageResult<[bool; 2]> {
    let is_copied = volume.is_log_copied()?;
    match volume.record_log_identity() {
        // The next start recognizes a copy again.
        Err(StorageError::DiskFull) => {}
        result => result?,
    }
    let has_log_marker = volume.has_log_marker(LogMarker::Bootstrapping)?;
    if has_log_marker || is_copied {
        replicator.resume_bootstrapping();
    }
    let has_resyncing_marker = volume.has_log_marker(LogMarker::Resyncing)?;
    if has_resyncing_marker || replicator.is_bootstrapping() {
        replicator.start_resync();
    }
    Ok([has_log_marker, has_resyncing_marker])
}

fn create_log_writer(volume: &Volume, config: &ReplicaConfig, snapshot: &Snapshot) -> LogWriter {
    let ReplicaConfig { origin, settings, .. } = config;
    let end = snapshot.log.end();
    let mut writer =
        LogWriter::new(volume.clone(), end, origin.incarnation, settings.segment_bytes);
    let mut unflushed = VersionVector::default();
    for memtable in &snapshot.layout.row_memtables {
        unflushed.extend(memtable.summary().iter_last_sequences());
    }
    writer.record_recovered_entries(&unflushed);
    writer
}
