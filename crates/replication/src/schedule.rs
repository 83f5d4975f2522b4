//! Decides when the next tick and the next heartbeats are due (journal/fixed-cost.md).
//!
//! Each period starts at a multiple of its length, so that the periodic tasks share their wake-ups.

use std::time::Duration;

use crate::{ReplicaState, Replicator};

/// The shortest interval between two ticks.
pub const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the first multiple of `interval` that is later than `time`.
pub fn find_next_period(time: Duration, interval: Duration) -> Duration {
    Duration::from_nanos_u128((time.as_nanos() + 1).next_multiple_of(interval.as_nanos()))
}

#[derive(Default)]
pub(crate) struct Schedule {
    pub last_tick_at: Duration,
    pub last_heartbeat_at: Duration,
}

impl Replicator {
    /// Returns the monotonic time at which `handle_tick` is due. Any other call can advance it.
    pub fn get_next_tick_time(&self) -> Duration {
        if self.is_view_stale || self.state != ReplicaState::Ready || self.is_in_bulk_catch_up {
            return self.get_earliest_tick_time();
        }
        find_next_period(self.schedule.last_tick_at, self.settings.batch_interval)
    }

    /// Returns the time before which no caller needs another tick.
    pub fn get_earliest_tick_time(&self) -> Duration {
        self.schedule.last_tick_at + MIN_TICK_INTERVAL
    }

    pub(crate) fn is_heartbeat_due(&self, now: Duration) -> bool {
        now >= find_next_period(self.schedule.last_heartbeat_at, self.settings.heartbeat_interval)
    }
}
