//! Decides when the next tick and the next heartbeats are due (journal/fixed-cost.md).
//!
//! Each period starts at a multiple of its length, so that the periodic tasks share their wake-ups.

use std::time::Duration;

use crate::config::ProtocolSettings;

/// The shortest interval between two ticks.
pub const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A replica becomes idle after this long without a change.
const IDLE_DELAY: Duration = Duration::from_secs(1);

/// Returns the first multiple of `interval` that is later than `time`.
pub fn find_next_period(time: Duration, interval: Duration) -> Duration {
    Duration::from_nanos_u128((time.as_nanos() + 1).next_multiple_of(interval.as_nanos()))
}

/// The times of the ticks and the heartbeats.
///
/// Invariant: a replica is idle only if nothing has changed since it was found settled.
#[derive(Default)]
pub(crate) struct Schedule {
    last_tick_at: Duration,
    last_heartbeat_at: Duration,
    activity: Activity,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Activity {
    /// An entry, a link or a peer's report has changed since the last tick.
    #[default]
    Changed,
    UnchangedSince(Duration),
    /// The replica is settled and has been unchanged for `IDLE_DELAY`. Its ticks are rare, and do
    /// not visit the origins.
    Idle,
}

impl Schedule {
    pub fn record_change(&mut self) {
        self.activity = Activity::Changed;
    }

    pub fn is_idle(&self) -> bool {
        self.activity == Activity::Idle
    }

    pub fn get_last_tick_time(&self) -> Duration {
        self.last_tick_at
    }

    /// Returns the time before which no caller needs another tick.
    pub fn get_earliest_tick_time(&self) -> Duration {
        self.last_tick_at + MIN_TICK_INTERVAL
    }

    /// Returns the time of the next tick of a replica that has nothing urgent to do.
    pub fn get_periodic_tick_time(&self, settings: &ProtocolSettings) -> Duration {
        let interval =
            if self.is_idle() { settings.idle_interval } else { settings.batch_interval };
        find_next_period(self.last_tick_at, interval)
    }

    /// Whether nothing has changed for `IDLE_DELAY`, although the replica is not idle yet.
    pub fn may_become_idle(&self, now: Duration) -> bool {
        matches!(self.activity, Activity::UnchangedSince(time) if now >= time + IDLE_DELAY)
    }

    /// Records a tick at `now`, and returns whether it must send heartbeats. Every tick of an idle
    /// replica does, so that the last heartbeat is never much older than the last tick.
    pub fn record_tick(
        &mut self,
        is_view_stale: bool,
        is_settled: bool,
        heartbeat_interval: Duration,
        now: Duration,
    ) -> bool {
        if is_view_stale || self.activity == Activity::Changed {
            self.activity = Activity::UnchangedSince(now);
        } else if is_settled && self.may_become_idle(now) {
            self.activity = Activity::Idle;
        }
        self.last_tick_at = now;
        let is_heartbeat_due = is_view_stale
            || self.is_idle()
            || now >= find_next_period(self.last_heartbeat_at, heartbeat_interval);
        if is_heartbeat_due {
            self.last_heartbeat_at = now;
        }
        is_heartbeat_due
    }
}
