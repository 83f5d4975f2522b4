//! C6: no time that a client chooses moves a version clock, and a wall clock moves one only at a
//! start without a ready peer. No replica holds a timestamp that is ahead of its version clock.

mod state;

use std::time::Duration;

use recallstore_model::{Sequence, Timestamp, VersionVector};
use recallstore_replica::{Directory, ReplicaState};

use super::commit::STEP_TOLERANCE;
use crate::Simulation;
use crate::host::compute_wall_time;

pub use self::state::{ClockHistory, VersionOffsets};

const STEP_NANOSECONDS: i64 = STEP_TOLERANCE.as_nanos() as i64;
/// Bounds the difference of two connected replicas' clocks on a healthy network.
const MAX_SKEW: Duration = Duration::from_millis(500);
/// Bounds the age of a heartbeat that waited through pauses or behind frames on a slow link.
const MAX_HEARTBEAT_DELAY: Duration = Duration::from_secs(20);

fn measure_offset(simulation: &Simulation, time: Timestamp) -> i64 {
    time.0.wrapping_sub(compute_wall_time(simulation.now, 0).0).cast_signed()
}

pub fn measure_version_offset(simulation: &Simulation, node: usize) -> Option<i64> {
    Some(measure_offset(simulation, simulation.get_replica(node).clocks().get_time()?))
}

/// Returns the nanoseconds by which the replica's date is ahead of the true time.
pub fn measure_date_error(simulation: &Simulation, node: usize) -> i64 {
    measure_offset(
        simulation,
        Timestamp(simulation.get_replica(node).clocks().get_date().0 as u64 * 1000),
    )
}

/// Call before the process's watermark changes from `previous` to `watermark`.
pub fn record_held_timestamps(
    simulation: &mut Simulation,
    node: usize,
    previous: &VersionVector,
    watermark: &VersionVector,
) {
    let ids = watermark.iter().flat_map(|(origin, last)| {
        let sequences = previous.get(origin.incarnation).0 + 1..=last.0;
        sequences.map(move |sequence| (origin.incarnation, Sequence(sequence)))
    });
    let latest = (ids.filter_map(|id| simulation.model.find_entry(id)))
        .filter(|entry| !simulation.observations.compacted.is_removed(*entry))
        .filter(|entry| !simulation.observations.splits.is_cleaned(*entry))
        .map(|entry| entry.timestamp())
        .fold(simulation.get_process(node).clocks.max_held_timestamp, Ord::max);
    simulation.get_process_mut(node).clocks.max_held_timestamp = latest;
    check_clock(simulation, node);
}

/// Call after each call of the replica.
pub fn check_clock(simulation: &mut Simulation, node: usize) {
    let date_error = measure_date_error(simulation, node);
    let wall_offsets = simulation.min_clock_offset_nanoseconds - STEP_NANOSECONDS
        ..=simulation.max_clock_offset_nanoseconds;
    require!(
        "C6",
        wall_offsets.contains(&date_error),
        "the date of node {node} is off by {date_error} ns, but the wall clocks by {wall_offsets:?}"
    );
    let Some(offset) = measure_version_offset(simulation, node) else { return };
    let (now, clocks) = (simulation.now, &simulation.get_process(node).clocks);
    require!(
        "C6",
        measure_offset(simulation, clocks.max_held_timestamp) <= offset,
        "node {node} holds the timestamp {}, which is ahead of its clock",
        clocks.max_held_timestamp
    );
    let known = simulation.observations.version_offsets;
    let allowed = match clocks.version_offsets.iter_since(now).last() {
        Some(&previous) => VersionOffsets { min: previous, ..known },
        None => compute_start_offsets(simulation, node),
    };
    require!(
        "C6",
        (allowed.min..=allowed.max + STEP_NANOSECONDS).contains(&offset),
        "the version clock of node {node} is off by {offset} ns, which is outside {allowed:?}"
    );
    simulation.observations.version_offsets =
        VersionOffsets { min: known.min.min(offset), max: known.max.max(offset) };
    let clocks = &mut simulation.get_process_mut(node).clocks;
    clocks.version_offsets.record_value(now, offset);
    clocks.date_offsets.record_value(now, offset - date_error);
    clocks.date_errors.record_value(now, date_error);
}

/// Returns the offsets at which the version clock of `node` may start now.
fn compute_start_offsets(simulation: &Simulation, node: usize) -> VersionOffsets {
    let peers = simulation.get_replica(node).get_status().peers;
    let is_connected = |other: &usize| {
        let name = simulation.nodes[*other].member.name;
        *other == node || peers.iter().any(|peer| peer.name == name && peer.state.is_some())
    };
    let is_correct = |other: &usize| !simulation.nodes[*other].has_had_wrong_clock;
    let has_reading = |other: &usize| {
        simulation.list_files(*other, Directory::Log).iter().any(|name| name.ends_with(".clock"))
    };
    let connected = (0..simulation.nodes.len()).filter(is_connected);
    let correct = connected.clone().filter(is_correct);
    let is_reliable = peers.iter().any(|peer| peer.state == Some(ReplicaState::Ready))
        || correct.clone().count() == connected.clone().count()
        || 2 * correct.filter(has_reading).count() > connected.count();
    if !is_correct(&node) {
        tracing::debug!(
            "check: a start with a wrong wall clock, with reliable peers: {is_reliable}"
        );
    }
    let spread = simulation.max_clock_offset_nanoseconds - simulation.min_clock_offset_nanoseconds;
    let max_error = if is_reliable { 0 } else { spread };
    let VersionOffsets { min, max } = simulation.observations.version_offsets;
    VersionOffsets {
        min: min - max_error - MAX_HEARTBEAT_DELAY.as_nanos() as i64,
        max: max + max_error,
    }
}

/// In a converged cluster all version clocks agree, so a past wrong clock affects no later order. A
/// minority of wrong wall clocks also affects no date.
pub fn check_agreement(simulation: &Simulation) {
    let offsets = simulation.list_nodes().map(|node| measure_version_offset(simulation, node));
    let offsets = Vec::from_iter(offsets.map(|offset| offset.expect("a ready replica has a time")));
    let is_wrong = |node: &usize| simulation.nodes[*node].has_had_wrong_clock;
    let has_correct_majority = 2 * simulation.list_nodes().filter(is_wrong).count() < offsets.len();
    let is_small = |nanoseconds: i64| u128::from(nanoseconds.unsigned_abs()) <= MAX_SKEW.as_nanos();
    for (node, offset) in simulation.list_nodes().zip(&offsets) {
        require!(
            "C6",
            is_small(offset - offsets[0]),
            "the version clocks are off by {offsets:?} ns"
        );
        let error = measure_date_error(simulation, node);
        require!(
            "C6",
            is_small(error) || !has_correct_majority,
            "a minority of wrong clocks moved the date of node {node} by {error} ns"
        );
    }
}
