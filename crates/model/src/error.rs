//! The errors that clients see.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Sequence, ShardId, Timestamp};

/// Machine-readable cause of a failed request.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    InvalidToken,
    Unauthorized,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    IdempotencyConflict,
    /// The time in the idempotency key is too early or too late. The error suggests another.
    InvalidTimestamp,
    /// The token has only a placeholder for a shard that the request needs. The error lists those.
    TokenPartRequired,
    /// No member holds an acknowledged write of the session. The response has a token without it.
    SessionWriteLost,
    PreconditionFailed,
    BodyTooLarge,
    /// The replica does not serve an assistant of the request. Another shard does.
    WrongShard,
    EmbeddingMismatch,
    PreconditionRequired,
    IndexBacklog,
    Overloaded,
    RateLimited,
    NoPeer,
    DiskFull,
    CatchingUp,
    BehindToken,
    /// The process was suspended while the request may have been waiting.
    Stalled,
    /// The request needs stored data that is unreadable and is being repaired.
    Repairing,
    /// No second copy was confirmed in time, or damage hides whether an earlier attempt is stored.
    /// The only code whose outcome is unknown.
    ReplicationTimeout,
}

impl ErrorCode {
    pub fn to_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest | Self::InvalidToken => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::IdempotencyConflict | Self::InvalidTimestamp | Self::TokenPartRequired => 409,
            Self::SessionWriteLost => 410,
            Self::PreconditionFailed => 412,
            Self::BodyTooLarge => 413,
            Self::WrongShard => 421,
            Self::EmbeddingMismatch => 422,
            Self::PreconditionRequired => 428,
            Self::IndexBacklog | Self::Overloaded | Self::RateLimited => 429,
            Self::NoPeer
            | Self::DiskFull
            | Self::CatchingUp
            | Self::BehindToken
            | Self::Stalled
            | Self::Repairing => 503,
            Self::ReplicationTimeout => 504,
        }
    }

    /// Whether the same request can succeed later or on another replica.
    pub fn is_retryable(self) -> bool {
        matches!(self.to_http_status(), 421 | 429 | 503 | 504)
    }

    /// Whether the request is certain to have written nothing.
    pub fn is_refusal(self) -> bool {
        self != Self::ReplicationTimeout
    }
}

/// A failed request. The message names the field and the value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct StoreError {
    pub code: ErrorCode,
    pub message: String,
    /// With `InvalidTimestamp`, a time that the replica accepts for this request.
    pub timestamp: Option<Timestamp>,
    /// With `BehindToken`, the entry to wait for, unless waiting cannot help.
    pub missing_entry: Option<(Incarnation, Sequence)>,
    /// With `Overloaded`, whether the write only needs to be prepared again.
    pub is_plan_outdated: bool,
    /// With `TokenPartRequired`, the shards whose parts the request must send.
    pub shard_ids: Box<[ShardId]>,
}

impl StoreError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
            timestamp: None,
            missing_entry: None,
            is_plan_outdated: false,
            shard_ids: Box::default(),
        }
    }

    pub fn invalid_timestamp(message: String, suggested: Timestamp) -> Self {
        Self { timestamp: Some(suggested), ..Self::new(ErrorCode::InvalidTimestamp, message) }
    }

    pub fn invalid_request(message: impl Into<String>) -> Self {
        Self::new(ErrorCode::InvalidRequest, message)
    }
}
