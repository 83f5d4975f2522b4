//! Takes a replica out of service when it stops applying what its peers offer.
//!
//! Each replica announces for how long it has had entries to apply without applying any. It is
//! stale if that exceeds the duration of a ready peer by `stale_timeout`. So the replica that
//! stopped last always serves, and a fault that stops all at once takes none out of service.

use std::time::Duration;

use recallstore_model::{Incarnation, Sequence};

use crate::{ReplicaState, Replicator};

#[derive(Default)]
pub(crate) struct Staleness {
    /// Since when received frames have waited without a commit that counts as progress.
    commit_blocked_since: Option<Duration>,
    /// Since when no source has delivered frames that other replicas of the region have received.
    reception_blocked_since: Option<Duration>,
    state: State,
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
    /// Call after a commit of received frames from which no origin was excluded.
    pub fn record_apply_progress(&mut self) {
        self.staleness.commit_blocked_since = None;
    }

    /// For how long this replica has had entries to apply without making progress.
    pub(crate) fn get_blocked_duration(&self, now: Duration) -> Duration {
        let Staleness { commit_blocked_since, reception_blocked_since, .. } = self.staleness;
        let since = commit_blocked_since.into_iter().chain(reception_blocked_since).min();
        since.map_or(Duration::ZERO, |since| now.saturating_sub(since))
    }

    pub(crate) fn update_staleness(&mut self, now: Duration) {
        let has_queued_frames = self.inbound.values().any(|inbound| inbound.has_queued_frames());
        let since = &mut self.staleness.commit_blocked_since;
        *since = has_queued_frames.then(|| since.unwrap_or(now));
        let has_reception_failure = self.has_reception_failure();
        let since = &mut self.staleness.reception_blocked_since;
        *since = has_reception_failure.then(|| since.unwrap_or(now));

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

    /// Lists the last sequence of each active origin that a connected peer holds.
    fn list_offered(&self) -> Vec<(Incarnation, Sequence)> {
        let find_last = |origin: Incarnation| {
            Some((origin, self.iter_contacts().map(|peer| peer.durable.get(origin)).max()?))
        };
        self.active_origins.iter().filter_map(|origin| find_last(origin.incarnation)).collect()
    }
}
