//! The idempotency key of one write, and whether an attempt with it may have been committed.
//!
//! All attempts with one key and timestamp are the same write, so any receipt is final. The client
//! replaces a timestamp only while no attempt is in doubt, which means sent and not refused.

use std::sync::Arc;

use http::HeaderValue;
use parking_lot::Mutex;
use recallstore_model::{MAX_CLOCK_ERROR, Timestamp, TimestampedKey, choose_request_timestamp};

use crate::Failure;

/// The headers that identify one attempt.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub key: HeaderValue,
    /// The timestamp of an opaque key.
    pub key_time: Option<Timestamp>,
    /// Lets the replica refuse a timestamp that is below a version which it holds.
    pub is_first: bool,
}

/// The timestamp of a session's latest key, which no token has if its write is unacknowledged.
pub(crate) type LatestKeyTimestamp = Arc<Mutex<Timestamp>>;

#[derive(Clone)]
pub(crate) struct WriteAttempts {
    /// Empty before the first attempt, unless the caller has chosen it.
    key: HeaderValue,
    pub timestamp: Timestamp,
    /// Bounds the timestamps of the writes that were acknowledged before the call.
    pub min_timestamp: Timestamp,
    /// `None` for a request outside a session.
    pub session_timestamp: Option<LatestKeyTimestamp>,
    is_generated: bool,
    pub is_opaque: bool,
    has_fixed_timestamp: bool,
    in_doubt_count: u32,
    /// The timestamp that the last `invalid_timestamp` refusal requires of the next key.
    required_timestamp: Option<Timestamp>,
}

impl WriteAttempts {
    pub fn new(key: Option<HeaderValue>) -> Self {
        let parsed_key = key.as_ref().map(|key| {
            // A timestamped key in double quotes is the same key.
            let text = String::from_utf8_lossy(key.as_bytes());
            TimestampedKey::parse(text.trim().trim_matches('"').as_bytes())
        });
        let is_opaque = matches!(parsed_key, Some(Ok(None)));
        Self {
            timestamp: parsed_key.and_then(Result::ok).flatten().unwrap_or_default(),
            min_timestamp: Timestamp(0),
            session_timestamp: None,
            is_generated: key.is_none(),
            is_opaque,
            has_fixed_timestamp: key.is_some() && !is_opaque,
            key: key.unwrap_or(HeaderValue::from_static("")),
            in_doubt_count: 0,
            required_timestamp: None,
        }
    }

    /// Returns the state of another call that is the same write.
    pub fn to_repeat(&self) -> Self {
        Self { has_fixed_timestamp: true, in_doubt_count: 0, ..self.clone() }
    }

    /// Registers an attempt that is about to be sent.
    pub fn start_attempt(&mut self, server_time: Timestamp, token_timestamp: Timestamp) -> Attempt {
        let mut is_first = false;
        if self.can_replace_key() {
            let preceding = token_timestamp.max(self.min_timestamp);
            is_first = self.required_timestamp.is_none();
            self.timestamp = (self.required_timestamp.take())
                .unwrap_or_else(|| choose_request_timestamp(server_time, preceding));
            match &self.session_timestamp {
                Some(latest) if is_first => {
                    self.timestamp = advance_key_timestamp(latest, self.timestamp)
                }
                Some(latest) => *latest.lock() = self.timestamp,
                None => {}
            }
            if self.is_generated {
                let key = generate_key(self.timestamp);
                self.key = key.try_into().expect("a generated key is ASCII");
            }
        }
        self.in_doubt_count += 1;
        let key_time = self.is_opaque.then_some(self.timestamp);
        Attempt { key: self.key.clone(), key_time, is_first }
    }

    /// Records the failure of a registered attempt.
    pub fn record_failure(&mut self, failure: &Failure) {
        match failure {
            Failure::Connect { .. } => self.in_doubt_count -= 1,
            Failure::Response(detail) if detail.code.is_refusal() => {
                self.in_doubt_count -= 1;
                self.required_timestamp = detail.timestamp.filter(|_| self.can_replace_key());
            }
            _ => {}
        }
    }

    pub fn can_replace_key(&self) -> bool {
        !self.has_fixed_timestamp && !self.is_in_doubt()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt_count > 0
    }

    pub fn get_key(&self) -> String {
        String::from_utf8_lossy(self.key.as_bytes()).into_owned()
    }
}

/// Raises `timestamp` above the session's previous key, and records the result in `latest`.
pub(crate) fn advance_key_timestamp(latest: &Mutex<Timestamp>, timestamp: Timestamp) -> Timestamp {
    let mut latest = latest.lock();
    // Unlike a token, a key sets no clock forward, so a replica refuses one that is far ahead.
    let is_far_ahead = latest.next() > timestamp + MAX_CLOCK_ERROR;
    *latest = if is_far_ahead { timestamp } else { timestamp.max(latest.next()) };
    *latest
}

/// The nonce has 128 random bits. An add's id derives from its key, so keys must never collide.
pub(crate) fn generate_key(timestamp: Timestamp) -> String {
    // A generator with state in this process would repeat its keys after a fork.
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).expect("the operating system provides random numbers");
    TimestampedKey::format(timestamp, &format!("{:032x}", u128::from_le_bytes(bytes)))
}
