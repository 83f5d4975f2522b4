//! How a request, or one attempt of it, fails.

use std::io;
use std::time::Duration;

use http::StatusCode;
use recallstore_api::ErrorDetail;
use recallstore_model::{ErrorCode, StoreError};
use serde::de::DeserializeOwned;

/// A failed request. Only after [`Error::Unknown`] can anything have been written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request was not sent.
    #[error("{0}")]
    InvalidArgument(String),
    /// A replica refused the request.
    #[error("refused: {}", .0.message)]
    Refused(ErrorDetail),
    /// No replica answered the read, or none received the write.
    #[error("{0}")]
    Unavailable(Failure),
    /// The write may be committed. It ends up on all replicas or on none.
    #[error("the outcome of the write is unknown: {}", .0.cause)]
    Unknown(UnknownOutcome),
}

/// A write that may be committed.
#[derive(Debug)]
pub struct UnknownOutcome {
    /// Repeating the request with this key, from any process, is the same write.
    pub idempotency_key: String,
    pub cause: Failure,
}

impl Error {
    pub fn refusal_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused(detail) => Some(detail.code),
            _ => None,
        }
    }

    /// Names the failed attempt in its replica's log. It is `None` if no replica answered.
    pub fn request_id(&self) -> Option<&str> {
        match self {
            Self::Refused(detail)
            | Self::Unknown(UnknownOutcome { cause: Failure::Response(detail), .. }) => {
                detail.request_id.as_deref()
            }
            _ => None,
        }
    }

    /// Whether nothing was written, and the same request can succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Refused(ErrorDetail { retryable: true, .. }))
    }

    pub(crate) fn from_limit(error: StoreError) -> Self {
        Self::InvalidArgument(error.message)
    }

    /// Converts the failure of a request that is certain to have written nothing.
    pub(crate) fn from_definite_failure(failure: Failure) -> Self {
        match failure {
            Failure::Response(detail) => Self::Refused(detail),
            failure => Self::Unavailable(failure),
        }
    }
}

/// The cause of a failed attempt.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{}", .0.message)]
    Response(ErrorDetail),
    /// The request was not sent.
    #[error("cannot connect to {url}: {cause}")]
    Connect { url: String, cause: io::Error },
    #[error("lost the connection to {url}: {cause}")]
    ConnectionLost { url: String, cause: io::Error },
    #[error("invalid response with HTTP status {status}: {cause}")]
    InvalidResponse { status: u16, cause: String },
    #[error("no answer within the timeout of {0:?}")]
    Timeout(Duration),
}

impl Failure {
    pub(crate) fn error_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Response(detail) => Some(detail.code),
            _ => None,
        }
    }

    pub(crate) fn is_retryable(&self) -> bool {
        self.error_code().is_none_or(ErrorCode::is_retryable)
    }
}

pub(crate) fn parse_body<T: DeserializeOwned>(
    status: StatusCode,
    body: &[u8],
) -> Result<T, Failure> {
    let build_failure = |cause| Failure::InvalidResponse { status: status.as_u16(), cause };
    // One UTF-8 validation of the body is faster than one for each string in it.
    let json = str::from_utf8(body).map_err(|error| build_failure(error.to_string()))?;
    serde_json::from_str(json).map_err(|error| build_failure(error.to_string()))
}
