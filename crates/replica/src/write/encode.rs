//! Turns operations into whole-record entries: generates ids, embeds text, and resolves updates.

use std::borrow::Cow;
use std::collections::BTreeMap;

use recallstore_model::{
    Ancestor, Content, DateTime, EmbeddingKind, EntityTag, Entries, Entry, EntryDraft, ErrorCode,
    FrameBuilder, OperationKind, OwnedEntry, StoreError, hash_parts,
};
use recallstore_storage::{ReadMode, RowKey};
use recallstore_vector::embed_text;

use super::validate::{OperationFields, add_operation_index};
use crate::error::Failure;
use crate::snapshot::Snapshot;
use crate::{EmbeddingInput, Operation, Precondition};

/// A frame of one assistant, with the row keys that its content depends on and that it changes.
pub(super) struct FrameDraft {
    pub builder: FrameBuilder,
    pub read_keys: Vec<RowKey>,
    pub written_keys: Vec<RowKey>,
}

/// A live memory as an update sees it: stored, or written earlier in the same batch.
#[derive(Clone, Default)]
struct Record<'a> {
    text: &'a str,
    metadata: &'a str,
    embedding_kind: EmbeddingKind,
    embedding_bytes: Cow<'a, [u8]>,
    created_at: Option<DateTime>,
    ancestor: Option<Ancestor>,
    /// `None` for a version of this batch, whose tag no client can know.
    entity_tag: Option<EntityTag>,
}

impl FrameDraft {
    pub fn push_tombstone(&mut self, operation: OperationKind, assistant: &str, id: &str) {
        self.push_entry(EntryDraft {
            operation,
            assistant,
            id,
            content: Content::default(),
            ancestor: None,
        });
    }

