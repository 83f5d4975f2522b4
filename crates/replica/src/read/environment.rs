//! What reads need from the rest of a replica.

use std::sync::Arc;

use recallstore_model::{DateTime, Incarnation, ReplicaName, Sequence, StoreError, Timestamp};
use recallstore_storage::StorageError;

use crate::RequestError;
use crate::error::Failure;
use crate::store::snapshot::Snapshot;

/// Only `list_holders` and a report of corruption take the replica's central lock.
pub(crate) trait ReadEnvironment: Sync {
    /// Returns the current snapshot, or the reason why the replica is not ready.
    fn load_ready_snapshot(&self) -> Result<Arc<Snapshot>, StoreError>;
    fn read_version_clock(&self) -> Timestamp;
    /// Returns the date that decides which memories have expired.
    fn read_date(&self) -> DateTime;
    fn advance_version_clock(&self, timestamp: Timestamp);
    /// Lists the members that are known to hold an entry of this replica's log, in ascending order.
    fn list_holders(&self, origin: Incarnation, sequence: Sequence) -> Vec<ReplicaName>;
    /// Returns a number that rises whenever compaction replaces a segment.
    fn get_log_generation(&self) -> u64;
    /// Whether a log that was pinned at `generation` may have content that a purge has removed.
    fn is_generation_erased(&self, generation: u64) -> bool;
    /// Starts the repair of any corruption that `error` names.
    fn report_storage_error(&self, error: &StorageError);
    /// Converts `failure` for the client, and reports it if it is a storage error.
    fn convert_failure(&self, failure: Failure) -> RequestError;
}
