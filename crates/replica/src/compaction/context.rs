//! What the compactor needs from the rest of the replica.

use recallstore_model::{Dependencies, ReplicaName, Timestamp, VersionVector};
use recallstore_storage::{StorageError, StorageResult};

use super::dead_versions::GarbagePolicy;
use super::merging::{MergePass, MergeWrite};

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
    /// Returns whether a requested purge need no longer wait for the deletes of expired memories.
    fn poll_requested_sweep(&self) -> bool;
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
