//! Chooses the timestamp of a write, or refuses the one in its idempotency key.
//!
//! There is no logical clock. A write is dated by physical time and by the history of the memories
//! that it writes, so a wrong or hostile time affects no other memory (journal/retries-and-clocks.md).

use std::time::Duration;

use recallstore_model::{MAX_CLOCK_ERROR, StoreError, Timestamp, TimestampedKey};

use crate::WriteOptions;

/// A timestamped key is accepted for this long, or for the history retention if that is longer.
const MIN_KEY_LIFETIME: Duration = Duration::from_hours(1);
/// The writes that follow a future-dated version share an interval of this many nanoseconds.
const FUTURE_INTERVAL: u64 = 1 << 24;
/// Within that interval, one nanosecond stands for this many of physical time: 4 ms, of 19.5 hours.
const FUTURE_TIME_SCALE: u64 = 1 << 22;
/// How far clock skew and bursts of writes may put a version ahead of that scaled time.
const MAX_FUTURE_LEAD: u64 = 1 << 13;

/// Returns the timestamp of a write at `physical_time` that must supersede `held`.
///
/// Above a future-dated version, a fixed step would order concurrent writes arbitrarily. So the
/// offset within the interval is the scaled physical time, and the later write still wins.
pub(super) fn compute_successor(held: Timestamp, physical_time: Timestamp) -> Timestamp {
    if !held.is_far_ahead_of(physical_time) {
        return physical_time.max(held.next());
    }
    let lead = held.0.wrapping_sub(physical_time.0 / FUTURE_TIME_SCALE) % FUTURE_INTERVAL;
    let step = if lead < MAX_FUTURE_LEAD { 1 } else { FUTURE_INTERVAL - lead };
    Timestamp(held.0.saturating_add(step))
}

#[derive(Clone, Copy)]
pub(super) struct WriteTiming {
    /// The time in the idempotency key, or `None` if the commit chooses one.
    key_timestamp: Option<Timestamp>,
    is_first_attempt: bool,
    /// The age of the key is measured here, so that queueing does not count.
    arrival_time: Timestamp,
    token_timestamp: Timestamp,
    /// Separates the timestamps that are suggested to concurrent requests. Below one step.
    offset_nanoseconds: u64,
    /// The latest timestamp among the held versions that the write replaces.
    held_timestamp: Timestamp,
    /// The latest timestamp that is known to precede the request, whichever attempt this is.
    preceding_timestamp: Timestamp,
}

impl WriteTiming {
    pub fn new(
        key: Option<&[u8]>,
        options: &WriteOptions,
        physical_time: Timestamp,
    ) -> Result<Self, StoreError> {
        let key = key.unwrap_or_default();
        let token_timestamp =
            Some(options.token.timestamp).filter(|token| !token.is_far_ahead_of(physical_time));
        Ok(Self {
            key_timestamp: TimestampedKey::parse(key)?,
            is_first_attempt: options.is_first_attempt,
            arrival_time: physical_time,
            token_timestamp: options.token.timestamp,
            offset_nanoseconds: xxhash_rust::xxh3::xxh3_64(key) % Timestamp(0).next().0,
            held_timestamp: token_timestamp.unwrap_or_default(),
            preceding_timestamp: Timestamp(0),
        })
    }

    pub fn key_timestamp(&self) -> Option<Timestamp> {
        self.key_timestamp
    }

    /// Whether no other attempt of this request can have been committed before this one was sent.
    pub fn is_first_attempt(&self) -> bool {
        self.key_timestamp.is_some() && self.is_first_attempt
    }

    /// Whether a held version with `timestamp` may have followed an earlier attempt of this request.
    pub fn is_later_write(&self, timestamp: Timestamp, physical_time: Timestamp) -> bool {
        !self.is_first_attempt
            && self.key_timestamp.is_some_and(|key_timestamp| key_timestamp <= timestamp)
            && !timestamp.is_far_ahead_of(physical_time)
    }

    /// Records a held version. A retry may stay below it, because it can be a later write.
    pub fn record_held_version(&mut self, timestamp: Timestamp) {
        self.held_timestamp = self.held_timestamp.max(timestamp);
    }

    /// Records a held version that every attempt must exceed.
    pub fn record_preceding_version(&mut self, timestamp: Timestamp) {
        self.record_held_version(timestamp);
        self.preceding_timestamp = self.preceding_timestamp.max(timestamp);
    }

    /// Refuses a key that is too old.
    pub fn check_key_age(&self, retention: Duration) -> Result<(), StoreError> {
        // Clients mark every attempt as the first while they cannot exceed their token's time.
        let must_be_fresh =
            self.is_first_attempt && self.key_timestamp > Some(self.token_timestamp);
        let max_age = if must_be_fresh { MAX_CLOCK_ERROR } else { retention.max(MIN_KEY_LIFETIME) };
        self.check_max_age(max_age)
    }

    pub fn check_max_age(&self, max_age: Duration) -> Result<(), StoreError> {
        let age =
            self.arrival_time.0.saturating_sub(self.key_timestamp.unwrap_or(self.arrival_time).0);
        if Duration::from_nanos(age) <= max_age {
            return Ok(());
        }
        Err(self.build_error(&format!("is more than {max_age:?} old"), self.arrival_time))
    }

