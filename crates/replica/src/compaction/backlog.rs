//! Measures how far compaction is behind the writes (journal/compaction-backlog.md).
//!
//! The *debt* is the part of the log's garbage that writes have added and that compaction could
//! already have removed. Appended bytes raise it, but only as far as the log has aged meanwhile, so
//! garbage that must still stay is no debt. Rewrites lower it, and each scan of all rows limits it
//! to the garbage that the scan has found. An erase that makes most of the log dead adds no debt.

use recallstore_model::{LogPosition, Origin, Sequence, VersionVector};
use recallstore_storage::LogReader;

use super::schedule::find_rewritable_end;
use crate::Settings;
use crate::background_pacer::{FULL_SPEED_BACKLOG, compute_pause_factor};
use crate::store::snapshot::Snapshot;

/// The totals of the log at one moment.
#[derive(Clone, Copy)]
pub(super) struct LogSample {
    end: LogPosition,
    /// What the entries before this position have superseded may be removed.
    aged_end: LogPosition,
    /// See `count_freed_bytes`.
    freed_bytes: u64,
}

impl LogSample {
    /// `held_by_contacts` is as in `GarbagePolicy`.
    pub fn measure(snapshot: &Snapshot, held_by_contacts: &VersionVector) -> Self {
        let find_first_recent = |(origin, _): (Origin, Sequence)| {
            let origin = origin.incarnation;
            let last = snapshot.aged.watermark.get(origin).min(held_by_contacts.get(origin));
            let mut summaries = snapshot.layout.row_runs.iter().map(|run| run.summary());
            summaries.find_map(|summary| summary.locate_sequence(origin, Sequence(last.0 + 1)))
        };
        let starts = snapshot.watermark.iter().filter_map(find_first_recent);
        let log = &snapshot.log;
        Self {
            end: log.end(),
            aged_end: starts
                .map(|(range, _)| range.start)
                .fold(find_rewritable_end(snapshot), Ord::min),
            freed_bytes: count_freed_bytes(log),
        }
    }

    /// Returns by how much the debt has changed since `earlier`.
    fn compute_debt_change(self, earlier: Self) -> i64 {
        let appended_bytes = self.end.0.saturating_sub(earlier.end.0);
        let aged_bytes = self.aged_end.0.saturating_sub(earlier.aged_end.0);
        let freed_bytes = self.freed_bytes.saturating_sub(earlier.freed_bytes);
        appended_bytes.min(aged_bytes) as i64 - freed_bytes as i64
    }
}

/// Returns the bytes that all rewrites together have removed from `log`.
fn count_freed_bytes(log: &LogReader) -> u64 {
    log.end().0.saturating_sub(log.count_stored_bytes(log.range()))
}

/// Invariant: the debt is at most the garbage that the last scan has found, plus the bytes by which
/// the log has both grown and aged since that scan began, less the bytes that were freed since.
#[derive(Default)]
pub(super) struct GarbageDebt {
    /// The debt at an earlier sample. `None` until the first sample.
    base: Option<(LogSample, u64)>,
    /// The end of the log at the last measurement, and the part of that backlog above
    /// `FULL_SPEED_BACKLOG`.
    overshoot: Option<(LogPosition, f64)>,
}

impl GarbageDebt {
    /// Records that a scan, which began at `sample`, has found `garbage_bytes` to remove.
    pub fn record_scan(&mut self, sample: LogSample, garbage_bytes: u64) {
        self.base = Some((sample, self.count_bytes(sample).min(garbage_bytes)));
    }

    /// Records that a pass has ended with `log`, which leaves only the debt since its scan began.
    /// Another pass could not free the rest either.
    pub fn record_pass_end(&mut self, log: &LogReader) {
        if let Some((scanned, debt_bytes)) = &mut self.base {
            let freed_bytes = count_freed_bytes(log).saturating_sub(scanned.freed_bytes);
            *debt_bytes = freed_bytes.min(*debt_bytes);
        }
    }

    /// Returns the debt beyond the garbage budget, as a fraction of its limit. That limit is the
    /// size of the remaining log, or the `free_bytes` that it leaves if those are fewer.
    ///
    /// Only appended bytes raise the backlog above `FULL_SPEED_BACKLOG`. However suddenly the log
    /// ages or the disk fills, replays thus pause before writes are refused, and those are refused
    /// before the writes of peers must wait.
    pub fn compute_backlog(
        &mut self,
        sample: LogSample,
        free_bytes: u64,
        settings: &Settings,
    ) -> GarbageBacklog {
        let debt_bytes = self.count_bytes(sample);
        let other_bytes = sample.end.0.saturating_sub(sample.freed_bytes + debt_bytes);
        let budget_bytes = other_bytes * settings.garbage_percent / 100 * 3 / 2;
        let excess_bytes = debt_bytes.saturating_sub(budget_bytes);
        let limit_bytes = other_bytes.min(free_bytes.saturating_add(excess_bytes) / 2);
        let limit_bytes = limit_bytes.max(settings.min_garbage_limit_bytes).max(1) as f64;
        let max_overshoot = self.overshoot.map_or(0.0, |(end, overshoot)| {
            overshoot + sample.end.0.saturating_sub(end.0) as f64 / limit_bytes
        });
        let backlog = (excess_bytes as f64 / limit_bytes).min(FULL_SPEED_BACKLOG + max_overshoot);
        self.overshoot = Some((sample.end, (backlog - FULL_SPEED_BACKLOG).max(0.0)));
        GarbageBacklog((100.0 * backlog).floor() / 100.0)
    }

    /// Makes the next backlog at most `FULL_SPEED_BACKLOG`. Call it while it limits no write.
    pub fn clear_overshoot(&mut self) {
        self.overshoot = None;
    }

    fn count_bytes(&mut self, sample: LogSample) -> u64 {
        let (earlier, debt_bytes) = *self.base.get_or_insert((sample, 0));
        debt_bytes.saturating_add_signed(sample.compute_debt_change(earlier))
    }
}

/// The debt as a fraction of its limit, on the scale of `IndexBacklog`.
#[derive(Clone, Copy, Default)]
pub(super) struct GarbageBacklog(pub f64);

impl GarbageBacklog {
    pub fn compute_pause_factor(self) -> f64 {
        compute_pause_factor(self.0)
    }

    pub fn requires_full_speed(self) -> bool {
        self.0 >= FULL_SPEED_BACKLOG
    }
}
