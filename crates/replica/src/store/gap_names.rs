//! The names of the assistants in the log ranges whose index is being rebuilt.
//!
//! Rows hold only hashes of names, so a scan by prefix must find these in the log. All requests
//! share one pass over it (journal/prefix-scans.md).

use std::collections::BTreeSet;
use std::ops::Bound;

use parking_lot::{Mutex, RwLock};
use recallstore_model::{Entry, ErrorCode, LogPosition, StoreError};
use recallstore_storage::{
    ExecutionMode, LogRange, LogReader, RetryCause, StorageError, StorageResult,
    reduce_memory_charge,
};

use crate::error::{Failure, require_blocking};

/// A request waits for the pass only if at most this much log remains, which takes a second or two.
const MAX_AWAITED_SCAN_BYTES: u64 = 2 << 30;

/// Belongs to a sequence of snapshots whose index gaps only shrink.
///
/// The pass runs backward, toward the rebuild, so that it skips what the rebuild has finished.
#[derive(Default)]
pub(crate) struct GapNames {
    state: RwLock<ScanState>,
    /// Held while one segment is read, so that no two requests read the same one.
    scan_lock: Mutex<()>,
}

#[derive(Default)]
struct ScanState {
    names: BTreeSet<Box<str>>,
    /// `None` before the first segment has been read.
    progress: Option<ScanProgress>,
}

#[derive(Clone, Copy)]
struct ScanProgress {
    /// `names` has the assistants of the gaps from this position on.
    start: LogPosition,
    /// These describe the newest snapshot that was scanned. An older one can have larger gaps, or
    /// entries that compaction has removed since.
    log_end: LogPosition,
    gap_bytes: u64,
}

impl GapNames {
    /// Continues the pass until the names of all `gaps` of `log` are known. If that would take
    /// long, it reads at most one segment and refuses.
    pub fn scan_gaps(
        &self,
        log: &LogReader,
        gaps: &[LogRange],
        mode: ExecutionMode,
    ) -> Result<(), Failure> {
        loop {
            let unscanned = self.list_unscanned_ranges(log, gaps, mode)?;
            if unscanned.is_empty() {
                return Ok(());
            }
            require_blocking(mode)?;
            let byte_count: u64 = unscanned.iter().map(|gap| log.count_stored_bytes(*gap)).sum();
            if byte_count <= MAX_AWAITED_SCAN_BYTES {
                let _guard = self.scan_lock.lock();
                self.scan_last_segment(log, gaps)?;
                continue;
            }
            if let Some(_guard) = self.scan_lock.try_lock() {
                self.scan_last_segment(log, gaps)?;
            }
            let message = format!(
                "the index is being rebuilt, and {} MiB of the log remain to be searched for \
                 assistant names; retry, name the assistants, or try another replica",
                byte_count >> 20
            );
            return Err(StoreError::new(ErrorCode::Repairing, message).into());
        }
    }

    /// Returns the first `limit` names that start with `prefix` and follow `after`. A call of
    /// `scan_gaps` must have succeeded.
    pub fn list_names(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<String> {
        let start = after.filter(|after| *after >= prefix);
        let start = start.map_or(Bound::Included(prefix), Bound::Excluded);
        let state = self.state.read();
        let names = state.names.range::<str, _>((start, Bound::Unbounded));
        let names = names.take_while(|name| name.starts_with(prefix));
        names.take(limit).map(|name| name.to_string()).collect()
    }

    fn list_unscanned_ranges(
        &self,
        log: &LogReader,
        gaps: &[LogRange],
        mode: ExecutionMode,
    ) -> Result<Vec<LogRange>, Failure> {
        let state = match mode {
            ExecutionMode::Blocking => self.state.read(),
            ExecutionMode::NonBlocking => {
                self.state.try_read().ok_or(StorageError::Retry(RetryCause::Contention))?
            }
        };
        let Some(progress) = state.progress else { return Ok(gaps.to_vec()) };
        if log.end() < progress.log_end || count_gap_bytes(gaps) > progress.gap_bytes {
            return Err(Failure::StaleSnapshot);
        }
        let clip_gap = |gap: &LogRange| LogRange { end: gap.end.min(progress.start), ..*gap };
        Ok(gaps.iter().map(clip_gap).filter(|gap| gap.start < gap.end).collect())
    }

    /// The caller must hold `scan_lock`.
    fn scan_last_segment(&self, log: &LogReader, gaps: &[LogRange]) -> Result<(), Failure> {
        let unscanned = self.list_unscanned_ranges(log, gaps, ExecutionMode::Blocking)?;
        let Some(range) = unscanned.last().and_then(|gap| log.split_by_segment(*gap).last()) else {
            return Ok(());
        };
        let names = read_names(log, range)?;
        let mut state = self.state.write();
        state.names.extend(names);
        let (log_end, gap_bytes) = (log.end(), count_gap_bytes(gaps));
        state.progress = Some(ScanProgress { start: range.start, log_end, gap_bytes });
        Ok(())
    }
}

fn count_gap_bytes(gaps: &[LogRange]) -> u64 {
    gaps.iter().map(|gap| gap.byte_count()).sum()
}

fn read_names(log: &LogReader, range: LogRange) -> StorageResult<BTreeSet<Box<str>>> {
    let mut names = BTreeSet::<Box<str>>::new();
    for result in log.scan_frames(range) {
        let (_, frames) = result?;
        for name in frames.iter().filter(|entry| !entry.is_compacted_range()).map(Entry::assistant)
        {
            if !names.contains(name) {
                names.insert(name.into());
            }
        }
        reduce_memory_charge(0);
    }
    Ok(names)
}
