//! The API keys and revocations that a replica knows (journal/api-keys.md).
//!
//! They come from its log, or as copies from other shards (journal/shard-gossip.md). A copy is in
//! force at once, and counts as *unlogged* until an entry of this shard's log has it.

use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use foldhash::fast::FixedState;
use imbl::shared_ptr::DefaultSharedPtr;
use recallstore_model::{
    DateTime, ErrorCode, Incarnation, KeyId, KeyRecord, SYSTEM_ASSISTANT, Sequence, StoreError,
    Version, hash_parts,
};
use serde::{Deserialize, Serialize};

pub const REVOCATION_SUFFIX: &str = "/revoked";

/// Returns the key that an entry with these names revokes.
pub(crate) fn parse_revoked_id(assistant: &str, entry_id: &str) -> Option<KeyId> {
    KeyId::parse(
        entry_id.strip_suffix(REVOCATION_SUFFIX).filter(|_| assistant == SYSTEM_ASSISTANT)?,
    )
}

/// The ids are divided into this many ranges, each with its own digest.
pub const KEY_BUCKET_COUNT: usize = 1024;

#[derive(Debug)]
pub struct ApiKey {
    pub id: KeyId,
    pub record: KeyRecord,
    /// The rate limiter's state. All snapshots of a process share it.
    pub next_request_at: AtomicU64,
    /// Tells a request in progress about a revocation, without a second lookup.
    pub is_revoked: AtomicBool,
}

impl ApiKey {
    pub fn check_not_revoked(&self) -> Result<(), StoreError> {
        if !self.is_revoked.load(Ordering::Acquire) {
            return Ok(());
        }
        Err(StoreError::new(ErrorCode::Unauthorized, format!("key {} was revoked", self.id)))
    }
}

/// A creation or a revocation. Of several, the entry with the greatest version counts, because
/// compaction keeps that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeyEvent {
    /// The version of its entry, or `None` while it is unlogged.
    pub version: Option<Version>,
    pub date: DateTime,
}

/// What a replica knows about one id. A revocation can arrive before its key.
#[derive(Clone, Debug, Default)]
pub struct KeyState {
    pub key: Option<Arc<ApiKey>>,
    creation: Option<KeyEvent>,
    revocation: Option<KeyEvent>,
}

impl KeyState {
    pub fn created_at(&self) -> Option<DateTime> {
        self.creation.map(|event| event.date)
    }

    pub fn revoked_at(&self) -> Option<DateTime> {
        self.revocation.map(|event| event.date)
    }

    /// Fails if the key is already refused, but this state would list it as active.
    pub(crate) fn check_revocation_committed(&self) -> Result<(), StoreError> {
        match &self.key {
            Some(key) if self.revocation.is_none() && key.check_not_revoked().is_err() => {
                let message = format!(
                    "this replica has not yet committed the revocation of key {}; try another replica",
                    key.id
                );
                Err(StoreError::new(ErrorCode::CatchingUp, message))
            }
            _ => Ok(()),
        }
    }

    fn to_summary(&self, id: KeyId) -> KeySummary {
        KeySummary { id, has_key: self.key.is_some(), is_revoked: self.revocation.is_some() }
    }

    fn to_copy(&self, id: KeyId) -> KeyCopy {
        let record = self.key.as_ref().map(|key| key.record.clone());
        KeyCopy {
            id,
            creation: record.zip(self.created_at().map(|date| date.0)),
            revoked_at_micros: self.revoked_at().map(|date| date.0),
        }
    }
}

/// What another shard needs to know about one id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCopy {
    pub id: KeyId,
    /// The record, and the date of its creation in microseconds.
    creation: Option<(KeyRecord, i64)>,
    revoked_at_micros: Option<i64>,
}

impl KeyCopy {
    pub fn is_revoked(&self) -> bool {
        self.revoked_at_micros.is_some()
    }
}

/// What replicas compare about one id. It omits the dates, which can differ between shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySummary {
    id: KeyId,
    has_key: bool,
    is_revoked: bool,
}

impl KeySummary {
    fn compute_digest(self) -> u64 {
        let flags = [self.has_key, self.is_revoked].map(u8::from);
        if flags == [0, 0] {
            return 0;
        }
        let id = [&self.id.number.to_le_bytes()[..], &self.id.checksum.to_le_bytes()];
        u128::from_le_bytes(hash_parts(&[id[0], id[1], &flags])) as u64
    }
}

/// The same keys and revocations give the same table in any order, and none is ever removed.
/// A clone is cheap.
#[derive(Clone, Default)]
pub struct KeyTable {
    /// Most slots of the map are empty, so inline values would nearly double its memory.
    states: imbl::GenericHashMap<KeyId, Arc<KeyState>, FixedState, DefaultSharedPtr>,
    ordered_ids: imbl::OrdSet<KeyId>,
    unlogged_creations: imbl::OrdSet<KeyId>,
    unlogged_revocations: imbl::OrdSet<KeyId>,
    /// For each bucket, the XOR of its summaries' digests. `None` while the table is empty,
    /// because each commit builds a table.
    bucket_digests: Option<Arc<[u64; KEY_BUCKET_COUNT]>>,
}

