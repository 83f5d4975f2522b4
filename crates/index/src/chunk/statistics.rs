//! The minima and maxima of a chunk's records, with which a read skips the chunk.

use itertools::Itertools;
use recallstore_model::{DateTime, Incarnation, Sequence};
use smallvec::SmallVec;

use super::ChunkData;

/// Covers every slot, whether or not it wins in some view.
pub(crate) struct ChunkStatistics {
    pub earliest_update: DateTime,
    pub latest_update: DateTime,
    /// One for each origin that has an entry in the chunk.
    pub last_entries: SmallVec<[LastEntry; 1]>,
}

/// The entry with the greatest sequence of one origin.
#[derive(Clone, Copy)]
pub(crate) struct LastEntry {
    pub origin: Incarnation,
    pub sequence: Sequence,
    pub slot_index: usize,
}

impl ChunkStatistics {
    pub fn new(data: &ChunkData<'_>) -> Self {
        let mut last_entries = SmallVec::<[LastEntry; 1]>::new();
        for slot_index in 0..data.slots.len() {
            for (origin, sequence) in data.get_record(slot_index).iter_entry_ids() {
                let entry = LastEntry { origin, sequence, slot_index };
                match last_entries.binary_search_by_key(&origin, |last| last.origin) {
                    Ok(index) if last_entries[index].sequence > sequence => {}
                    Ok(index) => last_entries[index] = entry,
                    Err(index) => last_entries.insert(index, entry),
                }
            }
        }
        let dates = data.slots.iter().map(|slot| slot.updated_at);
        let (earliest_update, latest_update) = dates.minmax().into_option().unwrap_or_default();
        Self { earliest_update, latest_update, last_entries }
    }
}
