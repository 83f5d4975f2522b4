//! Finds the memories with concurrent writes, reading only the windows of the new rows.

use std::collections::BTreeMap;

use itertools::Itertools;
use recallstore_model::{LogPosition, Version};
use recallstore_storage::{ExecutionMode, LogRange, Row, RowKey, RowTable, Run, StorageResult};

use super::history::group_histories;
use super::seen_positions::SeenPositions;
use super::{HistoryReader, LogPrefix, MemoryHistory};
use crate::store::snapshot::Snapshot;

/// The memories in which one search found concurrent writes, each with the least of those versions.
pub(super) struct NewCandidates {
    pub least_versions: BTreeMap<RowKey, Version>,
    /// The examined entries.
    pub range: LogRange,
}

pub(super) struct CandidateSearch<'a> {
    reader: HistoryReader<'a>,
    found: NewCandidates,
    /// For each `assistant_hash` with new erases, the earliest start of their windows.
    erase_windows: BTreeMap<u64, LogPosition>,
}

impl<'a> CandidateSearch<'a> {
    /// The entries in `range` are new.
    pub fn new(snapshot: &'a Snapshot, range: LogRange) -> Self {
        let found = NewCandidates { least_versions: BTreeMap::new(), range };
        Self { reader: HistoryReader::new(snapshot), found, erase_windows: BTreeMap::new() }
    }

    pub fn get_range(&self) -> LogRange {
        self.found.range
    }

    pub fn count_candidates(&self) -> usize {
        self.found.least_versions.len()
    }

    /// Examines the rows of `key` from `start` on. If `may_be_hidden`, it also looks up the erases.
    pub fn examine_memory(
        &mut self,
        key: RowKey,
        start: LogPosition,
        may_be_hidden: bool,
    ) -> StorageResult<()> {
        tracing::debug!("looking up the window of a memory");
        let rows = select_runs(self.reader.snapshot, start).select_rows(
            key,
            |row| row.position >= start,
            usize::MAX,
            ExecutionMode::Blocking,
        )?;
        let history = if may_be_hidden {
            self.reader.build_history(rows)?
        } else {
            MemoryHistory { rows, erases: Vec::new() }
        };
        self.examine_history(&history)
    }

    pub fn examine_history(&mut self, history: &MemoryHistory) -> StorageResult<()> {
        if let Some(least) = history.rows.last()
            && self.reader.may_have_conflicts(history)?
        {
            let version = self.found.least_versions.entry(least.key).or_insert(least.version);
            *version = least.version.min(*version);
        }
        Ok(())
    }

    /// Makes `finish_search` examine the writes in the window of `erase`.
    pub fn add_erase(&mut self, erase: &Row, seen: &SeenPositions) -> StorageResult<()> {
        if !self.reader.snapshot.has_entry(erase) {
            return Ok(());
        }
        // An erase is not planned again at its commit, so it can have seen less than its replica.
        let (_, summary) = self.reader.read_summary(erase)?;
        let has_seen_prefix = |prefix: &LogPrefix| {
            (prefix.watermark.iter())
                .all(|(origin, last)| summary.has_seen_sequence(origin.incarnation, last))
        };
        let start = match seen.get_seen_prefix(erase.version.incarnation) {
            Some(prefix) if has_seen_prefix(prefix) => seen.find_window_start(erase),
            _ => LogPosition(0),
        };
        let earliest = self.erase_windows.entry(erase.key.assistant_hash).or_insert(start);
        *earliest = start.min(*earliest);
        Ok(())
    }

    /// Examines the windows of the added erases, with one pass over the memtables for all of them.
    pub fn finish_search(mut self) -> StorageResult<NewCandidates> {
        let (snapshot, windows) = (self.reader.snapshot, std::mem::take(&mut self.erase_windows));
        let Some(&start) = windows.values().min() else { return Ok(self.found) };
        let range = LogRange { start, end: snapshot.log.end() };
        let mut unflushed = (snapshot.layout.row_memtables.iter())
            .flat_map(|memtable| memtable.collect_range(range))
            .map(|(row, _)| row)
            .filter(|row| row.is_operation() && windows.contains_key(&row.key.assistant_hash))
            .sorted_unstable()
            .peekable();
        for (&hash, &start) in &windows {
            let runs = RowTable { memtables: &[], ..select_runs(snapshot, start) };
            let unflushed = unflushed.peeking_take_while(|row| row.key.assistant_hash == hash);
            let rows = (runs.scan_hash_range(hash..=hash))
                .merge_by(unflushed.map(Ok), |left, right| left.as_ref().ok() < right.as_ref().ok())
                .filter_ok(|row| row.position >= start);
            for history in group_histories(snapshot, rows) {
                tracing::debug!("examining a memory of an erased assistant");
                self.examine_history(&history?)?;
            }
        }
        Ok(self.found)
    }
}

/// Returns the rows of `snapshot` without the runs that end before `start`.
pub(super) fn select_runs(snapshot: &Snapshot, start: LogPosition) -> RowTable<'_> {
    let table = snapshot.rows();
    let skipped_count = table.runs.partition_point(|run| run.file().range().end <= start);
    RowTable { runs: &table.runs[skipped_count..], ..table }
}
