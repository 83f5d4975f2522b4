//! A cache of views, bounded in bytes. Readers advance its views, so a write never touches it.

use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use recallstore_model::LogPosition;
use recallstore_storage::{ReadMode, StorageError, StorageResult};

use super::{AssistantView, SizeObserver};
use crate::IndexSnapshot;
use crate::budget::WorkBudget;

/// A view must fit in one shard, and a million memories of dimension 384 take about 600 MB.
const MIN_SHARD_BYTES: u64 = 4 << 30;
const TYPICAL_VIEW_BYTES: u64 = 32 << 10;
/// The table slot, the `CacheEntry` and the allocator's overhead, apart from the name.
const ENTRY_OVERHEAD_BYTES: usize = 384;
/// Exceeds a usual advance by far, so that concurrent readers stay on their event loops.
const NON_BLOCKING_LOCK_TIMEOUT: Duration = Duration::from_micros(100);

type Table = Cache<String, WeightedEntry, EntryWeighter, FixedState>;

pub struct ViewCache {
    table: Arc<Table>,
}

impl ViewCache {
    pub fn new(capacity_bytes: u64, hash_seed: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, 64).ilog2())
            .estimated_items_capacity(
                (capacity_bytes / TYPICAL_VIEW_BYTES).clamp(1, 1 << 22) as usize
            )
            .weight_capacity(capacity_bytes)
            .build()
            .expect("the required options are set");
        let hasher = FixedState::with_seed(hash_seed);
        let table =
            Cache::with_options(options, EntryWeighter, hasher, DefaultLifecycle::default());
        Self { table: Arc::new(table) }
    }

    pub fn clear(&self) {
        self.table.clear();
    }

    pub fn byte_count(&self) -> u64 {
        self.table.weight()
    }

    /// Returns the state of `assistant` at exactly `snapshot.end`, or `None` if the cached view
    /// has a later entry. The caller then takes a newer snapshot, or calls `build_view`.
    pub fn get_view(
        &self,
        snapshot: &IndexSnapshot<'_>,
        assistant: &str,
        mode: ReadMode,
    ) -> StorageResult<Option<Arc<AssistantView>>> {
        // The entry is inserted before the load, so that concurrent readers wait for one load.
        let create_entry = || StorageResult::Ok(self.create_entry(assistant, snapshot.dimension()));
        let entry = self.table.get_or_insert_with(assistant, create_entry)?.entry;
        let mut state = match mode {
            ReadMode::Blocking => entry.state.lock(),
            ReadMode::NonBlocking => entry
                .state
                .try_lock_for(NON_BLOCKING_LOCK_TIMEOUT)
                .ok_or(StorageError::WouldBlock)?,
        };
        let result = state.advance_view(snapshot, &mut WorkBudget::new(mode));
        // After a failed load the entry stays, because blocking readers may be waiting on it.
        if result.is_ok() && state.view.segments.is_empty() {
            self.table.remove_if(assistant, |cached| Arc::ptr_eq(&cached.entry, &entry));
        }
        result.map(|()| (state.view.content_end <= snapshot.end).then(|| state.view.clone()))
    }

    fn create_entry(&self, assistant: &str, dimension: usize) -> WeightedEntry {
        let assistant = Arc::<str>::from(assistant);
        let entry = Arc::new_cyclic(|entry: &Weak<CacheEntry>| {
            let view = AssistantView::new(assistant.clone(), dimension, Some(entry.clone()));
            let state =
                ViewState { view: Arc::new(view), end: LogPosition(0), needs_repack: false };
            CacheEntry { assistant, table: Arc::downgrade(&self.table), state: Mutex::new(state) }
        });
        WeightedEntry::new(entry, size_of::<AssistantView>())
    }
}

impl fmt::Debug for ViewCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ViewCache({} bytes)", self.byte_count())
    }
}

struct CacheEntry {
    assistant: Arc<str>,
    table: Weak<Table>,
    /// Held while the view is advanced, but not while it is scanned.
    state: Mutex<ViewState>,
}

impl SizeObserver for CacheEntry {
    fn update_size(self: Arc<Self>, byte_count: usize) {
        if let Some(table) = self.table.upgrade()
            && table.peek(&*self.assistant).is_some_and(|cached| Arc::ptr_eq(&cached.entry, &self))
        {
            // An error means that the entry was evicted, or is now too large and was removed.
            let key = self.assistant.to_string();
            let _ = table.replace(key, WeightedEntry::new(self, byte_count), true);
        }
    }
}

struct ViewState {
    view: Arc<AssistantView>,
    /// `view` reflects every entry before this position.
    end: LogPosition,
    /// Stays set if the repack exceeded a non-blocking reader's budget.
    needs_repack: bool,
}

impl ViewState {
    fn advance_view(
        &mut self,
        snapshot: &IndexSnapshot<'_>,
        budget: &mut WorkBudget,
    ) -> StorageResult<()> {
        if self.end < snapshot.end {
            let changes = snapshot.load_changes(&self.view.assistant, self.end, budget)?;
            if !changes.is_empty() {
                // This copies the bitmaps, but no chunk, and only if a reader holds the view.
                Arc::make_mut(&mut self.view).apply_changes(changes, budget)?;
                self.needs_repack = true;
            }
            self.end = snapshot.end;
        }
        if !self.needs_repack {
            return Ok(());
        }
        let result = Arc::make_mut(&mut self.view).repack_segments(budget);
        self.needs_repack = result.is_err();
        self.view.report_size();
        result
    }
}

/// The table requires a constant weight, so a change of size replaces this value.
#[derive(Clone)]
struct WeightedEntry {
    entry: Arc<CacheEntry>,
    byte_count: usize,
}

impl WeightedEntry {
    fn new(entry: Arc<CacheEntry>, view_bytes: usize) -> Self {
        Self { byte_count: ENTRY_OVERHEAD_BYTES + 2 * entry.assistant.len() + view_bytes, entry }
    }
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<String, WeightedEntry> for EntryWeighter {
    fn weight(&self, _assistant: &String, entry: &WeightedEntry) -> u64 {
        entry.byte_count as u64
    }
}
