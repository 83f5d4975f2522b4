//! The state machine of a pass. It reads snapshots, and leaves every change to its caller.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use recallstore_model::LogPosition;
use recallstore_storage::{LogRange, StorageResult, Volume};

use super::backlog::LogSample;
use super::job::RewriteJob;
use super::meter::GarbageMeter;
use super::purge_request::Purge;
use super::scan::GarbageScan;
use super::schedule::{Schedule, find_rewritable_end};
use super::selection::{GarbageBudget, select_jobs};
use crate::compaction::dead_versions::GarbagePolicy;
use crate::store::snapshot::Snapshot;
use crate::{Progress, ReplicaConfig, Settings};

/// Call `start_pass` when `schedule` says so, and then `advance_pass` until `has_pass` is false.
pub(super) struct PassRunner {
    pub schedule: Schedule,
    settings: Settings,
    meter: Arc<GarbageMeter>,
    pass: Option<Pass>,
    /// The end of the rows that any pass has scanned. A removed entry's superseder may lie after
    /// the end of its pass, and an index that was rebuilt meanwhile has no other record of it.
    scanned_end: LogPosition,
    /// Set at the end of each pass of a purge. The caller purges the index up to `scanned_end`.
    pub needs_index_purge: bool,
}

/// What the caller of `PassRunner::advance_pass` must do.
pub(super) enum Action {
    /// Call again after a flush, a commit or the maintenance interval.
    Wait,
    /// Call again at once.
    Continue,
    /// Rewrite and publish the job's segments. If that fails, call `handle_failed_job`.
    Rewrite(RewriteJob),
    /// The pass of a purge has ended. Unless `is_complete`, the log may still have dead content.
    FinishPurgePass { is_complete: bool },
}

struct Pass {
    purge: Option<Purge>,
    /// The pass covers the segments before this position.
    end: LogPosition,
    /// Whether the pass belongs to a purge, and has so far left out nothing that it covers.
    is_complete: bool,
    /// Whether the latest scan assumed that all its jobs run, in log order.
    is_ordered: bool,
    /// The segments with headers that may have to wait for a later job. A complete pass scans them
    /// once more at its end, during which this is `None`.
    header_segments: Option<BTreeSet<LogPosition>>,
    /// The selected jobs that need another scan, in log order. `None` until the first scan ends.
    postponed_ranges: Option<Vec<LogRange>>,
    phase: Phase,
}

enum Phase {
    /// Waits until the rows are flushed and a policy is available.
    Preparing,
    /// Has the totals of the log at the start of the scan.
    Scanning(Box<GarbageScan>, LogSample),
    Rewriting(VecDeque<RewriteJob>),
}

impl PassRunner {
    pub fn open(
        volume: &Volume,
        config: &ReplicaConfig,
        meter: Arc<GarbageMeter>,
    ) -> StorageResult<Self> {
        let schedule = Schedule::open(volume, config)?;
        Ok(Self {
            schedule,
            settings: config.settings.clone(),
            meter,
            pass: None,
            scanned_end: LogPosition(0),
            needs_index_purge: false,
        })
    }

