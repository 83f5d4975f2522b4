//! Exchanges tokens with one part for each shard, as the HTTP layer and the bundled clients do.
//!
//! Only runs with splits pay for the encoding. In the others, a session keeps the decoded token.

mod state;

use recallstore_model::{ErrorCode, SentToken, StoreError, Token, TokenKey};
use recallstore_replica::{Operation, WriteAction};

use super::Session;
use crate::Simulation;

pub use self::state::RequestToken;

pub const CHILD_PART_REFUSAL: &str = "the token has writes from after a split";
const TOKEN_KEY: TokenKey = TokenKey([7; 32]);

impl Session {
    pub(crate) fn to_request_token(&self) -> RequestToken {
        let parts = self.parts.as_ref().map(|parts| parts.select_recent(&[]));
        let all_parts = self.parts.clone().unwrap_or_default();
        RequestToken { decoded: self.token.clone(), parts, all_parts }
    }

    /// Takes the returned token as it is, pruning included, unless another reply came first.
    pub(crate) fn update_token(&mut self, sent: &RequestToken, returned: &Token) {
        if let Some((parts, text)) = self.parts.as_mut().zip(sent.parts.as_ref()) {
            let response =
                parse_parts(text).encode_response(returned, sent.decoded.shard_id, &TOKEN_KEY);
            parts.merge_response(text, &response);
            self.token.timestamp = self.token.timestamp.max(returned.timestamp);
        } else if self.token == sent.decoded {
            self.token = returned.clone();
        } else {
            self.token.merge_token(returned);
        }
    }
}

impl Simulation {
    /// Decodes the parts of `token` for the shard that `node` serves. A request that
    /// `must_see_writes` is refused if `node` lacks a write of a child's part.
    pub(crate) fn decode_token(
        &self,
        node: usize,
        token: &mut RequestToken,
        must_see_writes: bool,
    ) -> Result<(), StoreError> {
        let Some(text) = &mut token.parts else { return Ok(()) };
        let replica = &self.get_process(node).replica;
        let accept_descendant = |part: &Token| {
            let holds_writes = replica.find_missing_entry(part.writes()).is_none();
            tracing::debug!(
                "token: a child's part reached its parent, which holds it: {holds_writes}"
            );
            if holds_writes || !must_see_writes {
                return Ok(holds_writes);
            }
            Err(StoreError::new(ErrorCode::BehindToken, CHILD_PART_REFUSAL))
        };
        let shard_id = replica.get_served_shard_id();
        if let Err(error) = parse_parts(text).check_placeholders(|id| id.is_related_to(shard_id)) {
            tracing::debug!("token: repeating a request with a required part");
            *text = token.all_parts.select_recent(&error.shard_ids);
        }
        token.decoded = parse_parts(text).decode_token(shard_id, &TOKEN_KEY, accept_descendant)?;
        Ok(())
    }
}

pub(super) fn reads_stored_state(action: &WriteAction) -> bool {
    match action {
        WriteAction::Batch(operations) => {
            operations.iter().any(|operation| matches!(operation, Operation::Update { .. }))
        }
        action => !matches!(action, WriteAction::Erase),
    }
}

fn parse_parts(text: &str) -> SentToken {
    let mut sent = SentToken::new(None);
    sent.add_parts(text);
    sent
}
