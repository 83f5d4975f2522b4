//! How long a process takes to apply entries.

use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_model::{Incarnation, Origin, Sequence, VersionVector};
use recallstore_replica::Message;

use crate::disk::scan_entries;

/// A shorter wait for the next entry of an origin is no cause to stop serving.
pub(super) const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(2);

/// What one process was offered and has not applied, as the network saw it.
#[derive(Default)]
pub struct ApplyDelays {
    offered: VersionVector,
    /// The entries that have arrived without a gap.
    pub(super) received: VersionVector,
    /// For each origin with an unapplied offer: since when its watermark has not moved.
    pub(super) waiting_since: BTreeMap<Incarnation, Duration>,
    /// Since when received entries have waited while no foreign origin's watermark moved.
    pub(super) blocked_since: Option<Duration>,
    /// Like `blocked_since`, but an index backlog does not reset it.
    pub(super) stalled_since: Option<Duration>,
    pub(super) has_waited_since_serving: bool,
    /// The index backlog in the last heartbeat that the process sent, which slows its peers.
    pub announced_backlog_percent: u16,
}

impl ApplyDelays {
    pub fn record_message(&mut self, message: &Message, watermark: &VersionVector, now: Duration) {
        match message {
            Message::Heartbeat(heartbeat) => {
                for &(origin, sequence) in &heartbeat.durable {
                    self.record_offer(origin, sequence, watermark, now);
                }
            }
            Message::Frames { payload, .. } => {
                for entry in scan_entries(payload) {
                    self.record_offer(entry.origin(), entry.sequence(), watermark, now);
                    let origin = entry.incarnation();
                    if entry.first_sequence()
                        != self.received.get(origin).max(watermark.get(origin)).next()
                    {
                        break;
                    }
                    self.received.advance_to(entry.origin(), entry.sequence());
                }
            }
            _ => {}
        }
    }

    pub fn record_commit(
        &mut self,
        own: Incarnation,
        previous: &VersionVector,
        watermark: &VersionVector,
        now: Duration,
    ) {
        if watermark
            .list_changes_since(previous)
            .iter()
            .any(|(origin, _)| origin.incarnation != own)
        {
            (self.blocked_since, self.stalled_since) = (None, None);
        }
        self.waiting_since.retain(|&origin, since| {
            self.has_waited_since_serving |= now - *since >= MIN_BLOCKED_DURATION;
            if watermark.get(origin) > previous.get(origin) {
                *since = now;
            }
            self.offered.get(origin) > watermark.get(origin)
        });
    }

    /// Whether the replica may be out of service under R5, as of its last commit.
    pub fn may_be_stale(&self) -> bool {
        self.has_waited_since_serving
    }

    fn record_offer(
        &mut self,
        origin: Origin,
        sequence: Sequence,
        watermark: &VersionVector,
        now: Duration,
    ) {
        if !watermark.contains(origin.incarnation, sequence) {
            self.offered.advance_to(origin, sequence);
            self.waiting_since.entry(origin.incarnation).or_insert(now);
        }
    }
}
