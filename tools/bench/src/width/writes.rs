//! Batches and deletes by filter, on assistants of their own.

use anyhow::Result;
use recallstore_client::WriteOptions;
use recallstore_client::api::{BatchOperation, BatchRequest, DeleteMatchingRequest, SearchRequest};
use serde_json::json;

use super::{Fixture, check_count};
use crate::driver::{build_batch_add, to_raw_json};

pub const BATCH_SIZE: u32 = 100;

impl Fixture<'_> {
    pub async fn measure_bulk_writes(&self) -> Result<()> {
        let assistant = format!("{}-text", self.assistant);
        let build_text_add = |index| BatchOperation { embedding: None, ..self.build_add(index) };
        self.measure_batches("batch of 100 texts", &assistant, build_text_add).await?;
        let text = Some("window seat for the morning flight".to_owned());
        let request = SearchRequest { text, ..SearchRequest::default() };
        self.measure_search("text query", &assistant, &request).await?;

        let assistant = format!("{}-vectors", self.assistant);
        self.measure_batches("batch of 100", &assistant, |index| self.build_add(index)).await?;
        let delete_batch = async |index| {
            let filter =
                to_raw_json(json!({"turn": {"$lt": (index + 1) * BATCH_SIZE}}).to_string());
            let request = DeleteMatchingRequest { filter, dry_run: false };
            let deletion =
                self.session.delete_matching(&assistant, &request, WriteOptions::default());
            check_count(deletion.await?.deleted_count, BATCH_SIZE)
        };
        self.measure_requests("delete 100 by filter", self.size / BATCH_SIZE, delete_batch).await
    }

    /// Fills `assistant` to the fixture's size.
    async fn measure_batches(
        &self,
        name: &str,
        assistant: &str,
        build_operation: impl Fn(u32) -> BatchOperation,
    ) -> Result<()> {
        let build_batch = |index| {
            let indexes = index * BATCH_SIZE..(index + 1) * BATCH_SIZE;
            BatchRequest { operations: indexes.map(&build_operation).collect() }
        };
        let batches: Vec<_> = (0..self.size / BATCH_SIZE).map(build_batch).collect();
        let write_batch = async |index| {
            let (batch, options) = (&batches[index as usize], WriteOptions::default());
            let response = self.session.write_batch(assistant, batch, options).await?;
            check_count(response.receipts.len(), BATCH_SIZE)
        };
        self.measure_requests(name, batches.len() as u32, write_batch).await
    }

    pub fn build_add(&self, index: u32) -> BatchOperation {
        build_batch_add(self.recorder.workload.generate_content(self.assistant_index, index))
    }
}
