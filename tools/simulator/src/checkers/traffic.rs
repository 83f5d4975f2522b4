//! An entry enters each region once, and an idle cluster sends only heartbeats.

use std::collections::BTreeSet;
use std::time::Duration;

use super::w4_availability;
use crate::Simulation;

/// Longer than the protocol's retry intervals, so that a loop cannot pass as silence.
const IDLE_DURATION: Duration = Duration::from_millis(600);
/// After this, every receiver has returned from a replacement source to its preferred one.
const SETTLING_DURATION: Duration = Duration::from_secs(6);

pub fn find_remaining_traffic(simulation: &Simulation) -> Option<(&'static str, String)> {
    (simulation.now < simulation.network.last_activity_at + IDLE_DURATION)
        .then(|| ("traffic", "replicas still send more than heartbeats".to_owned()))
}

pub fn check_region_crossings(simulation: &mut Simulation) {
    let regions = simulation.list_nodes().map(|node| &simulation.nodes[node].member.region);
    let other_region_count = BTreeSet::from_iter(regions).len() - 1;
    if other_region_count == 0 {
        return;
    }
    simulation.run_for(SETTLING_DURATION);
    simulation.network.cross_region_frame_bytes = 0;
    let first_write = simulation.clients.writes.len();
    w4_availability::check_writes(simulation, simulation.list_nodes());
    simulation.wait_for_convergence();
    let frames = simulation.clients.writes[first_write..].iter().flat_map(|write| &write.frames);
    let minimum = other_region_count * frames.map(|frame| frame.byte_count()).sum::<usize>();
    let actual = simulation.network.cross_region_frame_bytes;
    tracing::debug!("check: entries cross regions once");
    require!(
        "traffic",
        actual <= minimum * 5 / 4,
        "{actual} bytes crossed regions, where {minimum} suffice"
    );
}
