//! Responses of the routes for operators.

use recallstore_model::{DateTime, Origin, ReplicaName, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::serde_adapters::{optional_text, text};
use crate::{ShardPhase, Watermark};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatusResponse {
    pub name: ReplicaName,
    pub region: String,
    #[serde(default)]
    pub shard_id: ShardId,
    /// It is `complete` unless a split is in progress.
    #[serde(default)]
    pub shard_phase: ShardPhase,
    /// The release that the replica runs.
    pub version: String,
    pub state: ReplicaState,
    /// Why the replica refuses all requests, or in the state `ready` only reads and updates. Null
    /// if it serves them all. It is a sentence for operators, and its wording can change.
    #[serde(default)]
    pub refusal_cause: Option<String>,
    /// It changes at every start.
    #[serde(with = "text")]
    pub origin: Origin,
    pub dimension: usize,
    /// The last synced sequence of each origin.
    pub durable: Watermark,
    /// The last sequence of each origin that reads can see.
    pub watermark: Watermark,
    /// The last sequence of each origin that is flushed to index files.
    pub index_checkpoint: Watermark,
    /// Whether two other replicas hold all that this one holds.
    pub safe_to_wipe: bool,
    /// When the first of this replica's certificates, or the CA that issued it, expires.
    #[serde(with = "text")]
    pub certificate_expires_at: DateTime,
    /// Entries that peers hold and this replica lacks. It is at least 1 until a new disk has caught
    /// up with all members.
    pub lag: u64,
    /// Entries of which no member has an intact copy, and whose loss no operator has accepted.
    #[serde(default)]
    pub lost_entry_count: u64,
    /// This host's clock minus the median of the members' clocks.
    #[serde(default)]
    pub clock_offset_seconds: f64,
    /// Whether the version clock lacks a downtime, so that unreachable members may have later times.
    #[serde(default)]
    pub clock_behind: bool,
    pub peers: Vec<PeerStatus>,
    /// Null unless the index is being rebuilt.
    pub rebuild: Option<Progress>,
    /// Null unless a requested or periodic erasure is running. A restart discards the request, so
    /// null confirms its end only if `origin` is unchanged.
    pub compaction: Option<Progress>,
    /// Whether the last requested compaction has left expired memories that could not be deleted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub expired_content_remains: bool,
    pub index: IndexStatus,
    pub counters: Counters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Ready,
    CatchingUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    Ready,
    CatchingUp,
    Unreachable,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PeerStatus {
    pub name: ReplicaName,
    pub region: String,
    /// The URL for clients, from the configuration.
    pub url: String,
    pub state: PeerState,
    #[serde(with = "optional_text")]
    pub origin: Option<Origin>,
    /// Entries that this replica holds and the peer lacks.
    pub entries_behind: u64,
    /// Entries that the peer holds and this replica lacks.
    pub entries_ahead: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub done_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IndexStatus {
    /// How far flushing, merging or the compaction of the log is behind. At 1.0 writes are refused.
    pub backlog: f64,
    pub unflushed_bytes: u64,
    pub run_count: usize,
    pub cache_bytes: u64,
    /// The SIMD kernel that searches use.
    pub kernel: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    pub log_bytes: u64,
    pub sent_frame_bytes: u64,
    pub received_frame_bytes: u64,
    /// Writes that have lost to a concurrent write.
    #[serde(default)]
    pub conflict_count: u64,
    pub scrub_pass_count: u64,
    pub damage_found_count: u64,
    pub damage_pending_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditResponse {
    pub ok: bool,
    /// The number of live memories.
    pub row_count: u64,
    /// It is equal on replicas with equal watermarks.
    pub digest: String,
    pub watermark: Watermark,
    pub violations: Vec<String>,
}

/// The response of `/healthz`, `/readyz`, `/v1/index/rebuild` and `/v1/compact`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct OkResponse {
    pub ok: bool,
}

impl StatusResponse {
    /// Returns the shard whose data the replica replicates: the parent until a split has detached it.
    pub fn get_stored_shard_id(&self) -> ShardId {
        let parent_id =
            self.shard_id.parent().filter(|_| self.shard_phase == ShardPhase::Activated);
        parent_id.unwrap_or(self.shard_id)
    }
}
