//! Bodies of the routes that write.

use std::borrow::Cow;

use recallstore_model::{DateTime, EntityTag, Origin, Sequence};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::serde_adapters::{deserialize_present, is_false, optional_text, text};
use crate::{Embedding, ReadFields};

/// The body of `POST A/memories` and `PUT A/memories/{id}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemoryBody {
    pub text: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metadata: Option<Box<RawValue>>,
    /// `None` selects the built-in embedding; `Some(None)` (JSON `null`) selects no embedding.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embedding: Option<Option<Embedding>>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub created_at: Option<DateTime>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub updated_at: Option<DateTime>,
}

/// The body of `PATCH A/memories/{id}`. `None` keeps the stored value.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MemoryPatch {
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub metadata: Option<Box<RawValue>>,
    /// `Some(None)` (JSON `null`) removes the embedding.
    #[serde(deserialize_with = "deserialize_present", skip_serializing_if = "Option::is_none")]
    pub embedding: Option<Option<Embedding>>,
}

/// The body of `POST A/batch`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    pub operations: Vec<BatchOperation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BatchOperationKind {
    #[default]
    Add,
    Put,
    Update,
    Delete,
}

/// An add or put has the fields of [`MemoryBody`], and an update those of [`MemoryPatch`].
/// It is not an enum, because serde's tagged enums cannot hold a `RawValue`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchOperation {
    pub op: BatchOperationKind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// For an update: the value of an `If-Match` header. The default is `*`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub if_match: Option<String>,
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metadata: Option<Box<RawValue>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embedding: Option<Option<Embedding>>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub created_at: Option<DateTime>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub updated_at: Option<DateTime>,
}

/// The body of `POST A/delete`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeleteMatchingRequest {
    pub filter: Box<RawValue>,
}

/// One acknowledged operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt<'a> {
    /// `None` for an erase.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<Cow<'a, str>>,
    #[serde(with = "text")]
    pub origin: Origin,
    pub sequence: Sequence,
    /// `None` for an erase.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub etag: Option<EntityTag>,
    pub token: Cow<'a, str>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub replayed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchResponse<'a> {
    pub receipts: Vec<Receipt<'a>>,
    pub token: Cow<'a, str>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub replayed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteMatchingResponse {
    pub deleted_count: usize,
    pub has_more: bool,
    #[serde(default, skip_serializing_if = "is_false")]
    pub replayed: bool,
    #[serde(flatten)]
    pub read: ReadFields,
}
