//! Finds the dead entries of the log with one sequential pass over the rows, and chooses the
//! segments that are worth rewriting.

use itertools::Itertools;
use recallstore_model::{KEY_ASSISTANT, LogPosition, OperationKind, OwnedEntry};
use recallstore_storage::{
    LogRange, LogReader, ReadMode, Row, RowKey, RowRun, StorageResult, StoredForm,
};

use super::dead_versions::{GarbagePolicy, Supersession, visit_dead_rows};
use crate::snapshot::{Snapshot, group_rows};

/// A segment with this share of garbage is rewritten even if the log is within its budget.
const CHEAP_GARBAGE_SHARE: f64 = 0.75;
/// Segments below this fraction of the full size are joined, at least this many at a time.
const SMALL_SEGMENT_DIVISOR: u64 = 4;
/// Typical sizes, which only steer the choice of segments. Adjacent skips share one header.
const BARE_ENTRY_BYTES: u64 = 170;
const SKIPPED_ENTRY_BYTES: u64 = 70;

pub(super) struct DeadEntry {
    pub position: LogPosition,
    pub supersession: Supersession,
    original_form: StoredForm,
    byte_count: u32,
}

/// Adjacent segments to rewrite as one.
pub(super) struct RewriteJob {
    pub range: LogRange,
    pub dead_entries: Vec<DeadEntry>,
    pub stored_bytes: u64,
    garbage_bytes: u64,
    segment_count: u64,
}

impl DeadEntry {
    fn estimate_bytes(&self, form: StoredForm) -> u64 {
        let limit = match form {
            StoredForm::Whole => u64::MAX,
            StoredForm::Bare => BARE_ENTRY_BYTES,
            StoredForm::Skip | StoredForm::Removed => SKIPPED_ENTRY_BYTES,
        };
        limit.min(self.byte_count.into())
    }
}

impl RewriteJob {
    /// Drops the entries that have their target form already. Done for one segment at a time, its
    /// map stays in the CPU cache.
    fn measure_garbage(&mut self, log: &LogReader) {
        self.dead_entries.retain(|dead| {
            let form = log.find_compacted_form(dead.position).unwrap_or(dead.original_form);
            let can_shrink = form < dead.supersession.form;
            if can_shrink {
                self.garbage_bytes +=
                    dead.estimate_bytes(form) - dead.estimate_bytes(dead.supersession.form);
            }
            can_shrink
        });
    }

    fn compute_garbage_share(&self) -> f64 {
        self.garbage_bytes as f64 / self.stored_bytes.max(1) as f64
    }

    fn count_output_bytes(&self) -> u64 {
        self.stored_bytes.saturating_sub(self.garbage_bytes)
    }
}

/// Returns one job for each segment of `range`, which consists of whole, flushed segments.
/// `read_entry` is called only for concurrent versions.
pub(super) fn find_garbage(
    snapshot: &Snapshot,
    range: LogRange,
    policy: &GarbagePolicy,
    read_entry: impl Fn(&Row) -> Option<OwnedEntry>,
) -> StorageResult<Vec<RewriteJob>> {
    let create_job = |range| RewriteJob {
        range,
        dead_entries: Vec::new(),
        stored_bytes: snapshot.log.count_stored_bytes(range),
        garbage_bytes: 0,
        segment_count: 1,
    };
    let mut jobs: Vec<_> = snapshot.log.split_by_segment(range).map(create_job).collect();
    // Keys and member changes stay whole, because a bare repeat would hide one from the next start.
    let reserved_hash = RowKey::for_erase(KEY_ASSISTANT).assistant_hash;
    let is_reserved = |row: &Row| {
        // The hash can collide, so the entry decides. A damaged one stays until its repair.
        row.key.assistant_hash == reserved_hash
            && snapshot.has_entry(row)
            && !snapshot
                .read_row_entry(row, ReadMode::Blocking)
                .is_ok_and(|entry| entry.as_entry().assistant() != KEY_ASSISTANT)
    };
    let mut add_dead_entry = |row: &Row, mut supersession: Supersession| {
        supersession.form = supersession.form.min(policy.get_aged_form(row));
        let form = supersession.form;
        let can_shrink = form == StoredForm::Skip || form == StoredForm::Bare && row.has_content();
        if can_shrink && range.contains(row.position) && !is_reserved(row) {
            let index = jobs.partition_point(|job| job.range.end <= row.position);
            jobs[index].dead_entries.push(DeadEntry {
                position: row.position,
                supersession,
                original_form: row.original_form(),
                byte_count: row.location().byte_count,
            });
        }
    };
    let read_entry = |row: &Row| snapshot.has_entry(row).then(|| read_entry(row))?;
    let get_allowed_form = |row: &Row| policy.get_allowed_form(row);
    // The assistant's latest erase that allows content to go.
    let mut erase: Option<Row> = None;
    for rows in
        group_rows(RowRun::scan_union(&snapshot.layout.row_runs).filter_ok(Row::is_operation))
    {
        let rows = rows?;
        erase = erase.filter(|erase| erase.key.assistant_hash == rows[0].key.assistant_hash);
        if rows[0].operation() == Some(OperationKind::Erase) {
            let allowed = rows.iter().filter(|row| get_allowed_form(row) >= StoredForm::Bare);
            erase = allowed.copied().chain(erase).max_by_key(Row::timestamp);
        }
        visit_dead_rows(&rows, erase.as_ref(), read_entry, get_allowed_form, &mut add_dead_entry);
    }
    jobs.iter_mut().for_each(|job| job.measure_garbage(&snapshot.log));
    Ok(jobs)
}

