//! What a run's directory says about some blocks, so that a view can do without reading them.

use recallstore_model::{Dependencies, Incarnation, LogPosition, Sequence, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::chunk::ChunkData;

/// An assistant's blocks in one run form two sequences, each in id order. No id is in both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum BlockKind {
    /// The erase, the records that may be live, and the first few tombstones.
    Main,
    /// The other tombstones: deletes, and records that the run's own erase hides.
    Tombstones,
}

impl BlockKind {
    pub const ALL: [Self; 2] = [Self::Main, Self::Tombstones];
}

/// Describes all blocks of one kind that an assistant has in one run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BlockSummary {
    /// The last delete or erase of each origin.
    pub removals: Box<[(Incarnation, Sequence)]>,
    /// The last add, put or update of each origin.
    pub writes: Box<[(Incarnation, Sequence)]>,
    /// The latest timestamp of any record. No generation is greater.
    pub max_timestamp: Timestamp,
    /// The version of the record with `max_timestamp`.
    newest_version: [u64; 4],
    /// The latest creation of a memory, or the timestamp of an erase if that is later. So any later
    /// erase makes every record a tombstone.
    pub max_creation: Timestamp,
    pub last_position: LogPosition,
}

impl BlockSummary {
    pub fn get_newest_version(&self) -> Version {
        bytemuck::cast(self.newest_version)
    }

    pub(super) fn count_heap_bytes(&self) -> usize {
        size_of_val(&*self.removals) + size_of_val(&*self.writes)
    }

    pub(super) fn add_chunk(&mut self, data: ChunkData<'_>) {
        // A `Dependencies` takes too much RAM to keep for each assistant.
        let (mut removals, mut writes) = <(Dependencies, Dependencies)>::default();
        removals.extend(self.removals.iter().copied());
        writes.extend(self.writes.iter().copied());
        for (index, slot) in data.slots.iter().enumerate() {
            if slot.is_removal() {
                removals.extend([slot.version.entry_id()]);
            } else {
                writes.extend(data.get_record(index).iter_entry_ids());
                self.max_creation = self.max_creation.max(slot.creation);
            }
            if slot.timestamp() > self.max_timestamp {
                (self.max_timestamp, self.newest_version) =
                    (slot.timestamp(), bytemuck::cast(slot.version));
            }
            self.last_position = self.last_position.max(slot.position);
        }
        (self.removals, self.writes) = (removals.iter().collect(), writes.iter().collect());
        let erase = data.get_record(0).get_erase_timestamp();
        self.max_creation = self.max_creation.max(erase.unwrap_or_default());
    }
}
