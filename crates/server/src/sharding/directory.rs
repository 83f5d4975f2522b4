//! This replica's current shard map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use recallstore_model::{Member, ReplicaName, ShardId, ShardMap, ShardRecord, hash_parts};
use recallstore_replica::Replica;

use crate::ServerConfig;
use crate::config::check_addresses;
use crate::provisioning::shard_map_file::write_shard_map;

/// One version of the map, which always has this replica's shard.
pub(crate) struct ShardView {
    pub map: ShardMap,
    /// Equal maps have equal digests.
    pub map_digest: u128,
    /// The former members of all shards.
    pub removed_names: BTreeSet<ReplicaName>,
    own_index: usize,
}

impl ShardView {
    fn new(map: ShardMap, own_index: usize) -> Arc<Self> {
        let bytes = postcard::to_stdvec(map.records()).expect("a map always serializes");
        let map_digest = u128::from_le_bytes(hash_parts(&[&bytes]));
        let removed_names =
            map.records().iter().flat_map(|record| &record.removed).copied().collect();
        Arc::new(Self { map, map_digest, removed_names, own_index })
    }

    /// Returns the record of the shard that this replica serves.
    pub fn own_record(&self) -> &ShardRecord {
        &self.map.records()[self.own_index]
    }
}

/// Publishes the versions of the map. Each has all members and removals of the previous one.
pub(crate) struct ShardDirectory {
    view: ArcSwap<ShardView>,
    update_lock: Mutex<()>,
    saved: Mutex<SavedMap>,
    own_member: Member,
    peer_addresses: BTreeMap<ReplicaName, String>,
}

struct SavedMap {
    view: Arc<ShardView>,
    has_write_failed: bool,
}

impl ShardDirectory {
    /// `map` must be the result of `read_shard_map` for `config`.
    pub fn new(config: &ServerConfig, map: ShardMap) -> anyhow::Result<Arc<Self>> {
        // The merge sorts each record's members.
        let map = map.merge_records(map.records())?;
        let own_index = map.find_owner_index(&config.get_shard().range.start);
        let view = ShardView::new(map, own_index);
        Ok(Arc::new(Self {
            view: view.clone().into(),
            update_lock: Mutex::default(),
            saved: SavedMap { view, has_write_failed: false }.into(),
            own_member: config.get_own_member()?.clone(),
            peer_addresses: config.peer_addresses.clone(),
        }))
    }

    /// Takes no lock and writes no shared memory. Use `load_view` to hold a view across an await.
    pub fn borrow_view(&self) -> Guard<Arc<ShardView>> {
        self.view.load()
    }

    pub fn load_view(&self) -> Arc<ShardView> {
        self.view.load_full()
    }

    pub fn own_shard_id(&self) -> ShardId {
        self.borrow_view().own_record().id
    }

    /// Returns the address at which this replica reaches `member`, of any shard.
    pub fn resolve_peer_address<'a>(&'a self, member: &'a Member) -> &'a str {
        self.peer_addresses.get(&member.name).unwrap_or(&member.peer_address)
    }

    /// Fails, and changes nothing, if one of `records` is invalid or contradicts the map's ranges.
    pub fn merge_records(&self, records: &[ShardRecord]) -> anyhow::Result<()> {
        records.iter().flat_map(|record| &record.members).try_for_each(check_addresses)?;
        let _guard = self.update_lock.lock();
        let view = self.load_view();
        let map = view.map.merge_records(records)?;
        if map != view.map {
            self.view.store(ShardView::new(map, view.own_index));
        }
        Ok(())
    }

    /// Merges the membership changes of this shard that can no longer be lost into the map.
    ///
    /// Only a member itself replaces its addresses, because the `[[members]]` of the others can
    /// name proxies.
    pub fn publish_own_record(&self, replica: &Replica) {
        let view = self.load_view();
        let (current, own) = (view.own_record(), &self.own_member);
        let mut change = ShardRecord::new(current.to_shard(), Vec::new());
        // A replica that is not ready can list itself without an addition, or assume its removal.
        if replica.check_ready().is_ok() {
            // A removal that is confirmed between these calls is published by the next one.
            change.removed = replica.list_removed_members();
            change.members = replica.list_confirmed_members(&current.members);
            let is_listed =
                |members: &[Member], name| members.iter().any(|member| member.name == name);
            change.removed.retain(|name| !is_listed(&change.members, *name) && *name != own.name);
            change.members.retain(|member| !is_listed(&current.members, member.name));
        }
        if current.members.iter().any(|listed| listed.name == own.name && listed != own) {
            change.members.push(own.clone());
            change.address_versions.insert(own.name, current.get_address_version(own.name) + 1);
        }
        let mut merged = current.clone();
        merged.merge_record(&change);
        if merged != *current
            && let Err(error) = self.merge_records(&[merged])
        {
            tracing::debug!("cannot publish this shard's members: {error:#}");
        }
    }

    /// Writes the map's file if the map has changed. After a failure, the next call tries again.
    pub fn save_map(&self, config: &ServerConfig) {
        let (view, mut saved) = (self.load_view(), self.saved.lock());
        if Arc::ptr_eq(&view, &saved.view) || view.map.shard_count() == 1 {
            return;
        }
        match write_shard_map(config, &view.map) {
            Ok(()) => *saved = SavedMap { view, has_write_failed: false },
            Err(error) if !std::mem::replace(&mut saved.has_write_failed, true) => {
                tracing::warn!("cannot write {}: {error}", config.shard_map_file.display());
            }
            Err(_) => {}
        }
    }
}
