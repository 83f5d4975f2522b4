//! W3: a frame holds exactly its request's operations, and no watermark divides a frame.

use recallstore_model::{EmbeddingKind, Entry, OperationKind, VersionVector};
use recallstore_replica::{EmbeddingInput, MemoryChanges, Operation, WriteAction, WriteResponse};

use crate::Simulation;
use crate::clients::WriteInput;
use crate::model::Record;

pub fn check_watermark(simulation: &Simulation, watermark: &VersionVector) {
    for (origin, sequence) in watermark.iter() {
        let last = simulation.model.find_entry((origin.incarnation, sequence));
        require!(
            "W3",
            last.is_none_or(Entry::ends_frame),
            "a watermark ends within a frame, at {last:?}"
        );
    }
}

/// `base` is the version from which an update takes the fields that it does not change.
pub fn check_entry(input: &WriteInput, position: usize, entry: Entry<'_>, base: Option<&Record>) {
    let is_match = match &input.action {
        WriteAction::Erase => entry.operation() == OperationKind::Erase && entry.ends_frame(),
        WriteAction::DeleteMatching(_) => entry.operation() == OperationKind::Delete,
        WriteAction::Batch(operations) => {
            entry.ends_frame() == (position + 1 == operations.len())
                && matches_operation(
                    &operations[position],
                    entry,
                    base.map(|base| base.entry.as_entry()),
                )
        }
    };
    require!(
        "W3",
        is_match && entry.assistant() == input.assistant,
        "{entry:?} is not operation {position} of {input:?}"
    );
}

/// A delete by filter removes the matches in its snapshot, or some of them if it reports more.
pub fn check_filter_matches(simulation: &Simulation, input: &WriteInput, response: &WriteResponse) {
    let (Some(condition), Some(context)) = (input.condition, &response.read_context) else {
        return;
    };
    let live = simulation.model.list_live(|name| name == input.assistant, &context.watermark);
    let matches =
        live.iter().map(|entry| entry.as_entry()).filter(|entry| condition.matches_entry(*entry));
    let expected: Vec<&str> = matches.map(Entry::id).collect();
    let deleted: Vec<&str> = response.receipts.iter().map(|receipt| &*receipt.id).collect();
    let is_partial = response.has_more && deleted.iter().all(|id| expected.contains(id));
    require!(
        "W3",
        deleted == expected || is_partial,
        "{condition:?} deleted {deleted:?}, not {expected:?}"
    );
    tracing::debug!("check: the matches of a delete by filter");
}

fn matches_operation(operation: &Operation, entry: Entry<'_>, base: Option<Entry<'_>>) -> bool {
    let (kind, id, changes) = match operation.clone() {
        Operation::Add { memory } => (OperationKind::Add, None, Some(memory.into())),
        Operation::Put { id, memory } => (OperationKind::Put, Some(id), Some(memory.into())),
        Operation::Update { id, changes, .. } => (OperationKind::Update, Some(id), Some(changes)),
        Operation::Delete { id } => (OperationKind::Delete, Some(id), None),
    };
    entry.operation() == kind
        && id.is_none_or(|id| id == entry.id())
        && changes.is_none_or(|changes| matches_content(&changes, entry, base.unwrap_or(entry)))
}

fn matches_content(changes: &MemoryChanges, entry: Entry<'_>, base: Entry<'_>) -> bool {
    let stored = entry.embedding_bytes();
    let is_stored = |vector: &[f32]| {
        vector.iter().flat_map(|value| value.to_le_bytes()).eq(stored.iter().copied())
    };
    let is_embedding_match = match (&changes.embedding, entry.embedding_kind()) {
        (None, kind) if kind != base.embedding_kind() => false,
        (None | Some(EmbeddingInput::BuiltIn), EmbeddingKind::BuiltIn) => {
            is_stored(&recallstore_vector::embed_text(entry.text(), stored.len() / 4))
        }
        (None, _) => stored == base.embedding_bytes(),
        (Some(EmbeddingInput::Client(vector)), EmbeddingKind::Client) => is_stored(vector),
        (Some(EmbeddingInput::None), EmbeddingKind::None) => true,
        _ => false,
    };
    is_embedding_match
        && entry.text() == changes.text.as_deref().unwrap_or(base.text())
        && entry.metadata() == changes.metadata.as_deref().unwrap_or(base.metadata())
}
