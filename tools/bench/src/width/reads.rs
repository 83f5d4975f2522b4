//! Gets, traces and lists.

use anyhow::{Result, ensure};
use recallstore_client::WriteOptions;
use recallstore_client::api::{
    BatchOperation, BatchOperationKind, BatchRequest, ListOrder, ListRequest,
};

use super::writes::BATCH_SIZE;
use super::{Fixture, check_count};
use crate::driver::Driver;

impl Fixture<'_> {
    pub async fn measure_lookups(&self) -> Result<()> {
        let workload = &self.recorder.workload;
        let generate_id = |index| workload.generate_id(self.assistant_index, index % self.size);
        self.measure_get_and_trace("", generate_id).await
    }

    pub async fn measure_lists(&self) -> Result<()> {
        for (name, order) in [("list", ListOrder::Id), ("list newest", ListOrder::Newest)] {
            for limit in [100, 10_000] {
                let request = ListRequest {
                    limit: Some(limit as usize),
                    order: Some(order),
                    ..ListRequest::default()
                };
                let list_memories = async |_| {
                    let (mut request, mut listed_count) = (request.clone(), 0);
                    // Large embeddings end a page early.
                    loop {
                        let page = self.session.list_memories(&self.assistant, &request).await?;
                        listed_count += page.memories.len();
                        if listed_count >= limit as usize || page.next_cursor.is_none() {
                            return check_count(listed_count, self.size.min(limit));
                        }
                        request.limit = Some(limit as usize - listed_count);
                        request.cursor = page.next_cursor;
                    }
                };
                self.measure_reads(&format!("{name} {limit}"), list_memories).await?;
            }
        }
        Ok(())
    }

    pub async fn measure_overwritten_memory(&self) -> Result<()> {
        let id = "overwritten";
        let put = BatchOperation {
            op: BatchOperationKind::Put,
            id: Some(id.to_owned()),
            ..self.build_add(0)
        };
        let batch = BatchRequest { operations: vec![put; BATCH_SIZE as usize] };
        for _ in 0..self.options.overwrite_count.get().div_ceil(BATCH_SIZE) {
            self.session.write_batch(&self.assistant, &batch, WriteOptions::default()).await?;
        }
        self.driver.wait_until_converged().await?;
        self.measure_get_and_trace(" overwritten", |_| id.to_owned()).await
    }

    async fn measure_get_and_trace(
        &self,
        name_suffix: &str,
        generate_id: impl Fn(u32) -> String,
    ) -> Result<()> {
        let get_memory = async |index| {
            let id = generate_id(index);
            let response = self.session.get_memory(&self.assistant, &id).await?;
            ensure!(response.is_some_and(|found| found.memory.id == id), "{id} is missing");
            Ok(())
        };
        self.measure_reads(&format!("get{name_suffix}"), get_memory).await?;
        let trace_memory = async |index| {
            let id = generate_id(index);
            let response = self.session.trace_memory(&self.assistant, &id).await?;
            ensure!(response.is_some(), "{id} has no trace");
            Ok(())
        };
        self.measure_reads(&format!("trace{name_suffix}"), trace_memory).await
    }
}
