//! A session's token, shared by its concurrent requests.

use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue};
use parking_lot::Mutex;
use recallstore_api::headers::Header;
use recallstore_model::{ShardId, Timestamp, TokenPart, TokenSet, UnresolvedPut};

use crate::Error;

/// A header line ends at the first comma after this many bytes. By default, nginx accepts four
/// buffers of 8 KiB for the headers, and no line that exceeds one.
const MAX_LINE_BYTES: usize = 2000;

/// The causal state of one session. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct SessionToken(Arc<Mutex<SessionState>>);

#[derive(Debug, Default)]
struct SessionState {
    parts: Arc<TokenSet>,
    /// Oldest first. Only an exported token needs them, because this client repeats such puts.
    unresolved_puts: Vec<UnresolvedPut>,
}

impl SessionToken {
    /// Continues the session whose token is `text`, from [`Self::export`] or from any response.
    pub fn import(text: &str) -> Result<Self, Error> {
        if !is_header_text(text) {
            return Err(Error::InvalidArgument(format!("token {text:?} must be printable ASCII")));
        }
        if let Some(part) = TokenPart::split_token(text).find(|part| part.is_placeholder()) {
            return Err(Error::InvalidArgument(format!(
                "token has the placeholder {:?} instead of that shard's part; use the text from \
                 SessionToken::export",
                part.text
            )));
        }
        let parts = TokenSet::parse(text).into();
        Ok(Self(Arc::new(Mutex::new(SessionState { parts, unresolved_puts: Vec::new() }))))
    }

    /// Returns the whole token, with the parts of all shards and the puts whose outcome is unknown.
    /// It is empty for a new session.
    pub fn export(&self) -> String {
        let state = self.0.lock();
        let mut parts = Vec::from_iter((!state.parts.is_empty()).then(|| state.parts.to_string()));
        parts.extend(state.unresolved_puts.iter().map(UnresolvedPut::to_string));
        parts.join(",")
    }

    pub(crate) fn record_unresolved_puts(&self, puts: Vec<UnresolvedPut>) {
        let all = &mut self.0.lock().unresolved_puts;
        all.extend(puts);
        all.drain(..all.len().saturating_sub(UnresolvedPut::MAX_COUNT));
    }

    /// Call when a write whose key has `timestamp` is acknowledged.
    pub(crate) fn resolve_puts(&self, timestamp: Timestamp) {
        self.0.lock().unresolved_puts.retain(|put| put.timestamp != timestamp);
    }

    /// Returns the current parts, which later responses do not change.
    pub(crate) fn take_snapshot(&self) -> Arc<TokenSet> {
        Arc::clone(&self.0.lock().parts)
    }

    /// Removes all parts of `refused`, also those that its request did not send. They have the same
    /// signing key, so each of their shards would report `invalid_token` again.
    pub(crate) fn discard_parts(&self, refused: &RequestToken) {
        let text = refused.snapshot.as_deref().map(TokenSet::to_string).unwrap_or_default();
        Arc::make_mut(&mut self.0.lock().parts).discard_parts(&text);
    }

    /// Replaces the parts in `sent` by `received`, which includes them, and keeps all others.
    pub(crate) fn merge_response(&self, sent: Option<&HeaderValue>, received: &str) {
        if as_text(sent) != received && is_header_text(received) {
            Arc::make_mut(&mut self.0.lock().parts).merge_response(as_text(sent), received);
        }
    }
}

/// The token of one call.
#[derive(Default)]
pub(crate) struct RequestToken {
    /// The session's token at the start of the call. All attempts of a write select their parts
    /// from it, because a replica refuses a key whose timestamp a later token covers.
    snapshot: Option<Arc<TokenSet>>,
    /// The parts that the current attempts send.
    selected: Mutex<Option<HeaderValue>>,
}

impl RequestToken {
    pub fn new(session_token: &SessionToken) -> Self {
        Self { snapshot: Some(session_token.take_snapshot()), selected: Mutex::default() }
    }

    /// Returns the same token for another call.
    pub fn to_repeat(&self) -> Self {
        Self { snapshot: self.snapshot.clone(), selected: Mutex::default() }
    }

    /// Returns the newest timestamp that the session had written or read.
    pub fn get_timestamp(&self) -> Timestamp {
        self.snapshot.as_deref().map(TokenSet::get_latest_timestamp).unwrap_or_default()
    }

    /// Selects the parts for the members of `shard_id`. Without one, any shard may answer, and it
    /// selects the recent parts and those of `required_ids`.
    pub fn select_parts(&self, shard_id: Option<ShardId>, required_ids: &[ShardId]) {
        let text = self.snapshot.as_deref().map(|parts| match shard_id {
            Some(shard_id) => parts.select_for_shard(shard_id),
            None => parts.select_recent(required_ids),
        });
        *self.selected.lock() = text.filter(|text| !text.is_empty()).map(|text| {
            text.try_into().expect("the set has only text that is_header_text accepts")
        });
    }

    pub fn get_selected(&self) -> Option<HeaderValue> {
        self.selected.lock().clone()
    }

    /// Returns the response's token `received` with the parts that the request did not send, or
    /// `None` if there can be none. Callers may continue their session from any response's token.
    pub fn complete_response(&self, received: &str) -> Option<String> {
        let (snapshot, selected) = (self.snapshot.as_deref()?, self.get_selected());
        let sent = as_text(selected.as_ref());
        if snapshot.count_shards() <= 1 || !is_header_text(received) {
            return None;
        }
        let mut parts = snapshot.clone();
        parts.merge_response(sent, received);
        Some(parts.to_string())
    }
}

/// Replaces a long token in `header_map` by several lines.
pub(crate) fn split_token_header(header_map: &mut HeaderMap) {
    let name = Header::Token.to_http_name();
    if header_map.get(&name).is_none_or(|token| token.len() <= MAX_LINE_BYTES) {
        return;
    }
    let token = header_map.remove(&name);
    let mut rest = as_text(token.as_ref());
    while !rest.is_empty() {
        let comma_offset = rest.get(MAX_LINE_BYTES..).and_then(|tail| tail.find(','));
        let (line, tail) = rest.split_at(comma_offset.map_or(rest.len(), |i| MAX_LINE_BYTES + i));
        header_map.append(&name, line.try_into().expect("a part of a header value is one too"));
        rest = tail.trim_start_matches(',');
    }
}

/// Returns the JSON object `body`, which has at least one field, with `token` as a further one.
pub(crate) fn append_token_field(body: &[u8], token: &HeaderValue) -> Bytes {
    let fields = body.strip_suffix(b"}").expect("the body is a JSON object");
    let value = serde_json::to_vec(as_text(Some(token))).expect("a string always serializes");
    [fields, br#","token":"#, &value, b"}"].concat().into()
}

fn is_header_text(text: &str) -> bool {
    text.bytes().all(|byte| matches!(byte, b'\t' | b' '..=b'~'))
}

fn as_text(header: Option<&HeaderValue>) -> &str {
    header.map_or("", |header| header.to_str().expect("a token is printable ASCII"))
}
