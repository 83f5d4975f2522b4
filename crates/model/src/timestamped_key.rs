//! Idempotency keys that carry the timestamp of their request.
//!
//! Every attempt with such a key writes the same version, on any replica and at any later time.
//! So any receipt is final, and a late attempt cannot undo a later write.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::metadata::abbreviate_text;
use crate::{StoreError, Timestamp};

/// How far a key's time may be from a replica's version clock and still count as the present.
pub const MAX_CLOCK_ERROR: Duration = Duration::from_millis(500);

const PREFIX: &str = "recallstore-v2.";
/// The smallest step between timestamps. It keeps `updated_at`, in microseconds, distinct.
const STEP_NANOSECONDS: u64 = 1000;

/// The key form `recallstore-v2.TIME.NONCE`.
#[derive(Debug)]
pub struct TimestampedKey;

impl TimestampedKey {
    /// Builds a key. `nonce` distinguishes the requests that have the same `timestamp`.
    pub fn format(timestamp: Timestamp, nonce: &str) -> String {
        format!("{PREFIX}{timestamp}.{nonce}")
    }

    /// Returns the timestamp of `key`, or `None` if the key is opaque.
    pub fn parse(key: &[u8]) -> Result<Option<Timestamp>, StoreError> {
        let Some(suffix) = key.strip_prefix(PREFIX.as_bytes()) else { return Ok(None) };
        let timestamp = (str::from_utf8(suffix).ok().and_then(|suffix| suffix.split_once('.')))
            .filter(|(_, nonce)| !nonce.is_empty())
            .and_then(|(time, _)| time.parse().ok());
        timestamp.map(|nanoseconds| Some(Timestamp(nanoseconds))).ok_or_else(|| {
            StoreError::invalid_request(format!(
                "Idempotency-Key {:?} is not {PREFIX}TIME.NONCE, with TIME in decimal nanoseconds",
                abbreviate_text(key)
            ))
        })
    }
}

impl Timestamp {
    /// Returns the timestamp of a write that must directly follow this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(STEP_NANOSECONDS))
    }

    pub fn truncate_to_second(self) -> Self {
        Self(self.0 - self.0 % 1_000_000_000)
    }

    /// Returns zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Saturates.
impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

/// Saturates.
impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

/// Returns the timestamp of a session's next request, which must be sent with the same token.
pub fn choose_request_timestamp(server_time: Timestamp, token_timestamp: Timestamp) -> Timestamp {
    server_time.max(token_timestamp.next())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_timestamped_opaque_or_malformed() {
        let key = TimestampedKey::format(Timestamp(17), "a.b");
        assert_eq!(TimestampedKey::parse(key.as_bytes()), Ok(Some(Timestamp(17))));
        assert_eq!(TimestampedKey::parse(b"17.a"), Ok(None));
        for suffix in ["", "17", "17.", ".a", "-1.a", "1e9.a", "18446744073709551616.a"] {
            assert!(TimestampedKey::parse(format!("{PREFIX}{suffix}").as_bytes()).is_err());
        }
    }

    #[test]
    fn a_request_is_always_later_than_its_token() {
        let choose = |token| choose_request_timestamp(Timestamp(5000), Timestamp(token)).0;
        assert_eq!([0, 9000, 1 << 60].map(choose), [5000, 10_000, (1 << 60) + 1000]);
    }
}
