//! Collects the `Status` from the components of a replica.

use recallstore_model::VersionVector;
use recallstore_storage::Run;

use crate::compaction::Compactor;
use crate::faults::FaultReporter;
use crate::horizon::Checkpointer;
use crate::readiness::ReadinessGate;
use crate::shared_core::SharedCore;
use crate::store::Store;
use crate::write::IndexBacklog;
use crate::{Clocks, Counters, IndexStatus, Progress, Settings, Status};

/// Invariant: all positions of one status come from one snapshot.
pub(crate) struct StatusReporter<'a> {
    pub settings: &'a Settings,
    pub store: &'a Store,
    pub core: &'a SharedCore,
    pub clocks: &'a Clocks,
    pub readiness: &'a ReadinessGate,
    pub faults: &'a FaultReporter,
    pub compactor: &'a Compactor,
    pub checkpointer: &'a Checkpointer,
}

impl StatusReporter<'_> {
    pub fn get_status(&self) -> Status {
        let (_, readiness) = self.readiness.borrow_readiness();
        let snapshot = self.store.load_snapshot();
        let flushed = snapshot.layout.flushed_range();
        let gaps = snapshot.layout.list_index_gaps();
        let checkpoint = gaps.first().map_or(flushed.end, |gap| gap.start);
        let mut index_checkpoint = VersionVector::default();
        for run in
            snapshot.layout.row_runs.iter().filter(|run| run.file().range().end <= checkpoint)
        {
            index_checkpoint.extend(run.summary().iter_last_sequences());
        }
        let total_bytes = flushed.byte_count();
        let done_bytes = total_bytes - gaps.iter().map(|gap| gap.byte_count()).sum::<u64>();
        let index = IndexStatus {
            backlog: IndexBacklog::measure(&snapshot, self.settings)
                .include_garbage(self.compactor.meter.get_limiting_backlog())
                .0,
            unflushed_bytes: snapshot.log.end() - flushed.end,
            run_count: snapshot.layout.index_runs.len(),
            cache_bytes: snapshot.cache.byte_count(),
            kernel: recallstore_vector::get_kernel_name(),
        };
        let losses = snapshot.control.losses.iter_unaccepted();
        let lost_entry_count =
            losses.map(|loss| loss.id.entry_count()).fold(0, u64::saturating_add);
        let compaction = self.compactor.get_purge_progress();
        let (log_bytes, damage_pending_count) = (
            snapshot.log.count_stored_bytes(snapshot.log.range()),
            self.faults.count_pending_corruption(),
        );
        self.core.update(|core, _| Status {
            state: readiness.to_state(),
            readiness,
            shard_id: snapshot.shard.id,
            shard_phase: snapshot.shard_state.get_phase(self.compactor.get_cleaned_depth()),
            // A commit publishes its entries directly after the sync.
            durable: snapshot.watermark.clone(),
            watermark: snapshot.watermark.clone(),
            index_checkpoint,
            horizon: self
                .checkpointer
                .build_status(core.replicator.get_clean_state(), self.clocks.read_version_clock()),
            is_safe_to_wipe: core.replicator.is_safe_to_wipe() && damage_pending_count == 0,
            lag: core.replicator.count_missing_entries().max(core.replicator.is_resyncing().into()),
            lost_entry_count,
            single_region_entry_count: core.replicator.count_single_region_entries(),
            peers: core.replicator.list_peer_statuses(),
            compaction,
            rebuild: (!gaps.is_empty()).then_some(Progress { done_bytes, total_bytes }),
            index,
            counters: Counters { log_bytes, damage_pending_count, ..core.counters },
        })
    }
}
