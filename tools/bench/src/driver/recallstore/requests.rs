//! The workload's operations as calls of the Rust client.

use anyhow::Result;
use recallstore_client::api::{
    BatchOperation, BatchOperationKind, BatchRequest, Embedding, MemoryBody, SearchRequest,
};
use recallstore_client::{
    Client, Error, ErrorCode, Failure, Origin, Precondition, Sequence, Session, SessionToken,
    UnknownOutcome, WriteOptions,
};
use serde_json::value::RawValue;

use super::RecallstoreTarget;
use super::client_pool::ClientPool;
use super::convergence::{wait_for_all_members, wait_for_running_members};
use crate::driver::{
    Acknowledgement, Answer, Counters, Driver, Hit, OperationError, Position, Route, Write,
};
use crate::workload::{Content, Query};

pub struct RecallstoreDriver {
    /// A client of the target's URLs, which does not route by shard.
    pub client: Client,
    pub(super) target: RecallstoreTarget,
    pub(super) traffic_clients: ClientPool,
    pub(super) load_clients: ClientPool,
}

impl RecallstoreDriver {
    /// Returns a session whose calls wait through overload and restarts.
    pub fn create_load_session(&self) -> Session {
        self.load_clients.get_client(0, 0).create_session()
    }

    /// Unlike [`Driver::wait_until_converged`], also waits for members that do not answer yet.
    pub async fn wait_for_all_members(&self) -> Result<()> {
        wait_for_all_members(self.target.list_replicas_by_shard().await?).await
    }
}

impl Driver for RecallstoreDriver {
    type Session = SessionToken;

    const SCORE_TOLERANCE: f64 = 1e-12;

    async fn load_memories(
        &self,
        route: &Route<SessionToken>,
        memories: Vec<(String, Content)>,
    ) -> Result<()> {
        let build_put = |(id, content)| BatchOperation {
            op: BatchOperationKind::Put,
            id: Some(id),
            ..build_batch_add(content)
        };
        let batch = BatchRequest { operations: memories.into_iter().map(build_put).collect() };
        let session = self.load_clients.resume_session(route);
        session.write_batch(&route.assistant, &batch, WriteOptions::default()).await?;
        Ok(())
    }

    async fn wait_until_converged(&self) -> Result<()> {
        wait_for_running_members(self.target.list_replicas_by_shard().await?).await
    }

    async fn search_memories(
        &self,
        route: &Route<SessionToken>,
        query: &Query,
        vector: Vec<f32>,
    ) -> Result<Answer, OperationError> {
        let session = self.traffic_clients.resume_session(route);
        let response =
            session.search_memories(&route.assistant, &build_search(query, vector)).await?;
        let watermark = response.read.watermark.0.iter().copied().map(to_position).collect();
        let mut answer = Answer { hits: Vec::with_capacity(response.results.len()), watermark };
        for memory in &response.results {
            let score = memory.score.unwrap_or(f64::NAN);
            let mut hit = Hit::new(&memory.id, &memory.text, memory.metadata.get(), score);
            let position = to_position((memory.origin, memory.sequence));
            hit.is_above_watermark = answer.includes_position(position) == Some(false);
            answer.hits.push(hit);
        }
        Ok(answer)
    }

    async fn search_without_answer(
        &self,
        route: &Route<SessionToken>,
        query: &Query,
        vector: Vec<f32>,
    ) -> Result<(), OperationError> {
        let session = self.traffic_clients.resume_session(route);
        let search = build_search(query, vector);
        if self.target.client_options.is_framed_protocol_enabled {
            // Only this method gets the binary form.
            session.search_memories(&route.assistant, &search).await?;
        } else {
            session.search_memories_as_json(&route.assistant, &search).await?;
        }
        Ok(())
    }

    async fn write_memory(
        &self,
        route: &Route<SessionToken>,
        write: Write,
    ) -> Result<Acknowledgement, OperationError> {
        let session = self.traffic_clients.resume_session(route);
        let (assistant, options) = (&route.assistant, WriteOptions::default());
        let receipt = match write {
            Write::Add { content } => {
                session.add_memory(assistant, &build_body(content), options).await?
            }
            Write::Update { id, content } => {
                let body = build_body(content);
                session.update_memory(assistant, &id, Precondition::Exists, &body, options).await?
            }
            Write::Delete { id } => session.delete_memory(assistant, &id, options).await?,
        };
        Ok(Acknowledgement {
            id: receipt.id.unwrap_or_default().into_owned(),
            position: Some(to_position((receipt.origin, receipt.sequence))),
        })
    }

    fn read_counters(&self) -> Counters {
        self.traffic_clients.count_attempts()
    }
}

impl From<Error> for OperationError {
    fn from(error: Error) -> Self {
        let is_expected = |failure: &Failure| match failure {
            Failure::Response(detail) => detail.retryable,
            failure => !matches!(failure, Failure::InvalidResponse { .. }),
        };
        match error {
            Error::Refused(detail) if detail.retryable => {
                Self::Refused(format!("{:?}", detail.code))
            }
            Error::Unavailable(failure) if is_expected(&failure) => {
                Self::Refused("Unavailable".to_owned())
            }
            Error::Unknown(unknown) if is_expected(&unknown.cause) => Self::Unknown,
            // A delayed first attempt is refused as too old, while its hedge stays in doubt.
            Error::Unknown(UnknownOutcome { cause: Failure::Response(detail), .. })
                if detail.code == ErrorCode::InvalidTimestamp =>
            {
                Self::Unknown
            }
            error => Self::Unexpected(error.to_string()),
        }
    }
}

fn build_search(query: &Query, vector: Vec<f32>) -> SearchRequest {
    SearchRequest {
        embedding: Some(Embedding(vector)),
        k: Some(query.k),
        filter: query.filter.map(|filter| to_raw_json(filter.to_json())),
        ..SearchRequest::default()
    }
}

fn build_body(content: Content) -> MemoryBody {
    MemoryBody {
        text: content.text,
        metadata: Some(to_raw_json(content.metadata_json)),
        embedding: Some(Some(Embedding(content.embedding))),
        ..MemoryBody::default()
    }
}

pub fn build_batch_add(content: Content) -> BatchOperation {
    let MemoryBody { text, metadata, embedding, .. } = build_body(content);
    BatchOperation { text: Some(text), metadata, embedding, ..BatchOperation::default() }
}

pub fn to_raw_json(json: String) -> Box<RawValue> {
    RawValue::from_string(json).expect("the workload generates valid JSON")
}

fn to_position((origin, sequence): (Origin, Sequence)) -> Position {
    Position { origin: origin.incarnation.0, sequence: sequence.0 }
}
