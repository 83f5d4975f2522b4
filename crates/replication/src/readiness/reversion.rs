//! Detects that this process was reverted to a snapshot of its RAM, and so may reuse sequences.
//!
//! No TLS session survives that, so the evidence arrives in the first heartbeat of a new link: the
//! peer has received a heartbeat or an entry from this incarnation that this process never sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use recallstore_model::{ReplicaName, Sequence};

use crate::message::Heartbeat;
use crate::table::ReplicaTable;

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

/// Invariant: a process that was not reverted is never reported, and a report is final.
#[derive(Default)]
pub(crate) struct ReversionDetector {
    /// The monotonic times in the latest heartbeats to each peer, in ascending order.
    sent_times: BTreeMap<ReplicaName, VecDeque<Duration>>,
    reversion: Option<Reversion>,
}

impl ReversionDetector {
    pub fn get_reversion(&self) -> Option<Reversion> {
        self.reversion
    }

    pub fn record_sent_heartbeat(&mut self, receiver: ReplicaName, heartbeat: &Heartbeat) {
        let times = self.sent_times.entry(receiver).or_default();
        if times.len() == MAX_SENT_TIME_COUNT {
            times.pop_front();
        }
        times.push_back(heartbeat.clock.monotonic_time);
    }

    pub fn remove_peer(&mut self, name: ReplicaName) {
        self.sent_times.remove(&name);
    }

    /// Returns whether `heartbeat` proves a reversion. This process has sent no own entry after
    /// `last_sequence`. Call before `table` stores the heartbeat, whose vector would confirm reused
    /// sequences.
    pub fn detect_reversion(
        &mut self,
        sender: ReplicaName,
        heartbeat: &Heartbeat,
        last_sequence: Sequence,
        table: &ReplicaTable,
    ) -> bool {
        let own = table.origin();
        let has_unknown_entry = (heartbeat.durable.iter())
            .any(|&(origin, sequence)| origin == own && sequence > last_sequence);
        let has_unknown_heartbeat = heartbeat.last_received.is_some_and(|(incarnation, time)| {
            incarnation == own.incarnation && !self.may_have_sent(sender, time)
        });
        if !has_unknown_entry && !has_unknown_heartbeat {
            return false;
        }
        let is_confirmed =
            table.iter_peers().any(|peer| peer.durable.get(own.incarnation) == last_sequence);
        self.reversion = Some(if is_confirmed { Reversion::Outdated } else { Reversion::Diverged });
        true
    }

    fn may_have_sent(&self, receiver: ReplicaName, time: Duration) -> bool {
        self.sent_times.get(&receiver).is_some_and(|times| {
            times.len() == MAX_SENT_TIME_COUNT && time < times[0] || times.contains(&time)
        })
    }
}
