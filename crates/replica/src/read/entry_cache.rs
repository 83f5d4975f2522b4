//! A cache of the live log entries that requests read. Such an entry never changes or moves, so
//! nothing is ever invalidated.
//!
//! It is one circular buffer and one table, so it cannot fragment the heap, and the memory
//! accesses of a batch overlap (journal/main-job-cost.md).

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use parking_lot::RwLock;
use recallstore_model::{LogLocation, LogPosition, OwnedEntry};
use recallstore_storage::{LogReader, ReadMode, StorageResult};
use recallstore_vector::prefetch_bytes;
use smallvec::SmallVec;

const SLOTS_PER_BUCKET: usize = 4;
/// An entry's header, names and a short text.
const MIN_ENTRY_BYTES_WITHOUT_EMBEDDING: usize = 256;
/// Entries whose bytes are being fetched from DRAM while an earlier one is copied.
const PREFETCH_DISTANCE: usize = 4;

pub(crate) struct EntryCache(RwLock<CircularCache>);

impl EntryCache {
    pub fn new(capacity_bytes: u64, dimension: usize) -> Self {
        let capacity = (capacity_bytes as usize).max(1);
        let entry_count = capacity / (4 * dimension + MIN_ENTRY_BYTES_WITHOUT_EMBEDDING);
        Self(RwLock::new(CircularCache {
            // Half full at most, so that few buckets overflow.
            buckets: bytemuck::zeroed_vec(2 * entry_count / SLOTS_PER_BUCKET + 1),
            bytes: Vec::with_capacity(capacity),
            capacity,
            // Makes the zeroed slots expired.
            end: 2 * capacity as u64,
        }))
    }

    pub fn byte_count(&self) -> u64 {
        self.0.read().bytes.len() as u64
    }

    /// Returns the entries at `locations`, and reads those that are not cached from `log`.
    pub fn read_entries(
        &self,
        log: &LogReader,
        locations: &[LogLocation],
        mode: ReadMode,
    ) -> StorageResult<Vec<OwnedEntry>> {
        let hits = self.0.read().copy_entries(locations);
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
                cache.insert_entry(location.position, &entry);
            }
            entry
        };
        Ok(locations.iter().zip(hits).map(complete_entry).collect())
    }
}

struct Hit {
    entry: OwnedEntry,
    /// An entry that is used shortly before its eviction gets another lap.
    needs_insert: bool,
}

struct CircularCache {
    buckets: Vec<[Slot; SLOTS_PER_BUCKET]>,
    /// Grows up to `capacity`, so that an idle replica does not touch the memory.
    bytes: Vec<u8>,
    capacity: usize,
    /// The offset of the next insert. Offsets never wrap; the last `capacity` of them are valid.
    end: u64,
}

#[derive(Clone, Copy, bytemuck::Zeroable)]
struct Slot {
    position: LogPosition,
    offset: u64,
}

impl CircularCache {
    fn copy_entries(&self, locations: &[LogLocation]) -> Vec<Option<Hit>> {
        let buckets: SmallVec<[_; 16]> = (locations.iter())
            .map(|location| &self.buckets[self.find_bucket(location.position)])
            .inspect(|bucket| prefetch_bytes(bucket.as_slice()))
            .collect();
        let find_bytes = |(location, bucket): (&LogLocation, &[Slot; SLOTS_PER_BUCKET])| {
            let matches = bucket.iter().filter(|slot| slot.position == location.position);
            let offset = matches.map(|slot| slot.offset).max()?;
            let remaining = (offset + self.capacity as u64).checked_sub(self.end)?;
            let start = (offset % self.capacity as u64) as usize;
            let bytes = self.bytes.get(start..start + location.byte_count as usize)?;
            Some((bytes, remaining < self.capacity as u64 / 4))
        };
        let found: SmallVec<[_; 16]> = locations.iter().zip(buckets).map(find_bytes).collect();
        let mut upcoming = found.iter().flatten().map(|(bytes, _)| prefetch_bytes(bytes));
        upcoming.by_ref().take(PREFETCH_DISTANCE).for_each(drop);
        let mut copy_entry = |(bytes, needs_insert): (&[u8], bool)| {
            upcoming.next();
            // SAFETY: an unexpired slot points to a copy that `insert_entry` made.
            let entry = unsafe { OwnedEntry::copy_verified(bytes) }?;
            Some(Hit { entry, needs_insert })
        };

        found.iter().map(|found| found.and_then(&mut copy_entry)).collect()
    }

    fn insert_entry(&mut self, position: LogPosition, entry: &OwnedEntry) {
        let (bytes, capacity) = (entry.as_entry().as_bytes(), self.capacity as u64);
        if bytes.len() > self.capacity {
            return;
        }
        if self.end % capacity + bytes.len() as u64 > capacity {
            self.end = self.end.next_multiple_of(capacity);
        }
        let (offset, start) = (self.end, (self.end % capacity) as usize);
        let (overwriting, appended) = bytes.split_at(bytes.len().min(self.bytes.len() - start));
        self.bytes[start..][..overwriting.len()].copy_from_slice(overwriting);
        self.bytes.extend_from_slice(appended);
        self.end += bytes.len() as u64;
        let bucket_index = self.find_bucket(position);
        let slots = self.buckets[bucket_index].iter_mut();
        let slot = slots.min_by_key(|slot| (slot.position != position, slot.offset));
        *slot.expect("a bucket has slots") = Slot { position, offset };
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
    fn a_hit_is_the_inserted_entry_over_many_laps() {
        let (mut rng, mut cache) =
            (fastrand::Rng::with_seed(1), EntryCache::new(9000, 4).0.into_inner());
        let entries: Vec<_> = (0..40).map(build_entry).collect();
        let mut hit_count = 0;
        for _ in 0..5000 {
            let (location, expected) = &entries[rng.usize(..entries.len())];
            if cache.copy_entries(&[*location])[0].is_some() {
                hit_count += 1;
            } else {
                cache.insert_entry(location.position, expected);
            }
            assert_eq!(cache.copy_entries(&[*location]).remove(0).unwrap().entry, *expected);
        }
        assert!((1500..2500).contains(&hit_count), "{hit_count}");
        assert!(cache.bytes.len() <= 9000);
    }
}
