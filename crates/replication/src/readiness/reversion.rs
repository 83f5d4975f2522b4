//! Detects that this process was reverted to a snapshot of its RAM, and so may reuse sequences.
//!
//! No TLS session survives that, so the evidence arrives in the first heartbeat of a new link: the
//! peer has received a heartbeat or an entry from this incarnation that this process never sent.

use std::collections::VecDeque;
use std::time::Duration;

use super::catch_up::CatchUpCause;
use crate::{Heartbeat, Link, Replicator};

/// Exceeds the heartbeats that are sent on a broken link before it is closed.
const MAX_SENT_TIME_COUNT: usize = 1024;

/// What the log of a reverted process holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reversion {
    /// Peers have confirmed all its own entries, so it is only an old log.
    Outdated,
    /// Its last own entries may have sequences under which peers hold other entries.
    Diverged,
}

/// The monotonic times in the latest heartbeats to one peer, in ascending order.
#[derive(Default)]
pub(crate) struct SentHeartbeats(VecDeque<Duration>);

impl SentHeartbeats {
    pub fn record_time(&mut self, time: Duration) {
        if self.0.len() == MAX_SENT_TIME_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(time);
    }

    fn may_contain(&self, time: Duration) -> bool {
        self.0.len() == MAX_SENT_TIME_COUNT && time < self.0[0] || self.0.contains(&time)
    }
}

impl Replicator {
    /// If this returns a value, the replica has no links and serves nothing, and it must exit.
    pub fn get_reversion(&self) -> Option<Reversion> {
        self.reversion
    }

    /// Call before `heartbeat` is applied, because its vector would confirm reused sequences.
    pub(crate) fn detect_reversion(&mut self, link: Link, heartbeat: &Heartbeat) {
        let Some(sender) = self.find_linked_peer(link) else { return };
        let own = self.origin.incarnation;
        let last_sequence = self.durable.get(own).max(self.last_read_sequence);
        let has_unknown_entry = (heartbeat.durable.iter())
            .any(|&(origin, sequence)| origin == self.origin && sequence > last_sequence);
        let has_unknown_heartbeat = heartbeat.last_received.is_some_and(|(incarnation, time)| {
            incarnation == own && !sender.sent_heartbeats.may_contain(time)
        });
        if !has_unknown_entry && !has_unknown_heartbeat {
            return;
        }
        let is_confirmed = self.peers.iter().any(|peer| peer.durable.get(own) == last_sequence);
        self.reversion = Some(if is_confirmed { Reversion::Outdated } else { Reversion::Diverged });
        for link in self.list_links() {
            self.close_link(link);
        }
        self.catch_up.cause = Some(CatchUpCause::Reverted);
        self.publish_view();
    }
}
