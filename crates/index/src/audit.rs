//! Lets an audit compare the index with the log without reading each entry a second time.

use recallstore_model::{Entry, LogLocation, LogPosition};
use recallstore_storage::Run;

use crate::batch::OwnedRecord;
use crate::{AssistantView, IndexSnapshot};

impl IndexSnapshot<'_> {
    /// The hash of the record that the index must hold for the live `entry`.
    pub fn hash_expected_record(&self, entry: Entry<'_>, position: LogPosition) -> u64 {
        OwnedRecord::from_entry(entry, position, self.dimension()).as_record().compute_hash()
    }

    /// Starts reading the assistant's first block of each run.
    pub fn prefetch_assistant(&self, assistant: &str) {
        for run in self.runs {
            if let Some(block) = run.find_blocks(assistant, LogPosition(0)).next() {
                run.file().prefetch_block(block);
            }
        }
    }
}

impl AssistantView {
    /// Yields the log entry and the record hash of each live memory.
    pub fn iter_record_hashes(&self) -> impl Iterator<Item = (LogLocation, u64)> {
        self.iter_live_records().map(|record| (record.slot.location(), record.compute_hash()))
    }
}
