//! Schedules passes over the log. A normal pass frees space where that is cheap. An erasure pass
//! removes the content of every dead version from the log and from the index.

use std::cell::Cell;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{LogPosition, MAX_CLOCK_ERROR, Timestamp, VersionVector};
use recallstore_storage::{Directory, LogRange, Marker, ReadMode, Row, Run, StorageResult, Volume};

use super::aged_state::{AgedState, StateCheckpoints};
use super::dead_versions::GarbagePolicy;
use super::garbage::{GarbageBudget, RewriteJob, find_garbage, select_jobs};
use crate::snapshot::Snapshot;
use crate::{Progress, Replica, Worker};

/// Normal passes per retention period, for garbage that ages while nothing is written.
const PASSES_PER_RETENTION: u32 = 4;
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the cost of those passes, each of which reads all rows, if the retention is short.
const SCANNED_BYTES_PER_SECOND: u64 = 16 << 20;
/// A tail below this fraction of its full size is not worth an early flush.
const EARLY_SEAL_DIVISOR: u64 = 256;
/// Leaves time for a pass to finish, or to be repeated after a crash.
const ERASURES_PER_DEADLINE: u32 = 3;
/// When the last complete erasure pass started.
const ERASURE_MARKER: Marker<1> = Marker { suffix: ".erased" };

pub(super) struct Compaction {
    /// Used by the worker alone, also during I/O.
    state: Mutex<CompactionState>,
    report: Mutex<CompactionReport>,
    checkpoints: Mutex<StateCheckpoints>,
}

#[derive(Default)]
struct CompactionState {
    pass: Option<Pass>,
    last_pass_at: Duration,
    last_pass_log_end: LogPosition,
    /// The growth of the log after which its garbage may exceed the budget.
    spare_bytes: u64,
    last_erasure_time: Timestamp,
    /// The log generation when the last erasure pass of this process finished.
    erased_generation: u64,
    /// The end of the log at a moment up to one retention period ago.
    checkpoint: (Duration, LogPosition),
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
    is_requested: bool,
    started_at: Timestamp,
    /// Whatever these entries superseded is erased.
    watermark: VersionVector,
    content_cutoff: Timestamp,
    /// The end of the rows that the pass has scanned. A removed entry's superseder may lie after
    /// the pass's own end, and an index that was rebuilt meanwhile has no other record of it.
    index_end: LogPosition,
}

impl Compaction {
    pub fn open(volume: &Volume) -> StorageResult<Self> {
        let state = CompactionState {
            last_erasure_time: Timestamp(ERASURE_MARKER.read_values(volume)?[0]),
            ..CompactionState::default()
        };
        Ok(Self {
            state: Mutex::new(state),
            report: Mutex::default(),
            checkpoints: Mutex::default(),
        })
    }
}

impl Replica {
    /// Erases the content of all versions that are dead now, whatever their age. The status shows
    /// a compaction from this call until that is done. A restart discards the request.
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

    /// Records the current state, and returns that of one history retention ago.
    pub(crate) fn advance_aged_state(&self) -> AgedState {
        let (snapshot, time) = (self.snapshot.load(), self.get_physical_time());
        let retention = self.config.settings.history_retention.as_nanos() as u64;
        let (watermark, held_by_all) =
            (snapshot.watermark.clone(), snapshot.cluster.held_by_all.clone());
        let checkpoints = &mut self.maintenance.compaction.checkpoints.lock();
        checkpoints.record_state(
            AgedState { watermark, held_by_all },
            time,
            Timestamp(time.0.saturating_sub(retention)),
        )
    }

