//! R5: a replica that has stopped applying its peers' entries stops serving, unless the cause is
//! an index backlog of its whole region. W5 then requires that it serves, but not beyond 60 s.
//!
//! - A replica stops if it applies nothing of what its peers send for 3 s longer than some ready
//!   peer, or if it cannot receive entries that a peer of its region and one more replica hold. So
//!   replicas whose disks all fill together keep serving.
//! - It serves again when it holds what its peers had when it resumed, or when no connected peer
//!   has offered the remainder for 10 s.
//! - A replica that a full disk has stopped stays a second copy for the peers whose writes it still
//!   applies, so that their deletes can free it.
//! - In a region whose index is behind, replicas serve until an origin's entries have waited for 50
//!   s without progress.

mod state;

use std::time::Duration;

use recallstore_replica::ReplicaState;

use crate::Simulation;

pub use self::state::ApplyDelays;

/// A peer that reports a shorter delay than this is applying entries.
const MAX_HEALTHY_DELAY: Duration = Duration::from_secs(1);
/// The documented 3 s beyond such a peer's delay, and some ticks.
const MAX_STALE_DURATION: Duration = Duration::from_millis(4300);
/// The documented time for which the index backlog of a region excuses a replica.
const MAX_EXCUSED_DURATION: Duration = Duration::from_secs(50);

/// The documented index backlog from which a replica counts as behind.
const HIGH_BACKLOG_PERCENT: u16 = 55;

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
