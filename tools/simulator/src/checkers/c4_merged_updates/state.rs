//! The ETags that clients have seen.

use std::collections::BTreeMap;

use recallstore_model::{EntityTag, Timestamp};

use crate::clients::Answer;
use crate::model::fields::Fields;
use crate::model::{EntryId, Memory, Record};

/// The state that each ETag named when it first appeared.
#[derive(Default)]
pub struct EntityTags(pub(super) BTreeMap<u128, TaggedState>);

impl EntityTags {
    pub fn check_written_tag(&mut self, record: &Record) {
        if record.get_operation().has_content() {
            self.check_tag(record.entry.as_entry().entity_tag(), record, vec![record.get_id()]);
        }
    }

    /// `memories` are the model's states of the entries in `answer`.
    pub fn check_served_tags(&mut self, answer: &Answer, memories: &[Memory<'_>]) {
        for (entry, memory) in answer.entries.iter().zip(memories) {
            if memory.is_merged() || memory.has_earlier_attempt() {
                tracing::debug!("check: a read of merged updates");
                let tag = entry.as_entry().entity_tag();
                self.check_tag(tag, &memory.to_record(), list_source_ids(memory));
            }
        }
    }

    fn check_tag(&mut self, tag: EntityTag, record: &Record, source_ids: Vec<EntryId>) {
        let (generation, fields) = (get_tagged_generation(record), record.fields.clone());
        let known = self.0.entry(tag.0).or_insert(TaggedState { generation, fields, source_ids });
        require!("C4", known.matches_record(record), "{record:?} has the ETag of {known:?}");
    }

    /// Returns the time of the latest write that the states with `tags` include.
    pub fn find_latest_timestamp(&self, tags: &[EntityTag]) -> Option<Timestamp> {
        let states = self.iter_states(tags);
        states.map(|state| state.fields.find_latest_order().timestamp.max(state.generation)).max()
    }

    pub(super) fn iter_states(&self, tags: &[EntityTag]) -> impl Iterator<Item = &TaggedState> {
        tags.iter().filter_map(|tag| self.0.get(&tag.0))
    }
}

#[derive(Debug)]
pub(super) struct TaggedState {
    generation: Timestamp,
    fields: Fields,
    pub(super) source_ids: Vec<EntryId>,
}

impl TaggedState {
    pub(super) fn matches_record(&self, record: &Record) -> bool {
        self.generation == get_tagged_generation(record)
            && self.fields.has_same_ranks(&record.fields)
            && self.fields.has_same_content(&record.fields)
            && self.fields.find_attempt_date() == record.fields.find_attempt_date()
    }
}

/// The attempts of an add are one state, also if one has joined the generation of an import.
pub(super) fn get_tagged_generation(record: &Record) -> Timestamp {
    if record.generation.is_initial() { Timestamp(0) } else { record.generation.to_timestamp() }
}

pub(super) fn list_source_ids(memory: &Memory<'_>) -> Vec<EntryId> {
    let mut ids = Vec::from_iter(memory.iter_content_sources().map(Record::get_id));
    ids.extend(memory.has_earlier_attempt().then(|| memory.creation_source.get_id()));
    ids.sort_unstable();
    ids.dedup();
    ids
}
