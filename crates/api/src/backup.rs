//! Bodies of the routes under `/v1/backups`.

use recallstore_model::{DateTime, Origin, Shard, ShardId, ShardRange, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Watermark;
use crate::serde_adapters::{optional_text, text};

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct OpenBackupRequest {
    /// The pages may omit the entries at or below this watermark.
    pub since: Watermark,
    /// Also answer while the replica is catching up, when it may lack acknowledged writes.
    pub allow_stale: bool,
    /// Return the whole log and the salvage files, even with corrupt or unreadable bytes. The pages
    /// can omit and repeat entries, and `active_key_ids` is empty.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_corrupt: bool,
}

/// A pinned log. A replica has at most 8, and releases one after 120 s without a read. After an
/// erasure of its content, a read gets 404.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OpenBackupResponse {
    pub id: u32,
    pub page_count: usize,
    /// The size of all pages.
    pub byte_count: u64,
    /// Whether the tombstone of a delete beyond the request's `since` may have been dropped.
    #[serde(default)]
    pub may_lack_deletes: bool,
    pub source: BackupSource,
}

/// The cluster, the shard and the instant that a backup was taken from.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupSource {
    pub format_version: u32,
    pub cluster_id: String,
    /// When the cluster was itself restored. It distinguishes clusters that share an id.
    #[serde(with = "optional_text")]
    pub restored_at: Option<DateTime>,
    pub dimension: usize,
    /// The backup has only the assistants of this shard, from `range_start` up to `range_end`.
    #[serde(default)]
    pub shard_id: ShardId,
    #[serde(default)]
    pub range_start: String,
    #[serde(default)]
    pub range_end: Option<String>,
    #[serde(with = "text")]
    pub origin: Origin,
    #[serde(with = "text")]
    pub created_at: DateTime,
    pub watermark: Watermark,
    /// The API keys that are not revoked.
    pub active_key_ids: Vec<String>,
    /// The log has no version below an earlier delete. `restore replica` needs a time that is not
    /// below the cluster's horizon.
    #[serde(default, with = "text")]
    pub clean_time: Timestamp,
}

impl BackupSource {
    pub fn to_shard(&self) -> Shard {
        let range = ShardRange { start: self.range_start.clone(), end: self.range_end.clone() };
        Shard { id: self.shard_id, range }
    }
}
