//! Searches with unusual limits, filters and encodings.

use anyhow::{Result, anyhow};
use recallstore_client::api::{Embedding, SearchRequest};
use serde_json::json;

use super::{Fixture, check_count};
use crate::driver::to_raw_json;
use crate::workload::{Filter, Operation, OperationKind, Query};

impl Fixture<'_> {
    pub async fn measure_searches(&self) -> Result<()> {
        let (assistant_index, size) = (self.assistant_index, self.size);
        for (name, k, filter) in [
            ("k=10", 10, None),
            ("k=80", 80, None),
            ("k=500", 500, None),
            ("filter matches 3", 10, Some(Filter::MinTurn(size - 3))),
            ("filter matches all", 10, Some(Filter::MinTurn(0))),
        ] {
            let search_memories = async |_| {
                let query =
                    Query { k, filter, vector_seed: fastrand::u64(..), similar_content: None };
                let kind = OperationKind::Search { query, targets_last_write: false };
                let operation = Operation { assistant_index, session_index: 0, kind };
                let result = self.recorder.run_operation(self.driver, operation).await;
                result.map_err(|error| anyhow!("{error:?}"))
            };
            self.measure_reads(name, search_memories).await?;
        }
        let turns: Vec<u32> = (0..100).map(|index| index * (size / 100)).collect();
        let request = SearchRequest {
            embedding: Some(Embedding(self.generate_vector())),
            filter: Some(to_raw_json(json!({"turn": {"$in": turns}}).to_string())),
            ..SearchRequest::default()
        };
        self.measure_search("filter of 100 values", &self.assistant, &request).await
    }

    pub async fn measure_search(
        &self,
        name: &str,
        assistant: &str,
        request: &SearchRequest,
    ) -> Result<()> {
        let search_memories = async |_| {
            check_count(self.session.search_memories(assistant, request).await?.results.len(), 10)
        };
        self.measure_reads(name, search_memories).await
    }

    /// The client sends only base64, so both encodings use a plain request on a new connection.
    pub async fn measure_vector_encodings(&self) -> Result<()> {
        let Ok(cluster) = self.target.get_cluster() else { return Ok(()) };
        let (path, vector) =
            (format!("/v1/assistants/{}/search", self.assistant), self.generate_vector());
        for (name, embedding) in [
            ("connect, JSON vector", serde_json::to_string(&vector)?),
            ("connect, base64 vector", serde_json::to_string(&Embedding(vector))?),
        ] {
            let search_memories = async |_| {
                let request = cluster.replicas()[0].build_request("POST", &path);
                let request = request.with_body(format!(r#"{{"embedding":{embedding}}}"#));
                check_count(request.try_send()?.json["results"].as_array().map_or(0, Vec::len), 10)
            };
            self.measure_reads(name, search_memories).await?;
        }
        Ok(())
    }

    fn generate_vector(&self) -> Vec<f32> {
        self.recorder.workload.generate_content(self.assistant_index, self.size).embedding
    }
}
