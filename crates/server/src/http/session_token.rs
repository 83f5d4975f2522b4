//! Reads the session token of a request, and writes that of its response.

use std::sync::OnceLock;

use recallstore_api::ReadFields;
use recallstore_api::headers::{Header, Headers};
use recallstore_model::limits::{MAX_TOKEN_BYTES, check_range};
use recallstore_model::{ErrorCode, SentToken, ShardId, StoreError, Token, UnresolvedPut};
use recallstore_replica::ReadContext;

use super::ApiResult;
use super::request_runtime::RequestRuntime;

/// The token of one request, from its headers and its body.
pub(super) struct RequestToken {
    runtime: &'static RequestRuntime,
    sent: SentToken,
    /// The served shard when the request arrived.
    shard_id: ShardId,
    answering_shard_id: OnceLock<ShardId>,
}

impl RequestToken {
    pub fn new(runtime: &'static RequestRuntime, headers: &Headers) -> Self {
        let mut sent = SentToken::new(runtime.replica.config().restored_at);
        headers.get_text(Header::Token).inspect(|parts| sent.add_parts(parts));
        let shard_id = runtime.replica.get_served_shard_id();
        Self { runtime, sent, shard_id, answering_shard_id: OnceLock::new() }
    }

    /// Returns the served shard of the snapshot that answered, if the response has a token. A split
    /// may have been activated since.
    pub fn get_answering_shard_id(&self) -> Option<ShardId> {
        self.answering_shard_id.get().copied()
    }

    pub fn sent(&self) -> &SentToken {
        &self.sent
    }

    pub fn add_body_token(&mut self, token: Option<String>) -> ApiResult<()> {
        let Some(token) = token else { return Ok(()) };
        check_range("token length in bytes", token.len(), 0, MAX_TOKEN_BYTES)?;
        self.sent.add_parts(&token);
        Ok(())
    }

    /// Returns the session's state in this replica's shard. A part of a child whose activation
    /// has not arrived here counts only if this replica holds its writes. Otherwise a request that
    /// `must_see_writes` is refused, and any other returns that part unchanged.
    pub fn decode_token(&self, must_see_writes: bool) -> ApiResult<Token> {
        let accept_descendant = |part: &Token| match self
            .runtime
            .replica
            .find_missing_entry(part.writes())
            .is_none()
        {
            false if must_see_writes => Err(StoreError::new(
                ErrorCode::BehindToken,
                "Recall-Token has writes from after a split of this shard, which this replica lacks",
            )),
            holds_writes => Ok(holds_writes),
        };
        self.sent.decode_token(self.shard_id, &self.runtime.token_key, accept_descendant)
    }

    /// Returns the puts with an unknown outcome that have not expired by the time of `token`.
    pub fn list_unresolved_puts(&self, token: &Token) -> Vec<UnresolvedPut> {
        self.sent.list_unresolved_puts(token.timestamp)
    }

    /// Returns the token of the response, given the session's new state in this shard.
    pub fn encode_response(&self, token: &Token) -> String {
        self.answering_shard_id.get_or_init(|| token.shard_id);
        self.sent.encode_response(token, self.shard_id, &self.runtime.token_key)
    }

    /// Returns the token for a request that got `invalid_token`. It covers the valid parts.
    pub fn encode_valid_parts(&self) -> String {
        self.sent.encode_valid_parts(self.shard_id, &self.runtime.token_key)
    }

    pub fn build_read_fields(&self, context: &ReadContext, full_watermark: bool) -> ReadFields {
        ReadFields {
            replica: self.runtime.replica.config().origin.replica,
            token: self.encode_response(&context.token),
            watermark: if full_watermark {
                context.watermark.iter().collect()
            } else {
                context.iter_active_watermark().collect()
            },
            read_at: context.date,
            shard_watermarks: Default::default(),
            shard_read_at: Default::default(),
            unreached_replicas: context.cluster.list_uncovered_members(&context.watermark),
        }
    }
}
