//! Decides what the cache evicts.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The number of history slots is the cache's capacity divided by this.
const BYTES_PER_HISTORY_SLOT: usize = 2048;

/// The recent lookups by the hash of the assistant's name, so that they outlast an eviction.
pub(super) struct LookupHistory {
    /// Serves as the time, so that evictions are deterministic.
    lookup_count: AtomicU64,
    slots: Box<[AtomicU64]>,
}

impl LookupHistory {
    pub fn new(capacity_bytes: usize) -> Self {
        let slot_count = (capacity_bytes / BYTES_PER_HISTORY_SLOT).clamp(64, 1 << 22);
        Self { lookup_count: 0.into(), slots: (0..slot_count).map(|_| 0.into()).collect() }
    }

    pub fn record_lookup(&self, name_hash: u64) {
        self.get_slot(name_hash).store(self.lookup_count.fetch_add(1, Relaxed), Relaxed);
    }

    /// Estimates how often the assistant will be read, in arbitrary units.
    pub fn estimate_rate(&self, name_hash: u64) -> f32 {
        let last_lookup = self.get_slot(name_hash).load(Relaxed);
        (self.lookup_count.load(Relaxed).saturating_sub(last_lookup) as f32).recip()
    }

    fn get_slot(&self, name_hash: u64) -> &AtomicU64 {
        &self.slots[name_hash as usize % self.slots.len()]
    }
}
