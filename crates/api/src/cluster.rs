//! Bodies of the routes under `/v1/cluster`, for which one replica consults all members.

use recallstore_model::{DateTime, Origin, ReplicaName, ShardId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::serde_adapters::{deserialize_integer, text};
use crate::{Counters, IndexStatus, PeerStatus, Progress, ReplicaState, ShardPhase, Watermark};

pub const DEFAULT_AUDIT_BYTES_PER_SECOND: u64 = 16 << 20;
pub const DEFAULT_MEMBER_TIMEOUT_SECONDS: u64 = 60;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterResponse {
    /// The replica that answered.
    pub replica: ReplicaName,
    /// The upper bounds of the buckets of `latency_counts`, whose last bucket has none.
    pub latency_bounds_seconds: Vec<f64>,
    pub members: Vec<MemberStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    pub name: ReplicaName,
    pub region: String,
    /// Null if the member is unreachable or did not answer within a second.
    pub report: Option<MemberReport>,
}

/// A member's status.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberReport {
    #[serde(with = "text")]
    pub origin: Origin,
    /// The release that the replica runs.
    pub version: String,
    pub shard_id: ShardId,
    pub shard_phase: ShardPhase,
    pub state: ReplicaState,
    pub uptime_seconds: f64,
    #[serde(with = "text")]
    pub certificate_expires_at: DateTime,
    pub watermark: Watermark,
    /// The sum of the watermark.
    pub entry_count: u64,
    pub lag: u64,
    /// Entries of which no member has an intact copy, and whose loss no operator has accepted.
    #[serde(default)]
    pub lost_entry_count: u64,
    pub clock_offset_seconds: f64,
    /// Entries that no other region is known to hold. Null if there is no other region.
    pub single_region_entry_count: Option<u64>,
    pub peers: Vec<PeerStatus>,
    pub rebuild: Option<Progress>,
    pub compaction: Option<Progress>,
    pub index: IndexStatus,
    pub counters: Counters,
    pub resources: ResourceStatus,
    pub reads: RequestTotals,
    pub writes: RequestTotals,
    /// The latest cluster audit that this member coordinated.
    pub audit: Option<AuditSummary>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResourceStatus {
    pub disk_free_bytes: Option<u64>,
    /// Free space below which writes are refused.
    pub disk_reserved_bytes: u64,
    /// Null outside Linux.
    pub resident_bytes: Option<u64>,
    pub memory_budget_bytes: u64,
}

/// Requests since the process started.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RequestTotals {
    pub request_count: u64,
    /// Those answered with 429, 503 or 504.
    pub failure_count: u64,
    /// The number in each latency bucket, without the refused ones.
    pub latency_counts: Vec<u64>,
}

/// The body of `POST /v1/cluster/audit`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterAuditRequest {
    /// The rate at which each member reads its data.
    #[schema(minimum = 1024, maximum = 1099511627776_u64)]
    #[serde(deserialize_with = "deserialize_integer")]
    pub bytes_per_second: u64,
    /// How long a member may be unreachable or behind before the audit continues without it.
    #[schema(minimum = 1, maximum = 86400)]
    #[serde(deserialize_with = "deserialize_integer")]
    pub member_timeout_seconds: u64,
}

impl Default for ClusterAuditRequest {
    fn default() -> Self {
        Self {
            bytes_per_second: DEFAULT_AUDIT_BYTES_PER_SECOND,
            member_timeout_seconds: DEFAULT_MEMBER_TIMEOUT_SECONDS,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterAuditResponse {
    #[serde(flatten)]
    pub summary: AuditSummary,
    /// The first 1,000 of `finding_count`.
    pub findings: Vec<AuditFinding>,
    /// The members that were left out from some point on.
    pub skipped_members: Vec<SkippedMember>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct AuditSummary {
    pub state: AuditState,
    #[serde(with = "text")]
    pub started_at: DateTime,
    /// The fraction of the assistants that is done.
    pub progress: f64,
    pub assistant_count: u64,
    pub memory_count: u64,
    /// The number of assistants that differ.
    pub finding_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AuditState {
    Running,
    /// All members agree on every assistant.
    Passed,
    /// At least one assistant differs.
    Failed,
    /// No difference was found, but a member was skipped.
    Incomplete,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditFinding {
    pub assistant: String,
    /// The replicas, grouped by equal memories, largest group first.
    pub groups: Vec<ReplicaGroup>,
    /// The replicas whose index disagrees with their own rows and log.
    pub index_mismatches: Vec<ReplicaName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaGroup {
    pub replicas: Vec<ReplicaName>,
    pub memory_count: u64,
    pub digest: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SkippedMember {
    pub name: ReplicaName,
    pub cause: String,
}
