//! The bounded set of memories that may have a conflict which is not aged.

use std::collections::VecDeque;

use imbl::OrdSet;
use itertools::Itertools;
use recallstore_model::VersionVector;
use recallstore_storage::RowKey;

use super::LogPrefix;

/// More batches let keys expire closer to their time.
const MAX_BATCH_COUNT: usize = 32;

#[derive(Clone)]
pub(super) struct Candidates {
    /// Oldest first.
    batches: VecDeque<Batch>,
    /// The set lacks some memories with concurrent writes in this prefix.
    omitted: Option<LogPrefix>,
    /// The set may lack the memories whose concurrent writes are in this vector, since they had aged.
    removed: VersionVector,
    capacity: usize,
}

/// Memories whose concurrent writes are in `prefix`.
#[derive(Clone)]
struct Batch {
    keys: OrdSet<RowKey>,
    prefix: LogPrefix,
    /// The number of calls of `insert_keys` that the batch joins.
    insertion_count: usize,
}

impl Candidates {
    pub fn new(capacity: usize) -> Self {
        Self {
            batches: VecDeque::new(),
            omitted: None,
            removed: VersionVector::default(),
            capacity,
        }
    }

    /// Returns an empty set that continues one with `removed`. A restart can reduce the ages, so it
    /// has an omission until `removed` has aged again.
    pub fn with_removed(capacity: usize, removed: VersionVector) -> Self {
        let omitted = Some(LogPrefix { watermark: removed.clone(), ..LogPrefix::default() });
        Self { omitted, removed, ..Self::new(capacity) }
    }

    pub fn removed(&self) -> &VersionVector {
        &self.removed
    }

    /// Yields the keys in ascending order, unless the set omits some that are not aged.
    pub fn iter_keys(&self) -> Option<impl Iterator<Item = RowKey>> {
        let keys = self.batches.iter().map(|batch| batch.keys.iter().copied());
        self.omitted.is_none().then(|| keys.kmerge().dedup())
    }

    pub fn record_omission(&mut self, prefix: &LogPrefix) {
        self.omitted = Some(prefix.clone());
        // These keys age no later than the omitted ones.
        self.batches.clear();
    }

    /// `prefix` must include that of every earlier call.
    pub fn insert_keys(&mut self, keys: impl Iterator<Item = RowKey>, prefix: &LogPrefix) {
        let keys = OrdSet::from_iter(keys);
        if keys.is_empty() {
            return;
        }
        self.batches.push_back(Batch { keys, prefix: prefix.clone(), insertion_count: 1 });
        if self.batches.len() > MAX_BATCH_COUNT {
            self.join_smallest_batches();
        }
        if self.batches.iter().map(|batch| batch.keys.len()).sum::<usize>() > self.capacity {
            tracing::debug!("the index of conflicts is full");
            self.record_omission(prefix);
        }
    }

    pub fn remove_aged_keys(&mut self, aged: &VersionVector) {
        let omitted = self.omitted.take_if(|prefix| prefix.is_covered_by(aged));
        let batches = std::iter::from_fn(|| {
            self.batches.pop_front_if(|batch| batch.prefix.is_covered_by(aged))
        });
        for prefix in omitted.into_iter().chain(batches.map(|batch| batch.prefix)) {
            self.removed.extend(prefix.watermark.iter());
        }
    }

    fn join_smallest_batches(&mut self) {
        let counts = self.batches.iter().map(|batch| batch.insertion_count).tuple_windows();
        let index = counts.position_min_by_key(|(older, newer)| older + newer).unwrap_or_default();
        if let Some(older) = self.batches.remove(index) {
            self.batches[index].keys.extend(older.keys);
            self.batches[index].insertion_count += older.insertion_count;
        }
    }
}
