//! The log entries that one cached assistant holds.
//!
//! The entry at a log position never changes, and a reader asks only for the positions that its
//! snapshot has as live. So a hit is always right, and removals only free memory.

use foldhash::quality::FixedState;
use hashbrown::{HashMap, HashTable};
use recallstore_model::{Entry, LogLocation, LogPosition, OwnedEntry};
use recallstore_vector::prefetch_bytes;
use smallvec::SmallVec;

/// The slots of both tables, the reference count and the allocator's rounding.
const ENTRY_OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct EntryMap {
    entries: HashMap<LogPosition, OwnedEntry, FixedState>,
    /// The hash of each entry's id with its position. Concurrent updates share an id.
    positions: HashTable<(u64, LogPosition)>,
    byte_count: usize,
}

impl EntryMap {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn find_entries(&self, locations: &[LogLocation]) -> Vec<Option<OwnedEntry>> {
        // A clone waits for its cache line, and for all earlier loads. So the lookups, the first
        // lines and the rest are separate passes, in each of which the cache misses overlap.
        let found = SmallVec::<[_; 32]>::from_iter(
            locations.iter().map(|location| self.entries.get(&location.position)),
        );
        let iter_bytes = || found.iter().flatten().map(|entry| entry.as_entry().as_bytes());
        iter_bytes().for_each(|bytes| prefetch_bytes(&bytes[..1]));
        let entries = Vec::from_iter(found.iter().map(|entry| entry.cloned()));
        iter_bytes().for_each(prefetch_bytes);
        entries
    }

    /// Copies `entry`, because a slice would keep the whole buffer of its read or commit alive.
    pub fn insert_entry(&mut self, id_hash: u64, position: LogPosition, entry: Entry<'_>) {
        if self.entries.insert(position, entry.to_owned_entry()).is_none() {
            self.positions.insert_unique(id_hash, (id_hash, position), |(hash, _)| *hash);
            self.byte_count += entry.byte_count() + ENTRY_OVERHEAD_BYTES;
        }
    }

    pub fn remove_versions(&mut self, id_hash: u64) {
        while let Ok(slot) = self.positions.find_entry(id_hash, |(hash, _)| *hash == id_hash) {
            let ((_, position), _) = slot.remove();
            let entry = self.entries.remove(&position).expect("both tables have each position");
            self.byte_count -= entry.as_entry().byte_count() + ENTRY_OVERHEAD_BYTES;
        }
        // The overhead of an entry pays for at most four slots in each table.
        if self.entries.capacity() > 4 * self.entries.len() + 4 {
            self.entries.shrink_to_fit();
            self.positions.shrink_to_fit(|(hash, _)| *hash);
        }
    }
}
