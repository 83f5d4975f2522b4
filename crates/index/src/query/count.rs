//! Counts the memories that match a filter.

use recallstore_model::DateTime;
use recallstore_model::filter::{Filter, RowSelection};
use recallstore_storage::{ExecutionMode, StorageResult, reduce_memory_charge};

use super::matcher::Matcher;
use crate::budget::Work;
use crate::entry_source::MAX_BATCH_LENGTH;
use crate::view::ViewChunk;
use crate::{AssistantIndex, EntrySource};

pub struct Counting<'a> {
    matcher: Matcher<'a>,
    match_count: usize,
}

impl<'a> Counting<'a> {
    pub fn new(
        filter: Option<&'a Filter>,
        source: &'a dyn EntrySource,
        mode: ExecutionMode,
    ) -> Self {
        Self { matcher: Matcher::new(filter, source, mode), match_count: 0 }
    }

    /// Omits the memories that have expired at `date`.
    pub fn with_date(mut self, date: DateTime) -> Self {
        self.matcher.date = date;
        self
    }

    /// Call it once per assistant, in any order. After an error, discard the counting.
    pub fn scan_view(&mut self, view: &AssistantIndex) -> StorageResult<()> {
        // A count returns no entry, so the entries that it reads must not displace cached ones.
        self.matcher.attach_view(view, false);
        let result = view.iter_chunks().try_for_each(|view_chunk| self.scan_chunk(view_chunk));
        self.matcher.report_new_columns(view);
        result
    }

    pub fn finish(self) -> usize {
        self.match_count
    }

    /// Reads only the entries of the slots that the index cannot decide.
    fn scan_chunk(&mut self, view_chunk: &ViewChunk) -> StorageResult<()> {
        let RowSelection { rows, undecided_rows } =
            self.matcher.select_slots(view_chunk, view_chunk.get_live_slots())?;
        self.match_count += (rows - undecided_rows).len();
        self.matcher.budget.check_work(Work::ReadEntries(undecided_rows.len()))?;
        let data = view_chunk.chunk.data();
        for batch in Vec::from_iter(undecided_rows.iter()).chunks(MAX_BATCH_LENGTH) {
            for entry in self.matcher.read_memories(batch.iter().map(|index| (&data, *index)))? {
                let is_match = self.matcher.check_entry(&view_chunk.chunk, entry.as_entry())?;
                self.match_count += usize::from(is_match);
            }
            reduce_memory_charge(0);
        }
        Ok(())
    }
}
