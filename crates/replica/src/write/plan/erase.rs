//! Plans the erase of an assistant.

use recallstore_index::AssistantView;
use recallstore_model::{Dependencies, EntryHistory, MAX_CLOCK_ERROR, OperationKind, StoreError};

use super::Planner;
use crate::write::timing::compute_successor;

/// The most deletes that fit the erase's frame. With more, the erase itself is dated after them.
const MAX_DELETE_COUNT: usize = 100_000;

impl Planner<'_> {
    /// Encodes the erase of the memories in `view`.
    ///
    /// An erase hides by time, so it misses the memories that a wrong clock dated ahead. Dating the
    /// erase after them would also hide what other regions write until then, so it deletes them.
    pub fn plan_erase(&mut self, view: &AssistantView) -> Result<(), StoreError> {
        let physical_time = self.context.physical_time;
        let (mut erased_count, mut seen, mut future_dated) =
            (0, Dependencies::default(), Vec::new());
        for memory in view.iter_live() {
            erased_count +=
                u64::from(!self.draft.timing.is_later_write(memory.creation(), physical_time));
            if memory.creation().is_far_ahead_of(physical_time)
                && future_dated.len() < MAX_DELETE_COUNT
            {
                future_dated.push(memory);
            } else {
                self.draft.timing.record_held_version(memory.creation());
            }
        }
        seen.extend(view.iter_versions().map(|version| version.entry_id()));
        seen.extend(self.iter_session_parents());
        let parents = Vec::from_iter(seen.iter());
        let history = EntryHistory {
            parents: &parents,
            erased_count: Some(erased_count),
            ..EntryHistory::default()
        };
        self.push_tombstone(OperationKind::Erase, "", &history);
        if !future_dated.is_empty() {
            tracing::debug!("deleting future-dated memories in an erase");
            // A late attempt cannot tell whether these memories were written after its request.
            self.draft.timing.check_max_age(MAX_CLOCK_ERROR)?;
        }
        // The view's order depends on its cache history.
        future_dated.sort_by_cached_key(|memory| memory.id());
        for memory in future_dated {
            let parents = &self.list_parents(memory.iter_versions());
            let min_timestamp = compute_successor(memory.timestamp(), physical_time);
            let history = EntryHistory { parents, min_timestamp, ..EntryHistory::default() };
            self.push_tombstone(OperationKind::Delete, &memory.id(), &history);
        }
        Ok(())
    }
}
