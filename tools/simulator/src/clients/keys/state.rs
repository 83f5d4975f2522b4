//! How a client chooses the time in a write's key.

use std::time::Duration;

use recallstore_model::Timestamp;

/// The `Recall-Time` of a response.
#[derive(Clone, Copy)]
pub struct TimeSample {
    pub server_time: Timestamp,
    pub received_at: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RetryStyle {
    /// One attempt without an `Idempotency-Key`.
    NoKey,
    /// A plain HTTP client, whose key has no time.
    OpaqueKey,
    /// The bundled clients.
    TimestampedKey,
    /// A client that puts any time into its key, and calls any attempt the first.
    HostileTime,
}
