//! Bodies of the routes that read.

use std::fmt;

use recallstore_model::limits::MAX_NAMED_ASSISTANTS;
use recallstore_model::{DateTime, ReplicaName, Sequence};
use serde::de::value::SeqAccessDeserializer;
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::schema::Filter;
use crate::serde_adapters::{deserialize_bounded, is_false, optional_text};
use crate::{Embedding, FieldSources, LogEntry, Memory, ReadFields, deserialize_optional_integer};

pub const DEFAULT_K: usize = 10;
pub const DEFAULT_LIMIT: usize = 100;

/// The body of `POST A/search` and `POST /v1/search`. It needs `keywords`, one of `text` and
/// `embedding`, or both for a hybrid search.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SearchRequest {
    /// Ranks the memories' texts by BM25, whatever their embeddings.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keywords: Option<String>,
    /// The share of `vector_score` in the `score` of a hybrid search.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_weight: Option<f64>,
    /// Is compared with the built-in embeddings.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embedding: Option<Embedding>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "deserialize_optional_integer")]
    pub k: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Filter>)]
    pub filter: Option<Box<RawValue>>,
    /// Omits the results with a lower `score`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_score: Option<f64>,
    #[serde(skip_serializing_if = "is_false")]
    pub include_embedding: bool,
    /// Only for `/v1/search`, which needs this or `assistant_prefix`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistants: Option<AssistantSelection>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistant_prefix: Option<String>,
    /// Merged with `Recall-Token`. It has room for the parts of all shards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The body of `POST A/list` and `POST /v1/list`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ListRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Filter>)]
    pub filter: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "deserialize_optional_integer")]
    pub limit: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// `id` (the default), or `newest` by `updated_at`. A cursor is valid only for its order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<ListOrder>,
    #[serde(skip_serializing_if = "is_false")]
    pub include_embedding: bool,
    /// Adds `client_embedding` to each memory.
    #[serde(skip_serializing_if = "is_false")]
    pub include_client_embedding: bool,
    /// Only for `/v1/list`, which needs this or `assistant_prefix`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistants: Option<AssistantSelection>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistant_prefix: Option<String>,
    /// Merged with `Recall-Token`. It has room for the parts of all shards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The body of `POST A/count` and `POST /v1/count`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CountRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Filter>)]
    pub filter: Option<Box<RawValue>>,
    /// Only for `/v1/count`, which needs this or `assistant_prefix`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistants: Option<AssistantSelection>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub assistant_prefix: Option<String>,
    /// Merged with `Recall-Token`. It has room for the parts of all shards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ListOrder {
    #[default]
    Id,
    Newest,
}

/// The string `"all"`, or an array of names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AssistantSelection {
    All,
    #[serde(untagged)]
    Named(Vec<String>),
}

// Not derived, because the error of an untagged enum names neither the value nor the choices.
impl<'de> Deserialize<'de> for AssistantSelection {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(SelectionVisitor)
    }
}

struct SelectionVisitor;

impl<'de> Visitor<'de> for SelectionVisitor {
    type Value = AssistantSelection;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("\"all\" or an array of names")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        match text {
            "all" => Ok(AssistantSelection::All),
            _ => Err(E::invalid_value(Unexpected::Str(text), &self)),
        }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, names: A) -> Result<Self::Value, A::Error> {
        deserialize_bounded::<_, _, MAX_NAMED_ASSISTANTS>(SeqAccessDeserializer::new(names))
            .map(AssistantSelection::Named)
    }
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct GetResponse<'a> {
    #[serde(flatten)]
    pub memory: Memory<'a>,
    #[serde(flatten)]
    pub read: ReadFields,
}

// Not derived, because a flattened struct cannot deserialize a `RawValue`.
impl<'de> Deserialize<'de> for GetResponse<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = Box::<RawValue>::deserialize(deserializer)?;
        Ok(Self {
            memory: serde_json::from_str(json.get()).map_err(D::Error::custom)?,
            read: serde_json::from_str(json.get()).map_err(D::Error::custom)?,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SearchResponse<'a> {
    /// Best first. Ties are ordered by assistant, and then by id.
    pub results: Vec<Memory<'a>>,
    /// Memories whose embedding is of the other kind than the query's. A search without `keywords`
    /// omits them, and a hybrid search gives them a `vector_score` of 0.
    pub skipped_count: usize,
    /// Only with `range_start` or `range_end`: the memories whose embedding has the query's kind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comparable_count: Option<usize>,
    #[serde(flatten)]
    pub read: ReadFields,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ListResponse<'a> {
    pub memories: Vec<Memory<'a>>,
    pub next_cursor: Option<String>,
    #[serde(flatten)]
    pub read: ReadFields,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CountResponse {
    pub count: usize,
    #[serde(flatten)]
    pub read: ReadFields,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AssistantsResponse {
    pub assistants: Vec<String>,
    pub next_cursor: Option<String>,
    #[serde(flatten)]
    pub read: ReadFields,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TraceResponse<'a> {
    /// The greatest entry, with the text and metadata that a get returns.
    pub current: LogEntry<'a>,
    /// For an admin key: that entry with its own text and metadata, if a merge has changed those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored: Option<LogEntry<'a>>,
    /// Absent unless the memory is live.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fields: Option<FieldSources>,
    /// Present if the memory has expired, and is not deleted yet.
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub expired_at: Option<DateTime>,
    /// The other entries, greatest version first. Only an admin key sees their text and metadata.
    /// Compaction first removes those fields from a dead entry, and later the entry.
    pub history: Vec<LogEntry<'a>>,
    /// Whether the history exceeds 1,000 entries or 32 MiB.
    #[serde(default, skip_serializing_if = "is_false")]
    pub history_truncated: bool,
    #[serde(default)]
    #[schema(required)]
    pub conflicts: Vec<crate::Conflict>,
    /// The replicas that are known to hold `current`.
    pub held_by: Vec<ReplicaName>,
    #[serde(flatten)]
    pub read: ReadFields,
}

/// A page of one origin's log, without the entries of API keys.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogResponse<'a> {
    pub entries: Vec<LogEntry<'a>>,
    pub next_sequence: Option<Sequence>,
}
