//! The log ranges whose runs a background job is replacing. No two jobs claim overlapping ranges.

use std::io;

use parking_lot::{Mutex, MutexGuard};
use recallstore_storage::{Directory, LogRange, StorageResult, Volume};

use super::Store;
use super::snapshot::Snapshot;

/// The claimed ranges of one run directory.
pub(super) type RangeClaims = Mutex<Vec<LogRange>>;

/// Excludes other jobs from `range` until it is dropped.
pub(crate) struct RangeClaim<'a> {
    claims: &'a RangeClaims,
    pub range: LogRange,
}

impl Drop for RangeClaim<'_> {
    fn drop(&mut self) {
        self.claims.lock().retain(|range| *range != self.range);
    }
}

impl Store {
    fn get_claims(&self, directory: Directory) -> &RangeClaims {
        match directory {
            Directory::Rows => &self.row_claims,
            _ => &self.index_claims,
        }
    }

    /// Returns the claimed ranges of `directory`. No job starts or ends there while the guard
    /// exists.
    pub fn lock_claims(&self, directory: Directory) -> MutexGuard<'_, Vec<LogRange>> {
        self.get_claims(directory).lock()
    }

    /// Lets `plan` choose a job from the current snapshot and the claimed ranges of `directory`,
    /// and claims the job's range atomically.
    pub fn claim_range<T>(
        &self,
        directory: Directory,
        plan: impl FnOnce(&Snapshot, &[LogRange]) -> Option<(LogRange, T)>,
    ) -> Option<(RangeClaim<'_>, T)> {
        let mut claimed_ranges = self.lock_claims(directory);
        let (range, job) = plan(&self.borrow_snapshot(), &claimed_ranges)?;
        claimed_ranges.push(range);
        Some((RangeClaim { claims: self.get_claims(directory), range }, job))
    }

    /// Removes the run files in `range` that a failed job wrote and never published. Returns
    /// `false` if it skipped a claimed range. `range` must be flushed, since a flush claims nothing.
    pub fn remove_orphaned_runs(
        &self,
        volume: &Volume,
        directory: Directory,
        range: LogRange,
    ) -> StorageResult<bool> {
        let names = volume.disk.list_files(directory)?;
        // A job publishes its runs before it releases its range.
        let claimed_ranges = self.lock_claims(directory);
        let is_idle = |range| !claimed_ranges.iter().any(|claimed| claimed.overlaps(range));
        let layout = self.borrow_snapshot().layout.clone();
        let is_published = |run| match directory {
            Directory::Rows => layout.row_runs.has_run(run),
            _ => layout.index_runs.has_run(run),
        };
        for name in names {
            let run = LogRange::from_file_name(&name).filter(|run| !is_published(*run));
            let run = run.or_else(|| LogRange::from_temporary_name(&name));
            if run.is_some_and(|run| run.overlaps(range) && is_idle(run)) {
                tracing::debug!(directory = directory.as_str(), name, "removing an orphaned run");
                match volume.disk.remove_file(directory, &name) {
                    // A merge has removed its input since the listing.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result?,
                }
            }
        }
        Ok(is_idle(range))
    }
}
