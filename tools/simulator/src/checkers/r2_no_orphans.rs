//! R2: a row and an index entry are visible only together with their log entry.

use recallstore_model::{Sequence, VersionVector};
use recallstore_replica::AuditReport;

use super::s7_losses::is_loss_violation;
use crate::Simulation;
use crate::faults::list_recoverable_frames;
use crate::model::holds_all;

pub fn check_watermark(simulation: &Simulation, node: usize, watermark: &VersionVector) {
    let logged = &simulation.get_process(node).logged;
    require!(
        "R2",
        holds_all(logged, watermark),
        "node {node} published {watermark:?}, but its log holds {logged:?}"
    );
}

/// Recovery may publish only frames that are on the device, or were until a fault damaged them.
pub fn check_recovered_entries(simulation: &Simulation, node: usize) {
    let (durable, destroyed) =
        (list_recoverable_frames(simulation, node), &simulation.nodes[node].destroyed_frames);
    for (origin, last) in simulation.get_process(node).watermark.iter() {
        for id in (1..=last.0).map(|sequence| (origin.incarnation, Sequence(sequence))) {
            let is_stored = simulation.model.find_entry(id).is_some_and(|entry| {
                !entry.ends_frame() || durable.contains(&id) || destroyed.contains(&id)
            });
            require!(
                "R2",
                is_stored,
                "node {node} recovered {origin}#{} without a synced frame",
                id.1
            );
        }
    }
}

pub fn check_audit(simulation: &Simulation, node: usize, report: &AuditReport) {
    let range = simulation.get_stored_shard(node).range;
    let expected_count =
        simulation.model.list_live(|name| range.contains(name), &report.watermark).len() as u64;
    // S7 checks the reported losses.
    let is_clean = report.violations.iter().all(|violation| is_loss_violation(violation))
        && report.row_count == expected_count;
    require!(
        "R2",
        is_clean,
        "node {node} should have {expected_count} rows, and reports {report:?}"
    );
}
