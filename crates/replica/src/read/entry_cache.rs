//! A cache of the live log entries that requests read. Such an entry never changes or moves, so
//! nothing is ever invalidated.
//!
//! It is a queue of equal blocks and one table, so it cannot fragment the heap. A hit shares its
//! block, and the memory accesses of a batch overlap (journal/main-job-cost.md).

use std::collections::VecDeque;
use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::quality::FixedState;
use parking_lot::RwLock;
use recallstore_model::{Entries, Entry, LogLocation, LogPosition, OwnedEntry};
use recallstore_storage::{LogReader, ReadMode, StorageResult, charge_memory};
use recallstore_vector::prefetch_bytes;
use smallvec::SmallVec;

use crate::config::estimate_entry_count;

const SLOTS_PER_BUCKET: usize = 4;
/// Small, because a hit keeps its block in memory even after an eviction.
const MAX_BLOCK_BYTES: usize = 64 << 10;
const MIN_BLOCK_COUNT: usize = 8;

pub(crate) struct EntryCache(RwLock<BlockQueue>);

impl EntryCache {
    pub fn new(capacity_bytes: u64, dimension: usize) -> Self {
        let capacity = (capacity_bytes as usize).max(MIN_BLOCK_COUNT);
        let entry_count = estimate_entry_count(capacity_bytes, dimension);
        let block_bytes = MAX_BLOCK_BYTES.min(capacity / MIN_BLOCK_COUNT);
        Self(RwLock::new(BlockQueue {
            // Half full at most, so that few buckets overflow.
            buckets: bytemuck::zeroed_vec(2 * entry_count / SLOTS_PER_BUCKET + 1),
            full_blocks: VecDeque::new(),
            open_block: Vec::with_capacity(block_bytes),
            // Makes the zeroed slots expired.
            start: block_bytes as u64,
            block_bytes,
            max_block_count: capacity / block_bytes,
        }))
    }

    pub fn byte_count(&self) -> u64 {
        self.0.read().byte_count()
    }

    /// Inserts the memories of synced `frames`, which start at `position`.
    pub fn insert_frames(&self, frames: &Entries, position: LogPosition) {
        let mut cache = self.0.write();
        for (offset, entry) in frames.iter_with_offsets() {
            if entry.operation().has_content() {
                cache.insert_entry(position + offset, entry);
            }
        }
    }

    /// Returns the entries at `locations`, and reads those that are not cached from `log`.
    pub fn read_entries(
        &self,
        log: &LogReader,
        locations: &[LogLocation],
        mode: ReadMode,
    ) -> StorageResult<Vec<OwnedEntry>> {
        let hits = self.0.read().find_entries(locations);
        charge_memory(hits.iter().flatten().map(|hit| hit.entry.as_entry().byte_count()).sum())?;
        let misses = locations.iter().zip(&hits).filter(|(_, hit)| hit.is_none());
        let misses: Vec<_> = misses.map(|(location, _)| *location).collect();
        let mut loaded = log.read_entries(&misses, mode)?.into_iter();
        let mut writer = None;
        let complete_entry = |(location, hit): (&LogLocation, Option<Hit>)| {
            let Hit { entry, needs_insert } = hit.unwrap_or_else(|| Hit {
                entry: loaded.next().expect("each miss has an entry"),
                needs_insert: true,
            });
            // A bare entry is shorter than its location.
            if needs_insert && entry.as_entry().byte_count() == location.byte_count as usize {
                let cache = writer.get_or_insert_with(|| self.0.write());
                cache.insert_entry(location.position, entry.as_entry());
            }
            entry
        };
        Ok(locations.iter().zip(hits).map(complete_entry).collect())
    }
}

struct Hit {
    entry: OwnedEntry,
    /// An entry that is used shortly before its eviction is inserted again.
    needs_insert: bool,
}

struct BlockQueue {
    buckets: Vec<[Slot; SLOTS_PER_BUCKET]>,
    /// Oldest first.
    full_blocks: VecDeque<Bytes>,
    open_block: Vec<u8>,
    /// The offset of the oldest block. Offsets never wrap, so a lower one is expired.
    start: u64,
    block_bytes: usize,
    max_block_count: usize,
}

#[derive(Clone, Copy, bytemuck::Zeroable)]
struct Slot {
    position: LogPosition,
    offset: u64,
}

impl BlockQueue {
    fn byte_count(&self) -> u64 {
        (self.full_blocks.len() * self.block_bytes + self.open_block.len()) as u64
    }

