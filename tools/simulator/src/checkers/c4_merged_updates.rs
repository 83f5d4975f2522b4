//! C4: concurrent updates merge, and an ETag names one merged state.
//!
//! The model merges by itself, so S1 and W3 compare every read and every update with that result.

mod state;

use recallstore_model::{
    EmbeddingKind, Entries, ErrorCode, FieldName, OperationKind, StoreError, VersionVector,
    merge_entries,
};
use recallstore_replica::{EmbeddingInput, Operation, Precondition, WriteAction};

use self::state::list_source_ids;
use super::commit::{Change, Commit, ExecutionWindow};
use crate::Simulation;
use crate::clients::{Answer, WriteInput};
use crate::model::fields::{
    EXPIRES_AT, Fields, KEY_FIELDS, METADATA, PROTECTED_IMPORTS, TEXT, TEXT_ALONE, get_key_name,
};
use crate::model::{Memory, Record};

pub use self::state::EntityTags;

/// Reports a wrong merge under this label, before S1 compares the whole answer.
pub fn check_merged_values(answer: &Answer, memories: &[Memory<'_>]) {
    for (entry, memory) in answer.entries.iter().map(|entry| entry.as_entry()).zip(memories) {
        if memory.is_merged() && entry.version().entry_id() == memory.winner.get_id() {
            let is_equal = memory.merge_fields().matches_entry(entry);
            require!("C4", is_equal, "expected {memory:?}, got {:?}", entry.to_content());
        }
    }
}

/// A trace names the entry that wrote each field of a live memory.
pub fn check_field_writers(
    simulation: &Simulation,
    watermark: &VersionVector,
    answer: &Answer,
    live: Option<&Memory<'_>>,
) {
    let mut actual = answer.field_sources.clone();
    actual.sort_by(|left, right| left.0.cmp(&right.0));
    let Some(memory) = live else {
        require!("C4", actual.is_empty(), "the trace of an absent memory has {actual:?}");
        return;
    };
    let merged = memory.merge_fields();
    let keys = KEY_FIELDS
        .filter(|key| merged.is_patched(*key) && merged.find_present_member(*key).is_some());
    let mut fields = vec![
        (FieldName::Text, TEXT_ALONE),
        (FieldName::Embedding, TEXT),
        (FieldName::Metadata, METADATA),
    ];
    fields.extend(memory.find_expiry().map(|_| (FieldName::ExpiresAt, EXPIRES_AT)));
    fields.extend(keys.map(|key| (FieldName::MetadataKey(get_key_name(key).to_owned()), key)));
    let has_names = actual.iter().map(|each| &each.0).eq(fields.iter().map(|each| &each.0));
    require!("C4", has_names, "the trace of {memory:?} has {actual:?}");
    let provenances = &simulation.observations.provenances;
    for ((name, origin, sequence), (_, field)) in actual.into_iter().zip(fields) {
        let source = memory.field_sources[if field == TEXT_ALONE { TEXT } else { field }];
        let root = provenances.find_provenance(source).and_then(|source| source.root);
        let is_writer = |record: &&Record| {
            // A late put keeps the later updates of earlier generations.
            (record.generation == source.generation || source.generation < record.order.timestamp)
                && has_same_value(record, source, field)
                // The entry of a repair writes all that it restores.
                && provenances.find_provenance(record).is_none_or(|provenance| {
                    record.has_written(field) && (record.is_update() || provenance.root == root)
                })
        };
        let names = source.entry.as_entry();
        let versions = simulation.model.iter_written_versions(names.assistant(), names.id());
        let is_right = versions.filter(is_writer).any(|writer| {
            let is_known = watermark.find_origin(writer.get_id().0).is_some();
            (if is_known { writer } else { source }).get_id() == (origin.incarnation, sequence)
        });
        require!("C4", is_right, "{origin}#{sequence} did not write {name:?} of {memory:?}");
    }
}

fn has_same_value(writer: &Record, source: &Record, field: usize) -> bool {
    let [written, current] = [writer, source].map(|record| record.fields.get_rank(field));
    // An update of the embedding has raised the rank of an imported text.
    let is_raised = field == TEXT_ALONE
        && PROTECTED_IMPORTS.contains(&current.0.timestamp)
        && written < current;
    written == current
        || is_raised && writer.fields.get_text_values().text == source.fields.get_text_values().text
}

/// A merging update stores a merged memory as it is, with its ETag.
pub fn observe_merge_frame(simulation: &mut Simulation, node: usize, frame: &Entries) {
    for entry in frame.iter() {
        let held = &simulation.get_process(node).logged;
        let live = simulation.model.find_live(entry.assistant(), entry.id(), held);
        let Some(memory) = live.filter(Memory::is_merged) else {
            panic!("violation C4: {entry:?} has nothing to merge");
        };
        let (base, source_ids) = (memory.to_record(), list_source_ids(&memory));
        let mut sources =
            Vec::from_iter(memory.iter_content_sources().map(|source| source.entry.clone()));
        sources.sort_by_key(|source| std::cmp::Reverse(source.as_entry().version()));
        if let Some(date) = base.fields.find_attempt_date() {
            sources = sources.into_iter().map(|source| source.with_attempt_date(date)).collect();
        }
        let record = base.merge_with(entry);
        let is_equal = record.fields.matches_entry(entry)
            && (entry.version().generation, entry.creation()) == (base.generation, base.creation)
            && entry.entity_tag() == merge_entries(sources).as_entry().entity_tag();
        require!("C4", is_equal, "{entry:?} changes the merge of {source_ids:?}: {base:?}");
        tracing::debug!("check: a merging update");
        let Simulation { model, observations, .. } = simulation;
        observations.provenances.insert_merge(&record, &base);
        observations.entity_tags.check_written_tag(&record);
        observations.written.advance_to(entry.origin(), entry.sequence());
        model.insert_record(record);
    }
}

pub fn check_change(commit: &Commit<'_>, batch_index: usize, change: &Change) {
    let Change { record, changes, base, .. } = change;
    let WriteAction::Batch(operations) = &commit.write.input.action else { return };
    // `If-Match` is atomic on one replica: an update reads exactly the state that it names.
    if let Operation::Update { precondition: Precondition::Matches(tags), .. } =
        &operations[batch_index]
    {
        let mut states = commit.simulation.observations.entity_tags.iter_states(tags);
        let is_match =
            base.as_ref().is_some_and(|base| states.any(|state| state.matches_record(base)));
        require!("C4", is_match, "an update with If-Match {tags:?} replaced {base:?}");
        let named_timestamp =
            commit.simulation.observations.entity_tags.find_latest_timestamp(tags);
        let is_late = Some(record.request_timestamp) <= named_timestamp;
        require!("C2", !is_late, "{record:?} precedes the version that its If-Match names");
    }
    let has_client_embedding =
        |fields: &Fields| fields.get_text_values().embedding_kind == EmbeddingKind::Client;
    if let (Some(base), Some(_), None | Some(EmbeddingInput::BuiltIn)) =
        (base, &changes.text, &changes.embedding)
        && has_client_embedding(&base.fields)
        && !base.fields.is_expired(commit.window.max_date)
        && record.get_operation() != OperationKind::Add
        && !commit.may_precede(base.entry.as_entry().timestamp())
    {
        // A skip that arrives while the put waits for its commit names no memory.
        let (entry, Simulation { model, observations, .. }) =
            (record.entry.as_entry(), commit.simulation);
        let is_removed =
            (model.find_live(entry.assistant(), entry.id(), commit.held)).is_some_and(|memory| {
                observations.compacted.is_removed(memory.field_sources[TEXT].entry.as_entry())
            });
        require!("C4", is_removed, "{record:?} drops the client embedding of {base:?}");
    }
}

/// A single update fails its precondition only if the memory is absent or has another state.
pub fn check_failed_precondition(
    simulation: &Simulation,
    input: &WriteInput,
    window: &ExecutionWindow<'_>,
    error: &StoreError,
) {
    if let (ErrorCode::PreconditionFailed, WriteAction::Batch(batch)) = (error.code, &input.action)
        && let [Operation::Update { id, precondition, .. }] = &batch[..]
    {
        let is_fulfilled = |memory: Memory<'_>| match precondition {
            Precondition::Exists => true,
            Precondition::Matches(tags) => (simulation.observations.entity_tags.iter_states(tags))
                .any(|state| state.source_ids == list_source_ids(&memory)),
        };
        let has_cause = window.watermarks.iter().any(|watermark| {
            let live = simulation.model.find_live(&input.assistant, id, watermark);
            !live.filter(|memory| !memory.is_expired(window.max_date)).is_some_and(is_fulfilled)
        });
        require!("C4", has_cause, "{precondition:?} holds, but the update failed: {error}");
    }
}
