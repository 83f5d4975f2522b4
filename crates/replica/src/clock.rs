//! The hybrid logical clock, and the detection of process stalls.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use recallstore_model::{ErrorCode, StoreError, Timestamp};

use crate::WriteOptions;

/// The smallest step between timestamps. It keeps `updated_at`, in microseconds, distinct.
const LOGICAL_STEP_NANOSECONDS: u64 = 1000;
/// How far ahead of `Recall-Time` clients set `Recall-Not-After`.
const CLIENT_WINDOW: Duration = Duration::from_millis(250);
const MAX_BOUND_AHEAD: Duration = Duration::from_secs(10);

/// A gap between ticks of this length is a stall, and a write that waited this long is refused.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// Writes are refused for this long after a stall, while the sockets drain.
const STALL_DRAIN_DURATION: Duration = Duration::from_millis(250);

/// The greatest timestamp that this replica has assigned, applied or seen in a token.
pub(crate) struct LogicalClock(AtomicU64);

impl LogicalClock {
    pub fn new(latest: Timestamp) -> Self {
        Self(AtomicU64::new(latest.0))
    }

    pub fn observe_timestamp(&self, timestamp: Timestamp) {
        self.0.fetch_max(timestamp.0, Ordering::SeqCst);
    }

    /// The time that clients derive their bounds from. A retry moves the logical clock up to one
    /// window ahead; reporting that too would let successive retries move it without limit.
    pub fn get_client_time(&self, physical: Timestamp) -> Timestamp {
        let latest = self.0.load(Ordering::SeqCst);
        physical.max(Timestamp(latest.saturating_sub(CLIENT_WINDOW.as_nanos() as u64)))
    }

    pub fn check_bounds(
        &self,
        options: &WriteOptions,
        physical: Timestamp,
    ) -> Result<(), StoreError> {
        let limit =
            self.get_client_time(physical).0.saturating_add(MAX_BOUND_AHEAD.as_nanos() as u64);
        let bounds = [
            ("Recall-After", options.after),
            ("Recall-Not-After", options.not_after),
            ("Recall-Replay-After", options.replay_after),
        ];
        for (header, bound) in bounds {
            if let Some(bound) = bound.filter(|bound| bound.0 > limit) {
                return Err(StoreError::invalid_request(format!(
                    "{header} is {bound}, more than {MAX_BOUND_AHEAD:?} ahead of Recall-Time"
                )));
            }
        }
        Ok(())
    }

    /// Draws a timestamp that exceeds all that the replica holds and that the session wrote.
    /// Only the commit thread calls this.
    pub fn draw_timestamp(
        &self,
        options: &WriteOptions,
        physical: Timestamp,
    ) -> Result<Timestamp, StoreError> {
        let floor = (options.token.timestamp.max(options.after.unwrap_or_default()).0)
            .max(self.0.load(Ordering::SeqCst));
        let not_after = options.not_after.unwrap_or(Timestamp(u64::MAX - 1));
        if physical > not_after || floor >= not_after.0 {
            let now = floor.max(physical.0);
            let message = format!("Recall-Not-After is {not_after}, but the time is already {now}");
            return Err(StoreError::new(ErrorCode::NotAfterExceeded, message));
        }
        let logical = Timestamp(floor.saturating_add(LOGICAL_STEP_NANOSECONDS));
        let timestamp = logical.clamp(physical, not_after);
        self.observe_timestamp(timestamp);
        Ok(timestamp)
    }
}

/// Lets request threads notice a stall even if they resume before the tick thread does.
pub(crate) struct StallDetector {
    last_tick_nanoseconds: AtomicU64,
    draining_until_nanoseconds: AtomicU64,
}

impl StallDetector {
    pub fn new(now: Duration) -> Self {
        let last_tick_nanoseconds = AtomicU64::new(now.as_nanos() as u64);
        Self { last_tick_nanoseconds, draining_until_nanoseconds: AtomicU64::new(0) }
    }

    pub fn get_time_since_tick(&self, now: Duration) -> Duration {
        now.saturating_sub(Duration::from_nanos(self.last_tick_nanoseconds.load(Ordering::SeqCst)))
    }

    pub fn record_tick(&self, now: Duration) {
        if self.get_time_since_tick(now) >= STALL_THRESHOLD {
            let until = (now + STALL_DRAIN_DURATION).as_nanos() as u64;
            self.draining_until_nanoseconds.store(until, Ordering::SeqCst);
        }
        self.last_tick_nanoseconds.store(now.as_nanos() as u64, Ordering::SeqCst);
    }

    /// Refuses a write that may have waited in a socket, since its client may have given up.
    pub fn check_not_stalled(&self, now: Duration) -> Result<(), StoreError> {
        if self.get_time_since_tick(now) < STALL_THRESHOLD
            && now.as_nanos() as u64 >= self.draining_until_nanoseconds.load(Ordering::SeqCst)
        {
            return Ok(());
        }
        let message = format!("the replica was stalled for {STALL_THRESHOLD:?} or more");
        Err(StoreError::new(ErrorCode::Stalled, message))
    }
}
