//! Bounds the position of each key's latest examined row, also after that row is flushed.
//!
//! Without it, every row whose window reaches into an earlier memtable would need a lookup
//! (journal/background-cpu.md).

use recallstore_model::LogPosition;
use recallstore_storage::{LogRange, RowKey};

/// Like a Bloom filter with two probes, whose slots hold the end of their latest row.
pub(super) struct RecentKeys {
    ends: Box<[LogPosition]>,
    /// Every operation in this range is recorded.
    range: LogRange,
}

impl RecentKeys {
    /// Few lookups are needless while a window has at most a quarter of `slot_count` rows.
    pub fn new(slot_count: usize) -> Self {
        Self { ends: vec![LogPosition(0); slot_count.max(1)].into(), range: LogRange::default() }
    }

    /// Call before `record_row` is called for each operation of `range`, in log order.
    pub fn start_range(&mut self, range: LogRange) {
        let start = if range.start == self.range.end { self.range.start } else { range.start };
        self.range = LogRange { start, ..range };
    }

    /// Returns a position that follows all earlier rows of `key`.
    pub fn record_row(&mut self, key: RowKey, position: LogPosition) -> LogPosition {
        let [_, first_hash, second_hash]: [u64; 3] = bytemuck::cast(key);
        let [first, second] =
            [first_hash, second_hash].map(|hash| (hash >> 1) as usize % self.ends.len());
        let earlier_end = self.ends[first].min(self.ends[second]).max(self.range.start);
        for index in [first, second] {
            self.ends[index] = self.ends[index].max(position + 1);
        }
        earlier_end
    }
}
