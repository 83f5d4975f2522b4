//! W5: memory stays bounded while flushes are starved. R3's wait demands the recovery.

use recallstore_replica::Status;

use crate::Simulation;

/// Writes are refused at this many unflushed tails.
const MAX_TAIL_COUNT: u64 = 4;

pub fn check_memory_bounds(simulation: &Simulation, node: usize, status: &Status) {
    let (settings, index) = (&simulation.parameters.settings, status.index);
    let frame_bytes = simulation.observations.max_frame_bytes;
    // Each limit may be exceeded by what was admitted just below it.
    let queue_bytes = settings.write_queue_bytes as u64 + frame_bytes;
    let span_bytes = queue_bytes.max(settings.protocol.stream_window_bytes + frame_bytes);
    let commit_bytes = queue_bytes + settings.backlog_commit_bytes as u64 + span_bytes;
    let limit = MAX_TAIL_COUNT * settings.tail_bytes + 2 * commit_bytes;
    require!(
        "W5",
        index.unflushed_bytes <= limit,
        "node {node} exceeds {limit} unflushed bytes: {index:?}"
    );
    require!(
        "W5",
        index.cache_bytes <= settings.cache_bytes,
        "node {node} exceeds its cache capacity: {index:?}"
    );
}
