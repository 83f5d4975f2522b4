//! S6: damage is never served, is reported only where a bit was flipped, and is repaired.
//!
//! A read error counts as corruption. A read for which the kernel lacks memory does not, and is
//! repeated until it succeeds.

use recallstore_model::{Entry, ErrorCode, StoreError};
use recallstore_replica::{AuditReport, Status};

use super::e1_retention::is_known_form;
use super::s7_losses::is_lost_removal_refusal;
use crate::Simulation;

/// A merged entry is in no log. It has the header of a written one, and S1 checks its values.
pub fn check_served_entry(simulation: &Simulation, entry: Entry<'_>) {
    let has_same_header = |written: Entry<'_>| {
        (written.origin(), written.version(), written.assistant(), written.id())
            == (entry.origin(), entry.version(), entry.assistant(), entry.id())
    };
    // An update of a repeated add is served with the date of the earliest attempt, which S1 checks.
    let differs_only_in_date = |written: Entry<'_>| {
        written.to_owned_entry().with_attempt_date(entry.created_at()).as_entry() == entry
    };
    let written = simulation.model.find_entry(entry.version().entry_id());
    let is_written = match entry.iter_source_versions().count() {
        1 => is_known_form(simulation, entry) || written.is_some_and(differs_only_in_date),
        _ => written.is_some_and(has_same_header),
    };
    require!("S6", is_written, "the served bytes of {entry:?} were never written");
}

pub fn check_refusal_cause(simulation: &Simulation, node: usize, error: &StoreError) {
    let machine = &simulation.nodes[node];
    let is_behind_corrupt_entry = error.message.starts_with("this replica lacks log entries")
        && machine.process.as_ref().is_some_and(|process| process.has_had_corrupt_source);
    let is_update_during_search = error.message.starts_with("a corrupt version of memory")
        && simulation.nodes.iter().any(|other| other.has_had_bit_flip);
    let has_cause = error.code != ErrorCode::Repairing
        || machine.has_had_bit_flip
        || is_behind_corrupt_entry
        || is_update_during_search
        || is_lost_removal_refusal(simulation, &error.message);
    require!("S6", has_cause, "node {node} has an intact disk, but answered: {error}");
}

/// An audit stops at the first damage, so the rest of such a report is incomplete.
pub fn has_found_injected_corruption(
    simulation: &Simulation,
    node: usize,
    report: &AuditReport,
) -> bool {
    simulation.nodes[node].has_had_bit_flip
        && matches!(&report.violations[..], [violation] if violation.contains("is damaged"))
}

pub fn find_remaining_corruption(
    simulation: &Simulation,
    node: usize,
    status: &Status,
) -> Option<String> {
    let has_cause =
        status.counters.damage_found_count == 0 || simulation.nodes[node].has_had_bit_flip;
    require!("S6", has_cause, "node {node} found damage that no fault caused");
    if status.counters.damage_pending_count > 0 {
        return Some(format!("has {} pending repairs", status.counters.damage_pending_count));
    }
    simulation.nodes[node].disk.lock().image.iter_files().find_map(|(directory, name, inode)| {
        let offset = inode.find_flipped_byte()?;
        if name.ends_with(".quarantine") && status.lost_entry_count > 0 {
            return None;
        }
        let length = inode.cached.len();
        Some(format!(
            "has a flipped bit in {}/{name} at byte {offset} of {length}",
            directory.as_str()
        ))
    })
}
