//! The text of a token: parts that are separated by commas.

use std::fmt::Write;

use crate::{ErrorCode, ShardId, StoreError};

/// `PAYLOAD.ID`, or `PAYLOAD` alone for shard `s`. The *placeholder* `.ID` says that the session has
/// a part of that shard which it did not send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenPart<'a> {
    pub shard_id: ShardId,
    /// The whole part, with its suffix.
    pub text: &'a str,
    pub(super) payload: &'a str,
}

impl<'a> TokenPart<'a> {
    /// Text without a valid suffix counts as a part of `s`. That shard is related to all others, so
    /// every replica verifies such a part and refuses a malformed one.
    pub fn parse(text: &'a str) -> Self {
        let parse_suffix = || {
            let index = memchr::memrchr(b'.', text.as_bytes())?;
            Some((&text[..index], text[index + 1..].parse().ok()?))
        };
        let (payload, shard_id) = parse_suffix().unwrap_or((text, ShardId::ROOT));
        Self { shard_id, text, payload }
    }

    pub fn split_token(token: &'a str) -> impl Iterator<Item = Self> + Clone {
        token.split(',').map(str::trim).filter(|text| !text.is_empty()).map(Self::parse)
    }

    pub fn is_placeholder(self) -> bool {
        self.payload.is_empty()
    }

    pub(super) fn append_suffix(text: &mut String, shard_id: ShardId) {
        write!(text, ".{shard_id}").expect("a string accepts all text");
    }

    pub(super) fn build_invalid_error(self) -> StoreError {
        let prefix: String = self.text.chars().take(64).collect();
        let shard = match self.shard_id {
            ShardId::ROOT => String::new(),
            id => format!(" for shard {id}"),
        };
        let message = format!("Recall-Token {prefix:?} was not issued by this cluster{shard}");
        StoreError::new(ErrorCode::InvalidToken, message)
    }
}

/// Appends `parts`, which may be empty, to the comma-separated list `token`.
pub(super) fn append_parts(token: &mut String, parts: &str) {
    if !token.is_empty() && !parts.is_empty() {
        token.push(',');
    }
    token.push_str(parts);
}
