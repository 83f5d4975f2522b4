//! Schedules passes over the log. A normal pass frees space where that is cheap. An erasure pass
//! removes the content of every dead version from the log and from the index.

use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{LogPosition, Timestamp, VersionVector};
use recallstore_storage::{
    Directory, LogRange, Run, StorageResult, Volume, read_erasure_time, write_erasure_time,
};

use super::garbage::{GarbagePolicy, RewriteJob, find_garbage, select_jobs};
use crate::{Progress, Replica, Worker};

/// A normal pass starts when the log has grown by this fraction, which bounds its cost per write.
const GROWTH_DIVISOR: u64 = 20;
/// Normal passes per retention period, for garbage that ages while nothing is written.
const PASSES_PER_RETENTION: u32 = 4;
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves time for a pass to finish, or to be repeated after a crash.
const ERASURES_PER_DEADLINE: u32 = 3;

pub(super) struct Compaction {
    /// Used by the worker alone, also during I/O.
    state: Mutex<CompactionState>,
    report: Mutex<CompactionReport>,
}

#[derive(Default)]
struct CompactionState {
    pass: Option<Pass>,
    last_pass_at: Duration,
    last_pass_log_end: LogPosition,
    last_erasure_time: Timestamp,
}

#[derive(Default)]
struct CompactionReport {
    is_requested: bool,
    progress: Option<Progress>,
}

struct Pass {
    /// The pass covers the segments before this position.
    end: LogPosition,
    erasure: Option<Erasure>,
    /// In descending log order. `None` until the rows have been scanned.
    jobs: Option<Vec<RewriteJob>>,
}

struct Erasure {
    started_at: Timestamp,
    /// Whatever these entries superseded is erased.
    watermark: VersionVector,
    ignores_retention: bool,
}

impl Compaction {
    pub fn open(volume: &Volume) -> StorageResult<Self> {
        let state = CompactionState {
            last_erasure_time: read_erasure_time(volume)?,
            ..CompactionState::default()
        };
        Ok(Self { state: Mutex::new(state), report: Mutex::default() })
    }
}

impl Replica {
    /// Erases the content of all versions that are dead now, whatever their age. The status shows
    /// a compaction from this call until that is done. A restart forgets the request.
    pub fn start_compaction(&self) {
        let report = &mut *self.maintenance.compaction.report.lock();
        report.is_requested = true;
        report.progress.get_or_insert(Progress {
            done_bytes: 0,
            total_bytes: self.snapshot.load().log.end().0,
        });
        self.host.wake_worker(Worker::Compact);
    }

    pub(crate) fn get_compaction_progress(&self) -> Option<Progress> {
        self.maintenance.compaction.report.lock().progress
    }

    /// Entries up to this timestamp are older than the history retention.
    pub(crate) fn compute_retention_start(&self) -> Timestamp {
        let retention = self.config.settings.history_retention.as_nanos() as u64;
        Timestamp(self.get_physical_time().0.saturating_sub(retention))
    }

    pub(crate) fn compact_log(&self) -> StorageResult<bool> {
        // The clock of a replica that is not ready has not been compared with its peers.
        // Salvage files may hold dead content, and may still put it back into the log.
        if self.check_ready().is_err() || self.maintenance.has_salvage_files() {
            return Ok(false);
        }
        let state = &mut *self.maintenance.compaction.state.lock();
        let did_work = match &mut state.pass {
            None => self.start_pass(state),
            Some(pass @ Pass { jobs: None, .. }) => {
                self.tolerate_failure(Worker::Compact, self.plan_pass(pass))
            }
            Some(pass) => match pass.jobs.as_mut().and_then(Vec::pop) {
                Some(job) => self.rewrite_segments(pass, job)?,
                None => self.tolerate_failure(Worker::Compact, self.finish_pass(state)),
            },
        };
        let report = &mut *self.maintenance.compaction.report.lock();
        let progress = state.pass.as_ref().map(|Pass { end, jobs, .. }| {
            let done = jobs.as_ref().map(|jobs| jobs.last().map_or(*end, |next| next.range.start));
            Progress { done_bytes: done.unwrap_or_default().0, total_bytes: end.0 }
        });
        report.progress = progress.or(report.progress.filter(|_| report.is_requested));
        Ok(did_work)
    }

    /// A repair changes the forms of entries, so planned jobs may be outdated.
    pub(super) fn discard_compaction_jobs(&self) {
        if let Some(pass) = &mut self.maintenance.compaction.state.lock().pass {
            pass.jobs = None;
        }
    }

