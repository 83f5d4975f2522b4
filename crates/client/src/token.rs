//! A session's token, kept complete under concurrent requests.

use std::sync::Arc;

use http::HeaderValue;
use parking_lot::Mutex;
use recallstore_model::{Timestamp, Token};

use crate::Error;

/// The causal state of one session. Clones share it.
///
/// Concurrent requests return tokens of which none includes the others, and only a replica can
/// sign their union. So this holds a comma-separated list, which the next answer collapses.
#[derive(Clone, Debug, Default)]
pub struct SessionToken(Arc<Mutex<TokenParts>>);

#[derive(Debug, Default)]
struct TokenParts {
    header: Option<HeaderValue>,
    /// The tokens whose writes only a merge of several others includes. A merge joins ranges only
    /// while they are too many, so a further token can make these necessary again.
    omitted: Vec<(String, Token)>,
}

impl SessionToken {
    /// Continues the session whose token is `text`, from [`Self::export`] or from any response.
    pub fn import(text: &str) -> Result<Self, Error> {
        let header = parse_header(text).ok_or_else(|| {
            Error::InvalidArgument(format!("token {text:?} must be printable ASCII"))
        })?;
        let header = Some(header).filter(|header| !header.is_empty());
        Ok(Self(Arc::new(Mutex::new(TokenParts { header, omitted: Vec::new() }))))
    }

    /// Returns the value for a `Recall-Token` header. It is empty for a new session.
    pub fn export(&self) -> String {
        as_text(self.0.lock().header.as_ref()).to_owned()
    }

    pub(crate) fn to_header(&self) -> Option<HeaderValue> {
        self.0.lock().header.clone()
    }

    pub(crate) fn discard_parts(&self, refused: Option<&HeaderValue>) {
        let mut current = self.0.lock();
        let is_kept = |text: &&str| as_text(refused).split(',').all(|other| other != *text);
        let kept =
            Vec::from_iter(as_text(current.header.as_ref()).split(',').filter(is_kept)).join(",");
        current.omitted.clear();
        current.header = parse_header(&kept).filter(|header| !header.is_empty());
    }

    /// Replaces the tokens in `sent` by `received`, which includes them, and keeps all others.
    pub(crate) fn merge_response(&self, sent: Option<&HeaderValue>, received: &str) {
        let sent = as_text(sent);
        if sent == received {
            return;
        }
        let current = &mut *self.0.lock();
        let merged = match as_text(current.header.as_ref()) {
            unchanged if unchanged == sent => {
                current.omitted.clear();
                parse_header(received)
            }
            changed => parse_header(&merge_tokens(changed, sent, received, &mut current.omitted)),
        };
        if merged.is_some() {
            current.header = merged;
        }
    }
}

/// Returns the newest timestamp that the session with the token `header` has written or read.
pub(crate) fn decode_timestamp(header: Option<&HeaderValue>) -> Timestamp {
    let tokens = as_text(header).split_terminator(',').map(str::trim);
    tokens
        .filter_map(Token::decode_unverified)
        .map(|token| token.timestamp)
        .max()
        .unwrap_or_default()
}

/// Leaves out tokens that others include, so that the list does not grow with the concurrency.
fn merge_tokens(
    current: &str,
    sent: &str,
    received: &str,
    omitted: &mut Vec<(String, Token)>,
) -> String {
    let is_replaced = |text: &str| text == received || sent.split(',').any(|other| other == text);
    let texts = current.split(',').filter(|text| !is_replaced(text)).chain([received]);
    let mut tokens: Vec<_> = texts.map(|text| (text, Token::decode_unverified(text))).collect();
    tokens.sort_by_key(|(_, token)| token.as_ref().map(|token| token.timestamp));

    let mut index = 0;
    while index < tokens.len() && tokens.len() > 1 {
        let mut others = Token::default();
        for (_, other) in tokens[..index].iter().chain(&tokens[index + 1..]) {
            other.iter().for_each(|other| others.merge_token(other));
        }
        // A token that cannot be decoded has the format of a newer server.
        if tokens[index].1.as_ref().is_some_and(|token| others.includes_token(token)) {
            let (text, token) = tokens.remove(index);
            omitted.extend(token.map(|token| (text.to_owned(), token)));
        } else {
            index += 1;
        }
    }
    let mut header = Vec::from_iter(tokens.iter().map(|(text, _)| *text)).join(",");
    let mut merged = Token::default();
    for token in tokens.iter().flat_map(|(_, token)| token) {
        omitted.retain(|(_, other)| !token.includes_write_ranges(other));
        merged.merge_token(token);
    }
    while let Some(index) = omitted.iter().position(|(_, each)| !merged.includes_write_ranges(each))
    {
        let (text, token) = omitted.swap_remove(index);
        header.extend([",", &text]);
        merged.merge_token(&token);
    }
    header
}

fn parse_header(text: &str) -> Option<HeaderValue> {
    HeaderValue::from_str(text).ok().filter(|_| text.is_ascii())
}

fn as_text(header: Option<&HeaderValue>) -> &str {
    header.map_or("", |header| header.to_str().expect("parse_header accepts only ASCII"))
}

#[cfg(test)]
mod tests {
    use recallstore_model::{Incarnation, Sequence, Timestamp, TokenKey};

    use super::*;

    #[test]
    fn concurrent_writes_leave_a_complete_token_with_five_parts_per_origin() {
        let key = TokenKey([7; 32]);
        let mut numbers: Vec<u64> = (1..=1000).collect();
        fastrand::Rng::with_seed(1).shuffle(&mut numbers);
        let session = SessionToken::default();
        let mut expected = Token::default();
        for number in numbers {
            let mut token = Token::default();
            token.timestamp = Timestamp(number);
            token.record_write(Incarnation(number % 3), Sequence(number));
            expected.merge_token(&token);
            session.merge_response(None, &token.encode(&key));
            assert!(Token::decode(&session.export(), &key).unwrap().includes_token(&expected));
            // A token has four ranges of writes for each origin, and the oldest needs both its ends.
            assert!(session.export().split(',').count() <= 15);
        }
    }
}
