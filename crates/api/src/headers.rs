//! Names of the non-standard headers, in lowercase as HTTP/2 requires.

/// Request: the session's last token. Several, separated by commas, are merged.
pub const TOKEN: &str = "recall-token";
/// Request: identifies the attempts of one write.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// Request: the write's timestamp exceeds this, in decimal nanoseconds since the Unix epoch.
pub const AFTER: &str = "recall-after";
/// Request: the write is refused if its timestamp would exceed this.
pub const NOT_AFTER: &str = "recall-not-after";
/// Request: a stored attempt with a timestamp up to this is written again instead of replayed.
pub const REPLAY_AFTER: &str = "recall-replay-after";
/// Request: `replica` or `region`.
pub const DURABILITY: &str = "recall-durability";
/// Request and response: identifies the request in the replica's log.
pub const REQUEST_ID: &str = "x-request-id";
/// Response: the replica's time, from which clients derive the timestamp bounds.
pub const TIME: &str = "recall-time";
