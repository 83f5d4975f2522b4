//! Decides whether a write may use the timestamp in its idempotency key.
//!
//! A write without such a key needs no check, because it gets a reading of the version clock, which
//! is above all held versions and above the write's token (journal/version-clock.md).

use std::time::Duration;

use recallstore_model::{
    MAX_CLOCK_ERROR, StoreError, Timestamp, TimestampedKey, choose_request_timestamp,
};

use crate::WriteOptions;
use crate::config::compute_max_key_age;

#[derive(Clone, Copy)]
pub(super) struct WriteTiming {
    /// The time in the idempotency key or in `Recall-Key-Time`, or `None` if the commit chooses one.
    key_timestamp: Option<Timestamp>,
    is_first_attempt: bool,
    has_timestamped_key: bool,
    /// The age of the key is measured here, so that queueing does not count.
    arrival_time: Timestamp,
    /// The time from the headers to `arrival_time`. It does not count for a first attempt.
    pub upload_duration: Duration,
    /// The latest timestamp among the held versions that the write replaces.
    held_timestamp: Timestamp,
    /// The latest timestamp that is known to precede the request, whichever attempt this is.
    preceding_timestamp: Timestamp,
    is_time_taken: bool,
}

impl WriteTiming {
    pub fn new(
        key: Option<&[u8]>,
        options: &WriteOptions,
        arrival_time: Timestamp,
    ) -> Result<Self, StoreError> {
        let time_in_key = TimestampedKey::parse(key.unwrap_or_default())?;
        Ok(Self {
            key_timestamp: time_in_key.or(key.and(options.key_time)),
            is_first_attempt: options.is_first_attempt,
            has_timestamped_key: time_in_key.is_some(),
            arrival_time,
            upload_duration: Duration::ZERO,
            held_timestamp: Timestamp(0),
            preceding_timestamp: options.token.timestamp,
            is_time_taken: false,
        })
    }

    pub fn key_timestamp(&self) -> Option<Timestamp> {
        self.key_timestamp
    }

    /// Returns the time in the key, or else the version time of the request's arrival.
    pub fn get_request_time(&self) -> Timestamp {
        self.key_timestamp.unwrap_or(self.arrival_time)
    }

    pub fn arrival_time(&self) -> Timestamp {
        self.arrival_time
    }

    /// Whether every repeat has the same time. That of an opaque key can have another one, or none.
    pub fn has_timestamped_key(&self) -> bool {
        self.has_timestamped_key
    }

    /// Whether another attempt with the same time may have been committed.
    pub fn may_be_repeat(&self) -> bool {
        self.key_timestamp.is_some() && !self.is_first_attempt
    }

    /// Whether a held version with `timestamp` may have followed an earlier attempt of this request.
    pub fn is_later_write(&self, timestamp: Timestamp) -> bool {
        !self.is_first_attempt
            && self.key_timestamp.is_some_and(|key_timestamp| key_timestamp <= timestamp)
    }

    /// Records a held version. A retry may stay below it, because it can be a later write.
    pub fn record_held_version(&mut self, timestamp: Timestamp) {
        self.held_timestamp = self.held_timestamp.max(timestamp);
    }

    /// Records a held version that every attempt must exceed.
    pub fn record_preceding_version(&mut self, timestamp: Timestamp) {
        self.preceding_timestamp = self.preceding_timestamp.max(timestamp);
    }

    /// Records the time of another request's held version that this write cannot be ordered with.
    pub fn exclude_timestamp(&mut self, timestamp: Timestamp) {
        if self.key_timestamp == Some(timestamp) {
            self.is_time_taken = true;
            self.record_held_version(timestamp);
        }
    }

