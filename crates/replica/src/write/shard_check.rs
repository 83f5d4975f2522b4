//! Refuses a write that does not belong to the served shard.

use recallstore_model::{MemberRecord, SPLIT_ID_PREFIX, SYSTEM_ASSISTANT, SplitRecord, StoreError};

use crate::store::snapshot::Snapshot;
use crate::{Operation, WriteAction, WriteRequest};

impl Snapshot {
    /// Fails unless the served shard and the plans allow `request`. Only the result for the snapshot
    /// on which the write commits is binding.
    pub fn check_write(&self, request: &WriteRequest) -> Result<(), StoreError> {
        if request.assistant != SYSTEM_ASSISTANT {
            return self.shard.check_assistant(&request.assistant);
        }
        let WriteAction::Batch(operations) = &request.action else { return Ok(()) };
        let [Operation::Put { id, memory }] = &operations[..] else { return Ok(()) };
        if id.starts_with(SPLIT_ID_PREFIX) {
            let proposal = SplitRecord::decode(&memory.text).filter(|record| !record.is_activation);
            return proposal.map_or(Ok(()), |record| self.shard_state.check_proposal(&record.plan));
        }
        let record = MemberRecord::decode(id, &memory.text);
        record.map_or(Ok(()), |record| self.check_member_change(&record.change))
    }
}
