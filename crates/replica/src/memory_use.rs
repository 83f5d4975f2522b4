//! The sizes of the replica's structures that grow with its data or its load.

use recallstore_index::AssistantCache;

use crate::Replica;

impl Replica {
    /// The host sets the cache's capacity to the memory that the other parts leave.
    pub fn cache(&self) -> &AssistantCache {
        &self.cache
    }

    /// Returns the name and the size in bytes of each part.
    pub fn measure_memory_parts(&self) -> Vec<(&'static str, u64)> {
        let snapshot = self.snapshot.load_full();
        let index_tails = snapshot.layout.index_tails.iter().map(|tail| tail.count_memory_bytes());
        let replication_bytes = self.update_core(|core, _| {
            core.queue.count_foreign_bytes() + core.replicator.count_recent_frame_bytes()
        });
        let row_runs = snapshot.layout.row_runs.iter();
        vec![
            ("cache", self.cache.byte_count()),
            ("memtables", index_tails.sum::<usize>() as u64),
            ("segment_maps", snapshot.log.count_resident_bytes() as u64),
            ("row_filters", row_runs.map(|run| run.count_resident_bytes() as u64).sum()),
            ("compaction", self.count_compaction_bytes()),
            ("replication", replication_bytes),
        ]
    }
}
