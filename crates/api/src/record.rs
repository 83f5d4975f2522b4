//! The format of `recallstore import` and `recallstore export`.

use recallstore_model::DateTime;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::Embedding;
use crate::serde_adapters::{deserialize_present, optional_text};

/// One line of a JSON Lines file. `E` selects how the embedding is written.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "E: Deserialize<'de>"))]
pub struct MemoryRecord<E = Embedding> {
    pub assistant: String,
    pub id: Option<String>,
    pub text: String,
    pub metadata: Option<Box<RawValue>>,
    #[serde(default, with = "optional_text")]
    pub created_at: Option<DateTime>,
    #[serde(default, with = "optional_text")]
    pub updated_at: Option<DateTime>,
    #[serde(default, with = "optional_text", skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<DateTime>,
    /// Absent for the built-in embedding of `text`; null for no embedding.
    #[serde(default, deserialize_with = "deserialize_present")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embedding: Option<Option<E>>,
}
