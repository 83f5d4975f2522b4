//! The idempotency key of one write, and whether an attempt with it may have been committed.
//!
//! All attempts with one timestamped key are the same write, so any receipt is final. A generated
//! key is replaced only while no attempt is in doubt, which means sent and not refused.

use http::HeaderValue;
use recallstore_model::{Timestamp, TimestampedKey, choose_request_timestamp};

use crate::Failure;

/// The headers that identify one attempt.
pub(crate) struct Attempt {
    pub key: HeaderValue,
    /// Lets the replica refuse a timestamp that is below a version which it holds.
    pub is_first: bool,
}

pub(crate) struct WriteAttempts {
    /// Empty before the first attempt, unless the caller has chosen it.
    key: HeaderValue,
    is_generated: bool,
    in_doubt_count: u32,
    /// The timestamp that the last `invalid_timestamp` refusal requires of the next key.
    required_timestamp: Option<Timestamp>,
}

impl WriteAttempts {
    pub fn new(key: Option<HeaderValue>) -> Self {
        Self {
            is_generated: key.is_none(),
            key: key.unwrap_or(HeaderValue::from_static("")),
            in_doubt_count: 0,
            required_timestamp: None,
        }
    }

    /// Registers an attempt that is about to be sent.
    pub fn start_attempt(&mut self, server_time: Timestamp, token_timestamp: Timestamp) -> Attempt {
        let mut is_first = false;
        if self.can_replace_key() {
            is_first = self.required_timestamp.is_none();
            let timestamp = (self.required_timestamp.take())
                .unwrap_or_else(|| choose_request_timestamp(server_time, token_timestamp));
            self.key = generate_key(timestamp).try_into().expect("a generated key is ASCII");
        }
        self.in_doubt_count += 1;
        Attempt { key: self.key.clone(), is_first }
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
        self.is_generated && !self.is_in_doubt()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt_count > 0
    }

    pub fn get_key(&self) -> String {
        String::from_utf8_lossy(self.key.as_bytes()).into_owned()
    }
}

/// The nonce has 128 random bits. An add's id derives from its key, so keys must never collide.
pub(crate) fn generate_key(timestamp: Timestamp) -> String {
    // A generator with state in this process would repeat its keys after a fork.
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).expect("the operating system provides random numbers");
    TimestampedKey::format(timestamp, &format!("{:032x}", u128::from_le_bytes(bytes)))
}