    /// Returns the timestamp of the write's frame.
    pub fn choose_timestamp(&self, physical_time: Timestamp) -> Result<Timestamp, StoreError> {
        let Some(timestamp) = self.key_timestamp else {
            return Ok(compute_successor(self.held_timestamp, physical_time));
        };
        let held = self.held_timestamp;
        if timestamp <= self.preceding_timestamp
            || timestamp <= held && !self.is_later_write(held, physical_time)
        {
            Err(self.build_error(
                &format!("is not later than {held}, the time of a stored version or of the token"),
                physical_time,
            ))
        } else if timestamp.is_far_ahead_of(physical_time)
            && timestamp > compute_successor(held, physical_time).next()
        {
            Err(self.build_error(&format!("is more than {MAX_CLOCK_ERROR:?} ahead"), physical_time))
        } else {
            Ok(timestamp)
        }
    }

    fn build_error(&self, cause: &str, physical_time: Timestamp) -> StoreError {
        tracing::debug!("refusing the timestamp of a key");
        let held = self.held_timestamp;
        let offset = if held.is_far_ahead_of(physical_time) { 0 } else { self.offset_nanoseconds };
        let suggested = compute_successor(held, physical_time).0.saturating_add(offset);
        let message = format!(
            "the time {} in Idempotency-Key {cause}; unless an earlier attempt with this key has an \
             unknown outcome, send the request with a new key whose time is {suggested}",
            self.key_timestamp.unwrap_or_default()
        );
        StoreError::invalid_timestamp(message, Timestamp(suggested))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: u64 = 1_000_000;
    const NOW: u64 = 10_000_000;

    fn is_just_after(held: u64) -> impl Fn(u64) -> bool {
        move |time| (held..=held + FUTURE_INTERVAL / MILLISECOND).contains(&time)
    }

    /// All times are in milliseconds. An error has the suggested time.
    fn choose_time(key: Option<u64>, is_first_attempt: bool, held: u64) -> Result<u64, u64> {
        let to_timestamp = |milliseconds| Timestamp(milliseconds * MILLISECOND);
        let key = key.map(|key| TimestampedKey::format(to_timestamp(key), "n").into_bytes());
        let options = WriteOptions { is_first_attempt, ..WriteOptions::default() };
        let mut timing = WriteTiming::new(key.as_deref(), &options, to_timestamp(NOW)).unwrap();
        timing.record_held_version(to_timestamp(held));
        (timing.check_key_age(Duration::ZERO))
            .and_then(|()| timing.choose_timestamp(to_timestamp(NOW)))
            .map(|timestamp| timestamp.0 / MILLISECOND)
            .map_err(|error| error.timestamp.unwrap().0 / MILLISECOND)
    }

    #[test]
    fn a_write_without_a_time_follows_the_clock_or_its_own_history() {
        assert_eq!(choose_time(None, false, NOW - 5), Ok(NOW));
        assert!(choose_time(None, false, 2 * NOW).is_ok_and(is_just_after(2 * NOW)));
    }

    #[test]
    fn concurrent_writes_above_a_future_dated_version_order_by_physical_time() {
        let follow = |held, milliseconds| {
            compute_successor(held, Timestamp((NOW + milliseconds) * MILLISECOND))
        };
        for held in (0..50).map(|index| Timestamp(2 * NOW * MILLISECOND + index * 1_234_567)) {
            let after_burst = (0..100).fold(held, |latest, _| {
                assert!(follow(latest, 0) > latest);
                follow(latest, 0)
            });
            assert!(after_burst < follow(held, 1000));
            assert!(follow(held, 1000) < follow(after_burst, 1010));
        }
    }

    #[test]
    fn only_a_retry_may_stay_below_a_held_version_and_only_within_the_bound() {
        assert_eq!(choose_time(Some(NOW - 9), true, NOW - 5), Err(NOW));
        assert_eq!(choose_time(Some(NOW - 9), false, NOW - 5), Ok(NOW - 9));
        assert!(choose_time(Some(NOW - 9), false, NOW + 501).is_err_and(is_just_after(NOW + 501)));
    }

    #[test]
    fn a_session_with_a_future_dated_token_can_retry_after_the_bound() {
        let (key, now) = (TimestampedKey::format(Timestamp(1), "n"), Timestamp(2000 * MILLISECOND));
        let mut options = WriteOptions { is_first_attempt: true, ..WriteOptions::default() };
        for (token_timestamp, is_accepted) in [(0, false), (NOW * MILLISECOND, true)] {
            options.token.timestamp = Timestamp(token_timestamp);
            let timing = WriteTiming::new(Some(key.as_bytes()), &options, now).unwrap();
            assert_eq!(timing.check_key_age(Duration::ZERO).is_ok(), is_accepted);
        }
    }

    #[test]
    fn a_time_outside_the_bounds_is_refused() {
        assert_eq!(choose_time(Some(NOW + 500), false, 0), Ok(NOW + 500));
        assert_eq!(choose_time(Some(NOW + 501), false, 0), Err(NOW));
        assert!(choose_time(Some(2 * NOW + 17), false, 2 * NOW).is_err_and(is_just_after(2 * NOW)));
        assert_eq!(choose_time(Some(NOW - 501), true, 0), Err(NOW));
        assert_eq!(choose_time(Some(NOW - 3_600_000), false, 0), Ok(NOW - 3_600_000));
        assert_eq!(choose_time(Some(NOW - 3_600_001), false, 0), Err(NOW));
    }
}
