//! C4: concurrent updates merge, and an ETag names one merged state.
//!
//! The model merges by itself, so S1 and W3 compare every read and every update with that result.

use std::collections::BTreeMap;

use recallstore_model::{
    EmbeddingKind, EntityTag, ErrorCode, FieldName, OperationKind, StoreError, Timestamp,
};
use recallstore_replica::{EmbeddingInput, Operation, Precondition, WriteAction};

use super::commit::{Change, Commit, ExecutionWindow};
use crate::Simulation;
use crate::clients::{Answer, WriteInput};
use crate::model::fields::{Fields, KEY_FIELDS, METADATA, TEXT, UPDATED_AT, get_key_name};
use crate::model::{EntryId, Memory, Record};

/// The state that each ETag named when it first appeared.
#[derive(Default)]
pub struct EntityTags(BTreeMap<u128, TaggedState>);

#[derive(Debug)]
struct TaggedState {
    generation: Timestamp,
    fields: Fields,
    source_ids: Vec<EntryId>,
}

impl TaggedState {
    fn matches_record(&self, record: &Record) -> bool {
        self.generation == record.generation
            && self.fields.has_same_ranks(&record.fields)
            && self.fields.has_same_content(&record.fields)
    }
}

impl EntityTags {
    pub fn check_written_tag(&mut self, record: &Record) {
        if record.get_operation().has_content() {
            self.check_tag(record.entry.as_entry().entity_tag(), record, vec![record.get_id()]);
        }
    }

    /// `memories` are the model's states of the entries in `answer`.
    pub fn check_served_tags(&mut self, answer: &Answer, memories: &[Memory<'_>]) {
        for (entry, memory) in answer.entries.iter().zip(memories) {
            if memory.is_merged() {
                tracing::debug!("check: a read of merged updates");
                let tag = entry.as_entry().entity_tag();
                self.check_tag(tag, &memory.to_record(), list_source_ids(memory));
            }
        }
    }

    fn check_tag(&mut self, tag: EntityTag, record: &Record, source_ids: Vec<EntryId>) {
        let (generation, fields) = (record.generation, record.fields.clone());
        let known = self.0.entry(tag.0).or_insert(TaggedState { generation, fields, source_ids });
        require!("C4", known.matches_record(record), "{record:?} has the ETag of {known:?}");
    }

    /// Returns the time of the latest write that the states with `tags` include.
    pub fn find_latest_timestamp(&self, tags: &[EntityTag]) -> Option<Timestamp> {
        let states = self.iter_states(tags);
        states
            .map(|state| state.fields.get_rank(UPDATED_AT).1.timestamp.max(state.generation))
            .max()
    }

    fn iter_states(&self, tags: &[EntityTag]) -> impl Iterator<Item = &TaggedState> {
        tags.iter().filter_map(|tag| self.0.get(&tag.0))
    }
}

fn list_source_ids(memory: &Memory<'_>) -> Vec<EntryId> {
    let mut ids = Vec::from_iter(memory.iter_content_sources().map(Record::get_id));
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// Reports a wrong merge under this label, before S1 compares the whole answer.
pub fn check_merged_values(answer: &Answer, memories: &[Memory<'_>]) {
    for (entry, memory) in answer.entries.iter().map(|entry| entry.as_entry()).zip(memories) {
        if memory.is_merged() && entry.version().entry_id() == memory.winner.get_id() {
            let is_equal = memory.merge_fields().matches_entry(entry);
            require!("C4", is_equal, "expected {memory:?}, got {:?}", entry.to_content());
        }
    }
}

/// A trace names the entry that supplies each field of a live memory.
pub fn check_field_sources(answer: &Answer, live: Option<&Memory<'_>>) {
    let expected = Vec::from_iter(live.into_iter().flat_map(|memory| {
        let fields = memory.merge_fields();
        let patched = KEY_FIELDS
            .filter(move |key| {
                fields.is_patched(*key) && fields.find_present_member(*key).is_some()
            })
            .map(|field| (FieldName::MetadataKey(get_key_name(field).to_owned()), field));
        let fixed = [
            (FieldName::Text, TEXT),
            (FieldName::Embedding, TEXT),
            (FieldName::Metadata, METADATA),
        ];
        fixed.into_iter().chain(patched).map(|(name, field)| {
            let source = memory.field_sources[field].entry.as_entry();
            (name, source.origin(), source.sequence())
        })
    }));
    let mut actual = answer.field_sources.clone();
    actual.sort_by(|left, right| left.0.cmp(&right.0));
    require!("C4", actual == expected, "the trace of {live:?} has {actual:?}, not {expected:?}");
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
            !simulation.model.find_live(&input.assistant, id, watermark).is_some_and(is_fulfilled)
        });
        require!("C4", has_cause, "{precondition:?} holds, but the update failed: {error}");
    }
}