    /// Whether a repeat of `frame` would overwrite a later update with the record that it replaced.
    /// A later put, delete or erase is safe, because a repeated update keeps its ancestry and loses.
    pub fn has_later_update(
        &mut self,
        frame: &Entries,
        snapshot: &Snapshot,
        mode: ReadMode,
    ) -> Result<bool, Failure> {
        for stored in frame.iter().filter(|entry| entry.operation() == OperationKind::Update) {
            let (assistant, id) = (stored.assistant(), stored.id());
            self.read_keys
                .extend([RowKey::for_memory(assistant, id), RowKey::for_erase(assistant)]);
            let Some(live) = snapshot.find_live_entry(assistant, id, mode)? else { continue };
            let (live, stored) = (live.as_entry().version(), stored.version());
            // The entries of one frame differ only in their sequences.
            if live.generation == stored.generation
                && (live.revision, live.incarnation) > (stored.revision, stored.incarnation)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Repeats a stored frame, which then gets new sequences and a new timestamp.
    pub fn push_stored_frame(&mut self, frame: &Entries) {
        for entry in frame.iter() {
            let updates_same_frame = entry.version().generation == entry.timestamp();
            self.push_entry(EntryDraft {
                operation: entry.operation(),
                assistant: entry.assistant(),
                id: entry.id(),
                content: entry.to_content(),
                ancestor: (!updates_same_frame).then(|| entry.to_ancestor()),
            });
        }
    }

    /// Encodes `operations` in order. The ids of adds are derived from `id_seed`.
    pub fn push_operations(
        &mut self,
        (assistant, operations): (&str, &[Operation]),
        id_seed: &[u8],
        dimension: usize,
        snapshot: &Snapshot,
        mode: ReadMode,
    ) -> Result<(), Failure> {
        let mut stored: BTreeMap<&str, Option<OwnedEntry>> = BTreeMap::new();
        for operation in operations {
            if let Operation::Update { id, .. } = operation {
                stored.insert(id, snapshot.find_live_entry(assistant, id, mode)?);
                self.read_keys.push(RowKey::for_memory(assistant, id));
            }
        }
        if !stored.is_empty() {
            self.read_keys.push(RowKey::for_erase(assistant));
        }
        // The current state of each id that some operation updates.
        let mut records: BTreeMap<&str, Option<Record<'_>>> = (stored.iter())
            .map(|(id, entry)| {
                (*id, entry.as_ref().map(|entry| Record::from_entry(entry.as_entry())))
            })
            .collect();
        for (index, fields) in operations.iter().map(OperationFields::from).enumerate() {
            let id = fields.id.map_or_else(|| generate_id(id_seed, index).into(), Cow::Borrowed);
            let mut tracked = records.get_mut(&*id);
            let previous = tracked.as_mut().and_then(|record| record.take());
            let record = apply_operation(fields, &id, previous, dimension)
                .map_err(|error| add_operation_index(error, index, operations.len()))?;
            let content = Content {
                text: record.text,
                metadata: record.metadata,
                embedding_kind: record.embedding_kind,
                embedding_bytes: &record.embedding_bytes,
                created_at: record.created_at,
                updated_at: fields.updated_at,
            };
            let (operation, ancestor) = (fields.kind, record.ancestor);
            self.push_entry(EntryDraft { operation, assistant, id: &id, content, ancestor });
            if let Some(tracked) = tracked {
                *tracked = operation.has_content().then_some(record);
            }
        }
        Ok(())
    }

    fn push_entry(&mut self, draft: EntryDraft<'_>) {
        self.written_keys.push(RowKey::for_memory(draft.assistant, draft.id));
        self.builder.push_entry(draft);
    }
}

impl<'a> Record<'a> {
    fn from_entry(entry: Entry<'a>) -> Self {
        let Content { text, metadata, embedding_kind, embedding_bytes, created_at, .. } =
            entry.to_content();
        Self {
            text,
            metadata,
            embedding_kind,
            embedding_bytes: embedding_bytes.into(),
            created_at,
            ancestor: Some(entry.to_ancestor()),
            entity_tag: Some(entry.entity_tag()),
        }
    }
}

/// Returns the record that the operation stores. Only an update builds on `previous`.
fn apply_operation<'a>(
    fields: OperationFields<'a>,
    id: &str,
    previous: Option<Record<'a>>,
    dimension: usize,
) -> Result<Record<'a>, StoreError> {
    let base = match fields.precondition {
        Some(precondition) => check_precondition(precondition, id, previous)?,
        None => Record::default(),
    };
    let text = fields.text.unwrap_or(base.text);
    let (embedding_kind, embedding_bytes) = match (
        fields.embedding,
        fields.text,
        base.embedding_kind,
    ) {
        (Some(EmbeddingInput::Client(values)), ..) => {
            (EmbeddingKind::Client, Cow::Borrowed(bytemuck::cast_slice(values)))
        }
        (Some(EmbeddingInput::None), ..) => (EmbeddingKind::None, Cow::default()),
        (Some(EmbeddingInput::BuiltIn), ..) | (None, Some(_), EmbeddingKind::BuiltIn) => {
            let bytes = bytemuck::cast_slice(&embed_text(text, dimension)).to_vec();
            (EmbeddingKind::BuiltIn, Cow::Owned(bytes))
        }
        (None, Some(_), EmbeddingKind::Client) => {
            let message = format!(
                "memory {id:?} has a client embedding, so an update of `text` needs `embedding` too"
            );
            return Err(StoreError::new(ErrorCode::EmbeddingMismatch, message));
        }
        (None, _, kind) => (kind, base.embedding_bytes),
    };
    Ok(Record {
        text,
        metadata: fields.metadata.unwrap_or(base.metadata),
        embedding_kind,
        embedding_bytes,
        created_at: fields.created_at.or(base.created_at),
        ancestor: base.ancestor,
        entity_tag: None,
    })
}

fn check_precondition<'a>(
    precondition: &Precondition,
    id: &str,
    current: Option<Record<'a>>,
) -> Result<Record<'a>, StoreError> {
    let cause = match (current, precondition) {
        (None, _) => "does not exist",
        (Some(record), Precondition::Matches(tags))
            if !record.entity_tag.is_some_and(|tag| tags.contains(&tag)) =>
        {
            "has another ETag"
        }
        (Some(record), _) => return Ok(record),
    };
    Err(StoreError::new(
        ErrorCode::PreconditionFailed,
        format!("If-Match failed: memory {id:?} {cause}"),
    ))
}

fn generate_id(seed: &[u8], batch_index: usize) -> String {
    format!("{:032x}", u128::from_be_bytes(hash_parts(&[seed, &batch_index.to_le_bytes()])))
}
