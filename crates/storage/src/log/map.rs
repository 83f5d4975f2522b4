//! Maps log positions to offsets in a compacted segment.
//!
//! Compaction keeps each entry's position, so it never has to touch the rows or the index.

use std::collections::BTreeMap;

use recallstore_model::{Dependencies, Entry, Incarnation, LogPosition, Sequence};
use serde::{Deserialize, Serialize};

/// What remains of an entry in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(u8)]
pub enum StoredForm {
    Whole,
    Bare,
    /// The entry is the last one that a skip at its position stands for.
    Skip,
    /// A skip at a later position stands for the entry.
    Removed,
}

impl StoredForm {
    pub fn of_entry(entry: Entry<'_>) -> Self {
        match (entry.is_skip(), entry.is_bare()) {
            (true, _) => Self::Skip,
            (_, true) => Self::Bare,
            _ => Self::Whole,
        }
    }
}

/// Entries whose distances in the file equal their distances in the log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Extent {
    pub position: LogPosition,
    /// Offset of the first entry among the file's frames.
    pub offset: u32,
    /// Distance from the first entry to the last.
    pub last_entry_distance: u32,
    /// The form of all entries of the extent.
    pub form: StoredForm,
}

impl Extent {
    fn last_entry_position(&self) -> LogPosition {
        self.position + self.last_entry_distance as usize
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SegmentMap {
    pub end: LogPosition,
    pub frame_bytes: u64,
    pub extents: Vec<Extent>,
    /// The start and the writer of the original segments, which runs refer to.
    pub writers: Vec<(LogPosition, Incarnation)>,
    /// What superseded the entries that are not whole.
    pub dependencies: Dependencies,
    /// The part of `dependencies` that the skips carry, to replace a damaged skip.
    pub skip_dependencies: Dependencies,
    /// One more than the sum for the replaced segments, so it orders the states of a range.
    pub rewrite_count: u64,
    /// The number of each process's last rewrite that this segment descends from.
    pub rewrites: BTreeMap<Incarnation, u64>,
    /// Lets a repair tell which range a damaged skip stood for.
    pub first_sequences: BTreeMap<Incarnation, Sequence>,
}

impl SegmentMap {
    /// Returns the position and offset of the first stored entry at or after `position`, which
    /// must be an original entry's start or lie outside the extents.
    pub fn find_entry(&self, position: LogPosition) -> (LogPosition, u64) {
        self.find_extent(position).map_or((self.end, self.frame_bytes), |extent| {
            let position = position.max(extent.position);
            (position, u64::from(extent.offset) + (position - extent.position))
        })
    }

    /// Returns the position that follows the stored entry at `position`.
    pub fn find_next_position(&self, position: LogPosition, byte_count: usize) -> LogPosition {
        match self.find_extent(position) {
            Some(extent) if position < extent.last_entry_position() => position + byte_count,
            _ => self.find_entry(position + 1).0,
        }
    }

    pub fn get_form(&self, position: LogPosition) -> StoredForm {
        let extent = self.find_extent(position).filter(|extent| extent.position <= position);
        extent.map_or(StoredForm::Removed, |extent| extent.form)
    }

    /// Returns two checksummed copies. No peer has this map, so the second copy is its repair.
    pub fn encode(&self) -> Vec<u8> {
        let mut copy = postcard::to_stdvec(self).expect("a map always serializes");
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        copy.repeat(2)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        <[&[u8]; 2]>::from(bytes.split_at(bytes.len() / 2)).into_iter().find_map(|copy| {
            let (content, checksum) = copy.split_last_chunk()?;
            let is_intact = crc32fast::hash(content) == u32::from_le_bytes(*checksum);
            is_intact.then(|| postcard::from_bytes(content).ok())?
        })
    }

    fn find_extent(&self, position: LogPosition) -> Option<&Extent> {
        self.extents
            .get(self.extents.partition_point(|extent| extent.last_entry_position() < position))
    }
}
