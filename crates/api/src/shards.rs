//! The shard map as clients see it.

use recallstore_model::{
    Member, ReplicaName, Shard, ShardId, ShardMap, ShardRange, ShardRecord, StoreError,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
