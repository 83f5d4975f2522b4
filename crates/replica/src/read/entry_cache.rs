//! A cache of the verified log entries that searches score and return.
//!
//! A live entry never changes or moves, so nothing is ever invalidated. It is also denser than the
//! page cache, which holds one or two pages for each entry (journal/main-job-cost.md).

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use recallstore_index::EntrySource;
use recallstore_model::{LogLocation, LogPosition, OwnedEntry};
use recallstore_storage::{LogRange, ReadMode, StorageResult};

use crate::snapshot::Snapshot;

const SHARD_COUNT: usize = 16;
const TYPICAL_ENTRY_BYTES: u64 = 2048;
/// The table slot, the reference count and the allocator's rounding.
const ENTRY_OVERHEAD_BYTES: u64 = 320;

pub(crate) struct EntryCache(Cache<LogPosition, OwnedEntry, EntryWeighter, FixedState>);

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<LogPosition, OwnedEntry> for EntryWeighter {
    fn weight(&self, _position: &LogPosition, entry: &OwnedEntry) -> u64 {
        entry.as_entry().byte_count() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl EntryCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(SHARD_COUNT)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES) as usize + 1)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("the required options are set");
        Self(Cache::with_options(
            options,
            EntryWeighter,
            FixedState::default(),
            DefaultLifecycle::default(),
        ))
    }

    pub fn byte_count(&self) -> u64 {
        self.0.weight()
    }
}

/// Reads the live entries of `snapshot` through `cache`.
pub(crate) struct CachedEntries<'a> {
    pub snapshot: &'a Snapshot,
    pub cache: &'a EntryCache,
}

impl EntrySource for CachedEntries<'_> {
    fn read_entry(&self, location: LogLocation, mode: ReadMode) -> StorageResult<OwnedEntry> {
        // Not `get_or_insert_with`, which would make an event loop wait for another thread's read.
        if let Some(entry) = self.cache.0.get(&location.position) {
            return Ok(entry);
        }
        let entry = self.snapshot.read_entry(location, mode)?;
        self.cache.0.insert(location.position, entry.clone());
        Ok(entry)
    }

    fn prefetch_entry(&self, location: LogLocation) {
        if !self.cache.0.contains_key(&location.position) {
            self.snapshot.prefetch_entry(location);
        }
    }

    fn locate_entries(&self, assistant: &str, range: LogRange) -> StorageResult<Vec<LogLocation>> {
        self.snapshot.locate_entries(assistant, range)
    }
}
