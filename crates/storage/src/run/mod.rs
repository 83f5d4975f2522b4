//! Runs: the immutable files of the row table and of the index.
//!
//! A run is derived from one range of the log and is named after it. The set of names is the
//! manifest, so a run and its checkpoint become durable in one rename.

mod file;
mod range;
mod set;
mod writer;

pub use range::{Coverage, LogRange};

use std::time::Duration;

use recallstore_model::{Shard, VersionVector};

use crate::{LogReader, StorageResult};

pub use file::{BlockHandle, RunFile};
pub use set::{RunSet, remove_run_file};
pub use writer::RunWriter;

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
