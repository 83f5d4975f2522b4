//! Bodies of the routes that manage API keys.

use recallstore_model::{DateTime, KeyId, ReplicaName, Role, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ReadFields;
use crate::serde_adapters::{deserialize_optional_integer, optional_text, text};

/// The body of `POST /v1/keys`. A repeat by the same caller, with the same body and
/// `Idempotency-Key`, returns the same key on any replica.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateKeyRequest {
    pub role: Role,
    /// Limits the key to this assistant.
    pub assistant: Option<String>,
    /// Limits the key to the assistants whose names start with this.
    pub prefix: Option<String>,
    /// Requests per second on each replica.
    #[schema(minimum = 1, maximum = 1_000_000)]
    #[serde(default, deserialize_with = "deserialize_optional_integer")]
    pub rate_limit: Option<u32>,
    /// A label for operators.
    #[schema(max_length = 256)]
    pub name: Option<String>,
}

impl CreateKeyRequest {
    /// A key for all assistants, without a rate limit.
    pub fn new(role: Role) -> Self {
        Self { role, assistant: None, prefix: None, rate_limit: None, name: None }
    }
}

// Not `Debug`, so that the key cannot reach a log by accident.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct CreateKeyResponse {
    /// The value for `Authorization: Bearer`. The cluster stores only its hash.
    pub key: String,
    #[serde(flatten)]
    pub receipt: KeyReceipt,
}

/// The body of `POST /v1/keys/{id}/revoke`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeKeyRequest {
    /// The id in the path.
    // It is parsed later, because serde's error would repeat a key that was sent by mistake.
    #[schema(value_type = KeyId)]
    pub id: String,
}

/// An acknowledged creation or revocation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyReceipt {
    #[serde(with = "text")]
    pub id: KeyId,
    /// The members of the answering shard that have not confirmed the change yet.
    pub pending_replicas: Vec<ReplicaName>,
    /// The other shards that have not confirmed it for all their members. It is in force on all
    /// replicas that neither list covers.
    #[serde(default)]
    pub pending_shards: Vec<ShardId>,
    pub token: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyDescription {
    #[serde(with = "text")]
    pub id: KeyId,
    pub role: Role,
    pub assistant: Option<String>,
    pub prefix: Option<String>,
    pub rate_limit: Option<u32>,
    pub name: Option<String>,
    #[serde(with = "text")]
    pub created_at: DateTime,
    /// The key that created this one, or null for the root key.
    #[serde(with = "optional_text")]
    pub created_by: Option<KeyId>,
    #[serde(with = "optional_text")]
    pub revoked_at: Option<DateTime>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeysResponse {
    pub keys: Vec<KeyDescription>,
    pub next_cursor: Option<String>,
    #[serde(flatten)]
    pub read: ReadFields,
}
