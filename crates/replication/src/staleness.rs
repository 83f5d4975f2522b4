//! Takes a replica out of service when it stops applying what its peers offer.
//!
//! Each replica announces for how long it has had entries to apply without applying any. It is
//! stale if that exceeds the duration of a ready peer by `stale_timeout`. So the replica that
//! stopped last always serves, and a fault that stops all at once takes none out of service.
//! An index backlog that its region shares does not count, because `backpressure` slows the writes.

use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_model::{Incarnation, Origin, Sequence};

use crate::receiver::Inbound;
use crate::{ReplicaState, Replicator};

#[derive(Default)]
pub(crate) struct Staleness {
    waits: BTreeMap<Origin, Wait>,
    state: State,
}

/// An origin whose next entries are not being committed, or cannot be received.
#[derive(Clone, Copy)]
struct Wait {
    since: Duration,
    /// The origin's last committed sequence at that time.
    durable: Sequence,
}

#[derive(Default)]
enum State {
    #[default]
    Current,
    Blocked {
        since: Duration,
    },
    /// The replica applies entries again, and serves once it holds `target`. The `deadline` allows
    /// as much time as it was blocked, so that a short stall does not cost all of a long backlog.
    Recovering {
        target: Vec<(Incarnation, Sequence)>,
        deadline: Duration,
    },
}

impl Staleness {
    pub fn is_stale(&self) -> bool {
        !matches!(self.state, State::Current)
    }
}

impl Replicator {
    /// Call after a commit of received frames from which no origin was excluded. The origins that
    /// it had no room for only wait for their turn.
    pub fn record_apply_progress(&mut self) {
        let has_queued_frames =
            |origin: &Origin| self.inbound.get(origin).is_some_and(Inbound::has_queued_frames);
        self.staleness.waits.retain(|origin, _| !has_queued_frames(origin));
    }

    /// For how long this replica has had entries to apply without making progress.
    pub(crate) fn get_blocked_duration(&self, now: Duration) -> Duration {
        let since = self.staleness.waits.values().map(|wait| wait.since).min();
        since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    pub(crate) fn update_staleness(&mut self, now: Duration) {
        self.update_waits(now);
        let (duration, timeout) = (self.get_blocked_duration(now), self.settings.stale_timeout);
        let is_behind_peer = self.peers.iter().filter_map(|peer| peer.report()).any(|report| {
            report.state == ReplicaState::Ready
                && duration.saturating_sub(report.blocked_duration) >= timeout
        });
        self.staleness.state = match &self.staleness.state {
            State::Current if is_behind_peer => {
                tracing::warn!(
                    ?duration,
                    "out of service: entries from peers are not being applied"
                );
                State::Blocked { since: now - duration }
            }
            State::Recovering { deadline, .. } if is_behind_peer => {
                // The unused time carries over, so that a short stall does not end a long recovery.
                State::Blocked {
                    since: (now - duration).saturating_sub(deadline.saturating_sub(now)),
                }
            }
            State::Blocked { since } if duration < timeout => {
                State::Recovering { target: self.list_offered(), deadline: now + (now - *since) }
            }
            State::Recovering { target, deadline }
                if (now >= *deadline && duration < timeout)
                    || target.iter().all(|&(origin, last)| self.durable.contains(origin, last)) =>
            {
                tracing::info!("in service again: entries from peers are being applied");
                State::Current
            }
            _ => return,
        };
        self.is_view_stale = true;
    }

    fn update_waits(&mut self, now: Duration) {
        if !self.staleness.is_stale() && !self.is_disk_full && self.is_own_region_behind() {
            return self.staleness.waits.clear();
        }
        let waits = self.inbound.iter().filter_map(|(&origin, inbound)| {
            let durable = self.durable.get(origin.incarnation);
            let is_waiting = inbound.get_received_sequence() > durable
                || inbound.get_stall_timer().is_failing() && self.is_available_in_region(origin);
            let previous = self.staleness.waits.get(&origin).filter(|wait| wait.durable == durable);
            is_waiting.then(|| (origin, previous.copied().unwrap_or(Wait { since: now, durable })))
        });
        self.staleness.waits = waits.collect();
    }

    /// Whether two peers hold the next entries, one of them a ready peer of this region. A failure
    /// to receive them is then this replica's. Otherwise it may be that of the only holder, or of
    /// the link between the regions, which is a partition in effect.
    fn is_available_in_region(&self, origin: Origin) -> bool {
        self.iter_holders(origin).count() >= 2
            && self.iter_holders(origin).any(|peer| peer.is_same_region && peer.is_ready())
    }

    /// Lists the last sequence of each active origin that a connected peer holds.
    fn list_offered(&self) -> Vec<(Incarnation, Sequence)> {
        let find_last = |origin: Incarnation| {
            Some((origin, self.iter_contacts().map(|peer| peer.durable.get(origin)).max()?))
        };
        self.active_origins.iter().filter_map(|origin| find_last(origin.incarnation)).collect()
    }
}
