//! Records damage that a read, a job or the scrub found, and starts its repair.

use std::collections::BTreeSet;

use recallstore_model::LogPosition;
use recallstore_storage::{Damage, Directory, LogRange, Run, StorageError, remove_run_file};

use crate::{Replica, Worker};

#[derive(Default)]
pub(super) struct DamageRegistry {
    /// Damage in the log and the rows. A damaged index run becomes a gap at once instead.
    pub pending: BTreeSet<Damage>,
    /// The latest result of `SalvageState::count_pending`.
    pub pending_salvage_count: usize,
    /// Index runs that left the layout and whose files still exist.
    dropped_index_runs: Vec<LogRange>,
}

impl DamageRegistry {
    pub fn new(pending_salvage_count: usize) -> Self {
        Self { pending_salvage_count, ..Self::default() }
    }

    pub fn list_damaged_runs(&self, selected: Directory) -> Vec<LogRange> {
        let ranges = self.pending.iter().filter_map(|damage| match *damage {
            Damage::Run { directory, range } if directory == selected => Some(range),
            _ => None,
        });
        ranges.collect()
    }

    pub fn list_damaged_positions(&self) -> Vec<LogPosition> {
        let positions = self.pending.iter().filter_map(|damage| match *damage {
            Damage::LogEntry(position) => Some(position),
            Damage::Run { .. } => None,
        });
        positions.collect()
    }
}

impl Replica {
    /// It does no I/O, so request threads may call it.
    pub(crate) fn report_storage_error(&self, error: &StorageError) {
        let is_new_damage = match *error {
            StorageError::Damaged(Damage::Run { directory: Directory::Index, range }) => {
                self.drop_index_runs(|run| run == range)
            }
            StorageError::Damaged(damage) => self.maintenance.damage.lock().pending.insert(damage),
            _ => return tracing::warn!(%error, "a storage operation failed"),
        };
        if is_new_damage {
            tracing::error!(%error, "found damaged data");
            self.update_core(|core, _| core.counters.damage_found_count += 1);
            self.host.wake_worker(Worker::Rebuild);
            self.host.wake_worker(Worker::Compact);
        }
    }

    pub(crate) fn count_pending_damage(&self) -> u64 {
        let registry = self.maintenance.damage.lock();
        (registry.pending.len() + registry.pending_salvage_count) as u64
    }

    /// Turns the selected runs into gaps, and returns whether there were any.
    pub(super) fn drop_index_runs(&self, is_selected: impl Fn(LogRange) -> bool) -> bool {
        let dropped = &mut self.maintenance.damage.lock().dropped_index_runs;
        let previous_count = dropped.len();
        self.publish_layout(|layout| {
            let runs = layout.index_runs.clone();
            for range in
                runs.iter().map(|run| run.file().range()).filter(|range| is_selected(*range))
            {
                layout.index_runs = layout.index_runs.replace_range(range, None);
                dropped.push(range);
            }
        });
        dropped.len() > previous_count
    }

    /// Call after claiming a range and before writing its run, which may reuse a dropped name.
    pub(super) fn remove_dropped_index_files(&self) {
        let _other_jobs_wait = self.maintenance.busy_index_ranges.lock();
        let dropped = std::mem::take(&mut self.maintenance.damage.lock().dropped_index_runs);
        for range in dropped {
            remove_run_file(&self.volume, Directory::Index, range);
        }
    }
}
