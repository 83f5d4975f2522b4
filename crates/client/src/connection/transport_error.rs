//! The failure of a connection, and whether the request may have been sent.

use std::io;

use recallstore_framed::SendError;

pub(super) struct TransportError {
    /// False only if the server cannot have processed the request.
    pub(super) was_sent: bool,
    pub(super) cause: io::Error,
}

impl TransportError {
    pub(super) fn new(
        was_sent: bool,
        cause: impl std::error::Error + Send + Sync + 'static,
    ) -> Self {
        Self { was_sent, cause: io::Error::other(cause) }
    }
}

impl From<SendError> for TransportError {
    fn from(error: SendError) -> Self {
        Self::new(error.was_sent, error)
    }
}