    fn start_pass(&self, state: &mut CompactionState) -> bool {
        let settings = &self.config.settings;
        let (now, started_at) = (self.host.get_monotonic_time(), self.get_physical_time());
        let snapshot = self.snapshot.load_full();
        let log = &snapshot.log;
        let is_requested =
            std::mem::take(&mut self.maintenance.compaction.report.lock().is_requested);
        let erasure_age = Duration::from_nanos(started_at.0.abs_diff(state.last_erasure_time.0));
        let grown_bytes = log.end() - state.last_pass_log_end;
        let interval = MIN_PASS_INTERVAL.max(settings.history_retention / PASSES_PER_RETENTION);
        let (end, erasure) =
            if is_requested || erasure_age >= settings.erasure_deadline / ERASURES_PER_DEADLINE {
                let sealed = self.seal_log();
                let watermark = sealed.watermark.clone();
                (
                    sealed.log.end(),
                    Some(Erasure { started_at, watermark, ignores_retention: is_requested }),
                )
            } else if now >= state.last_pass_at + interval
                || grown_bytes >= settings.segment_bytes
                    && grown_bytes * GROWTH_DIVISOR >= log.count_stored_bytes(log.range())
            {
                let writer = self.log_writer.lock();
                let (closed_end, flushed_end) =
                    (writer.closed_end(), snapshot.layout.flushed_range().end);
                (
                    if flushed_end < closed_end {
                        writer.reader().get_segment_range(flushed_end).start
                    } else {
                        closed_end
                    },
                    None,
                )
            } else {
                return false;
            };
        (state.last_pass_at, state.last_pass_log_end) = (now, log.end());
        state.pass = Some(Pass { end, erasure, jobs: None });
        true
    }

    fn plan_pass(&self, pass: &mut Pass) -> StorageResult<bool> {
        let snapshot = self.snapshot.load_full();
        let Some(held_by_contacts) =
            self.update_core(|core, _| core.replicator.compute_held_by_contacts())
        else {
            return Ok(false);
        };
        let mut required = pass.erasure.iter().flat_map(|erasure| erasure.watermark.iter());
        let is_replicated = required
            .all(|(origin, sequence)| held_by_contacts.contains(origin.incarnation, sequence));
        if !is_replicated || snapshot.layout.flushed_range().end < pass.end {
            return Ok(false);
        }
        let header_cutoff = self.compute_retention_start();
        let ignores_retention =
            pass.erasure.as_ref().is_some_and(|erasure| erasure.ignores_retention);
        let policy = GarbagePolicy {
            held_by_contacts,
            content_cutoff: if ignores_retention { Timestamp(u64::MAX) } else { header_cutoff },
            held_by_all: snapshot.cluster.held_by_all.clone(),
            header_cutoff,
        };
        let segments =
            find_garbage(&snapshot, LogRange { start: LogPosition(0), end: pass.end }, &policy)?;
        let jobs =
            select_jobs(segments, self.config.settings.segment_bytes, pass.erasure.is_some());
        pass.jobs = Some(jobs.into_iter().rev().collect());
        Ok(true)
    }

    fn rewrite_segments(&self, pass: &mut Pass, job: RewriteJob) -> StorageResult<bool> {
        let is_installed = self.install_segment(self.copy_live_entries(job))?;
        if !is_installed && pass.erasure.is_some() {
            // An erasure may leave no segment out, so it plans the remaining work again.
            pass.jobs = None;
        }
        Ok(is_installed)
    }

    fn finish_pass(&self, state: &mut CompactionState) -> StorageResult<bool> {
        if let Some(Pass { end, erasure: Some(erasure), .. }) = &state.pass {
            // A run holds no dead content of its own range, so one run must cover everything.
            let first_run =
                self.snapshot.load().layout.index_runs.first().map(|run| run.file().range());
            if first_run.filter(|range| range.start == LogPosition(0)).unwrap_or_default().end
                < *end
            {
                return self.merge_index_runs(Some(*end));
            }
            self.remove_dropped_index_files();
            write_erasure_time(&self.volume, erasure.started_at)?;
            for directory in [Directory::Log, Directory::Index] {
                self.volume.disk.sync_directory(directory)?;
            }
            state.last_erasure_time = erasure.started_at;
            tracing::info!("finished an erasure pass");
        }
        state.pass = None;
        Ok(true)
    }
}
