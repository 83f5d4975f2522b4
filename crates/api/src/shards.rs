//! The shard map as clients see it.

use recallstore_model::{
    Member, ReplicaName, Shard, ShardId, ShardMap, ShardRange, ShardRecord, StoreError,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ShardPhase;

/// The response of `GET /v1/shards`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardsResponse {
    /// The shard of the answering replica.
    pub shard_id: ShardId,
    /// The shards that overlap the key's scope, ordered by `start`. The outer bounds are always
    /// `""` and null.
    pub shards: Vec<ShardDescription>,
}

/// A range of assistant names in UTF-8 byte order, and the replicas that store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardDescription {
    pub id: ShardId,
    /// The lowest name of the range.
    pub start: String,
    /// The lowest name above the range, or null for the last shard.
    pub end: Option<String>,
    pub members: Vec<ShardMember>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardMember {
    pub name: ReplicaName,
    pub region: String,
    /// Where clients reach it, as `http(s)://HOST:PORT`.
    pub url: String,
}

/// The body of `POST /v1/shards/{shard_id}/split`. It gets 412 if a member is not ready, a child
/// would be too small, or the plan in force has another `boundary` or other `upper_members`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SplitRequest {
    /// The id in the path.
    pub id: ShardId,
    /// The lowest assistant name of the upper child. The default divides the data evenly.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boundary: Option<String>,
    /// The members of the upper child. The default is every second one of each region.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upper_members: Option<Vec<ReplicaName>>,
    /// Accept a child with one member in a region, which takes no writes while it is cut off.
    #[serde(default)]
    pub allow_single_member_regions: bool,
    /// Only return the plan that is in force or would be proposed.
    #[serde(default)]
    pub dry_run: bool,
}

/// The plan of a split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SplitResponse {
    pub parent_id: ShardId,
    /// The lowest assistant name of the upper child.
    pub boundary: String,
    /// The lower and the upper child.
    #[schema(value_type = Vec<ShardId>, min_items = 2, max_items = 2)]
    pub child_ids: [ShardId; 2],
    /// How far the answering replica is. While it is `proposed`, a concurrent request can replace the plan.
    pub phase: ShardPhase,
}

impl ShardsResponse {
    /// Fails unless the shards assign each name to exactly one of them.
    pub fn to_map(&self) -> Result<ShardMap<ShardMember>, StoreError> {
        ShardMap::new(self.shards.iter().cloned().map(Into::into).collect())
    }
}

impl From<&Member> for ShardMember {
    fn from(Member { name, region, url, .. }: &Member) -> Self {
        Self { name: *name, region: region.clone(), url: url.clone() }
    }
}

impl From<&ShardRecord> for ShardDescription {
    fn from(record: &ShardRecord) -> Self {
        let ShardRange { start, end } = record.range.clone();
        Self { id: record.id, start, end, members: record.members.iter().map(Into::into).collect() }
    }
}

impl From<ShardDescription> for ShardRecord<ShardMember> {
    fn from(ShardDescription { id, start, end, members }: ShardDescription) -> Self {
        Self::new(Shard { id, range: ShardRange { start, end } }, members)
    }
}
