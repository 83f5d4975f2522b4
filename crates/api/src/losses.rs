//! Bodies of the routes under `/v1/losses`.

use recallstore_model::{OperationKind, Origin};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::serde_adapters::text;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LossesResponse {
    /// The first 1,000 losses that are not accepted.
    pub losses: Vec<LossDescription>,
}

/// Consecutive entries of which no member has an intact copy.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LossDescription {
    pub id: String,
    #[serde(with = "text")]
    pub origin: Origin,
    pub first_sequence: u64,
    pub last_sequence: u64,
    /// Null if it is unknown.
    pub op: Option<OperationKind>,
    /// Null if it is unknown, and for a change of keys or members.
    pub assistant: Option<String>,
    /// Null if it is unknown, and for an erase.
    pub memory_id: Option<String>,
    /// False if those three fields were read from the corrupt bytes, and so can be wrong.
    pub verified: bool,
    /// Whether a later put, delete or erase has replaced the lost write.
    pub superseded: bool,
    /// Describes the loss in one sentence.
    pub message: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptLossesRequest {
    #[schema(min_items = 1, max_items = 1000)]
    pub ids: Vec<String>,
}
