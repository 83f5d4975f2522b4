//! The response of `GET /v1/conflicts`.

use recallstore_model::{Entry, OperationKind, Origin, Sequence, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ReadFields;
use crate::serde_adapters::text;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConflictsResponse {
    /// A page can exceed `limit` by the conflicts of one memory.
    pub conflicts: Vec<Conflict>,
    /// Null on the last page. An earlier page can be empty.
    pub next_cursor: Option<String>,
    #[serde(flatten)]
    pub read: ReadFields,
}

/// A write that lost, wholly or in one field, to a concurrent write. A write that lost different
/// fields to different writes has one conflict for each winner.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    pub assistant: String,
    pub id: String,
    pub lost: ConflictEntry,
    pub winner: ConflictEntry,
    /// The lost fields. A write of `text` also writes `embedding`, and a put, add or delete writes
    /// all fields. `expires_at` is listed only if one of the two entries has an expiry.
    #[serde(default)]
    #[schema(required)]
    pub fields: Vec<ConflictField>,
    /// The lost top-level keys, unless `fields` has `metadata`. Only the hash of a removed key is
    /// stored, so its name is null unless the live memory has it or, for an admin key, a stored
    /// version has it.
    #[serde(default)]
    #[schema(required)]
    pub metadata_keys: Vec<Option<String>>,
}

/// A field in which a write lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConflictField {
    Text,
    Embedding,
    Metadata,
    CreatedAt,
    ExpiresAt,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConflictEntry {
    #[serde(with = "text")]
    pub origin: Origin,
    pub sequence: Sequence,
    pub op: OperationKind,
    #[serde(with = "text")]
    pub timestamp: Timestamp,
}

impl From<Entry<'_>> for ConflictEntry {
    fn from(entry: Entry<'_>) -> Self {
        Self {
            origin: entry.origin(),
            sequence: entry.sequence(),
            op: entry.operation(),
            timestamp: entry.timestamp(),
        }
    }
}