    pub fn has_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// Whether the next `advance_pass` can return `Action::Rewrite`.
    pub fn has_planned_jobs(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.iter_planned_jobs().next().is_some())
    }

    pub fn has_purge_pass(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.purge.is_some())
    }

    pub fn has_complete_pass(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| pass.is_complete)
    }

    pub fn scanned_end(&self) -> LogPosition {
        self.scanned_end
    }

    /// Replaces the current pass. For a purge, the caller must seal the log up to its position.
    pub fn start_pass(
        &mut self,
        snapshot: &Snapshot,
        now: Duration,
        purge: Option<(Purge, LogPosition)>,
    ) {
        self.schedule.record_pass_start(snapshot.log.end(), now);
        let (purge, sealed_end) = purge.unzip();
        let end = find_rewritable_end(snapshot).max(sealed_end.unwrap_or(LogPosition(0)));
        self.pass = Some(Pass {
            is_complete: purge.is_some(),
            purge,
            end,
            is_ordered: false,
            header_segments: Some(BTreeSet::new()),
            postponed_ranges: None,
            phase: Phase::Preparing,
        });
    }

    pub fn discard_pass(&mut self) {
        self.pass = None;
    }

    pub fn mark_pass_partial(&mut self) {
        if let Some(pass) = &mut self.pass {
            pass.is_complete = false;
        }
    }

    /// Makes the pass partial if it waits for a flush, and returns whether it did.
    pub fn exclude_unflushed_segments(&mut self, snapshot: &Snapshot) -> bool {
        let end = find_rewritable_end(snapshot);
        let Some(pass) = self.pass.as_mut().filter(|pass| pass.end > end) else { return false };
        (pass.end, pass.is_complete) = (end, false);
        true
    }

    /// The pass goes on, since its other jobs may have no damage or need less free space. The plan
    /// of a complete one assumed that all its jobs run, so it is made again.
    pub fn handle_failed_job(&mut self) {
        if let Some(pass) = self.pass.as_mut().filter(|pass| pass.is_ordered) {
            (pass.is_complete, pass.postponed_ranges, pass.phase) = (false, None, Phase::Preparing);
        }
    }

    /// Does one bounded step. `build_policy` returns `None` while no entry may be removed.
    pub fn advance_pass(
        &mut self,
        snapshot: &Snapshot,
        now: Duration,
        build_policy: impl FnOnce(Option<&Purge>) -> Option<GarbagePolicy>,
    ) -> StorageResult<Action> {
        let Self { schedule, settings, meter, pass: Some(pass), scanned_end, .. } = self else {
            return Ok(Action::Wait);
        };
        let (is_purge, log_end) = (pass.purge.is_some(), snapshot.log.end());
        match &mut pass.phase {
            Phase::Preparing if find_rewritable_end(snapshot) < pass.end => {
                return Ok(Action::Wait);
            }
            Phase::Preparing => match build_policy(pass.purge.as_ref()) {
                Some(policy) => pass.start_scan(snapshot, policy, settings),
                None => return Ok(Action::Wait),
            },
            Phase::Scanning(scan, sample) => {
                let sample = *sample;
                *scanned_end = snapshot.layout.flushed_range().end;
                let result = scan.scan_next_keys(snapshot, settings.estimate_page_cache_bytes());
                if let Some(segments) = &mut pass.header_segments {
                    segments.extend(std::mem::take(&mut scan.header_segments));
                }
                if result.is_err() {
                    (pass.is_complete, pass.phase) = (false, Phase::Preparing);
                }
                if let Some(jobs) = result? {
                    if pass.postponed_ranges.is_none() {
                        let garbage_bytes = jobs.iter().map(|job| job.garbage_bytes).sum();
                        meter.update_debt(|debt| debt.record_scan(sample, garbage_bytes));
                    }
                    pass.finish_scan(jobs, schedule, settings);
                }
            }
            Phase::Rewriting(jobs) if !jobs.is_empty() => {
                let pause_factor = meter.get_backlog().compute_pause_factor();
                let job = jobs.pop_front_if(|_| {
                    is_purge || schedule.is_rewrite_due(log_end, now, pause_factor)
                });
                let Some(job) = job else { return Ok(Action::Wait) };
                schedule.record_rewrite_start(&job, log_end, now);
                return Ok(Action::Rewrite(job));
            }
            Phase::Rewriting(_)
                if pass.postponed_ranges.iter().any(|ranges| !ranges.is_empty()) =>
            {
                tracing::debug!("scanning again for the garbage that exceeded the plan's limit");
                pass.phase = Phase::Preparing;
            }
            Phase::Rewriting(_)
                if pass.is_complete && pass.header_segments.iter().flatten().next().is_some() =>
            {
                tracing::debug!("scanning again for the headers of previous versions");
                let starts = pass.header_segments.take().into_iter().flatten();
                let ranges = starts.map(|start| snapshot.log.get_segment_range(start));
                pass.postponed_ranges = Some(ranges.dedup().collect());
                pass.phase = Phase::Preparing;
            }
            Phase::Rewriting(_) => {
                meter.update_debt(|debt| debt.record_pass_end(&snapshot.log));
                let is_complete = pass.is_complete;
                self.pass = None;
                if is_purge {
                    self.needs_index_purge = true;
                    return Ok(Action::FinishPurgePass { is_complete });
                }
            }
        }
        Ok(Action::Continue)
    }

    /// Normal passes report no progress. They can follow each other without a pause, which would
    /// hide the end of a requested purge.
    pub fn get_purge_progress(&self) -> Option<Progress> {
        let pass = self.pass.as_ref().filter(|pass| pass.purge.is_some())?;
        let done_bytes = pass.postponed_ranges.as_ref().map_or(0, |postponed| {
            let remaining = pass.iter_planned_jobs().map(|job| &job.range).chain(postponed);
            pass.end.0 - remaining.map(|range| range.byte_count()).sum::<u64>()
        });
        Some(Progress { done_bytes, total_bytes: pass.end.0 })
    }

    pub fn count_plan_bytes(&self) -> u64 {
        self.pass.as_ref().map_or(0, |pass| match &pass.phase {
            Phase::Scanning(scan, _) => scan.count_resident_bytes(),
            _ => pass.iter_planned_jobs().map(RewriteJob::count_resident_bytes).sum(),
        })
    }
}

