//! Checks a write against the limits, and computes its fingerprint. Neither reads stored data.

use recallstore_model::limits::{
    MAX_BATCH_OPERATIONS, MAX_IDEMPOTENCY_KEY_BYTES, MAX_TEXT_BYTES, check_assistant,
    check_embedding, check_id, check_range,
};
use recallstore_model::metadata::validate_metadata;
use recallstore_model::{DateTime, EmbeddingKind, KEY_ASSISTANT, OperationKind, StoreError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{EmbeddingInput, Operation, Precondition, WriteAction, WriteRequest};

/// The fields of any operation, so that one piece of code handles all kinds.
#[derive(Clone, Copy)]
pub(super) struct OperationFields<'a> {
    pub kind: OperationKind,
    /// `None` for an add.
    pub id: Option<&'a str>,
    pub precondition: Option<&'a Precondition>,
    pub text: Option<&'a str>,
    pub metadata: Option<&'a str>,
    pub embedding: Option<&'a EmbeddingInput>,
    pub created_at: Option<DateTime>,
    pub updated_at: Option<DateTime>,
}

impl<'a> From<&'a Operation> for OperationFields<'a> {
    fn from(operation: &'a Operation) -> Self {
        let from_memory = |kind, id, memory: Option<&'a crate::MemoryInput>| Self {
            kind,
            id,
            precondition: None,
            text: memory.map(|memory| memory.text.as_str()),
            metadata: memory.and_then(|memory| memory.metadata.as_deref()),
            embedding: memory.map(|memory| &memory.embedding),
            created_at: memory.and_then(|memory| memory.created_at),
            updated_at: memory.and_then(|memory| memory.updated_at),
        };
        match operation {
            Operation::Add { memory } => from_memory(OperationKind::Add, None, Some(memory)),
            Operation::Put { id, memory } => {
                from_memory(OperationKind::Put, Some(id), Some(memory))
            }
            Operation::Delete { id } => from_memory(OperationKind::Delete, Some(id), None),
            Operation::Update { id, precondition, changes } => Self {
                kind: OperationKind::Update,
                id: Some(id),
                precondition: Some(precondition),
                text: changes.text.as_deref(),
                metadata: changes.metadata.as_deref(),
                embedding: changes.embedding.as_ref(),
                created_at: changes.created_at,
                updated_at: changes.updated_at,
            },
        }
    }
}

pub(super) fn validate_request(request: &WriteRequest, dimension: usize) -> Result<(), StoreError> {
    check_assistant(&request.assistant)?;
    if let Some(key) = &request.options.idempotency_key {
        check_range("Idempotency-Key length in bytes", key.len(), 1, MAX_IDEMPOTENCY_KEY_BYTES)?;
    }
    match &request.action {
        WriteAction::Batch(operations) => {
            check_range("the number of operations", operations.len(), 1, MAX_BATCH_OPERATIONS)?;
            operations.iter().enumerate().try_for_each(|(index, operation)| {
                validate_operation(operation.into(), dimension)
                    .map_err(|error| add_operation_index(error, index, operations.len()))
            })
        }
        WriteAction::DeleteMatching(filter) if filter.is_empty() => {
            Err(StoreError::invalid_request(
                "filter has no condition; to delete all memories, erase the assistant",
            ))
        }
        WriteAction::DeleteMatching(_) | WriteAction::Erase => Ok(()),
    }
}

/// Names the failing operation if the batch has several.
pub(super) fn add_operation_index(error: StoreError, index: usize, count: usize) -> StoreError {
    if count == 1 {
        error
    } else {
        StoreError::new(error.code, format!("operations[{index}]: {error}"))
    }
}

fn validate_operation(fields: OperationFields<'_>, dimension: usize) -> Result<(), StoreError> {
    let OperationFields { kind, id, text, metadata, embedding, .. } = fields;
    id.map_or(Ok(()), check_id)?;
    check_range("text length in bytes", text.map_or(0, str::len), 0, MAX_TEXT_BYTES)?;
    metadata.map_or(Ok(()), validate_metadata)?;
    match (kind, text, metadata, embedding) {
        (.., Some(EmbeddingInput::Client(values))) => check_embedding(values, dimension),
        (OperationKind::Update, None, None, None) => Err(StoreError::invalid_request(
            "an update needs at least one of text, metadata and embedding",
        )),
        _ => Ok(()),
    }
}

/// Hashes what `request` means, whatever its encoding was. Fingerprints are stored and determine
/// the ids of adds, so this function is part of the format.
pub(super) fn compute_fingerprint(request: &WriteRequest) -> u64 {
    let mut hash = 0;
    let mut add_field = |field: Option<&[u8]>| {
        hash = xxh3_64_with_seed(field.unwrap_or_default(), hash ^ u64::from(field.is_some()));
    };
    // The repeat of an API key's write has the stored date, which its first attempt lacked.
    let has_client_dates = request.assistant != KEY_ASSISTANT;
    match &request.action {
        WriteAction::Erase => {}
        WriteAction::DeleteMatching(filter) => add_field(Some(filter.as_json().as_bytes())),
        WriteAction::Batch(operations) => {
            for fields in operations.iter().map(OperationFields::from) {
                add_field(Some(&[fields.kind as u8]));
                for text in [fields.id, fields.text, fields.metadata] {
                    add_field(text.map(str::as_bytes));
                }
                for date in [fields.created_at, fields.updated_at] {
                    add_field(date.as_ref().filter(|_| has_client_dates).map(bytemuck::bytes_of));
                }
                add_field(fields.embedding.map(|embedding| match embedding {
                    EmbeddingInput::Client(values) => bytemuck::cast_slice(values),
                    EmbeddingInput::BuiltIn => &[EmbeddingKind::BuiltIn as u8][..],
                    EmbeddingInput::None => &[],
                }));
                if let Some(Precondition::Matches(tags)) = fields.precondition {
                    tags.iter().for_each(|tag| add_field(Some(&tag.0.to_le_bytes())));
                }
            }
        }
    }
    hash
}
