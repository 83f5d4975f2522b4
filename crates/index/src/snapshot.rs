//! Finds an assistant's records in the runs, gaps and tails of one snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;

use recallstore_model::{LogLocation, LogPosition, OwnedEntry};
use recallstore_storage::{
    BlockHandle, LogRange, ReadMode, Run, StorageError, StorageResult, read_overlapped,
    reduce_memory_charge,
};

use crate::batch::OwnedRecord;
use crate::budget::{Work, WorkBudget};
use crate::chunk::Chunk;
use crate::view::Changes;
use crate::{AssistantView, IndexRun, IndexTail};

/// The most entries that are read together. It bounds their memory at about 20 MB.
pub(crate) const MAX_BATCH_LENGTH: usize = 128;

/// The log and the row table of one snapshot.
pub trait EntrySource {
    fn read_entries(
        &self,
        locations: &[LogLocation],
        mode: ReadMode,
    ) -> StorageResult<Vec<OwnedEntry>>;

    /// Returns, in ascending order, the locations in `range` of at least the winners, tombstones
    /// and erases of `assistant`. It may include other assistants' entries, and may block.
    fn locate_entries(&self, assistant: &str, range: LogRange) -> StorageResult<Vec<LogLocation>>;
}

/// The index as of the log position `end`.
#[derive(Clone, Copy)]
pub struct IndexSnapshot<'a> {
    /// In log order. A range before the first tail that no run covers is a *gap*.
    pub runs: &'a [Arc<IndexRun>],
    /// In log order, and not empty.
    pub tails: &'a [Arc<IndexTail>],
    pub end: LogPosition,
    pub source: &'a dyn EntrySource,
}

impl IndexSnapshot<'_> {
    /// Returns the first `limit` names that start with `prefix`, follow `after` and have any
    /// record, live or not. The snapshot must have no gap.
    pub fn list_assistants(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<String> {
        let (prefix, after) = (prefix.as_bytes(), after.map(str::as_bytes));
        let mut names = BTreeSet::<Vec<u8>>::new();
        let mut add_name = |name: &[u8]| {
            if name.starts_with(prefix)
                && Some(name) > after
                && (names.len() < limit || names.last().is_some_and(|last| *name < **last))
                && names.insert(name.to_vec())
                && names.len() > limit
            {
                names.pop_last();
            }
        };
        let first = prefix.max(after.unwrap_or_default());
        for run in self.runs {
            // The first name may be `after` itself.
            run.iter_assistants(first).take(limit.saturating_add(1)).for_each(&mut add_name);
        }
        for tail in self.tails {
            tail.visit_assistants(self.end, &mut add_name);
        }
        names.iter().map(|name| String::from_utf8_lossy(name).into_owned()).collect()
    }

    /// Builds a view without the cache. It blocks.
    pub fn build_view(&self, assistant: &str) -> StorageResult<Arc<AssistantView>> {
        let budget = &mut WorkBudget::new(ReadMode::Blocking);
        let mut view = AssistantView::new(assistant.into(), self.dimension(), None);
        view.apply_changes(self.load_changes(assistant, LogPosition(0), budget)?, budget)?;
        Ok(Arc::new(view))
    }

    pub(crate) fn dimension(&self) -> usize {
        self.tails[0].dimension()
    }

    /// Loads the records of `assistant` from `start` to the end of the snapshot.
    pub(crate) fn load_changes(
        &self,
        assistant: &str,
        start: LogPosition,
        budget: &mut WorkBudget,
    ) -> StorageResult<Changes> {
        let mut records = Vec::new();
        let mut blocks = Vec::new();
        let mut covered_end = start;
        for run in &self.runs[self.runs.partition_point(|run| run.file().range().end <= start)..] {
            let gap = LogRange { start: covered_end, end: run.file().range().start };
            self.load_gap(assistant, gap, &mut records, budget.mode())?;
            blocks.extend(run.find_blocks(assistant, start).map(|block| (&**run, block)));
            covered_end = run.file().range().end;
        }
        let gap = LogRange { start: covered_end, end: self.tails[0].start() };
        self.load_gap(assistant, gap, &mut records, budget.mode())?;
        let first_tail = self.tails.iter().rposition(|tail| tail.start() <= start).unwrap_or(0);
        for tail in &self.tails[first_tail..] {
            let range = LogRange { start, end: self.end };
            tail.collect_records(assistant, range, &mut records, budget)?;
        }
        Ok(Changes { run_chunks: read_run_chunks(&blocks, budget)?, records })
    }

    fn load_gap(
        &self,
        assistant: &str,
        gap: LogRange,
        records: &mut Vec<OwnedRecord>,
        mode: ReadMode,
    ) -> StorageResult<()> {
        if gap.start >= gap.end {
            return Ok(());
        }
        if mode == ReadMode::NonBlocking {
            return Err(StorageError::WouldBlock);
        }
        for locations in self.source.locate_entries(assistant, gap)?.chunks(MAX_BATCH_LENGTH) {
            for (location, entry) in
                locations.iter().zip(self.source.read_entries(locations, mode)?)
            {
                let entry = entry.as_entry();
                if entry.assistant() == assistant {
                    records.push(OwnedRecord::from_entry(
                        entry,
                        location.position,
                        self.dimension(),
                    ));
                }
            }
            reduce_memory_charge(0);
        }
        Ok(())
    }
}

/// Reads `blocks`, and groups the chunks by run.
fn read_run_chunks(
    blocks: &[(&IndexRun, BlockHandle)],
    budget: &mut WorkBudget,
) -> StorageResult<Vec<Vec<Arc<Chunk>>>> {
    let byte_count = blocks.iter().map(|(_, block)| block.byte_count as usize).sum();
    budget.reserve_work(Work::LoadBlockBytes(byte_count))?;
    let mode = budget.mode();
    let prefetch_block = |(run, block): (&IndexRun, _)| run.file().prefetch_block(block);
    let read_chunk = |(run, block): (&IndexRun, _)| run.read_chunk(block, mode);
    let mut chunks = read_overlapped(blocks, mode, prefetch_block, read_chunk)?.into_iter();
    let groups = blocks.chunk_by(|left, right| std::ptr::eq(left.0, right.0));
    Ok(groups.map(|group| chunks.by_ref().take(group.len()).collect()).collect())
}