    pub(crate) fn compact_log(&self) -> StorageResult<bool> {
        // The clock of a replica that is not ready has not been compared with its peers.
        // Salvage files may hold dead content, and may still put it back into the log.
        if !self.may_compact() || self.maintenance.has_salvage_files() {
            return Ok(false);
        }
        let state = &mut *self.maintenance.compaction.state.lock();
        self.advance_aged_state();
        self.seal_expired_history(&mut state.checkpoint);
        let did_work = match &mut state.pass {
            None => self.start_pass(state),
            Some(pass @ Pass { jobs: None, .. }) => {
                self.tolerate_failure(Worker::Compact, self.plan_pass(pass, &mut state.spare_bytes))
            }
            Some(pass) => match pass.jobs.as_mut().and_then(Vec::pop) {
                Some(job) => self.rewrite_segments(pass, job)?,
                None => self.tolerate_failure(Worker::Compact, self.finish_pass(state)),
            },
        };
        let report = &mut *self.maintenance.compaction.report.lock();
        // Normal passes can follow each other without a pause, which would hide the end of a request.
        let erasure = state.pass.as_ref().filter(|pass| pass.erasure.is_some());
        let progress = erasure.map(|Pass { end, jobs, .. }| {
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
            // The successor of a lost delete may be all that still marks content as dead.
            if pass.erasure.is_some() {
                pass.end = self.snapshot.load().log.end();
                self.request_seal(pass.end);
            }
        }
    }

    /// A pass cannot reach the tail or the open segment, which may exceed a small store's live data.
    fn seal_expired_history(&self, checkpoint: &mut (Duration, LogPosition)) {
        let (settings, now) = (&self.config.settings, self.host.get_monotonic_time());
        if now < checkpoint.0 + settings.history_retention.max(MIN_PASS_INTERVAL) {
            return;
        }
        let snapshot = self.snapshot.load_full();
        let log = &snapshot.log;
        let (_, expired_end) = std::mem::replace(checkpoint, (now, log.end()));
        let budget_bytes = log.count_stored_bytes(log.range()) * settings.garbage_percent / 100;
        let max_bytes = (budget_bytes / 4).max(settings.tail_bytes / EARLY_SEAL_DIVISOR);
        if expired_end.0 > find_rewritable_end(&snapshot).0 + max_bytes && !self.is_replaying() {
            self.request_seal(expired_end);
        }
    }

    fn start_pass(&self, state: &mut CompactionState) -> bool {
        let settings = &self.config.settings;
        let (now, started_at) = (self.host.get_monotonic_time(), self.get_physical_time());
        // In this order, so that the snapshot has every write that preceded the request.
        let is_requested =
            std::mem::take(&mut self.maintenance.compaction.report.lock().is_requested);
        let snapshot = self.snapshot.load_full();
        let log = &snapshot.log;
        let erasure_age = Duration::from_nanos(started_at.0.abs_diff(state.last_erasure_time.0));
        let grown_bytes = log.end() - state.last_pass_log_end;
        let row_bytes: u64 =
            snapshot.layout.row_runs.iter().map(|run| run.file().byte_count()).sum();
        let interval = MIN_PASS_INTERVAL
            .max(settings.history_retention / PASSES_PER_RETENTION)
            .max(Duration::from_secs(row_bytes / SCANNED_BYTES_PER_SECOND));
        let is_erasure =
            is_requested || erasure_age >= settings.erasure_deadline / ERASURES_PER_DEADLINE;
        let has_grown = grown_bytes >= settings.segment_bytes.max(state.spare_bytes);
        let (end, erasure) = if is_erasure {
            self.maintenance.min_pinned_generation.store(state.erased_generation, Ordering::SeqCst);
            self.request_seal(log.end());
            let watermark = snapshot.watermark.clone();
            // The deadline takes precedence over a longer history retention.
            let max_age = (settings.erasure_deadline / ERASURES_PER_DEADLINE).as_nanos() as u64;
            let cutoff = if is_requested { u64::MAX } else { started_at.0.saturating_sub(max_age) };
            (
                log.end(),
                Some(Erasure {
                    is_requested,
                    started_at,
                    watermark,
                    content_cutoff: Timestamp(cutoff),
                    index_end: log.end(),
                }),
            )
        } else if !self.is_replaying() && (has_grown || now >= state.last_pass_at + interval) {
            (find_rewritable_end(&snapshot), None)
        } else {
            return false;
        };
        (state.last_pass_at, state.last_pass_log_end) = (now, log.end());
        state.pass = Some(Pass { end, erasure, jobs: None });
        true
    }

    fn plan_pass(&self, pass: &mut Pass, spare_bytes: &mut u64) -> StorageResult<bool> {
        let snapshot = self.snapshot.load_full();
        let Some(held_by_contacts) =
            self.update_core(|core, _| core.replicator.compute_held_by_contacts())
        else {
            return Ok(false);
        };
        let is_replicated = (pass.erasure.iter().flat_map(|erasure| erasure.watermark.iter()))
            .all(|(origin, sequence)| held_by_contacts.contains(origin.incarnation, sequence));
        if !is_replicated || find_rewritable_end(&snapshot) < pass.end {
            return Ok(false);
        }
        // Commits may have extended the last segment before it was closed.
        if let Some(last) = pass.end.0.checked_sub(1) {
            pass.end = snapshot.log.get_segment_range(LogPosition(last)).end;
        }
        let (header_cutoff, aged) = (self.compute_retention_start(), self.advance_aged_state());
        // Only an erasure removes content whose superseder has arrived within the retention.
        let mut superseders = VersionVector::default();
        for (origin, sequence) in held_by_contacts.iter() {
            let limit = if pass.erasure.is_some() {
                sequence
            } else {
                aged.watermark.get(origin.incarnation)
            };
            superseders.advance_to(origin, sequence.min(limit));
        }
        let erasure_cutoff = pass.erasure.as_ref().map(|erasure| erasure.content_cutoff);
        let policy = GarbagePolicy {
            held_by_contacts: superseders,
            content_cutoff: erasure_cutoff.unwrap_or_default().max(header_cutoff),
            future_start: if pass.erasure.is_some() {
                Timestamp(self.get_physical_time().0 + MAX_CLOCK_ERROR.as_nanos() as u64)
            } else {
                Timestamp(u64::MAX)
            },
            held_by_all: aged.held_by_all,
            header_cutoff,
        };
        let read_error = Cell::new(None);
        let read_entry = |row: &Row| {
            let result = snapshot.read_row_entry(row, ReadMode::Blocking);
            result.map_err(|error| read_error.set(Some(error))).ok()
        };
        let range = LogRange { start: LogPosition(0), end: pass.end };
        let segments = find_garbage(&snapshot, range, &policy, read_entry)?;
        // A corrupt sibling may be dead or supersede another one, so an erasure waits for its repair.
        if let Some(error) = read_error.take().filter(|_| pass.erasure.is_some()) {
            return Err(error);
        }
        let budget = GarbageBudget::new(&segments, self.config.settings.garbage_percent);
        *spare_bytes = budget.spare_bytes;
        let min_share = if pass.erasure.is_some() { 0.0 } else { budget.min_share };
        let jobs = select_jobs(segments, self.config.settings.segment_bytes, min_share);
        if let Some(erasure) = &mut pass.erasure {
            erasure.index_end = snapshot.layout.flushed_range().end;
        }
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
        if let Some(Pass { erasure: Some(erasure @ Erasure { index_end: end, .. }), .. }) =
            &state.pass
        {
            // A run holds no dead content of its own range, so one run must cover everything.
            let first_run =
                self.snapshot.load().layout.index_runs.first().map(|run| run.file().range());
            let covered =
                first_run.filter(|range| range.start == LogPosition(0)).unwrap_or_default();
            if covered.end < *end {
                return self.merge_index_runs(Some(*end));
            }
            if !self.remove_orphaned_runs(Directory::Index, covered)? {
                return Ok(false);
            }
            for directory in [Directory::Log, Directory::Index] {
                self.volume.disk.sync_directory(directory)?;
            }
            ERASURE_MARKER.write_values(&self.volume, [erasure.started_at.0])?;
            state.last_erasure_time = erasure.started_at;
            state.erased_generation = self.maintenance.log_generation.load(Ordering::SeqCst);
            // After a periodic pass, the deadline lets open backups continue until the next one.
            if erasure.is_requested {
                self.maintenance
                    .min_pinned_generation
                    .store(state.erased_generation, Ordering::SeqCst);
            }
            tracing::info!("finished an erasure pass");
        }
        state.pass = None;
        Ok(true)
    }
}

/// The end of the segments that are closed and whose rows are flushed.
fn find_rewritable_end(snapshot: &Snapshot) -> LogPosition {
    let (log, flushed_end) = (&snapshot.log, snapshot.layout.flushed_range().end);
    if flushed_end < log.closed_end() {
        log.get_segment_range(flushed_end).start
    } else {
        log.closed_end()
    }
}
