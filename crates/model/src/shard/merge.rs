//! Merges the maps of replicas. The result does not depend on the order, and repeats have no effect.

use std::collections::BTreeMap;

use super::{Shard, ShardMap, ShardRecord};
use crate::{Member, ReplicaName, StoreError};

impl ShardRecord {
    /// Adds the members and the removals of `other`, a record of the same shard. A removal is
    /// final. Of two descriptions of one member, that with the greater address version remains.
    pub fn merge_record(&mut self, other: &Self) {
        for member in &other.members {
            let version = other.get_address_version(member.name);
            let own_version = self.get_address_version(member.name);
            match self.members.iter_mut().find(|own| own.name == member.name) {
                Some(own) if (own_version, &*own) >= (version, member) => continue,
                Some(own) => *own = member.clone(),
                None => self.members.push(member.clone()),
            }
            if version > 0 {
                self.address_versions.insert(member.name, version);
            }
        }
        self.removed.extend(&other.removed);
        self.removed.sort_unstable();
        self.removed.dedup();
        self.members.retain(|member| !self.removed.contains(&member.name));
        self.address_versions.retain(|name, _| !self.removed.contains(name));
        // Equal records then have equal digests, and `r1-2` precedes `r1-10`.
        self.members.sort_by(|left, right| get_sort_key(left).cmp(&get_sort_key(right)));
    }

    pub fn get_address_version(&self, name: ReplicaName) -> u64 {
        self.address_versions.get(&name).copied().unwrap_or(0)
    }
}

fn get_sort_key(member: &Member) -> (&str, usize, ReplicaName) {
    (&member.region, member.name.as_str().len(), member.name)
}

impl ShardMap {
    /// Returns this map merged with `records`. Descendants replace their ancestor, and so must cover
    /// its whole range. It fails if the range of a record contradicts those of this map.
    pub fn merge_records(&self, records: &[ShardRecord]) -> Result<Self, StoreError> {
        let mut merged =
            BTreeMap::from_iter(self.records().iter().map(|own| (own.id, own.clone())));
        for record in records {
            self.check_shard(&record.to_shard())?;
            if self.find_related(record.id).iter().all(|own| !record.id.is_ancestor_of(own.id)) {
                let build_empty = || ShardRecord::new(record.to_shard(), Vec::new());
                merged.entry(record.id).or_insert_with(build_empty).merge_record(record);
                record.id.ancestors().for_each(|ancestor| _ = merged.remove(&ancestor));
            }
        }
        let merged = Self::new(merged.into_values().collect())?;
        self.records().iter().try_for_each(|own| merged.check_shard(&own.to_shard()))?;
        Ok(merged)
    }

    /// Fails unless `shard` is one of this map, or one from before or after a split.
    pub fn check_shard(&self, shard: &Shard) -> Result<(), StoreError> {
        let related = self.find_related(shard.id);
        let is_consistent = match related {
            [] => false,
            [own] if own.id.is_ancestor_of(shard.id) => own.range.contains_range(&shard.range),
            [first, .., last] | [first @ last] => {
                (&first.range.start, &last.range.end) == (&shard.range.start, &shard.range.end)
            }
        };
        if is_consistent {
            return Ok(());
        }
        let own = related.first().unwrap_or(self.find_owner(&shard.range.start)).to_shard();
        let message = format!("one shard map has {shard}, but the other has {own}");
        Err(StoreError::invalid_request(message))
    }
}