impl KeyTable {
    pub(crate) fn add_key(&mut self, id: KeyId, record: KeyRecord, event: KeyEvent) {
        let (next_request_at, is_revoked) = Default::default();
        let key = Some(Arc::new(ApiKey { id, record, next_request_at, is_revoked }));
        self.merge_state(id, KeyState { key, creation: Some(event), revocation: None });
    }

    pub(crate) fn add_revocation(&mut self, id: KeyId, event: KeyEvent) {
        self.merge_state(id, KeyState { revocation: Some(event), ..KeyState::default() });
    }

    pub(crate) fn add_copy(&mut self, copy: &KeyCopy) {
        let build_event = |micros| KeyEvent { version: None, date: DateTime(micros) };
        if let Some(micros) = copy.revoked_at_micros {
            self.add_revocation(copy.id, build_event(micros));
        }
        if let Some((record, micros)) = &copy.creation {
            self.add_key(copy.id, record.clone(), build_event(*micros));
        }
    }

    pub(crate) fn merge_table(&mut self, other: Self) {
        for (id, state) in other.states {
            self.merge_state(id, Arc::unwrap_or_clone(state));
        }
    }

    fn merge_state(&mut self, id: KeyId, other: KeyState) {
        self.ordered_ids.insert(id);
        let state = Arc::make_mut(self.states.entry(id).or_default());
        let previous = state.to_summary(id);
        state.key = state.key.take().or(other.key);
        state.creation = state.creation.max(other.creation);
        state.revocation = state.revocation.max(other.revocation);
        if let (Some(key), Some(_)) = (&state.key, state.revocation) {
            key.is_revoked.store(true, Ordering::Release);
        }
        for (event, unlogged_ids) in [
            (state.creation, &mut self.unlogged_creations),
            (state.revocation, &mut self.unlogged_revocations),
        ] {
            if event.is_some_and(|event| event.version.is_none()) {
                unlogged_ids.insert(id);
            } else {
                unlogged_ids.remove(&id);
            }
        }
        let digests = self.bucket_digests.get_or_insert_with(|| Arc::new([0; KEY_BUCKET_COUNT]));
        Arc::make_mut(digests)[get_bucket(id)] ^=
            previous.compute_digest() ^ state.to_summary(id).compute_digest();
    }

    pub(crate) fn find_state(&self, id: KeyId) -> Option<&KeyState> {
        self.states.get(&id).map(Arc::as_ref)
    }

    pub(crate) fn find_key(&self, id: KeyId) -> Option<&ApiKey> {
        self.find_state(id)?.key.as_deref()
    }

    pub(crate) fn has_logged_revocation(&self, id: KeyId) -> bool {
        self.find_state(id).and_then(|state| state.revocation?.version).is_some()
    }

