//! What the checkpointer needs from the rest of the replica.

use std::sync::Arc;

use recallstore_model::{CheckpointRecord, LogPosition, SYSTEM_ASSISTANT, Timestamp};
use recallstore_replication::Replicator;
use recallstore_storage::ExecutionMode;

use crate::control::keys::build_reserved_put;
use crate::{Replica, RequestError, WriteAction, WriteCallback, WriteOptions, WriteRequest};

pub(crate) trait CheckpointContext {
    fn update_replicator<T>(&self, update: impl FnOnce(&mut Replicator) -> T) -> T;
    fn read_version_clock(&self) -> Timestamp;
    /// Whether the replica serves, and has no entry outside its log that it could still log again.
    fn can_verify_disk(&self) -> bool;
    /// Asks for a flush of the rows before `end`.
    fn request_flush(&self, end: LogPosition);
    fn submit_record(&self, record: &CheckpointRecord, callback: WriteCallback);
}

impl CheckpointContext for Replica {
    fn update_replicator<T>(&self, update: impl FnOnce(&mut Replicator) -> T) -> T {
        self.update_core(|core, _| update(&mut core.replicator))
    }

    fn read_version_clock(&self) -> Timestamp {
        Replica::read_version_clock(self)
    }

    fn can_verify_disk(&self) -> bool {
        self.borrow_ready_snapshot().is_ok_and(|snapshot| {
            snapshot.check_readable().is_ok() && self.repairer.has_checked_all_losses(&snapshot)
        }) && self.repairer.quarantine.is_empty()
    }

    fn request_flush(&self, end: LogPosition) {
        self.compactor.request_seal(end);
    }

    fn submit_record(&self, record: &CheckpointRecord, callback: WriteCallback) {
        let puts = record.encode().into_iter().map(|(id, text)| build_reserved_put(id, text, None));
        let request = WriteRequest {
            assistant: SYSTEM_ASSISTANT.to_owned(),
            action: WriteAction::Batch(puts.collect()),
            options: WriteOptions::default(),
        };
        match self.prepare_valid_write(&Arc::new(request), ExecutionMode::Blocking) {
            Ok(write) => self.submit_write(write, callback),
            Err(RequestError::Failed(error)) => callback(Err(error)),
            Err(RequestError::Retry(_)) => unreachable!("the mode is Blocking"),
        }
    }
}
