//! W3: a frame holds exactly its request's operations, and no watermark divides a frame.
//!
//! An update stores the state that it read. So while it has arrived and the write that it read has
//! not, the reads of its assistant wait or get `catching_up`.

use recallstore_model::{Entry, OperationKind, VersionVector};
use recallstore_replica::{MemoryChanges, Operation, WriteAction, WriteResponse};

use super::commit::Change;
use crate::Simulation;
use crate::clients::{Attempt, Write, WriteInput};
use crate::model::{Memory, Model};

pub fn check_watermark(simulation: &Simulation, watermark: &VersionVector) {
    for (origin, sequence) in watermark.iter() {
        let last = simulation.model.find_entry((origin.incarnation, sequence));
        require!(
            "W3",
            last.is_none_or(Entry::ends_frame)
                || simulation.model.dropped.contains(&(origin.incarnation, sequence)),
            "a watermark ends within a frame, at {last:?}"
        );
    }
}

/// A served update carries the state of its parent, so the parent's whole frame must be visible. A
/// running origin still holds that frame.
pub fn check_served_parents(
    simulation: &Simulation,
    node: usize,
    entry: Entry<'_>,
    watermark: &VersionVector,
) {
    let updates = (entry.iter_source_versions().filter(|version| version.is_update()))
        .filter_map(|version| simulation.model.find_entry(version.entry_id()));
    let parents = updates.flat_map(|update| {
        let separator_index = update.iter_parents().position(|(_, sequence)| sequence.0 == 0);
        update.iter_parents().take(separator_index.unwrap_or(1))
    });
    for (origin, sequence) in
        parents.filter(|&(origin, sequence)| !watermark.contains(origin, sequence))
    {
        let members = simulation.get_replica(node).members().list_members();
        let is_origin_running = simulation.nodes.iter().any(|machine| {
            members.contains(&machine.member)
                && machine.process.as_ref().is_some_and(|process| process.incarnation == origin)
        });
        require!(
            "W3",
            !is_origin_running,
            "node {node} serves {entry:?} without {origin}:{sequence}"
        );
    }
}

/// Returns the values that `input` has for the entry at `index` of its frame.
pub fn find_changes(input: &WriteInput, index: usize, entry: Entry<'_>) -> MemoryChanges {
    let (kind, id, changes) = match &input.action {
        WriteAction::Erase => (OperationKind::Erase, None, MemoryChanges::default()),
        WriteAction::DeleteMatching(_) => (OperationKind::Delete, None, MemoryChanges::default()),
        WriteAction::Merge(_) | WriteAction::Expire { .. } => {
            unreachable!("no client sends a merging update or an expiry delete")
        }
        WriteAction::Import(memories) => {
            let (id, memory) =
                memories.iter().find(|(id, _)| id == entry.id()).unwrap_or(&memories[0]);
            // W6 checks that an update replaces only what imports wrote.
            let is_update = memory.replaces.is_some() && entry.operation() == OperationKind::Update;
            let kind = if is_update { OperationKind::Update } else { OperationKind::Add };
            (kind, Some(id), memory.clone().into())
        }
        WriteAction::Batch(operations) => {
            // T2 checks the entries that follow the last operation.
            let is_valid =
                index + 1 == operations.len() || index < operations.len() && !entry.ends_frame();
            require!("W3", is_valid, "{entry:?} divides {input:?}");
            match &operations[index] {
                Operation::Add { memory } => (OperationKind::Add, None, memory.clone().into()),
                Operation::Put { id, memory } => {
                    (OperationKind::Put, Some(id), memory.clone().into())
                }
                Operation::Update { id, changes, .. } => {
                    (OperationKind::Update, Some(id), changes.clone())
                }
                Operation::Delete { id } => {
                    (OperationKind::Delete, Some(id), MemoryChanges::default())
                }
            }
        }
    };
    require!(
        "W3",
        (entry.operation(), entry.assistant()) == (kind, &input.assistant)
            && id.is_none_or(|id| id == entry.id()),
        "{entry:?} is not operation {index} of {input:?}"
    );
    changes
}

/// An entry has its operation's values, and the other values of the state that it read.
pub fn check_content(Change { record, changes, base, is_base_merged, .. }: &Change) {
    let entry = record.entry.as_entry();
    let promise = match entry.operation() {
        OperationKind::Update if record.request_timestamp < record.revision => "T2",
        OperationKind::Update if *is_base_merged => "C4",
        _ => "W3",
    };
    require!(
        promise,
        record.fields.matches_entry(entry),
        "{entry:?} has {:?}, but {changes:?} on {base:?} gives {:?}",
        entry.to_content(),
        record.fields
    );
}

/// A delete by filter removes the matches in its snapshot, or some of them if it reports more. A
/// retry with a timestamped key leaves the memories that were created after its time.
pub fn check_filter_matches(
    model: &Model,
    (write, attempt): (&Write, &Attempt),
    response: &WriteResponse,
) {
    let (Some(condition), Some(context)) = (write.input.condition, &response.read_context) else {
        return;
    };
    let mut matches = model.list_live(|name| name == write.input.assistant, &context.watermark);
    matches.retain(|memory| condition.matches_memory(memory) && !memory.is_expired(context.date));
    let deleted: Vec<&str> = response.receipts.iter().map(|receipt| &*receipt.id).collect();
    let is_later_write = |memory: &Memory<'_>| {
        write.key_timestamp.is_some_and(|timestamp| timestamp <= memory.creation_source.creation)
            && !attempt.request.options.is_first_attempt
    };
    let expected = matches.iter().filter_map(|memory| {
        let id = memory.winner.entry.as_entry().id();
        (deleted.contains(&id) || !(response.has_more || is_later_write(memory))).then_some(id)
    });
    require!(
        "W3",
        expected.eq(deleted.iter().copied()),
        "{condition:?} deleted {deleted:?}, not {matches:?}"
    );
    tracing::debug!("check: the matches of a delete by filter");
}
