//! Verifies all stored data at a low rate, so that damage is repaired while other copies exist.

use std::time::Duration;

use recallstore_model::LogPosition;
use recallstore_storage::{
    Directory, LogRange, Run, RunSet, StorageResult, Volume, remove_run_file,
};

use super::Maintenance;
use crate::Replica;
use crate::snapshot::Snapshot;

/// Each pass is charged this much extra, so that a small store is not read continuously.
const PASS_OVERHEAD_BYTES: u64 = 32 << 20;
/// Unused budget accumulates for at most this long.
const MAX_BURST: Duration = Duration::from_millis(500);

pub(super) struct ScrubState {
    cursor: Cursor,
    next_step_at: Duration,
}

enum Cursor {
    /// The part of the log that this pass has yet to verify. Its end is fixed when the pass
    /// starts, since the log may grow faster than the scrub reads.
    Log(LogRange),
    Rows(RunCursor),
    Index(RunCursor),
}

/// Addresses runs by log position, which stays meaningful when a merge replaces them.
#[derive(Default)]
struct RunCursor {
    position: LogPosition,
    block_index: usize,
}

impl ScrubState {
    pub fn new(snapshot: &Snapshot) -> Self {
        Self { cursor: Cursor::Log(snapshot.log.range()), next_step_at: Duration::ZERO }
    }
}

impl Replica {
    pub(super) fn scrub_step(&self) -> bool {
        let state = &mut *self.maintenance.scrub.lock();
        let now = self.host.get_monotonic_time();
        if now < state.next_step_at {
            return false;
        }
        let snapshot = self.snapshot.load_full();
        let result = match &mut state.cursor {
            Cursor::Log(remaining) => scrub_log(self, &snapshot, remaining),
            Cursor::Rows(cursor) => scrub_runs(&self.volume, &snapshot.layout.row_runs, cursor),
            Cursor::Index(cursor) => scrub_runs(&self.volume, &snapshot.layout.index_runs, cursor),
        };
        let byte_count = match (result, &state.cursor) {
            (Ok(Some(byte_count)), _) => byte_count,
            (Err(error), _) => {
                self.report_storage_error(&error);
                0
            }
            (Ok(None), Cursor::Log(_)) => {
                state.cursor = Cursor::Rows(RunCursor::default());
                0
            }
            (Ok(None), Cursor::Rows(_)) => {
                state.cursor = Cursor::Index(RunCursor::default());
                0
            }
            (Ok(None), Cursor::Index(_)) => {
                state.cursor = Cursor::Log(snapshot.log.range());
                if let Err(error) = self.remove_orphaned_runs() {
                    self.report_storage_error(&error);
                }
                self.update_core(|core, _| core.counters.scrub_pass_count += 1);
                PASS_OVERHEAD_BYTES
            }
        };
        let seconds = byte_count as f64 / self.config.settings.scrub_bytes_per_second.max(1) as f64;
        state.next_step_at = state.next_step_at.max(now.saturating_sub(MAX_BURST))
            + Duration::from_secs_f64(seconds);
        true
    }
}

impl Replica {
    /// A job that fails midway can leave finished runs that are in no layout.
    fn remove_orphaned_runs(&self) -> StorageResult<()> {
        let Maintenance { busy_row_ranges, busy_index_ranges, .. } = &self.maintenance;
        for (directory, busy_ranges) in
            [(Directory::Rows, busy_row_ranges), (Directory::Index, busy_index_ranges)]
        {
            let names = self.volume.disk.list_files(directory)?;
            // A job publishes its runs before it releases its range, and a flush writes past the flushed range.
            let busy_ranges = busy_ranges.lock();
            let layout = self.snapshot.load().layout.clone();
            for range in names.iter().filter_map(|name| LogRange::from_file_name(name)) {
                let is_published = match directory {
                    Directory::Rows => layout.row_runs.has_run(range),
                    _ => layout.index_runs.has_run(range),
                };
                let is_pending = range.end > layout.flushed_range().end
                    || busy_ranges.iter().any(|busy| busy.overlaps(range));
                if !is_published && !is_pending {
                    tracing::debug!(directory = directory.as_str(), %range, "removing an orphaned run");
                    remove_run_file(&self.volume, directory, range);
                }
            }
        }
        Ok(())
    }
}

/// Verifies the next frames, and returns their size, or `None` at the end.
fn scrub_log(
    replica: &Replica,
    snapshot: &Snapshot,
    remaining: &mut LogRange,
) -> StorageResult<Option<u64>> {
    let Some(range) = snapshot.log.split_by_segment(*remaining).next() else { return Ok(None) };
    // After damage the scrub skips to the next segment, because the repair checks the rest.
    remaining.start = range.end;
    let is_segment_start = snapshot.log.get_segment_range(range.start).start == range.start;
    if is_segment_start && snapshot.log.repair_metadata(range.start, &replica.volume)? {
        replica.update_core(|core, _| core.counters.damage_found_count += 1);
    }
    snapshot.log.evict_frames(range.start);
    let frames = snapshot.log.read_frames(range)?;
    remaining.start = range.start + frames.log_byte_count();
    Ok(Some(frames.byte_count() as u64))
}

/// Verifies the next blocks or a footer, and returns their size, or `None` after the last run.
fn scrub_runs<R: Run>(
    volume: &Volume,
    runs: &RunSet<R>,
    cursor: &mut RunCursor,
) -> StorageResult<Option<u64>> {
    const STEP_BYTES: u64 = 512 << 10;
    let Some(run) = runs.iter().find(|run| run.file().range().end > cursor.position) else {
        return Ok(None);
    };
    let next_run = RunCursor { position: run.file().range().end, block_index: 0 };
    let RunCursor { position, block_index } = std::mem::replace(cursor, next_run);
    let Some(first) = run.get_block(block_index) else {
        return run.file().verify_stored_metadata(volume).map(Some);
    };
    let blocks: Vec<_> = ((block_index..).map_while(|index| run.get_block(index)))
        .take_while(|block| block.offset - first.offset < STEP_BYTES)
        .collect();
    let byte_count = run.file().verify_stored_blocks(&blocks)?;
    *cursor = RunCursor { position, block_index: block_index + blocks.len() };
    Ok(Some(byte_count))
}
