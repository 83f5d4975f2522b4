//! A session's token, shared by its concurrent requests.

use std::sync::Arc;

use http::HeaderValue;
use parking_lot::Mutex;
use recallstore_model::{Timestamp, TokenPart, TokenSet};

use crate::Error;

/// The causal state of one session. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct SessionToken(Arc<Mutex<TokenSet>>);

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
        Ok(Self(Arc::new(Mutex::new(TokenSet::parse(text)))))
    }

    /// Returns the value for a `Recall-Token` header. It is empty for a new session.
    pub fn export(&self) -> String {
        self.0.lock().to_string()
    }

    pub(crate) fn to_header(&self) -> Option<HeaderValue> {
        let text = Some(self.export()).filter(|text| !text.is_empty())?;
        Some(text.try_into().expect("the set has only text that is_header_text accepts"))
    }

    pub(crate) fn discard_parts(&self, refused: Option<&HeaderValue>) {
        self.0.lock().discard_parts(as_text(refused));
    }

    /// Replaces the parts in `sent` by `received`, which includes them, and keeps all others.
    pub(crate) fn merge_response(&self, sent: Option<&HeaderValue>, received: &str) {
        if is_header_text(received) {
            self.0.lock().merge_response(as_text(sent), received);
        }
    }
}

/// Returns the newest timestamp that the session with the token `header` has written or read.
pub(crate) fn decode_timestamp(header: Option<&HeaderValue>) -> Timestamp {
    let parts = TokenPart::split_token(as_text(header));
    parts.filter_map(TokenPart::decode_unverified_timestamp).max().unwrap_or_default()
}

fn is_header_text(text: &str) -> bool {
    text.bytes().all(|byte| matches!(byte, b'\t' | b' '..=b'~'))
}

fn as_text(header: Option<&HeaderValue>) -> &str {
    header.map_or("", |header| header.to_str().expect("a token is printable ASCII"))
}