    fn find_entries(&self, locations: &[LogLocation]) -> Vec<Option<Hit>> {
        let buckets: SmallVec<[_; 32]> = (locations.iter())
            .map(|location| &self.buckets[self.find_bucket(location.position)])
            .inspect(|bucket| prefetch_bytes(bucket.as_slice()))
            .collect();
        let find_bytes = |(location, bucket): (&LogLocation, &[Slot; SLOTS_PER_BUCKET])| {
            let matches = bucket.iter().filter(|slot| slot.position == location.position);
            let offset = matches.map(|slot| slot.offset).max()?.checked_sub(self.start)? as usize;
            let (block_index, start) = (offset / self.block_bytes, offset % self.block_bytes);
            let range = start..start + location.byte_count as usize;
            let block = self.full_blocks.get(block_index);
            let bytes = block.map_or(&self.open_block[..], |block| block).get(range)?;
            prefetch_bytes(bytes);
            let age = self.full_blocks.len() - block_index;
            Some((block, bytes, age >= self.max_block_count * 3 / 4))
        };
        let found: SmallVec<[_; 32]> = locations.iter().zip(buckets).map(find_bytes).collect();
        let build_hit = |(block, bytes, needs_insert): (Option<&Bytes>, &[u8], bool)| {
            let bytes =
                block.map_or_else(|| Bytes::copy_from_slice(bytes), |block| block.slice_ref(bytes));
            // SAFETY: an unexpired slot points to a copy that `insert_entry` made.
            let entry = unsafe { OwnedEntry::from_verified(bytes) }?;
            Some(Hit { entry, needs_insert })
        };
        found.into_iter().map(|found| found.and_then(build_hit)).collect()
    }

    fn insert_entry(&mut self, position: LogPosition, entry: Entry<'_>) {
        let bytes = entry.as_bytes();
        if bytes.len() > self.block_bytes {
            return;
        }
        if self.open_block.len() + bytes.len() > self.block_bytes {
            self.start_block();
        }
        let offset = self.start + self.byte_count();
        self.open_block.extend_from_slice(bytes);
        let bucket_index = self.find_bucket(position);
        let slots = self.buckets[bucket_index].iter_mut();
        let slot = slots.min_by_key(|slot| (slot.position != position, slot.offset));
        *slot.expect("a bucket has slots") = Slot { position, offset };
    }

    fn start_block(&mut self) {
        self.full_blocks.push_back(std::mem::take(&mut self.open_block).into());
        if self.full_blocks.len() == self.max_block_count {
            self.full_blocks.pop_front();
            self.start += self.block_bytes as u64;
        }
        self.open_block.reserve_exact(self.block_bytes);
    }

    fn find_bucket(&self, position: LogPosition) -> usize {
        (FixedState::default().hash_one(position) % self.buckets.len() as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use recallstore_model::{Content, EntryDraft, FrameBuilder, OperationKind, Sequence, Stamp};

    use super::*;

    fn build_entry(number: u64) -> (LogLocation, OwnedEntry) {
        let mut builder = FrameBuilder::new("r1-1.1".parse().unwrap(), None);
        let text = "x".repeat(number as usize * 37 % 900);
        let content = Content { text: &text, ..Content::default() };
        let (operation, ancestor) = (OperationKind::Put, None);
        builder.push_entry(EntryDraft { operation, assistant: "a", id: "m", content, ancestor });
        let (cluster_id, timestamp) = Default::default();
        let stamp = Stamp { cluster_id, first_sequence: Sequence(number + 1), timestamp };
        let frame = builder.finish_frame(stamp);
        let byte_count = frame.byte_count() as u32;
        let location = LogLocation { position: LogPosition(number * 1024), byte_count };
        (location, frame.iter().next().unwrap().to_owned_entry())
    }

    #[test]
    fn a_hit_is_the_inserted_entry_after_many_evictions() {
        let (mut rng, mut cache) =
            (fastrand::Rng::with_seed(1), EntryCache::new(12_000, 4).0.into_inner());
        let entries: Vec<_> = (0..40).map(build_entry).collect();
        let mut hit_count = 0;
        for _ in 0..5000 {
            let (location, expected) = &entries[rng.usize(..entries.len())];
            if cache.find_entries(&[*location])[0].is_some() {
                hit_count += 1;
            } else {
                cache.insert_entry(location.position, expected.as_entry());
            }
            assert_eq!(cache.find_entries(&[*location]).remove(0).unwrap().entry, *expected);
        }
        assert!((1500..2500).contains(&hit_count), "{hit_count}");
        assert!(cache.byte_count() <= 12_000);
    }
}