    /// Refuses an unacceptable key, and suggests a time that is at least `clock_time`.
    /// `checkpoint_time` is the time of the latest checkpoint.
    pub fn check_key(
        &self,
        key_lifetime: Duration,
        checkpoint_time: Timestamp,
        clock_time: Timestamp,
    ) -> Result<(), StoreError> {
        let Some(timestamp) = self.key_timestamp else { return Ok(()) };
        let Self { held_timestamp: held, preceding_timestamp: preceding, .. } = *self;
        let max_age = if self.is_first_attempt {
            MAX_CLOCK_ERROR + self.upload_duration
        } else {
            key_lifetime
        };
        let max_commit_age = compute_max_key_age(key_lifetime);
        let cause = if timestamp > self.arrival_time + MAX_CLOCK_ERROR {
            format!("is more than {MAX_CLOCK_ERROR:?} ahead of Recall-Time")
        } else if timestamp < self.arrival_time - max_age {
            format!("is more than {max_age:?} old")
        } else if timestamp < clock_time - max_commit_age {
            // Checkpoints and expiry rely on this bound, however long the request has waited.
            format!("is more than {max_commit_age:?} old")
        } else if timestamp < checkpoint_time {
            // That checkpoint used a shorter `key_lifetime`. The deletes that followed an earlier
            // attempt may have been dropped.
            "had expired before the lifetime of keys was raised".to_owned()
        } else if timestamp <= preceding {
            format!("is not later than {preceding}, the time of Recall-Token or of If-Match")
        } else if timestamp <= held && self.is_first_attempt {
            format!("is not later than {held}, the time of a stored version")
        } else if self.is_time_taken {
            "equals the time of a version that another request has stored".to_owned()
        } else {
            return Ok(());
        };
        tracing::debug!("refusing the timestamp of a key");
        let suggested = choose_request_timestamp(clock_time, held.max(preceding));
        let (header, replacement) = if self.has_timestamped_key {
            ("Idempotency-Key", "a new key whose time is")
        } else {
            ("Recall-Key-Time", "the time")
        };
        let message = format!(
            "the time {timestamp} in {header} {cause}; unless an earlier attempt with this key has \
             an unknown outcome, send the request with {replacement} {suggested}"
        );
        Err(StoreError::invalid_timestamp(message, suggested))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: u64 = 1_000_000;
    const NOW: u64 = 10_000_000;

    /// All times are in milliseconds. A refusal must suggest a time that is accepted.
    fn is_accepted(key: u64, is_first_attempt: bool, held: u64, token: u64) -> bool {
        let to_timestamp = |milliseconds| Timestamp(milliseconds * MILLISECOND);
        let mut options = WriteOptions { is_first_attempt, ..WriteOptions::default() };
        options.token.timestamp = to_timestamp(token);
        let check_key = |timestamp| {
            let (key, now) = (TimestampedKey::format(timestamp, "n"), to_timestamp(NOW));
            let mut timing = WriteTiming::new(Some(key.as_bytes()), &options, now).unwrap();
            timing.record_held_version(to_timestamp(held));
            timing.check_key(Duration::from_hours(1), Timestamp(0), now)
        };
        (check_key(to_timestamp(key)))
            .inspect_err(|error| assert_eq!(check_key(error.timestamp.unwrap()), Ok(())))
            .is_ok()
    }

    #[test]
    fn only_a_retry_may_stay_below_a_held_version() {
        assert!(!is_accepted(NOW, true, NOW, 0));
        assert!(is_accepted(NOW - 9, false, NOW, 0));
    }

    #[test]
    fn a_retry_may_stay_below_a_version_that_arrived_while_it_was_queued() {
        assert!(is_accepted(NOW - 9, false, NOW + 1000, 0));
    }

    #[test]
    fn every_attempt_must_be_later_than_its_token() {
        for is_first_attempt in [true, false] {
            assert!(!is_accepted(NOW, is_first_attempt, 0, NOW));
            assert!(is_accepted(NOW, is_first_attempt, 0, NOW - 1));
        }
    }

    #[test]
    fn a_time_outside_the_bounds_is_refused() {
        for (last_accepted, first_refused, is_first_attempt) in [
            (NOW + 500, NOW + 501, false),
            (NOW - 500, NOW - 501, true),
            (NOW - 3_600_000, NOW - 3_600_001, false),
        ] {
            assert!(is_accepted(last_accepted, is_first_attempt, 0, 0));
            assert!(!is_accepted(first_refused, is_first_attempt, 0, 0));
        }
    }
}
