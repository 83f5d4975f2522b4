//! Names of the non-standard headers, in lowercase as HTTP/2 requires.

/// Request: the session's last token. Several, separated by commas, are merged.
pub const TOKEN: &str = "recall-token";
/// Request: identifies the attempts of one write.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// Request: `true` if the timestamped key has never been sent before.
pub const FIRST_ATTEMPT: &str = "recall-first-attempt";
/// Request: the time at which all attempts with an opaque key take effect.
pub const KEY_TIME: &str = "recall-key-time";
/// Request: `true` if a read must also reflect all that its session has read.
pub const READ_FOR_UPDATE: &str = "recall-read-for-update";
/// Request: `replica` or `region`.
pub const DURABILITY: &str = "recall-durability";
/// Request and response: identifies the request in the replica's log.
pub const REQUEST_ID: &str = "x-request-id";
/// Response: the replica's time, from which clients derive the time in their keys.
pub const TIME: &str = "recall-time";
/// Request: `true` if the client prefers another replica, which is slow or overloaded. An overloaded
/// replica refuses these requests first.
pub const DISPLACED: &str = "recall-displaced";
/// Response: the percentage of its assistants that the replica asks for while it warms its cache.
pub const WARMUP: &str = "recall-warmup";
/// Response: the id of the shard that answered. It is absent if several did.
pub const SHARD: &str = "recall-shard";
/// Request: `true` if the replica must answer `wrong_shard` instead of forwarding to another shard.
pub const DIRECT: &str = "recall-direct";
/// Response: `true` if it concerns other replicas than the one that received the request.
pub const FORWARDED: &str = "recall-forwarded";
