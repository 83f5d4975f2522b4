//! Merges the maps of replicas. The result does not depend on the order, and repeats have no effect.

use super::{ShardMap, ShardRecord};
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
    /// Returns this map merged with `records`. It fails if one of them is not a shard of this map
    /// with the same range.
    pub fn merge_records(&self, records: &[ShardRecord]) -> Result<Self, StoreError> {
        let mut merged = self.records().to_vec();
        for record in records {
            let own = &mut merged[self.find_owner_index(&record.range.start)];
            if (own.id, &own.range) != (record.id, &record.range) {
                let (other, own) = (record.to_shard(), own.to_shard());
                let message = format!("one shard map has {other}, but the other has {own}");
                return Err(StoreError::invalid_request(message));
            }
            own.merge_record(record);
        }
        Self::new(merged)
    }
}
