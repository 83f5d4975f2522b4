//! The writes of the clients, and their attempts.

use std::sync::Arc;
use std::time::Duration;

use recallstore_model::{Entries, Incarnation, StoreError, Timestamp, VersionVector};
use recallstore_replica::{Durability, WriteAction, WriteRequest, WriteResponse};

use crate::RetryStyle;
use crate::clients::RequestToken;
use crate::clients::query::Condition;
use crate::clients::state::Session;

#[derive(Clone, Copy, Debug)]
pub struct WriteIndex(pub(crate) usize);

#[derive(Clone, Copy, Debug)]
pub struct AttemptIndex {
    pub(crate) write: usize,
    pub(crate) number: usize,
}

#[derive(Debug)]
pub struct WriteInput {
    pub assistant: String,
    pub action: WriteAction,
    /// The filter of a delete by filter.
    pub condition: Option<Condition>,
    pub style: RetryStyle,
    pub durability: Durability,
}

pub struct Write {
    pub input: WriteInput,
    /// The session's state when the write began.
    pub session: Session,
    pub attempts: Vec<Attempt>,
    /// The frames that the attempts appended to any log.
    pub frames: Vec<Entries>,
    /// The time in the current key. Every attempt with an earlier key was refused.
    pub key_timestamp: Option<Timestamp>,
    pub(crate) key: Option<Vec<u8>>,
    pub(crate) session_index: usize,
    /// Whether the client has stopped sending attempts.
    pub(super) is_finished: bool,
}

impl Write {
    /// Whether the client has sent an attempt that it does not know to be refused.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.attempts.iter().any(|attempt| !attempt.is_known_refused)
    }

    /// Yields the attempts that the process `incarnation` took and has not refused.
    pub fn iter_attempts_in_doubt(
        &self,
        incarnation: Incarnation,
    ) -> impl Iterator<Item = &Attempt> {
        let submitted =
            self.attempts.iter().filter(move |attempt| attempt.submitted_to == Some(incarnation));
        submitted.filter(
            |attempt| !matches!(&attempt.result, Some(Err(error)) if error.code.is_refusal()),
        )
    }
}

pub struct Attempt {
    pub request: Arc<WriteRequest>,
    pub arrived_at: Duration,
    /// The watermark of the replica when the attempt arrived.
    pub watermark_at_arrival: VersionVector,
    /// Whether the write's own session sent it, with its token and with any key.
    pub follows_session: bool,
    pub result: Option<Result<WriteResponse, StoreError>>,
    pub(super) token: RequestToken,
    pub(super) node: usize,
    pub(super) submitted_to: Option<Incarnation>,
    pub(super) is_known_refused: bool,
}

impl Attempt {
    pub(crate) fn find_error(&self) -> Option<&StoreError> {
        self.result.as_ref()?.as_ref().err()
    }
}
