//! Plans merging updates, which store a memory's merged state and write no field.

use recallstore_model::OperationKind;

use super::Planner;
use super::batch::Target;
use crate::error::Failure;

impl Planner<'_> {
    /// Encodes an update for each of `ids` that several entries supply.
    pub fn plan_merge(&mut self, ids: &[String]) -> Result<(), Failure> {
        self.draft.read_keys.push(self.erase_key);
        for id in ids {
            let memory = self.find_memory(id)?;
            self.draft.read_keys.push(memory.key);
            let sources = memory.read_sources(self.context.snapshot, self.context.mode)?;
            let target = Target { memory, sources };
            if let Some(record) = target.to_record()
                && target.sources.len() > 1
            {
                tracing::debug!("writing a merging update");
                self.push_record(OperationKind::Update, id, Some(&target.memory), &record);
            }
        }
        Ok(())
    }
}
