//! The timer of a replica, and the dispatch of its blocking work.

use std::time::Duration;

use recallstore_replication::{Reversion, find_next_period};
use recallstore_storage::{LogMarker, StorageError, StorageResult};

use crate::{Replica, Worker};

/// Interval at which background workers look for paced or previously failed work.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

impl Replica {
    pub fn handle_tick(&self) {
        let (now, removal, due_writes) = self.core.update(|core, now| {
            core.scheduled_tick_at = Duration::MAX;
            if self.core.was_paused(now) {
                core.replicator.restart_catch_up(now);
            }
            core.apply_member_changes(&self.store.borrow_snapshot().control);
            core.replicator.set_complete(self.store.borrow_snapshot().is_complete());
            core.replicator.set_disk_full(self.disk_space.is_full());
            core.replicator.handle_tick(now, self.host.get_wall_time());
            core.parent_search.remove_lost_parents(&mut core.replicator, &self.store);
            self.bulk_catch_up.set_active(core.replicator.is_in_bulk_catch_up());
            core.committer.expire_writes(now, self.config.settings.acknowledgement_timeout);
            let is_maintenance_due = now >= core.next_maintenance_at;
            // The commit worker also measures the free disk space.
            let has_commit_work = is_maintenance_due
                || core.committer.has_uncommitted_items()
                || self.log.has_stale_marker(&core.replicator);
            if has_commit_work && !core.committer.expects_commit(&core.replicator, now) {
                self.host.wake_worker(Worker::Commit);
            }
            if is_maintenance_due {
                core.next_maintenance_at = find_next_period(now, MAINTENANCE_INTERVAL);
                self.faults.resume_failed_workers();
                for worker in Worker::ALL
                    .into_iter()
                    .filter(|worker| ![Worker::Commit, Worker::Plan, Worker::Ship].contains(worker))
                {
                    self.host.wake_worker(worker);
                }
            }
            if core.ship_queue.take_due_wake(now) {
                self.host.wake_worker(Worker::Ship);
            }
            let due_writes = core.committer.take_due_writes(&self.clocks.version_clock, now);
            (now, core.membership.advance_drain(&mut core.replicator, now), due_writes)
        });
        for (write, callback) in due_writes.into_iter().chain(removal) {
            self.submit_write(write, callback);
        }
        // Last, so that requests see either the stall or the state that results from it.
        self.core.stalls.record_tick(now);
    }

    /// Does one step of blocking work, and returns whether to call again. After an error the
    /// process must exit, and recovery at the next start restores a consistent state.
    pub fn run_worker(&self, worker: Worker) -> StorageResult<bool> {
        let check_result = |result| self.faults.tolerate_failure(worker, result);
        match worker {
            Worker::Commit => {
                self.check_not_reverted()?;
                self.members().update_removed_marker()?;
                self.checkpointer.save_clean_state(self)?;
                let has_more_work = self.write_path().commit_group()?;
                self.splitter.run_step(&self.members()).map(|()| has_more_work)
            }
            Worker::Plan => Ok(self.write_path().plan_latched_write()),
            Worker::Ship => Ok(self.peer_path().ship_entries()),
            Worker::Flush | Worker::Merge | Worker::Rebuild | Worker::Compact | Worker::Repair
                if self.faults.has_failed(worker) =>
            {
                Ok(false)
            }
            Worker::Flush => {
                self.repairer.state_files.repair_parents_file();
                Ok(check_result(self.lsm.flush_memtable()))
            }
            Worker::Merge => Ok(check_result(self.lsm.merge_row_runs(None))
                | check_result(self.lsm.merge_due_index_runs())),
            Worker::Rebuild => Ok(check_result(self.lsm.rebuild_corrupt_rows())
                | check_result(self.lsm.rebuild_index_piece())),
            Worker::Compact => self.compactor.run_step(self, self.may_compact()),
            Worker::Repair => self.repairer.segments.repair_log(),
            Worker::Conflicts => Ok(check_result(self.track_conflicts())),
            Worker::Checkpoint => {
                check_result(self.record_time());
                let running_time =
                    self.time_recorder.lock().get_running_time(self.host.get_monotonic_time());
                let has_more_work = check_result(self.checkpointer.run_step(self, running_time));
                Ok(has_more_work
                    | (self.may_compact()
                        && check_result(self.sweeper.run_step(&self.write_path()))))
            }
            Worker::Scrub => {
                self.store.free_retired_state();
                check_result(self.store.load_control_state());
                Ok(self.repairer.run_scrub_jobs(self.host.get_monotonic_time()))
            }
        }
    }

    /// Before it fails, it marks the log for the next start.
    fn check_not_reverted(&self) -> StorageResult<()> {
        let (marker, error) = match self.core.update(|core, _| core.replicator.get_reversion()) {
            None => return Ok(()),
            Some(Reversion::Outdated) => (LogMarker::Bootstrapping, StorageError::Reverted),
            Some(Reversion::Diverged) => (LogMarker::Diverged, StorageError::ReusedSequences),
        };
        match self.volume.set_log_marker(marker, true) {
            // The replica stays out of service, and the next step tries again.
            Err(StorageError::DiskFull) => Ok(()),
            result => result.and(Err(error)),
        }
    }

    fn track_conflicts(&self) -> StorageResult<bool> {
        let reports = self.core.update(|core, _| core.replicator.list_reported_vectors());
        let is_catching_up =
            self.bulk_catch_up.is_active() || self.readiness.check_ready().is_err();
        let snapshot = self.store.load_snapshot();
        self.conflicts.run_step(&*self.host, &snapshot, &self.volume, &reports, is_catching_up)
    }

    /// A full disk may be what keeps a replica from catching up, so it needs no readiness.
    fn may_compact(&self) -> bool {
        let snapshot = self.store.borrow_snapshot();
        let needs_space = self.disk_space.is_full()
            && !snapshot.cluster.readiness.is_leaving()
            && self.clocks.version_clock.is_running();
        (self.readiness.has_caught_up() || needs_space)
            && snapshot.is_complete()
            && !self.core.was_paused(self.host.get_monotonic_time())
    }

    /// Publishes which entries have aged, and persists the clocks and checkpoints when that is due.
    fn record_time(&self) -> StorageResult<bool> {
        let (recorder, settings) = (&mut *self.time_recorder.lock(), &self.config.settings);
        if self.may_compact() {
            recorder.publish_ages(&self.store, settings, self.host.get_monotonic_time());
        }
        if let Some(reading) = self.clocks.take_reading() {
            let now = self.host.get_monotonic_time();
            recorder.save_state(&self.volume, reading, settings.clock_save_interval, now)?;
        }
        Ok(false)
    }
}
