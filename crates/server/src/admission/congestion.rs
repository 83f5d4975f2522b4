//! Records when requests queue for an event loop or the disk, and when they are refused for that.
//!
//! The shipping of backlogs yields to them before any is refused (journal/paced-shipping.md), and
//! the requests that were meant for other replicas yield after that.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::uptime::read_uptime;

/// A request that waits longer is late. Refusals start at four times this wait.
const MAX_WAIT: Duration = Duration::from_millis(10);
const SLOT_DURATION: Duration = Duration::from_millis(10);
/// The replica counts as overloaded for this long after a refusal.
const OVERLOAD_DURATION: Duration = Duration::from_millis(500);

/// The meter of this process's event loops and disk.
pub(crate) static CONGESTION: CongestionMeter = CongestionMeter::new();

/// Counts the time slots in which a late request has ended its wait. A stall thus counts once,
/// however many requests it has delayed, and a request that is not late writes nothing.
pub(crate) struct CongestionMeter {
    last_slot_index: AtomicU64,
    slot_count: AtomicU64,
    /// The uptime in milliseconds until which the replica is overloaded.
    overload_end_ms: AtomicU64,
}

impl CongestionMeter {
    pub const fn new() -> Self {
        Self {
            last_slot_index: AtomicU64::new(0),
            slot_count: AtomicU64::new(0),
            overload_end_ms: AtomicU64::new(0),
        }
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

    /// Call when a request was refused because it had waited for too long.
    pub fn record_refusal(&self) {
        let end = read_uptime() + OVERLOAD_DURATION;
        self.overload_end_ms.store(end.as_millis() as u64, Ordering::Relaxed);
    }

    pub fn is_overloaded(&self) -> bool {
        read_uptime() < Duration::from_millis(self.overload_end_ms.load(Ordering::Relaxed))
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
