//! Bodies of the routes that import and export memories.

use recallstore_model::limits::MAX_BATCH_OPERATIONS;
use recallstore_model::{DateTime, EntityTag, ImportOutcome};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::schema::Metadata;
use crate::serde_adapters::{deserialize_bounded, deserialize_present, optional_text};
use crate::{AssistantSelection, Embedding, MemoryBody, ReadFields};

/// The body of `POST A/import`. It creates the memories whose ids have no version and no tombstone.
/// Such a write loses to every other write of its id, and to any erase of its assistant, even an
/// earlier one. So the request ignores `Idempotency-Key`, and is safe to repeat within the
/// tombstone retention.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportRequest {
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_BATCH_OPERATIONS>")]
    pub memories: Vec<ImportedMemory>,
    /// Writes every memory as a put, which also replaces later writes and undoes deletes. The
    /// request is then retried like a batch, with an `Idempotency-Key`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub overwrite: bool,
}

/// An id and the fields of a put.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportedMemory {
    pub id: String,
    pub text: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Metadata>)]
    pub metadata: Option<Box<RawValue>>,
    /// Absent for the built-in embedding of `text`; null for no embedding.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Embedding>)]
    pub embedding: Option<Option<Embedding>>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub created_at: Option<DateTime>,
    /// The default is `created_at`.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub updated_at: Option<DateTime>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<DateTime>,
    /// The ETag of a version to replace. It has no effect unless only imports wrote that version.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub replaces: Option<EntityTag>,
}

impl ImportedMemory {
    /// Returns the id and the fields of a put.
    pub fn into_parts(self) -> (String, MemoryBody) {
        let Self { id, text, metadata, embedding, created_at, updated_at, expires_at, .. } = self;
        (id, MemoryBody { text, metadata, embedding, created_at, updated_at, expires_at })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportResponse {
    /// One for each memory of the request, in its order.
    pub outcomes: Vec<ImportOutcome>,
    pub token: String,
}

/// The body of `POST /v1/export`. It needs either `assistants` or `assistant_prefix`. The response
/// has whole assistants from one snapshot. Its first line has `memory_count`, `next_cursor`,
/// `token` and `watermark`. Each further line is a memory with `client_embedding`, ordered by
/// assistant and id.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ExportRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistants: Option<AssistantSelection>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistant_prefix: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// Merged with `Recall-Token`. It has room for the parts of all shards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The first line of the response of `POST /v1/export`. Each further line is one memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportHeader {
    /// A response with fewer memories was interrupted.
    pub memory_count: usize,
    pub next_cursor: Option<String>,
    #[serde(flatten)]
    pub read: ReadFields,
}
