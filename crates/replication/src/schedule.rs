//! Decides when the next tick and the next heartbeats are due (journal/fixed-cost.md).
//!
//! Each period starts at a multiple of its length, so that the periodic tasks share their wake-ups.

use std::time::Duration;

use crate::stream::receiver::Inbound;
use crate::{ProtocolSettings, ReplicaState, Replicator};

/// The shortest interval between two ticks.
pub const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);

/// A replica becomes idle after this long without a change.
const IDLE_DELAY: Duration = Duration::from_secs(1);

/// Returns the first multiple of `interval` that is later than `time`.
pub fn find_next_period(time: Duration, interval: Duration) -> Duration {
    Duration::from_nanos_u128((time.as_nanos() + 1).next_multiple_of(interval.as_nanos()))
}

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
}

impl Replicator {
    /// Returns the monotonic time at which `handle_tick` is due. Any other call can advance it.
    pub fn get_next_tick_time(&self) -> Duration {
        if self.is_view_stale || !self.has_caught_up() || self.is_in_bulk_catch_up {
            return self.get_earliest_tick_time();
        }
        let ProtocolSettings { idle_interval, batch_interval, .. } = self.settings;
        let interval = if self.schedule.is_idle() { idle_interval } else { batch_interval };
        find_next_period(self.schedule.last_tick_at, interval)
    }

    /// Returns the time before which no caller needs another tick.
    pub fn get_earliest_tick_time(&self) -> Duration {
        self.schedule.last_tick_at + MIN_TICK_INTERVAL
    }

    /// Records a tick at `now`, and returns whether it must send heartbeats. Every tick of an idle
    /// replica does, so that the last heartbeat is never much older than the last tick.
    pub(crate) fn advance_schedule(&mut self, now: Duration) -> bool {
        let Schedule { last_heartbeat_at, activity, .. } = self.schedule;
        self.schedule.activity = match activity {
            _ if self.is_view_stale || activity == Activity::Changed => {
                Activity::UnchangedSince(now)
            }
            Activity::UnchangedSince(time) if now >= time + IDLE_DELAY && self.is_settled() => {
                Activity::Idle
            }
            unchanged => unchanged,
        };
        self.schedule.last_tick_at = now;
        let is_heartbeat_due = self.is_view_stale
            || self.schedule.is_idle()
            || now >= find_next_period(last_heartbeat_at, self.settings.heartbeat_interval);
        if is_heartbeat_due {
            self.schedule.last_heartbeat_at = now;
        }
        is_heartbeat_due
    }

    /// Whether this replica serves, holds the same entries as all its connected peers, and chose
    /// lasting sources at the previous tick.
    fn is_settled(&self) -> bool {
        self.get_announced_state() == ReplicaState::Ready
            && !self.has_temporary_source(self.schedule.last_tick_at)
            && !self.inbound.values().any(Inbound::has_queued_frames)
            && self.active_origins.iter().all(|origin| {
                let own = self.durable.get(origin.incarnation);
                self.iter_connected_peers().all(|peer| peer.durable.get(origin.incarnation) == own)
            })
    }
}
