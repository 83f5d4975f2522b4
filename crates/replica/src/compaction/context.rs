//! What the compactor needs from the rest of the replica.

use recallstore_model::{Dependencies, ErrorCode, ReplicaName, Timestamp, VersionVector};
use recallstore_storage::{ExecutionMode, StorageError, StorageResult};

use super::dead_versions::GarbagePolicy;
use super::merging::{MergePass, MergeWrite};
use crate::{Replica, RequestError, Worker};

/// The state of the cluster and of the repairs, and the effects that a step can have on them.
pub(crate) trait CompactionContext {
    fn read_version_clock(&self) -> Timestamp;
    /// Whether the replica is ready, or has become stale since it was.
    fn has_caught_up(&self) -> bool;
    fn is_disk_full(&self) -> bool;
    fn list_connected_peers(&self) -> Vec<ReplicaName>;
    /// Returns what all peers hold that compaction waits for, or `None` without a ready peer.
    fn compute_held_by_contacts(&self) -> Option<VersionVector>;
    /// Returns the last entry of each origin that waits for a commit, other than local writes.
    fn list_queued_entries(&self) -> Dependencies;
    fn has_salvage_files(&self) -> bool;
    fn has_quarantined_files(&self) -> bool;
    /// Whether this process has looked in its log for the entries of every known loss.
    fn has_checked_all_losses(&self) -> bool;
    /// Makes the scrub worker remove the content that `policy` allows from the salvage files.
    fn request_salvage_purge(&self, policy: GarbagePolicy);
    /// Submits one merging update of `pass`. The pass repeats it unless it finishes.
    fn submit_merge(&self, pass: &mut MergePass, merge: MergeWrite);
    /// Empties the cache of frames for peers, which may have content that the log no longer has.
    fn discard_recent_frames(&self);
    /// Starts the repair of any corruption that `error` names.
    fn report_storage_error(&self, error: &StorageError);
    /// Reports a failed `result`, and returns whether to do the next step at once.
    fn check_step_result(&self, result: StorageResult<bool>) -> bool;
}

impl CompactionContext for Replica {
    fn read_version_clock(&self) -> Timestamp {
        Replica::read_version_clock(self)
    }

    fn has_caught_up(&self) -> bool {
        Replica::has_caught_up(self)
    }

    fn is_disk_full(&self) -> bool {
        self.disk_space.is_full()
    }

    fn list_connected_peers(&self) -> Vec<ReplicaName> {
        let peers = self.update_core(|core, _| core.replicator.list_peer_statuses());
        peers.iter().filter(|peer| peer.state.is_some()).map(|peer| peer.name).collect()
    }

    fn compute_held_by_contacts(&self) -> Option<VersionVector> {
        self.update_core(|core, _| core.replicator.compute_held_by_contacts())
    }

    fn list_queued_entries(&self) -> Dependencies {
        self.update_core(|core, _| core.replicator.list_queued_entries())
    }

    fn has_salvage_files(&self) -> bool {
        self.repairer.has_salvage_files()
    }

    fn has_quarantined_files(&self) -> bool {
        !self.repairer.quarantine.is_empty()
    }

    fn has_checked_all_losses(&self) -> bool {
        self.repairer.has_checked_all_losses(&self.store.load_snapshot())
    }

    fn request_salvage_purge(&self, policy: GarbagePolicy) {
        self.repairer.salvage_purge.request_purge(self, policy);
    }

    fn submit_merge(&self, pass: &mut MergePass, merge: MergeWrite) {
        match self.prepare_valid_write(&merge.request, ExecutionMode::Blocking) {
            Ok(write) if write.byte_count() == 0 => merge.finish_write(),
            Ok(write) => {
                pass.end_delay();
                let host = self.host.clone();
                let callback = move |result: Result<_, _>| {
                    if result.is_ok() {
                        merge.finish_write();
                        host.wake_worker(Worker::Compact);
                    }
                };
                self.submit_write(write, Box::new(callback));
            }
            // A compacted sibling waits for its successor, which must not delay all other content.
            Err(RequestError::Failed(error))
                if error.code == ErrorCode::CatchingUp
                    && !pass.is_requested
                    && self.check_ready().is_ok() =>
            {
                merge.finish_write();
            }
            // A split has moved the assistant to another shard since the scan.
            Err(RequestError::Failed(error)) if error.code == ErrorCode::WrongShard => {
                merge.finish_write();
            }
            Err(error) => tracing::debug!(%error, "a merging update was refused"),
        }
    }

    fn discard_recent_frames(&self) {
        self.update_core(|core, _| core.replicator.discard_recent_frames());
    }

    fn report_storage_error(&self, error: &StorageError) {
        Replica::report_storage_error(self, error);
    }

    fn check_step_result(&self, result: StorageResult<bool>) -> bool {
        self.tolerate_failure(Worker::Compact, result)
    }
}