    /// Yields the states in the order of their ids, starting after the id `after`.
    pub(crate) fn iter_states(&self, after: Option<KeyId>) -> impl Iterator<Item = &KeyState> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.ordered_ids.range(range).map(|id| &*self.states[id])
    }

    pub(crate) fn list_active_ids(&self) -> Vec<KeyId> {
        let states = self.states.iter().filter(|(_, state)| state.revocation.is_none());
        states.map(|(id, _)| *id).collect()
    }

    /// Yields each unlogged revocation with its date, in a cyclic order from the id `start`.
    pub(crate) fn iter_unlogged_revocations(
        &self,
        start: KeyId,
    ) -> impl Iterator<Item = (KeyId, DateTime)> {
        iter_cyclically(&self.unlogged_revocations, start)
            .filter_map(|id| Some((*id, self.states[id].revoked_at()?)))
    }

    /// Yields each unlogged key with the date of its creation, in a cyclic order from the id `start`.
    pub(crate) fn iter_unlogged_keys(
        &self,
        start: KeyId,
    ) -> impl Iterator<Item = (&ApiKey, DateTime)> {
        let states = iter_cyclically(&self.unlogged_creations, start).map(|id| &self.states[id]);
        states.filter_map(|state| state.key.as_deref().zip(state.created_at()))
    }

    pub fn has_unlogged_copies(&self) -> bool {
        !self.unlogged_revocations.is_empty() || !self.unlogged_creations.is_empty()
    }

    /// Returns the log entries that have the content of `copies`, or `None` if a part is unlogged.
    pub(crate) fn find_entries(&self, copies: &[KeyCopy]) -> Option<Vec<(Incarnation, Sequence)>> {
        let mut entries = Vec::new();
        for copy in copies {
            let state = self.find_state(copy.id)?;
            let creation = copy.creation.as_ref().map(|_| state.creation);
            let revocation = copy.revoked_at_micros.map(|_| state.revocation);
            for event in creation.into_iter().chain(revocation) {
                entries.push(event?.version?.entry_id());
            }
        }
        Some(entries)
    }

    pub fn find_copy(&self, id: KeyId) -> Option<KeyCopy> {
        Some(self.find_state(id)?.to_copy(id))
    }

    /// Two tables have equal digests if they have the same keys and revocations.
    pub fn compute_digest(&self) -> u64 {
        self.get_bucket_digests().iter().fold(0, |digest, bucket| digest ^ bucket)
    }

    pub fn get_bucket_digests(&self) -> &[u64; KEY_BUCKET_COUNT] {
        self.bucket_digests.as_deref().unwrap_or(&[0; KEY_BUCKET_COUNT])
    }

    /// Returns the summaries of `bucket`, ordered by id.
    pub fn list_summaries(&self, bucket: usize) -> Vec<KeySummary> {
        let ids = self.ordered_ids.range(get_id_range(bucket));
        ids.map(|id| self.states[id].to_summary(*id)).collect()
    }

    /// Returns what this table has in `bucket` beyond `known`, the summaries of another table.
    pub fn list_missing_copies(&self, bucket: usize, known: &[KeySummary]) -> Vec<KeyCopy> {
        let is_missing = |own: &KeySummary| {
            known.binary_search_by_key(&own.id, |other| other.id).ok().is_none_or(|index| {
                own.has_key && !known[index].has_key || own.is_revoked && !known[index].is_revoked
            })
        };
        let missing = self.list_summaries(bucket).into_iter().filter(is_missing);
        missing.filter_map(|summary| self.find_copy(summary.id)).collect()
    }
}

fn iter_cyclically(ids: &imbl::OrdSet<KeyId>, start: KeyId) -> impl Iterator<Item = &KeyId> {
    ids.range(start..).chain(ids.range(..start))
}

const BUCKET_SHIFT: u32 = u64::BITS - KEY_BUCKET_COUNT.ilog2();

fn get_bucket(id: KeyId) -> usize {
    (id.number >> BUCKET_SHIFT) as usize
}

fn get_id_range(bucket: usize) -> RangeInclusive<KeyId> {
    let first_number = (bucket as u64) << BUCKET_SHIFT;
    let last = KeyId { number: first_number | ((1 << BUCKET_SHIFT) - 1), checksum: u32::MAX };
    KeyId { number: first_number, checksum: 0 }..=last
}

#[cfg(test)]
mod tests {
    use recallstore_model::{KeyScope, Role};

    use super::*;

    /// Returns a table with random keys and revocations of a few hundred ids.
    fn generate_table(random: &mut fastrand::Rng) -> KeyTable {
        let mut table = KeyTable::default();
        for _ in 0..300 {
            let number = u64::MAX / 255 * random.u64(0..=255);
            let id = KeyId { number, checksum: [0, u32::MAX][random.usize(..2)] };
            let event = KeyEvent { version: None, date: DateTime(random.i64(0..100)) };
            let (role, scope) = (Role::Read, KeyScope::All);
            let (hash, rate_limit, name, created_by) = Default::default();
            match random.bool() {
                true => table.add_revocation(id, event),
                false => table.add_key(
                    id,
                    KeyRecord { hash, role, scope, rate_limit, name, created_by },
                    event,
                ),
            }
        }
        table
    }

    /// Returns the number of transferred copies.
    fn pull_keys(target: &mut KeyTable, source: &KeyTable) -> usize {
        let mut copies = Vec::new();
        for bucket in 0..KEY_BUCKET_COUNT {
            if target.get_bucket_digests()[bucket] != source.get_bucket_digests()[bucket] {
                copies.extend(source.list_missing_copies(bucket, &target.list_summaries(bucket)));
            }
        }
        copies.iter().for_each(|copy| target.add_copy(copy));
        copies.len()
    }

    #[test]
    fn one_pull_in_each_direction_gives_both_tables_the_union() {
        let list_all = |table: &KeyTable| {
            Vec::from_iter(table.ordered_ids.iter().map(|id| table.states[id].to_summary(*id)))
        };
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let [mut first, mut second] = [(); 2].map(|()| generate_table(&mut random));
            let mut expected = first.clone();
            expected.merge_table(second.clone());
            assert_ne!(first.compute_digest(), second.compute_digest());
            assert!(pull_keys(&mut first, &second) > 0);
            assert_eq!(pull_keys(&mut first, &second), 0);
            pull_keys(&mut second, &first);
            for table in [first, second] {
                assert_eq!(list_all(&table), list_all(&expected), "seed {seed}");
                assert_eq!(table.compute_digest(), expected.compute_digest(), "seed {seed}");
            }
        }
    }
}
