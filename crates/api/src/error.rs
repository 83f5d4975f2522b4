//! The body of every failed request.

use recallstore_model::{ErrorCode, ShardId, StoreError, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::serde_adapters::optional_text;
use crate::{ReadFields, ShardDescription};

/// It also has the read fields if a get or trace found no memory.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ErrorDetail,
    /// With `wrong_shard`: the shards that own the assistants of the request.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shards: Vec<ShardDescription>,
    #[serde(flatten)]
    #[schema(ignore)]
    pub read: Option<ReadFields>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    pub code: ErrorCode,
    pub message: String,
    pub outcome: Outcome,
    pub retryable: bool,
    /// With `invalid_timestamp`: a time that the replica accepts in the key of this request.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub timestamp: Option<Timestamp>,
    /// With `token_part_required`: the shards whose token parts the request must send.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shard_ids: Vec<ShardId>,
    /// The response's `X-Request-Id`, which the client fills in.
    #[serde(skip)]
    pub request_id: Option<Box<str>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Nothing was written.
    Refused,
    /// The write ends up on all replicas or on none.
    Unknown,
}

impl From<StoreError> for ErrorDetail {
    fn from(StoreError { code, message, timestamp, shard_ids, .. }: StoreError) -> Self {
        let outcome = if code.is_refusal() { Outcome::Refused } else { Outcome::Unknown };
        Self {
            code,
            message,
            outcome,
            retryable: code.is_retryable(),
            timestamp,
            shard_ids: shard_ids.into(),
            request_id: None,
        }
    }
}
