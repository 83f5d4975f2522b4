//! Converts traces and conflicts to their JSON forms.

use std::collections::BTreeMap;

use recallstore_api::{self as api, EntryId, FieldSources, LogEntry, ReadFields, TraceResponse};
use recallstore_model::{Conflict, Entry, FieldName};
use recallstore_replica::Trace;

/// Unless `is_admin`, only the live memory's put or add and its updates keep their content.
pub(super) fn convert_trace<'a>(
    trace: &'a Trace,
    is_admin: bool,
    read: ReadFields,
) -> TraceResponse<'a> {
    let get_ancestry = |entry: Entry<'_>| (entry.version().generation, entry.creation());
    let current = trace.current.as_entry();
    let live_ancestry = current.operation().has_content().then(|| get_ancestry(current));
    let winners = BTreeMap::from_iter(trace.conflicts.iter().map(|Conflict { lost, winner }| {
        let winner = winner.as_entry();
        (
            lost.as_entry().version(),
            EntryId { origin: winner.origin(), sequence: winner.sequence() },
        )
    }));
    let convert_entry = |entry: Entry<'a>| {
        let converted =
            LogEntry { lost_to: winners.get(&entry.version()).copied(), ..entry.into() };
        if is_admin || Some(get_ancestry(entry)) == live_ancestry {
            converted
        } else {
            LogEntry { text: None, metadata: None, ..converted }
        }
    };
    TraceResponse {
        current: convert_entry(current),
        fields: convert_fields(trace),
        history: trace.history.iter().map(|entry| convert_entry(entry.as_entry())).collect(),
        history_truncated: trace.is_truncated,
        held_by: trace.held_by.clone(),
        read,
    }
}

fn convert_fields(trace: &Trace) -> Option<FieldSources> {
    let (mut text, mut embedding, mut metadata) = (None, None, None);
    let mut metadata_keys = BTreeMap::new();
    for &(ref name, origin, sequence) in &trace.fields {
        let source = EntryId { origin, sequence };
        match name {
            FieldName::Text => text = Some(source),
            FieldName::Embedding => embedding = Some(source),
            FieldName::Metadata => metadata = Some(source),
            FieldName::MetadataKey(key) => _ = metadata_keys.insert(key.clone(), source),
        }
    }
    Some(FieldSources { text: text?, embedding: embedding?, metadata: metadata?, metadata_keys })
}

pub(super) fn convert_conflict(conflict: &Conflict) -> api::Conflict {
    let (lost, winner) = (conflict.lost.as_entry(), conflict.winner.as_entry());
    api::Conflict {
        assistant: lost.assistant().to_owned(),
        id: lost.id().to_owned(),
        lost: lost.into(),
        winner: winner.into(),
    }
}
