//! Runs: the immutable files of the row table and of the index.
//!
//! A run is derived from one range of the log and is named after it. The set of names is the
//! manifest, so a run and its checkpoint become durable in one rename.

mod file;
mod set;
mod writer;

use std::fmt;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use recallstore_model::{Incarnation, LogLocation, LogPosition, Shard, Timestamp, VersionVector};

pub use file::{BlockHandle, RunFile};
pub use set::{RunSet, remove_run_file};
pub use writer::RunWriter;

use crate::{LogReader, StorageResult};

/// The half-open range `start..end` of the log. Both ends are frame boundaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(C)]
pub struct LogRange {
    pub start: LogPosition,
    pub end: LogPosition,
}

impl LogRange {
    pub fn contains(self, position: LogPosition) -> bool {
        (self.start..self.end).contains(&position)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub fn byte_count(self) -> u64 {
        self.end - self.start
    }

    fn to_file_name(self) -> String {
        format!("{self}.run")
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let [start, end] = crate::volume::parse_file_name(name, ".run")?;
        (start < end).then_some(Self { start: LogPosition(start), end: LogPosition(end) })
    }
}

impl From<LogLocation> for LogRange {
    fn from(location: LogLocation) -> Self {
        Self { start: location.position, end: location.position + location.byte_count as usize }
    }
}

impl fmt::Display for LogRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.start, self.end)
    }
}

/// The log content that a run reflects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Coverage {
    pub range: LogRange,
    /// The process that appended the last byte of `range`. A process appends to one log and
    /// never truncates it, so this identifies the whole log prefix, as a hash of it would.
    pub log_writer: Incarnation,
    /// The latest rewrite in `range`, or zero. A run may omit what compaction removed, so it
    /// matches only a log that descends from that rewrite, and not an older or diverged copy.
    pub rewriter: Incarnation,
    pub rewrite_number: u64,
    /// The size of `range` in the log when the run was written. What compaction has removed from
    /// the log since then is dead in the run too.
    pub stored_bytes: u64,
    /// The horizon of the log's `DropPoint` when the run was written.
    pub drop_horizon: Timestamp,
}

/// What a merge may omit from its output.
#[derive(Clone, Copy)]
pub struct MergeFilter<'a> {
    /// The rows of the entries that compaction has removed from this log may go.
    pub log: &'a LogReader,
    /// The rows of these requests may go.
    pub aged: &'a VersionVector,
    /// The row of an aged request with an intact frame stays this long.
    pub request_retention: Duration,
    /// The index records of the assistants outside this shard go.
    pub shard: &'a Shard,
    /// Whether to look up the greatest version of each key in `log` too. That takes a cache miss for
    /// each row, and only a split's cleanup removes such an entry.
    pub checks_winners: bool,
}

/// What the maintenance jobs need from a run of either kind.
pub trait Run: Sized + Send + Sync {
    /// Builds the in-memory part from the verified `footer` that `finish_run` was given.
    fn from_file(file: RunFile, footer: &[u8]) -> StorageResult<Self>;

    fn file(&self) -> &RunFile;

    /// Writes the union of `inputs`, which cover adjacent ranges in log order, in bounded memory.
    fn merge_runs(
        inputs: &[std::sync::Arc<Self>],
        writer: RunWriter,
        filter: MergeFilter<'_>,
    ) -> StorageResult<Self>;

    /// Estimates the fraction of the file that a merge of all runs would drop. By default, it is
    /// the fraction of the run's range that compaction has removed from `log`.
    fn estimate_dead_share(&self, log: &LogReader) -> f64 {
        let file = self.file();
        file.count_removed_bytes(log) as f64 / file.coverage.stored_bytes.max(1) as f64
    }

    /// Returns the block at `index`, or `None` past the last. The scrub uses it.
    fn get_block(&self, index: usize) -> Option<BlockHandle>;
}
