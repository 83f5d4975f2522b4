//! Counts conflicts in the background, by scanning only the part of the log that can have new ones.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{LogPosition, Timestamp, VersionVector};
use recallstore_storage::{ReadMode, Row, RowTable, Run, StorageResult};

use super::{MemoryHistory, RemovalBounds, group_histories};
use crate::snapshot::Snapshot;

const MIN_SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after a scan grows with its work, which keeps it near 3% of one core and of the disk.
const PAUSE_PER_ROW: Duration = Duration::from_micros(2);
const PAUSE_PER_ENTRY: Duration = Duration::from_micros(500);

pub(crate) struct ConflictCounter {
    conflict_count: AtomicU64,
    /// Used by the worker alone, also during I/O.
    state: Mutex<ScanState>,
}

#[derive(Default)]
struct ScanState {
    /// The conflicts between entries before this position are counted, or precede this process.
    counted_end: LogPosition,
    /// No entry that is still to arrive is concurrent with one before this position.
    stable_end: LogPosition,
    /// Becomes `stable_end` once the entries that have arrived so far are counted.
    next_stable_end: LogPosition,
    checkpoint: Option<Checkpoint>,
    next_scan_at: Duration,
}

/// The next value of `next_stable_end`.
struct Checkpoint {
    log_end: LogPosition,
    watermark: VersionVector,
    /// Set once all members hold `watermark`: the number of entries that they then had together.
    required_entry_count: Option<u64>,
}

impl ConflictCounter {
    pub fn new(log_end: LogPosition) -> Self {
        let state = ScanState { counted_end: log_end, ..ScanState::default() };
        Self { conflict_count: 0.into(), state: Mutex::new(state) }
    }

    pub fn get_count(&self) -> u64 {
        self.conflict_count.load(Ordering::Relaxed)
    }

    /// Counts the new conflicts if a scan is due. Peers hold `missing_entry_count` further entries.
    pub fn scan_new_entries(
        &self,
        snapshot: &Snapshot,
        missing_entry_count: u64,
        retention_start: Timestamp,
        now: Duration,
    ) -> StorageResult<()> {
        let state = &mut *self.state.lock();
        state.advance_checkpoint(snapshot, missing_entry_count);
        if state.counted_end < snapshot.log.end() {
            if now < state.next_scan_at {
                return Ok(());
            }
            state.next_scan_at = now + MIN_SCAN_INTERVAL;
            let result = state.count_conflicts(snapshot, retention_start);
            // Also after an error, because an unreadable entry must not stop the counter for good.
            state.counted_end = snapshot.log.end();
            self.conflict_count.fetch_add(result?, Ordering::Relaxed);
        }
        state.stable_end = state.next_stable_end;
        Ok(())
    }
}

impl ScanState {
    fn count_conflicts(
        &mut self,
        snapshot: &Snapshot,
        retention_start: Timestamp,
    ) -> StorageResult<u64> {
        let table = snapshot.rows();
        let old_runs = table.runs.iter().take_while(|run| {
            let end = run.file().range().end;
            end <= self.stable_end
                || end <= self.counted_end && run.summary().max_timestamp() <= retention_start
        });
        let recent_table = RowTable { runs: &table.runs[old_runs.count()..], ..table };
        let is_new = |row: &Row| row.position >= self.counted_end;
        let (mut conflict_count, mut pause) = (0, Duration::ZERO);
        for history in group_histories(recent_table.scan_recent_rows(self.stable_end)) {
            let history = history?;
            pause += PAUSE_PER_ROW * history.0.len() as u32;
            let (key, mut rows) = (history.0[0].key, history.0);
            rows.retain(|row| row.position >= self.stable_end);
            let history = MemoryHistory(rows);
            let versions = history.0.iter().filter(|row| row.key == key).map(|row| row.version);
            if let Some(least) = versions.min()
                && history.may_have_conflicts()
                && history.0.iter().any(is_new)
            {
                // A stable entry can be the link between two others.
                let mut rows = table.list_rows(key, ReadMode::Blocking)?;
                pause += PAUSE_PER_ROW * rows.len() as u32;
                rows.retain(|row| row.version >= least);
                rows.extend(history.0.iter().filter(|row| row.key != key));
                pause += PAUSE_PER_ENTRY * rows.len() as u32;
                // A conflict also counts if a partition has hidden it for longer than the retention.
                let conflicts = MemoryHistory(rows)
                    .find_conflicts(snapshot, &RemovalBounds::default())?
                    .into_iter();
                conflict_count +=
                    conflicts.filter(|rows| is_new(&rows.lost) || is_new(&rows.winner)).count();
            }
        }
        self.next_scan_at += pause;
        Ok(conflict_count as u64)
    }

    fn advance_checkpoint(&mut self, snapshot: &Snapshot, missing_entry_count: u64) {
        let Snapshot { log, watermark, cluster, .. } = snapshot;
        let entry_count: u64 =
            watermark.iter().map(|(_, sequence)| sequence.0).fold(0, u64::saturating_add);
        if let Some(checkpoint) = &mut self.checkpoint {
            let is_replicated = (checkpoint.watermark.iter()).all(|(origin, sequence)| {
                cluster.held_by_all.contains(origin.incarnation, sequence)
            });
            if !is_replicated {
                return;
            }
            let total_count = entry_count.saturating_add(missing_entry_count);
            if entry_count
                < total_count.min(*checkpoint.required_entry_count.get_or_insert(total_count))
            {
                return;
            }
            self.next_stable_end = checkpoint.log_end;
        }
        let (log_end, watermark) = (log.end(), watermark.clone());
        self.checkpoint = Some(Checkpoint { log_end, watermark, required_entry_count: None });
    }
}
