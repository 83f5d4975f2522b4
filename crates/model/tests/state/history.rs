//! Writes one memory's entries as replicas with different knowledge would.

use recallstore_model::metadata::apply_patch;
use recallstore_model::{
    Ancestor, ClusterId, EmbeddingKind, Entry, EntryDraft, EntryHistory, FieldId, FieldRevisions,
    Fields, FrameBuilder, Heads, Incarnation, OperationKind, Origin, OwnedEntry, Provenance,
    ReplacedState, Revision, Sequence, Stamp, Timestamp, WriterId, select_content_sources,
};

#[derive(Clone, Debug)]
pub enum Change {
    Put,
    Delete,
    Text(String),
    Embedding(u32),
    Metadata(String),
    Patch(String),
}

pub fn find_sources(held: &[OwnedEntry]) -> Vec<OwnedEntry> {
    let heads: Heads<Entry<'_>> = held.iter().map(OwnedEntry::as_entry).collect();
    select_content_sources(heads.iter().map(|entry| entry.to_owned_entry()).collect())
}

/// Returns the entry of `change` on a replica that holds `held`. `time` is also its sequence.
pub fn write_change(origin: u64, time: u64, change: &Change, held: &[OwnedEntry]) -> OwnedEntry {
    let (sources, timestamp) = (find_sources(held), Timestamp(time));
    let operation = match change {
        Change::Put => OperationKind::Put,
        Change::Delete => OperationKind::Delete,
        _ => OperationKind::Update,
    };
    let mut fields = Fields::default();
    if operation == OperationKind::Update {
        fields = Fields::from_entries(sources.iter().map(OwnedEntry::as_entry));
    }
    let written = match change {
        Change::Put | Change::Delete => Vec::new(),
        Change::Text(text) => {
            (fields.text, fields.embedding_kind) = (text, EmbeddingKind::None);
            fields.embedding_bytes = Default::default();
            vec![FieldId::TEXT]
        }
        Change::Embedding(bits) => {
            fields.embedding_kind = EmbeddingKind::Client;
            fields.embedding_bytes = bits.to_le_bytes().to_vec().into();
            vec![FieldId::EMBEDDING]
        }
        Change::Metadata(json) => {
            fields.metadata = json.into();
            vec![FieldId::METADATA]
        }
        Change::Patch(json) => {
            let (metadata, keys) = apply_patch(&fields.metadata, json);
            fields.metadata = metadata.into();
            keys.iter().map(|key| FieldId::for_metadata_key(key)).collect()
        }
    };
    let writer = WriterId::new(&time.to_le_bytes(), 0);
    fields.revisions.record_write(written, Revision { timestamp, writer });
    let heads: Heads<Entry<'_>> = held.iter().map(OwnedEntry::as_entry).collect();
    let parents = &Vec::from_iter(heads.iter().map(|head| head.version().entry_id()));
    let ancestor = (heads.winner())
        .map(|head| Ancestor { generation: head.version().generation, creation: head.creation() });
    let tables = Vec::from_iter(heads.iter().map(|head| head.field_revisions()));
    let replaced = ReplacedState {
        generation: ancestor.map(|ancestor| ancestor.generation),
        revisions: FieldRevisions::merge_tables(tables.iter()),
    };
    let provenance = Some(&Provenance { writer: Some(writer), ..replaced.into() });
    let origin = Origin { incarnation: Incarnation(origin), replica: "r1-1".parse().unwrap() };
    let mut builder = FrameBuilder::new(origin, None);
    let ancestor = ancestor.filter(|_| operation == OperationKind::Update);
    builder.push_entry_with_history(
        EntryDraft { operation, assistant: "a", id: "m", content: fields.as_content(), ancestor },
        &EntryHistory {
            revisions: fields.revisions.clone(),
            parents,
            provenance,
            ..EntryHistory::default()
        },
    );
    let stamp = Stamp { cluster_id: ClusterId(1), first_sequence: Sequence(time), timestamp };
    OwnedEntry::parse(builder.finish_frame(stamp).as_bytes().clone()).unwrap()
}
