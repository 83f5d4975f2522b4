//! The map from assistant names to shards and their members.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Shard, ShardId, ShardRange};
use crate::{KeyScope, Member, ReplicaName, StoreError};

/// One shard of a [`ShardMap`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord<M = Member> {
    pub id: ShardId,
    pub range: ShardRange,
    pub members: Vec<M>,
    /// The names of former members, which keep an older record from adding them again.
    pub removed: Vec<ReplicaName>,
    /// How often each member has corrected its own region or addresses. An absent name has 0.
    pub address_versions: BTreeMap<ReplicaName, u64>,
}

impl<M> ShardRecord<M> {
    pub fn new(Shard { id, range }: Shard, members: Vec<M>) -> Self {
        Self { id, range, members, removed: Vec::new(), address_versions: BTreeMap::new() }
    }

    pub fn to_shard(&self) -> Shard {
        Shard { id: self.id, range: self.range.clone() }
    }
}

/// Assigns each assistant to exactly one shard. `M` describes a member: a server has [`Member`],
/// and a client has what it needs to connect.
///
/// The records are ordered by range, the ranges cover all names without overlap, and the ids are
/// unrelated and ascending. The map of a scoped key can omit shards at both ends, and then has
/// wider outer ranges.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShardMap<M = Member> {
    records: Vec<ShardRecord<M>>,
}

impl<M> ShardMap<M> {
    /// Sorts `records`, and fails unless they assign each name to exactly one shard.
    pub fn new(mut records: Vec<ShardRecord<M>>) -> Result<Self, StoreError> {
        let refuse = |problem: String| {
            Err(StoreError::invalid_request(format!("the shard map is invalid: {problem}")))
        };
        records.sort_by_key(|record| record.id);
        let (Some(first), Some(last)) = (records.first(), records.last()) else {
            return refuse("it has no shards".to_owned());
        };
        records.iter().try_for_each(|record| record.range.validate())?;
        if !first.range.start.is_empty() {
            return refuse(format!("no shard has the names below {}", first.to_shard()));
        }
        if last.range.end.is_some() {
            return refuse(format!("no shard has the names above {}", last.to_shard()));
        }
        for (lower, upper) in records.iter().tuple_windows() {
            if !lower.id.is_followed_by(upper.id)
                || lower.range.end.as_ref() != Some(&upper.range.start)
            {
                let (lower, upper) = (lower.to_shard(), upper.to_shard());
                return refuse(format!("{upper} does not directly follow {lower}"));
            }
        }
        Ok(Self { records })
    }

    /// Returns the map of a cluster whose only shard is `s`.
    pub fn with_single_shard(members: Vec<M>) -> Self {
        Self { records: vec![ShardRecord::new(Shard::default(), members)] }
    }

    /// Returns all shards, ordered by range. There is at least one.
    pub fn records(&self) -> &[ShardRecord<M>] {
        &self.records
    }

    pub fn shard_count(&self) -> usize {
        self.records.len()
    }

    pub fn find_by_id(&self, id: ShardId) -> Option<&ShardRecord<M>> {
        let index = self.records.binary_search_by_key(&id, |record| record.id).ok()?;
        Some(&self.records[index])
    }

    /// Returns the shard `id`, or else its ancestor or its descendants.
    pub fn find_related(&self, id: ShardId) -> &[ShardRecord<M>] {
        let is_related = |record: &ShardRecord<M>| record.id.is_related_to(id);
        let start = self.records.partition_point(|record| record.id < id && !is_related(record));
        let candidates = &self.records[start..];
        &candidates[..candidates.partition_point(is_related)]
    }

    /// Returns the index in [`Self::records`] of the shard that has `assistant`.
    pub fn find_owner_index(&self, assistant: &str) -> usize {
        self.records.partition_point(|record| record.range.start.as_str() <= assistant) - 1
    }

    pub fn find_owner(&self, assistant: &str) -> &ShardRecord<M> {
        &self.records[self.find_owner_index(assistant)]
    }

    /// Returns the shards that can have a name that starts with `prefix`. There is at least one.
    pub fn find_by_prefix(&self, prefix: &str) -> &[ShardRecord<M>] {
        let candidates = &self.records[self.find_owner_index(prefix)..];
        &candidates[..candidates.partition_point(|record| record.range.overlaps_prefix(prefix))]
    }

    /// Returns the shards that overlap `range`.
    pub fn find_by_range(&self, range: &ShardRange) -> &[ShardRecord<M>] {
        let candidates = &self.records[self.find_owner_index(&range.start)..];
        &candidates[..candidates.partition_point(|record| record.range.overlaps_range(range))]
    }

    /// Returns the shards that overlap `scope`. There is at least one.
    pub fn find_by_scope(&self, scope: &KeyScope) -> &[ShardRecord<M>] {
        match scope {
            KeyScope::All => &self.records,
            KeyScope::Assistant(assistant) => std::slice::from_ref(self.find_owner(assistant)),
            KeyScope::Prefix(prefix) => self.find_by_prefix(prefix),
        }
    }

    /// Returns the same shards, with each member converted by `convert_member`.
    pub fn convert_members<N>(&self, mut convert_member: impl FnMut(&M) -> N) -> ShardMap<N> {
        let convert_record = |record: &ShardRecord<M>| ShardRecord {
            id: record.id,
            range: record.range.clone(),
            members: record.members.iter().map(&mut convert_member).collect(),
            removed: record.removed.clone(),
            address_versions: record.address_versions.clone(),
        };
        ShardMap { records: self.records.iter().map(convert_record).collect() }
    }
}

impl ShardMap {
    /// Returns the members of all shards.
    pub fn list_members(&self) -> impl Iterator<Item = &Member> {
        self.records.iter().flat_map(|record| &record.members)
    }

    /// Returns the member `name` and its shard.
    pub fn find_member(&self, name: ReplicaName) -> Option<(&ShardRecord, &Member)> {
        self.records.iter().find_map(|record| {
            Some((record, record.members.iter().find(|member| member.name == name)?))
        })
    }
}
