//! This replica's current shard map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use recallstore_model::{Member, ReplicaName, ShardId, ShardMap, ShardRecord, hash_parts};
use recallstore_replica::Replica;
use tokio::sync::Notify;

use crate::ServerConfig;
use crate::member_checks::check_addresses;
use crate::provisioning::shard_map_file::write_shard_map;

/// One version of the map, which always has this replica's shard.
pub(crate) struct ShardView {
    pub map: ShardMap,
    /// Equal maps have equal digests.
    pub map_digest: u128,
    /// The former members of all shards, except for a name that another shard still has.
    pub removed_names: BTreeSet<ReplicaName>,
    /// The shard that this replica served when the view was made.
    served_id: ShardId,
    own_index: usize,
}

impl ShardView {
    fn new(map: ShardMap, served_id: ShardId, own: &Member) -> Arc<Self> {
        let bytes = postcard::to_stdvec(map.records()).expect("a map always serializes");
        let map_digest = u128::from_le_bytes(hash_parts(&[&bytes]));
        let mut removed_names =
            BTreeSet::from_iter(map.records().iter().flat_map(|record| &record.removed).copied());
        map.list_members().for_each(|member| _ = removed_names.remove(&member.name));
        let rank_record = |record: &&ShardRecord| {
            let lists_own = record.members.iter().any(|member| member.name == own.name);
            (!lists_own, !record.id.is_related_to(own.initial_shard_id))
        };
        let own_record = map.find_related(served_id).iter().min_by_key(rank_record);
        let own_index = map.find_owner_index(&own_record.expect("the map is whole").range.start);
        Arc::new(Self { map, map_digest, removed_names, served_id, own_index })
    }

    /// Returns the record of the shard that this replica serves. It is that of a child if gossip
    /// precedes the activation, and that of an ancestor while a new disk lacks the activation.
    pub fn own_record(&self) -> &ShardRecord {
        &self.map.records()[self.own_index]
    }

    fn is_sharded(&self) -> bool {
        self.map.shard_count() > 1 || !self.served_id.is_root()
    }
}

/// Publishes the versions of the map. Each has all splits, members and removals of the previous one.
pub(crate) struct ShardDirectory {
    view: ArcSwap<ShardView>,
    update_lock: Mutex<()>,
    saved: Mutex<SavedMap>,
    own_member: Member,
    /// Notified with each view in which the cluster has several shards.
    first_split: Notify,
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
        let own_member = config.get_own_member()?.clone();
        let view = ShardView::new(map, config.get_shard().id, &own_member);
        Ok(Arc::new(Self {
            view: view.clone().into(),
            update_lock: Mutex::default(),
            saved: SavedMap { view, has_write_failed: false }.into(),
            own_member,
            first_split: Notify::new(),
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
        self.borrow_view().served_id
    }

    /// Returns once the cluster has several shards. Only one task may call it.
    pub async fn wait_for_first_split(&self) {
        if !self.borrow_view().is_sharded() {
            self.first_split.notified().await;
        }
    }

    /// Like `borrow_view`, but the view has each split that `replica` has activated.
    #[inline]
    pub fn borrow_current_view(&self, replica: &Replica) -> Guard<Arc<ShardView>> {
        let view = self.borrow_view();
        if view.served_id == replica.get_served_shard_id() {
            return view;
        }
        self.follow_splits(replica);
        self.borrow_view()
    }

    /// Replaces each ancestor of the served shard whose activation `replica` holds by its children.
    #[cold]
    fn follow_splits(&self, replica: &Replica) {
        let _guard = self.update_lock.lock();
        let (view, state) = (self.load_view(), replica.load_shard_state());
        let (served_id, mut map) = (state.served().id, view.map.clone());
        while let [parent] = map.find_related(served_id)
            && parent.id.is_ancestor_of(served_id)
            && let Some(plan) = state.find_activation(parent.id)
        {
            // The members that `parent` lacks are published by their own child.
            let children = plan.to_children().map(|child| {
                let mut record = ShardRecord { id: child.id, range: child.range, ..parent.clone() };
                record.members.retain(|member| plan.get_child_id(member) == child.id);
                let is_member = |name| record.members.iter().any(|member| member.name == name);
                record.address_versions.retain(|name, _| is_member(*name));
                record
            });
            match map.merge_records(&children) {
                Ok(merged) => map = merged,
                Err(error) => {
                    tracing::debug!(%error, "the shard map contradicts a split of this shard");
                    break;
                }
            }
        }
        self.publish_view(&view, map, served_id);
    }

    /// Call with `update_lock`.
    fn publish_view(&self, previous: &ShardView, map: ShardMap, served_id: ShardId) {
        if map != previous.map || served_id != previous.served_id {
            self.view.store(ShardView::new(map, served_id, &self.own_member));
            if self.borrow_view().is_sharded() {
                self.first_split.notify_one();
            }
        }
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
        self.publish_view(&view, view.map.merge_records(records)?, view.served_id);
        Ok(())
    }

    /// Merges the splits and the membership changes of this shard that can no longer be lost into the map.
    ///
    /// Only a member itself replaces its addresses, because the `[[members]]` of the others can
    /// name proxies.
    pub fn publish_own_record(&self, replica: &Replica) {
        let state = replica.load_shard_state();
        if self.borrow_view().own_record().id != state.served().id {
            self.follow_splits(replica);
        }
        let view = self.load_view();
        let (current, own) = (view.own_record(), &self.own_member);
        let mut change = ShardRecord::new(current.to_shard(), Vec::new());
        // A replica that is not ready can list itself without an addition, or assume its removal.
        if replica.check_ready().is_ok() && current.id == state.served().id {
            // A removal that is confirmed between these calls is published by the next one.
            change.removed = replica.members().list_removed_members();
            change.members = replica.members().list_confirmed_members(&current.members);
            let is_listed =
                |members: &[Member], name| members.iter().any(|member| member.name == name);
            change.removed.retain(|name| !is_listed(&change.members, *name) && *name != own.name);
            change.members.retain(|member| !is_listed(&current.members, member.name));
            // Until the detach, the replica also lists the members of the other child.
            if let Some(plan) = state.find_activation(state.stored().id) {
                change.members.retain(|member| plan.get_child_id(member) == current.id);
            }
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
