//! Bodies of the routes that write.

use std::borrow::Cow;

use recallstore_model::limits::MAX_BATCH_OPERATIONS;
use recallstore_model::{DateTime, EntityTag, Origin, Sequence};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::schema::{Filter, Metadata};
use crate::serde_adapters::{
    deserialize_bounded, deserialize_present, is_false, nullable_text, optional_text, text,
};
use crate::{Embedding, ReadFields};

/// The body of `POST A/memories` and `PUT A/memories/{id}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MemoryBody {
    pub text: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Metadata>)]
    pub metadata: Option<Box<RawValue>>,
    /// Absent for the built-in embedding of `text`; null for no embedding.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Embedding>)]
    pub embedding: Option<Option<Embedding>>,
    /// For migrations; it never affects conflicts or erases. The default is the time of the write.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub created_at: Option<DateTime>,
    /// For migrations, like `created_at`.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub updated_at: Option<DateTime>,
    /// From this time on, reads omit the memory. Without it, the memory does not expire.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<DateTime>,
}

/// The body of `PATCH A/memories/{id}`. An absent field keeps its stored value.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MemoryPatch {
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Metadata>)]
    pub metadata: Option<Box<RawValue>>,
    /// Sets these top-level keys of `metadata`, and removes those that are null.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Metadata>)]
    pub metadata_patch: Option<Box<RawValue>>,
    /// Null removes the embedding.
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Embedding>)]
    pub embedding: Option<Option<Embedding>>,
    /// Null removes the expiry.
    #[serde(default, with = "nullable_text", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<DateTime>, default = json!(null))]
    pub expires_at: Option<Option<DateTime>>,
}

/// The body of `POST A/batch`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_BATCH_OPERATIONS>")]
    pub operations: Vec<BatchOperation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BatchOperationKind {
    #[default]
    Add,
    Put,
    Update,
    Delete,
}

/// An add or put has the fields of [`MemoryBody`], and an update those of [`MemoryPatch`].
// It is not an enum, because serde's tagged enums cannot hold a `RawValue`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchOperation {
    pub op: BatchOperationKind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// For an update: the value of an `If-Match` header. The default is `*`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub if_match: Option<String>,
    /// For an update: sets these top-level keys of `metadata`, and removes those that are null.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Metadata>)]
    pub metadata_patch: Option<Box<RawValue>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Metadata>)]
    pub metadata: Option<Box<RawValue>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Embedding>)]
    pub embedding: Option<Option<Embedding>>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub created_at: Option<DateTime>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub updated_at: Option<DateTime>,
    /// From this time on, reads omit the memory. In an update, null removes the expiry.
    #[serde(default, with = "nullable_text", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<DateTime>)]
    pub expires_at: Option<Option<DateTime>>,
}

/// The body of `POST A/delete`. The replica first waits for up to 2 s for the writes that the other
/// members hold, and skips a match that changes before the commit.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteMatchingRequest {
    #[schema(value_type = Filter)]
    pub filter: Box<RawValue>,
    /// Deletes nothing, and returns the number of all matches as `deleted_count`. The request's
    /// `Idempotency-Key` is ignored.
    #[serde(default, skip_serializing_if = "is_false")]
    pub dry_run: bool,
}

/// The body of `POST A/erase`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EraseRequest {
    /// The name in the path.
    pub assistant: String,
}

/// One acknowledged operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt<'a> {
    /// Absent for an erase.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<Cow<'a, str>>,
    #[serde(with = "text")]
    pub origin: Origin,
    pub sequence: Sequence,
    /// Absent for an erase.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub etag: Option<EntityTag>,
    /// For an erase: the number of memories that a read on its replica could return.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erased_count: Option<u64>,
    /// For an erase: whether it can miss recent writes of unreachable replicas, and must be repeated.
    #[serde(default, skip_serializing_if = "is_false")]
    pub clock_behind: bool,
    pub token: Cow<'a, str>,
    /// Whether an earlier attempt made the write.
    #[serde(default, skip_serializing_if = "is_false")]
    pub replayed: bool,
    /// Whether the write arrived after a later one, and so had no effect, wholly or in one field.
    #[serde(default, skip_serializing_if = "is_false")]
    pub superseded: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchResponse<'a> {
    pub receipts: Vec<Receipt<'a>>,
    pub token: Cow<'a, str>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub replayed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeleteMatchingResponse {
    pub deleted_count: usize,
    /// Whether more than 10,000 memories matched, or a match changed and was skipped.
    pub has_more: bool,
    /// Whether the request had `dry_run`, so that nothing was deleted.
    #[serde(default, skip_serializing_if = "is_false")]
    pub dry_run: bool,
    #[serde(default, skip_serializing_if = "is_false")]
    pub replayed: bool,
    #[serde(flatten)]
    pub read: ReadFields,
}