impl Pass {
    fn start_scan(&mut self, snapshot: &Snapshot, policy: GarbagePolicy, settings: &Settings) {
        let log = &snapshot.log;
        // Commits may have extended the last segment before it was closed.
        if let Some(last) = self.end.0.checked_sub(1) {
            self.end = log.get_segment_range(LogPosition(last)).end;
        }
        let ranges = self.postponed_ranges.clone().unwrap_or_else(|| {
            log.split_by_segment(LogRange { start: LogPosition(0), end: self.end }).collect()
        });
        let jobs = ranges.into_iter().map(|range| RewriteJob::new(log, range)).collect();
        self.is_complete &=
            self.purge.as_ref().is_some_and(|purge| purge.is_covered_by(&policy.held_by_contacts));
        self.is_ordered = self.is_complete;
        let sample = LogSample::measure(snapshot, &policy.held_by_contacts);
        let scan = GarbageScan::new(jobs, policy, self.is_complete, settings.compaction_plan_bytes);
        self.phase = Phase::Scanning(Box::new(scan), sample);
    }

    fn finish_scan(
        &mut self,
        mut jobs: Vec<RewriteJob>,
        schedule: &mut Schedule,
        settings: &Settings,
    ) {
        if self.postponed_ranges.is_none() {
            let budget = GarbageBudget::new(&jobs, settings.garbage_percent);
            schedule.set_spare_bytes(budget.spare_bytes);
            let min_share = if self.purge.is_some() { 0.0 } else { budget.min_share };
            jobs = select_jobs(jobs, settings, min_share);
        } else if self.header_segments.is_none() {
            jobs.retain(|job| job.list_bytes > 0);
        }
        if self.is_ordered {
            jobs.iter_mut().skip_while(|job| job.has_list()).for_each(RewriteJob::evict_list);
        }
        let postponed = jobs.extract_if(.., |job| !job.has_list());
        self.postponed_ranges = Some(postponed.map(|job| job.range).collect());
        self.phase = Phase::Rewriting(jobs.into());
    }

    fn iter_planned_jobs(&self) -> impl Iterator<Item = &RewriteJob> {
        let jobs = if let Phase::Rewriting(jobs) = &self.phase { Some(jobs) } else { None };
        jobs.into_iter().flatten()
    }
}
