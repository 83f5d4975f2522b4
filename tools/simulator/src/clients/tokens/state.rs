//! The token that one request carries.

use recallstore_model::{Token, TokenSet};

/// The token of one request.
#[derive(Clone, Default)]
pub struct RequestToken {
    /// The session's state in the shard of the replica. With `parts`, `decode_token` computes it.
    pub decoded: Token,
    pub(super) parts: Option<String>,
    /// What the client repeats the request with, if `parts` has only the placeholder of a shard.
    pub(super) all_parts: TokenSet,
}
