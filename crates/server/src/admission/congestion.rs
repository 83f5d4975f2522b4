//! Measures for how long requests have been queueing for an event loop or the disk, so that the
//! shipping of backlogs can yield to them before any is refused (journal/paced-shipping.md).

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::uptime::read_uptime;

/// A request that waits longer is late. Refusals start at four times this wait.
const MAX_WAIT: Duration = Duration::from_millis(10);
const SLOT_DURATION: Duration = Duration::from_millis(10);

/// The meter of this process's event loops and disk.
pub(crate) static CONGESTION: CongestionMeter = CongestionMeter::new();

/// Counts the time slots in which a late request has ended its wait. A stall thus counts once,
/// however many requests it has delayed, and a request that is not late writes nothing.
pub(crate) struct CongestionMeter {
    last_slot_index: AtomicU64,
    slot_count: AtomicU64,
}

impl CongestionMeter {
    const fn new() -> Self {
        Self { last_slot_index: AtomicU64::new(0), slot_count: AtomicU64::new(0) }
    }

    /// Call when a request has ended a `wait` for its event loop, a disk permit or the device.
    pub fn record_wait(&self, wait: Duration) {
        if wait > MAX_WAIT {
            self.record_late_request(read_uptime());
        }
    }

    /// Returns the total length of the slots with a late request.
    pub fn get_congested_duration(&self) -> Duration {
        let slot_count = self.slot_count.load(Ordering::Relaxed);
        Duration::from_nanos_u128(SLOT_DURATION.as_nanos() * u128::from(slot_count))
    }

    fn record_late_request(&self, now: Duration) {
        let slot_index = (now.as_nanos() / SLOT_DURATION.as_nanos()) as u64;
        if self.last_slot_index.fetch_max(slot_index, Ordering::Relaxed) < slot_index {
            self.slot_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_once_and_a_standing_queue_for_its_whole_length() {
        let meter = CongestionMeter::new();
        meter.record_wait(MAX_WAIT);
        assert_eq!(meter.get_congested_duration(), Duration::ZERO);
        (0..1000).for_each(|_| meter.record_late_request(Duration::from_secs(1)));
        assert_eq!(meter.get_congested_duration(), SLOT_DURATION);
        (2000..2500).for_each(|time_ms| meter.record_late_request(Duration::from_millis(time_ms)));
        assert_eq!(meter.get_congested_duration(), Duration::from_millis(510));
    }
}
