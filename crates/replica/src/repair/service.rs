//! Passes the messages of peers to the repair.

use bytes::Bytes;
use recallstore_replication::{FrameSpan, Link, LogRead, Message, RepairRefusal, RepairRequest};
use recallstore_storage::{StorageError, StorageResult};

use super::repair_request::answer_repair_request;
use crate::Replica;
use crate::peers::RepairService;
use crate::store::snapshot::Snapshot;

impl RepairService for Replica {
    fn add_copy(&self, payload: Bytes) {
        self.repairer.copy_searches.add_copy(self, payload);
    }

    fn add_refusal(&self, link: Link, refusal: &RepairRefusal) {
        self.repairer.copy_searches.add_refusal(self, link, refusal);
    }

    fn answer_request(&self, request: RepairRequest) -> StorageResult<Option<Message>> {
        answer_repair_request(self, request)
    }

    fn read_corrupt_span(&self, snapshot: &Snapshot, read: LogRead) -> Option<FrameSpan> {
        let origin = read.stream.origin.incarnation;
        Replica::read_corrupt_span(self, snapshot, origin, read.after, read.max_bytes)
    }

    fn report_storage_error(&self, error: &StorageError) {
        Replica::report_storage_error(self, error);
    }
}
