//! W6: an import writes only the ids that its replica never held, or a version that it names and
//! that only imports wrote. It reports what the others hold.
//!
//! The model ranks its entries below every other write, so S1 verifies that they undo nothing.
//!
//! An id whose tombstone was dropped (E5) counts as never held. An import creates no memory in an
//! assistant of which its replica holds an erase. Every erase of the assistant hides the import and
//! its updates, whatever their times.

use recallstore_model::{ImportOutcome, OperationKind, VersionVector};
use recallstore_replica::{MemoryInput, WriteAction, WriteResponse};

use super::commit::{Change, Commit, ExecutionWindow};
use super::w2_refusals::find_write;
use crate::Simulation;
use crate::model::{Memory, Record};

pub fn check_change(commit: &Commit<'_>, change: &Change) {
    if let WriteAction::Import(_) = commit.write.input.action {
        let entry = change.record.entry.as_entry();
        let held = commit.simulation.model.find_memory(entry.assistant(), entry.id(), commit.held);
        let is_allowed = match entry.operation() {
            OperationKind::Update => is_written_by_imports(commit, entry.assistant(), entry.id()),
            _ => {
                held.as_ref().is_none_or(|held| {
                    commit.simulation.observations.tombstones.may_be_forgotten(held)
                }) && !has_erase(commit.simulation, entry.assistant(), commit.held)
            }
        };
        require!(
            "W6",
            is_allowed && !change.is_repeated_id,
            "an import wrote {entry:?} over {held:?}"
        );
    }
}

fn has_erase(simulation: &Simulation, assistant: &str, watermark: &VersionVector) -> bool {
    simulation.model.iter_versions(assistant, "", watermark).next().is_some()
}

fn is_written_by_imports(
    Commit { simulation, held, .. }: &Commit<'_>,
    assistant: &str,
    id: &str,
) -> bool {
    let tombstones = &simulation.observations.tombstones;
    simulation
        .model
        .iter_versions(assistant, id, held)
        .take_while(|record| !tombstones.is_dropped(record))
        .all(|record| {
            let write = find_write(simulation, simulation.model.get_frame(record.get_id()));
            matches!(simulation.clients.writes[write.0].input.action, WriteAction::Import(_))
        })
}

/// Returns the stored memories of the import, for each watermark that gives the reported outcomes.
pub fn check_outcomes<'a>(
    simulation: &'a Simulation,
    (assistant, memories): (&str, &[(String, MemoryInput)]),
    window: &ExecutionWindow<'_>,
    response: &WriteResponse,
) -> Vec<Vec<Memory<'a>>> {
    let (model, outcomes) = (&simulation.model, &response.import_outcomes);
    let find_outcome = |index: usize, watermark: &VersionVector| {
        let (id, input) = &memories[index];
        let receipt = response.receipts.iter().find(|receipt| receipt.id == *id);
        let is_forgotten = |held: &Memory<'_>| {
            simulation.observations.tombstones.may_be_forgotten(held)
                && outcomes[index] != ImportOutcome::Deleted
        };
        let stored = match (
            model.find_memory(assistant, id, watermark).filter(|held| !is_forgotten(held)),
            receipt,
        ) {
            (Some(_), Some(_)) if input.replaces.is_some() => return Some(ImportOutcome::Replaced),
            (None, None) if has_erase(simulation, assistant, watermark) => {
                return Some(ImportOutcome::Erased);
            }
            (None, None) | (Some(_), Some(_)) => return None,
            (None, _) if memories[..index].iter().all(|(earlier, _)| earlier != id) => {
                return Some(ImportOutcome::Created);
            }
            (None, Some(receipt)) => {
                model.find_record((receipt.origin.incarnation, receipt.sequence))?.clone()
            }
            (Some(Memory { hiding_erase: Some(_), .. }), _) => return Some(ImportOutcome::Erased),
            (Some(memory), _) if !memory.is_live() => return Some(ImportOutcome::Deleted),
            (Some(memory), _) => memory.to_record(),
        };
        // The date can have passed the expiry during the import.
        let is_deleted = outcomes[index] == ImportOutcome::Deleted;
        let date = if is_deleted { window.max_date } else { window.min_date };
        if receipt.is_none() && stored.fields.is_expired(date) {
            return Some(ImportOutcome::Deleted);
        }
        let (entry, dimension) = (stored.entry.as_entry(), simulation.parameters.dimension);
        let imported = Record::for_replacement(entry, &input.clone().into(), dimension);
        let is_equal = stored.fields.has_same_content(&imported.fields);
        Some(if is_equal { ImportOutcome::Unchanged } else { ImportOutcome::Different })
    };
    let list_outcomes =
        |watermark| Vec::from_iter((0..memories.len()).map(|index| find_outcome(index, watermark)));
    let reported = Vec::from_iter(outcomes.iter().copied().map(Some));
    let matching = window.watermarks.iter().filter(|held| list_outcomes(held) == reported);
    let snapshots = Vec::from_iter(matching.map(|watermark| {
        memories.iter().filter_map(|(id, _)| model.find_memory(assistant, id, watermark)).collect()
    }));
    require!(
        "W6",
        !snapshots.is_empty(),
        "an import of {memories:?} reports {outcomes:?}, not {:?}",
        list_outcomes(window.watermarks[0])
    );
    outcomes.iter().for_each(|outcome| tracing::debug!("import: {outcome:?}"));
    snapshots
}
