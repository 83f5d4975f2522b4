//! Receives the storage errors of requests and background jobs.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use recallstore_model::{ErrorCode, StoreError};
use recallstore_storage::{Corruption, Directory, RetryCause, StorageError, StorageResult};

use crate::error::Failure;
use crate::lsm::LsmScheduler;
use crate::repair::corruption::CorruptionRegistry;
use crate::shared_core::SharedCore;
use crate::{Host, RequestError, Worker};

/// Invariant: each corruption that any thread reports is counted once, and wakes its repair.
pub(crate) struct FaultReporter {
    /// The `LsmScheduler` shares it, because it rebuilds corrupt runs and avoids corrupt entries.
    pub corruption: Arc<Mutex<CorruptionRegistry>>,
    /// These wait for the next maintenance interval. A job wakes the other threads of its kind
    /// when it starts, so jobs that keep failing would otherwise repeat without a pause.
    failed_workers: Mutex<BTreeSet<Worker>>,
    host: Arc<dyn Host>,
    core: Arc<SharedCore>,
    lsm: Arc<LsmScheduler>,
}

impl FaultReporter {
    pub fn new(
        corruption: Arc<Mutex<CorruptionRegistry>>,
        host: Arc<dyn Host>,
        core: Arc<SharedCore>,
        lsm: Arc<LsmScheduler>,
    ) -> Self {
        Self { corruption, failed_workers: Mutex::default(), host, core, lsm }
    }

    /// It does no I/O, so request threads may call it.
    pub fn report_storage_error(&self, error: &StorageError) {
        let is_new_corruption = match *error {
            StorageError::Corrupt(Corruption::Run { directory: Directory::Index, range }) => {
                self.lsm.drop_index_runs(|run| run == range)
            }
            StorageError::Corrupt(corruption) => self.corruption.lock().pending.insert(corruption),
            _ => return tracing::warn!(%error, "a storage operation failed"),
        };
        if is_new_corruption {
            tracing::error!(%error, "found damaged data");
            self.core.update(|core, _| core.counters.damage_found_count += 1);
            self.host.wake_worker(Worker::Rebuild);
            self.host.wake_worker(Worker::Repair);
        }
    }

    pub fn count_pending_corruption(&self) -> u64 {
        let registry = self.corruption.lock();
        (registry.pending.len() + registry.pending_salvage_count) as u64
    }

    /// Reports a failed job of `worker`, and returns whether to call the worker again at once. A
    /// failed job has published nothing, so it is safe to try it again later.
    pub fn tolerate_failure(&self, worker: Worker, result: StorageResult<bool>) -> bool {
        result.unwrap_or_else(|error| {
            tracing::debug!(?worker, "a background job failed and will be repeated");
            if !matches!(error, StorageError::Corrupt(_)) {
                self.failed_workers.lock().insert(worker);
            }
            self.report_storage_error(&error);
            false
        })
    }

    /// Converts `failure` for the client, and starts the repair of any corruption that caused it.
    pub fn convert_failure(&self, failure: impl Into<Failure>) -> RequestError {
        match failure.into() {
            Failure::Refused(error) => error.into(),
            Failure::StaleSnapshot => RequestError::Retry(RetryCause::StaleSnapshot),
            Failure::Storage(StorageError::Retry(cause)) => RequestError::Retry(cause),
            Failure::Storage(error) => {
                self.report_storage_error(&error);
                StoreError::new(ErrorCode::Repairing, format!("{error}; try another replica"))
                    .into()
            }
        }
    }

    pub fn has_salvage_files(&self) -> bool {
        self.corruption.lock().pending_salvage_count > 0
    }

    /// Whether a job of `worker` has failed since the last call of `resume_failed_workers`.
    pub fn has_failed(&self, worker: Worker) -> bool {
        self.failed_workers.lock().contains(&worker)
    }

    pub fn resume_failed_workers(&self) {
        self.failed_workers.lock().clear();
    }
}
