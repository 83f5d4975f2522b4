//! Finds the dead entries of the log with one sequential pass over the rows, and chooses the
//! segments that are worth rewriting.

use recallstore_model::{
    Incarnation, KEY_ASSISTANT, LogPosition, OperationKind, Sequence, Timestamp, VersionVector,
    is_erased,
};
use recallstore_storage::{
    LogRange, LogReader, ReadMode, Row, RowKey, RowRun, StorageResult, StoredForm,
};

use crate::snapshot::Snapshot;

/// A segment with this share of garbage is rewritten even if the log is within its budget.
const CHEAP_GARBAGE_SHARE: f64 = 0.75;
/// Segments below this fraction of the full size are joined, at least this many at a time.
const SMALL_SEGMENT_DIVISOR: u64 = 4;
/// Typical sizes, which only steer the choice of segments. Adjacent skips share one header.
const BARE_ENTRY_BYTES: u64 = 170;
const SKIPPED_ENTRY_BYTES: u64 = 70;

/// When an entry counts as superseded safely enough.
pub(super) struct GarbagePolicy {
    /// Content may go once an entry in this vector superseded it before `content_cutoff`.
    pub held_by_contacts: VersionVector,
    pub content_cutoff: Timestamp,
    /// The header may go once an entry in both vectors superseded it before `header_cutoff`.
    pub held_by_all: VersionVector,
    pub header_cutoff: Timestamp,
}

pub(super) struct DeadEntry {
    pub position: LogPosition,
    pub superseder: (Incarnation, Sequence),
    /// `Bare` or `Skip`.
    pub target_form: StoredForm,
    /// Rows name an assistant only by a hash, so the rewrite checks the erase against the entry.
    pub is_erased: bool,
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
            let can_shrink = form < dead.target_form;
            if can_shrink {
                self.garbage_bytes +=
                    dead.estimate_bytes(form) - dead.estimate_bytes(dead.target_form);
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

impl GarbagePolicy {
    /// The smallest form that `superseder` allows for the entries that it replaced.
    fn get_allowed_form(&self, superseder: &Row) -> StoredForm {
        let is_in = |held: &VersionVector| {
            held.contains(superseder.version.incarnation, superseder.version.sequence)
        };
        match self.get_aged_form(superseder) {
            _ if !is_in(&self.held_by_contacts) => StoredForm::Whole,
            StoredForm::Skip if !is_in(&self.held_by_all) => StoredForm::Bare,
            form => form,
        }
    }

    fn get_aged_form(&self, row: &Row) -> StoredForm {
        match row.timestamp() {
            timestamp if timestamp <= self.header_cutoff => StoredForm::Skip,
            timestamp if timestamp <= self.content_cutoff => StoredForm::Bare,
            _ => StoredForm::Whole,
        }
    }
}

/// Returns one job for each segment of `range`, which consists of whole, flushed segments.
pub(super) fn find_garbage(
    snapshot: &Snapshot,
    range: LogRange,
    policy: &GarbagePolicy,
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
    let mut add_dead_entry = |row: &Row, superseder: &Row, allowed: StoredForm, is_erased| {
        let target_form = allowed.min(policy.get_aged_form(row));
        let can_shrink =
            target_form == StoredForm::Skip || target_form == StoredForm::Bare && row.has_content();
        if can_shrink && range.contains(row.position) && !is_reserved(row) {
            let index = jobs.partition_point(|job| job.range.end <= row.position);
            let superseder = (superseder.version.incarnation, superseder.version.sequence);
            jobs[index].dead_entries.push(DeadEntry {
                position: row.position,
                superseder,
                target_form,
                is_erased,
                original_form: row.original_form(),
                byte_count: row.location().byte_count,
            });
        }
    };
    let mut previous: Option<Row> = None;
    // Of the greater versions of the current key, the one that allows the smallest form. The
    // winner alone would not do: that of a busy memory is never old enough.
    let mut best: Option<(StoredForm, Row)> = None;
    // Only a delete supersedes a delete, so that the latest one can be applied to any older backup.
    let mut best_delete: Option<(StoredForm, Row)> = None;
    // The assistant's latest erase that allows content to go.
    let mut erase: Option<Row> = None;
    for row in RowRun::scan_union(&snapshot.layout.row_runs) {
        let row = row?;
        let Some(operation) = row.operation().filter(|kind| *kind != OperationKind::Skip) else {
            continue;
        };
        if let Some(greater) = previous.replace(row).filter(|greater| greater.key == row.key) {
            let form = policy.get_allowed_form(&greater);
            let select_best = |best: Option<(StoredForm, Row)>| {
                best.filter(|best| best.0 >= form).or(Some((form, greater)))
            };
            best = select_best(best);
            if greater.operation() == Some(OperationKind::Delete) {
                best_delete = select_best(best_delete);
            }
        } else {
            (best, best_delete) = (None, None);
        }
        let best = if operation == OperationKind::Delete { best_delete } else { best };
        erase = erase.filter(|erase| erase.key.assistant_hash == row.key.assistant_hash);
        if operation == OperationKind::Erase && policy.get_allowed_form(&row) >= StoredForm::Bare {
            erase = erase.filter(|other| other.timestamp() > row.timestamp()).or(Some(row));
        }
        if let Some((allowed, superseder)) = best.filter(|best| best.0 >= StoredForm::Bare) {
            add_dead_entry(&row, &superseder, allowed, false);
        } else if let Some(erase) = erase.filter(|erase| is_erased(row.creation, erase.timestamp()))
        {
            // The header stays as a tombstone, to defeat lower versions that the erase does not hide.
            add_dead_entry(&row, &erase, StoredForm::Bare, true);
        }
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
