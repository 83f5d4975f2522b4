//! R5: a replica that has stopped applying its peers' entries stops serving, unless the cause is
//! an index backlog of its whole region. W5 then requires that it serves, but not beyond 60 s.

use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_model::{Incarnation, Origin, Sequence, VersionVector};
use recallstore_replica::{Message, ReplicaState};

use crate::Simulation;
use crate::disk::scan_entries;

/// A peer that reports a shorter delay than this is applying entries.
const MAX_HEALTHY_DELAY: Duration = Duration::from_secs(1);
/// The documented 3 s beyond such a peer's delay, and some ticks.
const MAX_STALE_DURATION: Duration = Duration::from_millis(4300);
/// The documented time for which the index backlog of a region excuses a replica.
const MAX_EXCUSED_DURATION: Duration = Duration::from_secs(50);
/// A shorter wait for the next entry of an origin is no cause to stop serving.
const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(2);

/// The documented index backlog from which a replica counts as behind.
const HIGH_BACKLOG_PERCENT: u16 = 55;

/// What one process was offered and has not applied, as the network saw it.
#[derive(Default)]
pub struct ApplyDelays {
    offered: VersionVector,
    /// The entries that have arrived without a gap.
    received: VersionVector,
    /// For each origin with an unapplied offer: since when its watermark has not moved.
    waiting_since: BTreeMap<Incarnation, Duration>,
    /// Since when received entries have waited while no foreign origin's watermark moved.
    blocked_since: Option<Duration>,
    /// Like `blocked_since`, but an index backlog does not reset it.
    stalled_since: Option<Duration>,
    has_waited_since_serving: bool,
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

/// Call after each tick.
pub fn check_serving_state(simulation: &mut Simulation, node: usize) {
    let (now, is_serving) = (simulation.now, simulation.get_replica(node).check_ready().is_ok());
    let is_region_behind = is_region_behind(simulation, node);
    let process = simulation.get_process_mut(node);
    let delays = &mut process.apply_delays;
    let is_excusable = delays.stalled_since.is_none_or(|since| now < since + MAX_EXCUSED_DURATION);
    delays.blocked_since.take_if(|_| is_region_behind && is_excusable);
    delays.has_waited_since_serving &= !is_serving;
    let has_unapplied_entries = (delays.waiting_since.keys())
        .any(|&origin| delays.received.get(origin) > process.watermark.get(origin));
    if !has_unapplied_entries {
        return;
    }
    delays.stalled_since.get_or_insert(now);
    let duration = now - *delays.blocked_since.get_or_insert(now);
    let has_healthy_peer = simulation.get_process(node).links.iter().any(|link| {
        let (own, _) = simulation.network.get_endpoints(node, *link);
        own.peer_state == Some(ReplicaState::Ready) && own.peer_blocked_duration < MAX_HEALTHY_DELAY
    });
    if has_healthy_peer && duration > MAX_STALE_DURATION {
        tracing::debug!("check: a blocked replica does not serve");
        require!("R5", !is_serving, "node {node} serves, but has applied nothing for {duration:?}");
    }
}

/// Whether the index of `node` is behind, and so is another of its region or none is ready there.
fn is_region_behind(simulation: &Simulation, node: usize) -> bool {
    let process = simulation.get_process(node);
    // Without links it is the last ready replica of its region, and announces no backlog.
    if process.links.is_empty() {
        let backlog = simulation.get_replica(node).get_status().index.backlog;
        return backlog * 100.0 >= f64::from(HIGH_BACKLOG_PERCENT);
    }
    let endpoints = process.links.iter().map(|link| simulation.network.get_endpoints(node, *link));
    let mut region = endpoints.filter(|(_, peer)| simulation.is_same_region(node, peer.node));
    process.apply_delays.announced_backlog_percent >= HIGH_BACKLOG_PERCENT
        && (region.clone().any(|(own, _)| own.peer_backlog_percent >= HIGH_BACKLOG_PERCENT)
            || region.all(|(own, _)| own.peer_state != Some(ReplicaState::Ready)))
}
