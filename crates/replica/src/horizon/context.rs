//! What the checkpointer needs from the rest of the replica.

use recallstore_model::{CheckpointRecord, LogPosition, Timestamp};
use recallstore_replication::Replicator;

use crate::WriteCallback;

pub(crate) trait CheckpointContext {
    fn update_replicator<T>(&self, update: impl FnOnce(&mut Replicator) -> T) -> T;
    fn read_version_clock(&self) -> Timestamp;
    /// Whether the replica serves, and has no entry outside its log that it could still log again.
    fn can_verify_disk(&self) -> bool;
    /// Asks for a flush of the rows before `end`.
    fn request_flush(&self, end: LogPosition);
    fn submit_record(&self, record: &CheckpointRecord, callback: WriteCallback);
}
