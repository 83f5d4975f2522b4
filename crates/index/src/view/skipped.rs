//! Keeps a view exact although it has not read the blocks that hold only tombstones.
//!
//! Such a tombstone matters only if the view has another record of its id, from another run or from
//! a memtable. The row table's filters are in RAM and rule that out for nearly every id, so the cost
//! follows the live memories (journal/tombstone-blocks.md).

use recallstore_model::Timestamp;
use recallstore_storage::{LogRange, StorageResult};

use super::{AssistantIndex, Changes};
use crate::batch::OwnedRecord;
use crate::budget::{Work, WorkBudget};
use crate::record::Record;
use crate::run::BlockSummary;
use crate::{EntrySource, TombstoneLookup};

/// Blocks of one run that hold only tombstones, and that a load does not read.
pub(crate) struct SkippedBlocks<'a> {
    pub run_range: LogRange,
    pub summary: &'a BlockSummary,
}

/// What a view remembers of `SkippedBlocks`.
#[derive(Clone, Copy)]
pub(super) struct SkippedRange {
    range: LogRange,
    max_generation: Timestamp,
    /// Otherwise, all skipped records are deletes.
    has_erased_records: bool,
}

impl AssistantIndex {
    /// Accounts for `skipped`, and loads those of its tombstones that may hide a live record.
    /// After an error, the view must be discarded.
    pub(super) fn add_skipped_blocks(
        &mut self,
        skipped: &[SkippedBlocks<'_>],
        source: &dyn EntrySource,
        budget: &mut WorkBudget,
    ) -> StorageResult<()> {
        for &SkippedBlocks { run_range, summary } in skipped {
            self.content_end = self.content_end.max(summary.last_position + 1);
            if summary.max_timestamp > self.newest.0 {
                self.newest = (summary.max_timestamp, summary.get_newest_version());
            }
            self.removals.extend(summary.removals.iter().copied());
            self.replacements.extend(summary.writes.iter().copied());
            self.dropped_entries.extend(summary.removals.iter().chain(&summary.writes).copied());
            self.skipped_ranges.push(SkippedRange {
                range: run_range,
                max_generation: summary.max_timestamp,
                has_erased_records: !summary.writes.is_empty(),
            });
        }
        let records = self.load_skipped_tombstones(self.iter_live_records(), source, budget)?;
        self.add_changes(Changes { records, ..Changes::default() }, budget)
    }

    /// Returns the skipped tombstones that may hide one of `records`, and possibly other tombstones.
    pub(super) fn load_skipped_tombstones<'a>(
        &self,
        records: impl Iterator<Item = Record<'a>>,
        source: &dyn EntrySource,
        budget: &mut WorkBudget,
    ) -> StorageResult<Vec<OwnedRecord>> {
        if self.skipped_ranges.is_empty() {
            return Ok(Vec::new());
        }
        let mut lookups = Vec::new();
        for Record { slot, id, .. } in records {
            let min_generation = slot.version.generation;
            for &SkippedRange { range, max_generation, has_erased_records } in &self.skipped_ranges
            {
                // A run has one record of each id.
                let is_from_run = range.contains(slot.position) && !slot.is_merged();
                if min_generation.to_lower_bound() <= max_generation && !is_from_run {
                    let id = str::from_utf8(id).expect("an id is valid UTF-8");
                    let erase = has_erased_records.then_some(self.erase);
                    lookups.push(TombstoneLookup { id, range, min_generation, erase });
                }
            }
        }
        budget.reserve_work(Work::ProcessRecords(lookups.len()))?;
        let mut locations = source.locate_tombstones(&self.assistant, &lookups, budget.mode())?;
        locations.sort_unstable();
        locations.dedup();
        budget.reserve_work(Work::ReadEntries(locations.len()))?;
        let entries = source.read_entries(&locations, budget.mode())?;
        let records = locations.iter().zip(&entries).map(|(location, entry)| {
            tracing::debug!("loading a tombstone that a view has skipped");
            OwnedRecord::from_entry(
                entry.as_entry(),
                location.position,
                self.dimension,
                self.has_terms,
            )
        });
        Ok(records.collect())
    }
}
