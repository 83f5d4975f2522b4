//! The state machine of a pass. It reads snapshots, and leaves every change to its caller.

use std::collections::VecDeque;
use std::time::Duration;

use recallstore_model::LogPosition;
use recallstore_storage::{LogRange, StorageResult, Volume};

use super::job::RewriteJob;
use super::policy::Purge;
use super::scan::GarbageScan;
use super::schedule::{Schedule, find_rewritable_end};
use super::selection::{GarbageBudget, select_jobs};
use crate::maintenance::dead_versions::GarbagePolicy;
use crate::snapshot::Snapshot;
use crate::{Progress, ReplicaConfig, Settings};

/// Call `start_pass` when `schedule` says so, and then `advance_pass` until `has_pass` is false.
pub(super) struct Compactor {
    pub schedule: Schedule,
    settings: Settings,
    pass: Option<Pass>,
}

/// What the caller of `Compactor::advance_pass` must do.
pub(super) enum Action {
    /// Call again after a flush, a commit or the maintenance interval.
    Wait,
    /// Call again at once.
    Continue,
    /// Rewrite and publish the job's segments. If that fails in a purge, call `discard_plan`.
    Rewrite(RewriteJob),
    /// Remove the dead content of the index before this position, and then call `finish_purge`.
    PurgeIndex(LogPosition),
}

struct Pass {
    purge: Option<Purge>,
    /// The pass covers the segments before this position.
    end: LogPosition,
    /// The end of the rows that the pass has scanned. A removed entry's superseder may lie after
    /// `end`, and an index that was rebuilt meanwhile has no other record of it.
    scanned_end: LogPosition,
    /// The selected jobs that need another scan, in log order. `None` until the first scan ends.
    postponed_ranges: Option<Vec<LogRange>>,
    phase: Phase,
}

enum Phase {
    /// Waits until the rows are flushed and a policy is available.
    Preparing,
    Scanning(Box<GarbageScan>),
    Rewriting(VecDeque<RewriteJob>),
}

impl Compactor {
    pub fn open(volume: &Volume, config: &ReplicaConfig) -> StorageResult<Self> {
        let schedule = Schedule::open(volume, config)?;
        Ok(Self { schedule, settings: config.settings.clone(), pass: None })
    }

    pub fn has_pass(&self) -> bool {
        self.pass.is_some()
    }

    pub fn get_purge(&self) -> Option<&Purge> {
        self.pass.as_ref()?.purge.as_ref()
    }

    /// Replaces the current pass. For a purge, the caller must seal the log of `snapshot`.
    pub fn start_pass(&mut self, snapshot: &Snapshot, now: Duration, purge: Option<Purge>) {
        self.schedule.record_pass_start(snapshot.log.end(), now);
        let end = if purge.is_some() { snapshot.log.end() } else { find_rewritable_end(snapshot) };
        self.pass = Some(Pass::new(purge, end));
    }

    /// Ends a normal pass. A purge may leave no segment out, so it is planned again, and covers the
    /// log at least up to `min_end`.
    pub fn discard_plan(&mut self, min_end: LogPosition) {
        let purge_pass = self.pass.take().filter(|pass| pass.purge.is_some());
        self.pass = purge_pass.map(|pass| Pass::new(pass.purge, pass.end.max(min_end)));
    }

    /// Does one bounded step. `build_policy` returns `None` while no entry may be removed.
    pub fn advance_pass(
        &mut self,
        snapshot: &Snapshot,
        now: Duration,
        build_policy: impl FnOnce(Option<&Purge>) -> Option<GarbagePolicy>,
    ) -> StorageResult<Action> {
        let Self { schedule, settings, pass: Some(pass) } = self else { return Ok(Action::Wait) };
        let (is_purge, log_end) = (pass.purge.is_some(), snapshot.log.end());
        match &mut pass.phase {
            Phase::Preparing if find_rewritable_end(snapshot) < pass.end => {
                return Ok(Action::Wait);
            }
            Phase::Preparing => match build_policy(pass.purge.as_ref()) {
                Some(policy) => pass.start_scan(snapshot, policy, settings),
                None => return Ok(Action::Wait),
            },
            Phase::Scanning(scan) => {
                pass.scanned_end = snapshot.layout.flushed_range().end;
                let result = scan.scan_next_keys(snapshot);
                if let Some(jobs) = result.inspect_err(|_| pass.phase = Phase::Preparing)? {
                    pass.finish_scan(jobs, schedule, settings);
                }
            }
            Phase::Rewriting(jobs) if !jobs.is_empty() => {
                let job = jobs.pop_front_if(|_| is_purge || schedule.is_rewrite_due(log_end, now));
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
            Phase::Rewriting(_) if is_purge => return Ok(Action::PurgeIndex(pass.scanned_end)),
            Phase::Rewriting(_) => self.pass = None,
        }
        Ok(Action::Continue)
    }

    /// Records durably that the current purge is complete, and returns it.
    pub fn finish_purge(&mut self, volume: &Volume) -> StorageResult<Purge> {
        const MESSAGE: &str = "finish_purge follows Action::PurgeIndex";
        self.schedule.record_purge(volume, self.get_purge().expect(MESSAGE).started_at)?;
        Ok(self.pass.take().and_then(|pass| pass.purge).expect(MESSAGE))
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
            Phase::Scanning(scan) => scan.count_resident_bytes(),
            _ => pass.iter_planned_jobs().map(RewriteJob::count_resident_bytes).sum(),
        })
    }
}

impl Pass {
    fn new(purge: Option<Purge>, end: LogPosition) -> Self {
        Self { purge, end, scanned_end: end, postponed_ranges: None, phase: Phase::Preparing }
    }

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
        let scan =
            GarbageScan::new(jobs, policy, self.purge.is_some(), settings.compaction_plan_bytes);
        self.phase = Phase::Scanning(Box::new(scan));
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
