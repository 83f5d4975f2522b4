//! Converts traces and conflicts to their JSON forms.

use std::collections::BTreeMap;

use recallstore_api::{
    self as api, ConflictField, EntryId, FieldSources, LogEntry, ReadFields, TraceResponse,
};
use recallstore_model::{Entry, FieldId, FieldName};
use recallstore_replica::{Conflict, Trace};

/// `current` has the values of the live memory. Unless `is_admin`, it shows no others.
pub(in crate::http) fn convert_trace<'a>(
    trace: &'a Trace,
    is_admin: bool,
    read: ReadFields,
) -> TraceResponse<'a> {
    // In reverse, so that an entry's first winner stays in the map.
    let winners = BTreeMap::from_iter(trace.conflicts.iter().rev().map(|conflict| {
        let winner = conflict.winner.as_entry();
        let winner = EntryId { origin: winner.origin(), sequence: winner.sequence() };
        (conflict.lost.as_entry().version(), winner)
    }));
    let convert_entry = |entry: Entry<'a>| {
        let converted =
            LogEntry { lost_to: winners.get(&entry.version()).copied(), ..entry.into() };
        if is_admin { converted } else { LogEntry { text: None, metadata: None, ..converted } }
    };
    let mut current = convert_entry(trace.current.as_entry());
    let mut stored = None;
    if let Some(memory) = &trace.memory {
        let (memory, entry) = (memory.as_entry(), trace.current.as_entry());
        let get_values = |entry: Entry<'a>| (entry.text(), entry.metadata(), entry.expires_at());
        let is_merged = get_values(memory) != get_values(entry);
        stored = (is_admin && is_merged).then(|| convert_entry(entry));
        let LogEntry { text, metadata, expires_at, .. } = LogEntry::from(memory);
        (current.text, current.metadata, current.expires_at) = (text, metadata, expires_at);
    }
    TraceResponse {
        current,
        stored,
        conflicts: trace.conflicts.iter().map(|each| convert_conflict(each, is_admin)).collect(),
        fields: convert_fields(trace),
        expired_at: trace.expired_at,
        history: trace.history.iter().map(|entry| convert_entry(entry.as_entry())).collect(),
        history_truncated: trace.is_truncated,
        held_by: trace.held_by.clone(),
        read,
    }
}

fn convert_fields(trace: &Trace) -> Option<FieldSources> {
    let (mut text, mut embedding, mut metadata, mut expires_at) = (None, None, None, None);
    let mut metadata_keys = BTreeMap::new();
    for &(ref name, origin, sequence) in &trace.fields {
        let source = EntryId { origin, sequence };
        match name {
            FieldName::Text => text = Some(source),
            FieldName::Embedding => embedding = Some(source),
            FieldName::Metadata => metadata = Some(source),
            FieldName::ExpiresAt => expires_at = Some(source),
            FieldName::MetadataKey(key) => _ = metadata_keys.insert(key.clone(), source),
        }
    }
    Some(FieldSources {
        text: text?,
        embedding: embedding?,
        metadata: metadata?,
        expires_at,
        metadata_keys,
    })
}

/// Unless `is_admin`, it names only the metadata keys that the live memory has.
pub(in crate::http) fn convert_conflict(conflict: &Conflict, is_admin: bool) -> api::Conflict {
    let (lost, winner) = (conflict.lost.as_entry(), conflict.winner.as_entry());
    let names = [
        (FieldId::TEXT, ConflictField::Text),
        (FieldId::EMBEDDING, ConflictField::Embedding),
        (FieldId::METADATA, ConflictField::Metadata),
        (FieldId::CREATED_AT, ConflictField::CreatedAt),
        (FieldId::EXPIRES_AT, ConflictField::ExpiresAt),
    ];
    let fields = names.into_iter().filter(|(field, _)| conflict.fields.contains(field));
    let keys = conflict.keys.iter();
    let mut metadata_keys =
        Vec::from_iter(keys.map(|key| key.name.clone().filter(|_| is_admin || key.is_live)));
    metadata_keys.sort_unstable();
    api::Conflict {
        assistant: lost.assistant().to_owned(),
        id: lost.id().to_owned(),
        lost: lost.into(),
        winner: winner.into(),
        fields: fields.map(|(_, name)| name).collect(),
        metadata_keys,
    }
}

/// Covers `conflicts` and their JSON, in which a control character takes six bytes.
pub(in crate::http) fn estimate_conflict_bytes<'a>(
    conflicts: impl Iterator<Item = &'a Conflict>,
) -> usize {
    conflicts.map(|conflict| 7 * conflict.count_bytes()).sum()
}