/// One budget for the whole log lets segments without garbage leave their part to the others,
/// which are then rewritten later and with less live data to copy.
pub(super) struct GarbageBudget {
    /// The log is within the budget once the segments with at least this share are rewritten.
    pub min_share: f64,
    /// The garbage that may accumulate until the next pass.
    pub spare_bytes: u64,
}

impl GarbageBudget {
    /// Allows garbage of `mean_percent` of the data that `jobs` must keep: a quarter less after
    /// a pass, and a quarter more before the next. Each pass reads all rows, so they must be rare.
    pub fn new(jobs: &[RewriteJob], mean_percent: u64) -> Self {
        let kept_bytes: u64 = jobs.iter().map(RewriteJob::count_output_bytes).sum();
        let mean_bytes = kept_bytes * mean_percent / 100;
        let mut spare_bytes = mean_bytes + mean_bytes / 4;
        let mut garbage: Vec<_> =
            jobs.iter().map(|job| (job.compute_garbage_share(), job.garbage_bytes)).collect();
        garbage.sort_by(|left, right| left.0.total_cmp(&right.0));
        for (share, byte_count) in garbage.into_iter().filter(|item| item.0 < CHEAP_GARBAGE_SHARE) {
            if byte_count + mean_bytes / 2 > spare_bytes {
                return Self { min_share: share, spare_bytes };
            }
            spare_bytes -= byte_count;
        }
        Self { min_share: CHEAP_GARBAGE_SHARE, spare_bytes }
    }
}

/// Joins adjacent jobs up to `segment_bytes` of output, and drops those with less than `min_share`
/// of garbage. With zero, it keeps every job that has a dead entry.
pub(super) fn select_jobs(
    jobs: Vec<RewriteJob>,
    segment_bytes: u64,
    min_share: f64,
) -> Vec<RewriteJob> {
    let has_garbage = |job: &RewriteJob, share: f64| {
        !job.dead_entries.is_empty() && job.compute_garbage_share() >= share
    };
    let is_small = |job: &RewriteJob| job.stored_bytes * SMALL_SEGMENT_DIVISOR < segment_bytes;
    let mut groups: Vec<RewriteJob> = Vec::new();
    for job in jobs.into_iter().filter(|job| has_garbage(job, min_share) || is_small(job)) {
        match groups.last_mut() {
            Some(group)
                if group.range.end == job.range.start
                    && group.count_output_bytes() + job.count_output_bytes() <= segment_bytes =>
            {
                group.range.end = job.range.end;
                group.dead_entries.extend(job.dead_entries);
                group.stored_bytes += job.stored_bytes;
                group.garbage_bytes += job.garbage_bytes;
                group.segment_count += 1;
            }
            _ => groups.push(job),
        }
    }
    // Small neighbours dilute a segment's garbage, so a group needs only half the fraction.
    groups.retain(|group| {
        has_garbage(group, min_share / 2.0) || group.segment_count >= SMALL_SEGMENT_DIVISOR
    });
    groups
}
