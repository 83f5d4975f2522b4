//! The documented input limits.

use crate::StoreError;

pub const MAX_ASSISTANT_BYTES: usize = 256;
pub const MAX_ID_BYTES: usize = 512;
pub const MAX_TEXT_BYTES: usize = 64 << 10;
pub const MAX_METADATA_BYTES: usize = 64 << 10;
pub const MAX_METADATA_DEPTH: usize = 16;
/// Distinct top-level keys that `metadata_patch` may name until `metadata` is replaced.
pub const MAX_PATCHED_KEYS: usize = 2000;
/// Every pair of replicas has a link, so the cost grows with the square of this.
pub const MAX_MEMBERS: usize = 64;
/// The size of the merge if every member patches one memory up to the limit, without seeing the
/// others. Updates keep such metadata, and imports accept it.
pub const MAX_MERGED_METADATA_BYTES: usize = MAX_MEMBERS * MAX_METADATA_BYTES;
pub const MAX_MERGED_PATCHED_KEYS: usize = MAX_MEMBERS * MAX_PATCHED_KEYS;
/// Parents that one entry records. They serve only to report conflicts.
pub const MAX_PARENT_COUNT: usize = 1024;
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;
/// The `token` field of a body, which can have a part for each shard.
pub const MAX_TOKEN_BYTES: usize = 1 << 20;
pub const MAX_BATCH_OPERATIONS: usize = 1000;
pub const MAX_BODY_BYTES: usize = 32 << 20;
pub const MAX_K: usize = 1000;
/// Each term of a query costs one lookup in each chunk of the index.
pub const MAX_KEYWORDS_BYTES: usize = 4 << 10;
/// The share of the vector score in a hybrid score, unless a search sets `vector_weight`.
pub const DEFAULT_VECTOR_WEIGHT: f64 = 0.3;
pub const MAX_LIST_LIMIT: usize = 10_000;
/// A page of a list ends before its stored entries exceed this.
pub const MAX_PAGE_BYTES: usize = 32 << 20;
pub const MAX_DELETE_MATCHES: usize = 10_000;
pub const MAX_NAMED_ASSISTANTS: usize = 100;
/// A decoded operand takes up to 25 times the size of its JSON.
pub const MAX_FILTER_BYTES: usize = 2 << 20;
pub const MAX_FILTER_CONDITIONS: usize = 1000;
/// Conditions that fold or parse each metadata value, at about 30 times the cost of any other.
pub const MAX_FILTER_CONVERSIONS: usize = 32;
pub const MAX_FILTER_VALUES: usize = 10_000;
pub const MAX_FILTER_DEPTH: usize = 16;
pub const MAX_DIMENSION: usize = 4096;

/// A field takes 24 bytes for its revision and up to 56 for its provenance. A parent takes 16.
const MAX_EXTENSION_BYTES: usize = 80 * MAX_MERGED_PATCHED_KEYS + 16 * MAX_PARENT_COUNT;
/// Upper bound of one encoded entry; 2 KiB covers the fixed parts, the assistant and the id.
pub const MAX_ENTRY_BYTES: usize =
    MAX_EXTENSION_BYTES + MAX_TEXT_BYTES + MAX_MERGED_METADATA_BYTES + 4 * MAX_DIMENSION + 2048;
/// Upper bound of one frame. It exceeds the body limit because updates store whole records.
/// Only a batch that updates merged memories beyond `MAX_METADATA_BYTES` can reach it.
pub const MAX_FRAME_BYTES: usize = MAX_BATCH_OPERATIONS * (256 << 10);

/// The id that a delete by filter deletes if it has no match, so that the log holds its attempt.
/// No request can write it, and receipts omit it.
pub const NO_MATCH_ID: &str = "$no-match-5f0c1b7e9a3d4c62";

/// Refuses a `value` outside `minimum..=maximum`. `subject` names what was counted.
pub fn check_range(
    subject: &str,
    value: usize,
    minimum: usize,
    maximum: usize,
) -> Result<(), StoreError> {
    if (minimum..=maximum).contains(&value) {
        return Ok(());
    }
    Err(StoreError::invalid_request(format!(
        "{subject} is {value}, but must be from {minimum} to {maximum}"
    )))
}

pub fn check_assistant(assistant: &str) -> Result<(), StoreError> {
    check_range("assistant length in bytes", assistant.len(), 1, MAX_ASSISTANT_BYTES)
}

pub fn check_id(id: &str) -> Result<(), StoreError> {
    check_range("id length in bytes", id.len(), 1, MAX_ID_BYTES)
}

/// Accepts what [`check_id`] does, except for the reserved id.
pub fn check_written_id(id: &str) -> Result<(), StoreError> {
    if id == NO_MATCH_ID {
        return Err(StoreError::invalid_request(format!("the id {id:?} is reserved")));
    }
    check_id(id)
}

/// Refuses an embedding of the wrong dimension, or one whose cosine is undefined.
pub fn check_embedding(embedding: &[f32], dimension: usize) -> Result<(), StoreError> {
    let message = if embedding.len() != dimension {
        format!(
            "embedding has dimension {}, but the cluster has dimension {dimension} \
             (set by `cluster init --dimension`)",
            embedding.len()
        )
    } else if let Some(index) = embedding.iter().position(|value| !value.is_finite()) {
        format!("embedding[{index}] is {}, but must be a finite f32", embedding[index])
    } else if embedding.iter().all(|value| *value == 0.0) {
        "embedding is all zero, so its cosine is undefined".to_owned()
    } else {
        return Ok(());
    };
    Err(StoreError::invalid_request(message))
}
