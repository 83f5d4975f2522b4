//! One cached assistant.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::LogPosition;
use recallstore_storage::{ReadMode, StorageError, StorageResult};

use super::CacheMiss;
use super::table::Table;
use crate::budget::WorkBudget;
use crate::{AssistantView, IndexSnapshot};

/// The table slot, the `CachedAssistant` and the allocator's overhead, apart from the name.
const ASSISTANT_OVERHEAD_BYTES: usize = 384;
/// Exceeds a usual advance by far, so that concurrent readers stay on their event loops.
const NON_BLOCKING_LOCK_TIMEOUT: Duration = Duration::from_micros(100);

/// Its locks are taken in the order `state`, `charged_bytes`.
pub(crate) struct CachedAssistant {
    name: Arc<str>,
    name_hash: u64,
    table: Weak<Table>,
    /// Held while the view is loaded or advanced, but not while it is scanned.
    state: Mutex<ViewState>,
    /// This assistant's part of the table's total. It is `None` after the eviction.
    charged_bytes: Mutex<Option<usize>>,
}

struct ViewState {
    view: Arc<AssistantView>,
    /// `view` reflects every entry before this position.
    end: LogPosition,
    /// Stays set if the repack exceeded a non-blocking reader's budget.
    needs_repack: bool,
}

impl CachedAssistant {
    pub(super) fn new(
        name: Arc<str>,
        name_hash: u64,
        dimension: usize,
        table: Weak<Table>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|owner| {
            let view = Arc::new(AssistantView::new(name.clone(), dimension, owner.clone()));
            let state = Mutex::new(ViewState { view, end: LogPosition(0), needs_repack: false });
            Self { name, name_hash, table, state, charged_bytes: Mutex::new(Some(0)) }
        })
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    pub(super) fn name_hash(&self) -> u64 {
        self.name_hash
    }

    /// Whether a request is loading or reading the view, so that an eviction would not free it.
    pub(super) fn is_in_use(&self) -> bool {
        self.state.try_lock().is_none_or(|state| Arc::strong_count(&state.view) > 1)
    }

    pub(super) fn mark_evicted(&self, table: &Table) {
        table.record_resize(self.charged_bytes.lock().take().unwrap_or(0), 0);
    }

    pub(super) fn get_view(
        &self,
        table: &Table,
        snapshot: &IndexSnapshot<'_>,
        mode: ReadMode,
    ) -> StorageResult<Result<Arc<AssistantView>, CacheMiss>> {
        let mut state = match mode {
            ReadMode::Blocking => self.state.lock(),
            ReadMode::NonBlocking => (self.state.try_lock_for(NON_BLOCKING_LOCK_TIMEOUT))
                .ok_or(StorageError::WouldBlock)?,
        };
        // After a failed load the assistant stays, because blocking readers may be waiting on it.
        let has_room = (self.advance_view(table, &mut state, snapshot, mode))
            .inspect_err(|_| self.update_size(&state.view))?;
        if !has_room || state.view.segments().is_empty() {
            table.remove(self);
        }
        Ok(if !has_room {
            Err(CacheMiss::TooLarge)
        } else if state.view.content_end() > snapshot.end {
            Err(CacheMiss::StaleSnapshot)
        } else {
            Ok(state.view.clone())
        })
    }

    /// Accounts for `view`, which also grows when a query builds a filter column.
    pub fn update_size(&self, view: &AssistantView) {
        if let Some(table) = self.table.upgrade() {
            self.resize_view(&table, view.byte_count());
        }
    }

    /// Returns false, and loads nothing, if the cache has no room for a large change.
    fn advance_view(
        &self,
        table: &Table,
        state: &mut ViewState,
        snapshot: &IndexSnapshot<'_>,
        mode: ReadMode,
    ) -> StorageResult<bool> {
        let budget = &mut WorkBudget::new(mode);
        if state.end < snapshot.end {
            let sources = snapshot.locate_records(&self.name, state.end, budget)?;
            if !sources.is_empty() {
                let added_bytes = sources.estimate_bytes();
                if added_bytes > table.settings.view_part_bytes {
                    let view_bytes = state.view.byte_count() + added_bytes;
                    if !(table.may_admit(view_bytes) && self.resize_view(table, view_bytes)) {
                        return Ok(false);
                    }
                }
                let changes = sources.load_changes(budget)?;
                // This copies the bitmaps, but no chunk, and only if a reader holds the view.
                Arc::make_mut(&mut state.view).apply_changes(changes, budget)?;
                state.needs_repack = true;
            }
            state.end = snapshot.end;
        }
        if state.needs_repack {
            Arc::make_mut(&mut state.view).repack_segments(budget)?;
            state.needs_repack = false;
            self.resize_view(table, state.view.byte_count());
        }
        Ok(true)
    }

    /// Evicts others to make room, or else this assistant. Returns whether it is still cached.
    fn resize_view(&self, table: &Table, view_bytes: usize) -> bool {
        let byte_count = ASSISTANT_OVERHEAD_BYTES + self.name.len() + view_bytes;
        match &mut *self.charged_bytes.lock() {
            Some(charged) => {
                table.record_resize(std::mem::replace(charged, byte_count), byte_count)
            }
            None => return false,
        }
        let has_room = byte_count <= table.capacity_bytes() && table.evict_excess();
        if !has_room {
            table.remove(self);
        }
        has_room
    }
}
