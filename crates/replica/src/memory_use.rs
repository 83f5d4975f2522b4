//! The sizes of the replica's structures that grow with its data or its load.

use std::sync::atomic::Ordering;

use recallstore_index::AssistantCache;
use recallstore_model::{ErrorCode, StoreError};

use crate::Replica;

impl Replica {
    /// The host sets the cache's capacity to the memory that the other parts leave.
    pub fn cache(&self) -> &AssistantCache {
        &self.cache
    }

    /// Returns the sizes of the segment maps and of the row filters, which no delete reduces.
    pub fn measure_id_memory(&self) -> [u64; 2] {
        let snapshot = self.snapshot.load_full();
        let row_runs = snapshot.layout.row_runs.iter();
        let filter_bytes = row_runs.map(|run| run.count_resident_bytes() as u64).sum();
        [snapshot.log.count_resident_bytes() as u64, filter_bytes]
    }

    /// While `is_full`, the replica refuses its clients' writes of ids that it has never held.
    pub fn set_memory_full(&self, is_full: bool) {
        self.is_memory_full.store(is_full, Ordering::Relaxed);
    }

    pub(crate) fn check_memory_for_new_ids(&self) -> Result<(), StoreError> {
        if !self.is_memory_full.load(Ordering::Relaxed) {
            return Ok(());
        }
        let message = format!(
            "replica {} has no RAM for new memory ids; raise its memory limit",
            self.config.origin.replica
        );
        Err(StoreError::new(ErrorCode::Overloaded, message))
    }

    /// Returns the name and the size in bytes of each part.
    pub fn measure_memory_parts(&self) -> Vec<(&'static str, u64)> {
        let snapshot = self.snapshot.load_full();
        let index_tails = snapshot.layout.index_tails.iter().map(|tail| tail.count_memory_bytes());
        let replication_bytes = self.update_core(|core, _| {
            core.queue.count_foreign_bytes() + core.replicator.count_recent_frame_bytes()
        });
        let [map_bytes, filter_bytes] = self.measure_id_memory();
        vec![
            ("cache", self.cache.byte_count()),
            ("memtables", index_tails.sum::<usize>() as u64),
            ("segment_maps", map_bytes),
            ("row_filters", filter_bytes),
            ("compaction", self.count_compaction_bytes()),
            ("replication", replication_bytes),
        ]
    }
}
