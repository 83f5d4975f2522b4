//! The response of `GET /v1/conflicts`.

use recallstore_model::{Entry, OperationKind, Origin, Sequence, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ReadFields;
use crate::serde_adapters::text;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ConflictsResponse {
    pub conflicts: Vec<Conflict>,
    /// Null on the last page. An earlier page can be empty.
    pub next_cursor: Option<String>,
    #[serde(flatten)]
    pub read: ReadFields,
}

/// A write that lost, wholly or in one field, to a concurrent write.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    pub assistant: String,
    pub id: String,
    pub lost: ConflictEntry,
    pub winner: ConflictEntry,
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
