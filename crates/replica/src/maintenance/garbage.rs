//! Finds the dead entries of the log with one sequential pass over the rows, and chooses the
//! segments that are worth rewriting.

use recallstore_model::{
    Incarnation, LogPosition, OperationKind, Sequence, Timestamp, VersionVector, is_erased,
};
use recallstore_storage::{LogRange, Row, RowRun, StorageResult, StoredForm};

use crate::snapshot::Snapshot;

/// A segment is rewritten when at least this fraction of it can be freed. The log is then at most
/// 1.5 times its live data, and a dead byte causes at most two more to be written.
const GARBAGE_DIVISOR: u64 = 3;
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
}

/// Adjacent segments to rewrite as one.
pub(super) struct RewriteJob {
    pub range: LogRange,
    pub dead_entries: Vec<DeadEntry>,
    pub stored_bytes: u64,
    garbage_bytes: u64,
    segment_count: u64,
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
    let mut add_dead_entry = |row: &Row, superseder: &Row, allowed: StoredForm, is_erased| {
        let target_form = allowed.min(policy.get_aged_form(row));
        let can_shrink =
            target_form == StoredForm::Skip || target_form == StoredForm::Bare && row.has_content();
        if can_shrink
            && range.contains(row.position)
            && let form = snapshot.log.get_stored_form(row)
            && form < target_form
        {
            let index = jobs.partition_point(|job| job.range.end <= row.position);
            let superseder = (superseder.version.incarnation, superseder.version.sequence);
            jobs[index].garbage_bytes +=
                estimate_bytes(row, form) - estimate_bytes(row, target_form);
            jobs[index].dead_entries.push(DeadEntry {
                position: row.position,
                superseder,
                target_form,
                is_erased,
            });
        }
    };
    let mut previous: Option<Row> = None;
    // Of the greater versions of the current key, the one that allows the smallest form. The
    // winner alone would not do: that of a busy memory is never old enough.
    let mut best: Option<(StoredForm, Row)> = None;
    // Likewise, the assistant's latest erase that allows content to go.
    let mut erase: Option<Row> = None;
    for row in RowRun::scan_union(&snapshot.layout.row_runs) {
        let row = row?;
        let Some(operation) = row.operation().filter(|kind| *kind != OperationKind::Skip) else {
            continue;
        };
        best = previous.replace(row).filter(|greater| greater.key == row.key).map(|greater| {
            let form = policy.get_allowed_form(&greater);
            best.filter(|best| best.0 >= form).unwrap_or((form, greater))
        });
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
    Ok(jobs)
}

fn estimate_bytes(row: &Row, form: StoredForm) -> u64 {
    let limit = match form {
        StoredForm::Whole => u64::MAX,
        StoredForm::Bare => BARE_ENTRY_BYTES,
        StoredForm::Skip | StoredForm::Removed => SKIPPED_ENTRY_BYTES,
    };
    limit.min(row.location().byte_count.into())
}

/// Joins adjacent jobs up to `segment_bytes` of output, and drops those that gain too little.
/// An erasure keeps every job that has a dead entry.
pub(super) fn select_jobs(
    jobs: Vec<RewriteJob>,
    segment_bytes: u64,
    is_erasure: bool,
) -> Vec<RewriteJob> {
    let has_garbage = |job: &RewriteJob, divisor: u64| {
        !job.dead_entries.is_empty()
            && (is_erasure || job.garbage_bytes * divisor >= job.stored_bytes)
    };
    let is_small = |job: &RewriteJob| job.stored_bytes * SMALL_SEGMENT_DIVISOR < segment_bytes;
    let count_output_bytes = |job: &RewriteJob| job.stored_bytes.saturating_sub(job.garbage_bytes);
    let mut groups: Vec<RewriteJob> = Vec::new();
    for job in jobs.into_iter().filter(|job| has_garbage(job, GARBAGE_DIVISOR) || is_small(job)) {
        match groups.last_mut() {
            Some(group)
                if group.range.end == job.range.start
                    && count_output_bytes(group) + count_output_bytes(&job) <= segment_bytes =>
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
        has_garbage(group, 2 * GARBAGE_DIVISOR) || group.segment_count >= SMALL_SEGMENT_DIVISOR
    });
    groups
}
