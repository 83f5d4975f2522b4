//! Detects process stalls.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use recallstore_model::{ErrorCode, StoreError};

/// A gap between ticks of this length is a stall, and a write that waited this long is refused.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// Writes are refused for this long after a stall, while the sockets drain.
const STALL_DRAIN_DURATION: Duration = Duration::from_millis(250);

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
