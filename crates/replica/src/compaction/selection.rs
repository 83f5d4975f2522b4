//! Chooses the segments that are worth rewriting.

use super::job::RewriteJob;
use crate::Settings;

/// A segment with this share of garbage is rewritten even if the log is within its budget.
const CHEAP_GARBAGE_SHARE: f64 = 0.75;
/// Segments below this fraction of the full size are joined, at least this many at a time.
const SMALL_SEGMENT_DIVISOR: u64 = 4;

/// One budget for the whole log lets segments without garbage leave their part to the others,
/// which are then rewritten later and with less live data to copy.
pub(super) struct GarbageBudget {
    /// The log is within the budget once the segments with at least this share are rewritten.
    pub min_share: f64,
    /// The garbage that may accumulate until the next pass.
    pub spare_bytes: u64,
}

impl GarbageBudget {
    /// Allows garbage of `mean_percent` of the data that `jobs` must keep: half as much after
    /// a pass, and half as much more before the next. Each pass reads the rows of all operations, so
    /// passes must be rare (journal/steady-state-cost.md).
    pub fn new(jobs: &[RewriteJob], mean_percent: u64) -> Self {
        let kept_bytes: u64 = jobs.iter().map(RewriteJob::count_output_bytes).sum();
        let mean_bytes = kept_bytes * mean_percent / 100;
        let mut spare_bytes = mean_bytes + mean_bytes / 2;
        let mut garbage: Vec<_> =
            jobs.iter().map(|job| (job.compute_garbage_share(), job.garbage_bytes)).collect();
        garbage.sort_by(|left, right| left.0.total_cmp(&right.0));
        for (share, byte_count) in garbage.into_iter().filter(|item| item.0 < CHEAP_GARBAGE_SHARE) {
            if byte_count + mean_bytes > spare_bytes {
                return Self { min_share: share, spare_bytes };
            }
            spare_bytes -= byte_count;
        }
        Self { min_share: CHEAP_GARBAGE_SHARE, spare_bytes }
    }
}

/// Joins adjacent jobs up to one segment of output, and drops those with less than `min_share` of
/// garbage. With zero, it keeps every job that has a dead entry.
pub(super) fn select_jobs(
    jobs: Vec<RewriteJob>,
    settings: &Settings,
    min_share: f64,
) -> Vec<RewriteJob> {
    let has_garbage =
        |job: &RewriteJob, share: f64| job.list_bytes > 0 && job.compute_garbage_share() >= share;
    let is_small =
        |job: &RewriteJob| job.stored_bytes * SMALL_SEGMENT_DIVISOR < settings.segment_bytes;
    let can_join = |group: &RewriteJob, job: &RewriteJob| {
        group.range.end == job.range.start
            && group.count_max_output_bytes() + job.count_max_output_bytes()
                <= settings.segment_bytes
            && (job.list_bytes == 0
                || group.list_bytes + job.list_bytes <= settings.compaction_plan_bytes)
    };
    let mut groups: Vec<RewriteJob> = Vec::new();
    for job in jobs.into_iter().filter(|job| has_garbage(job, min_share) || is_small(job)) {
        match groups.last_mut() {
            Some(group) if can_join(group, &job) => group.append_job(job),
            _ => groups.push(job),
        }
    }
    // Small neighbours dilute a segment's garbage, so a group needs only half the fraction.
    groups.retain(|group| {
        has_garbage(group, min_share / 2.0) || group.segment_count >= SMALL_SEGMENT_DIVISOR
    });
    groups
}
