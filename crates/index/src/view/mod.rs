//! The state of one assistant at one log position.

mod cache;
mod repack;
mod segment;

use std::fmt;
use std::sync::{Arc, Weak};

pub use cache::ViewCache;
use recallstore_model::{Entry, LogLocation, LogPosition, Timestamp};
use recallstore_storage::StorageResult;
pub(crate) use segment::{Segment, ViewChunk};

use crate::batch::OwnedRecord;
use crate::budget::{Work, WorkBudget};
use crate::chunk::{Chunk, build_chunks};
use crate::record::{Record, select_winners};

/// Records of one assistant to add to a view. The view may have some of them already.
pub(crate) struct Changes {
    /// For each run, chunks in id order.
    pub run_chunks: Vec<Vec<Arc<Chunk>>>,
    /// From tails and gaps, in any order.
    pub records: Vec<OwnedRecord>,
}

impl Changes {
    fn is_empty(&self) -> bool {
        self.run_chunks.is_empty() && self.records.is_empty()
    }
}

/// Accounts for the memory of a view, which also grows when a query builds a filter column.
pub(crate) trait SizeObserver: Send + Sync {
    fn update_size(self: Arc<Self>, byte_count: usize);
}

/// Segments in which exactly one slot per id is marked as the winner. It refers to no file, so
/// flushes and merges do not invalidate it. A clone shares the chunks.
#[derive(Clone)]
pub struct AssistantView {
    assistant: Arc<str>,
    dimension: usize,
    segments: Vec<Segment>,
    /// Zero if there was no erase.
    erase: Timestamp,
    /// Every record is before this position.
    content_end: LogPosition,
    observer: Option<Weak<dyn SizeObserver>>,
}

impl AssistantView {
    pub(crate) fn new(
        assistant: Arc<str>,
        dimension: usize,
        observer: Option<Weak<dyn SizeObserver>>,
    ) -> Self {
        let (segments, erase, content_end) = Default::default();
        Self { assistant, dimension, segments, erase, content_end, observer }
    }

    pub fn live_count(&self) -> usize {
        self.iter_chunks().map(ViewChunk::live_count).sum()
    }

    /// Whether a memory's content is unknown: its winner arrived bare, before what superseded it.
    pub fn has_bare_winner(&self) -> bool {
        self.iter_chunks().any(ViewChunk::has_bare_winner)
    }

    /// Yields the log entry of each live memory, in no particular order.
    pub fn iter_live(&self) -> impl Iterator<Item = LogLocation> {
        self.iter_live_records().map(|record| record.slot.location())
    }

    pub(crate) fn iter_live_records(&self) -> impl Iterator<Item = Record<'_>> {
        self.iter_chunks().flat_map(|view_chunk| {
            let (data, live) = (view_chunk.chunk.data(), view_chunk.get_live_slots());
            let indexes = (0..data.slots.len()).filter(move |index| live.contains(*index));
            indexes.map(move |index| data.get_record(index))
        })
    }

    /// Whether the id of `entry` is live, with exactly the record that `entry` gives.
    pub fn matches_entry(&self, entry: Entry<'_>, location: LogLocation) -> bool {
        let expected = OwnedRecord::from_entry(entry, location.position, self.dimension);
        let expected = expected.as_record();
        let mut cursors = self.segments.iter().filter_map(|segment| segment.seek_id(expected.id));
        entry.assistant() == &*self.assistant
            && expected.slot.location() == location
            && cursors.any(|cursor| {
                cursor.data.get_record(cursor.slot_index) == expected
                    && cursor.get_chunk().get_live_slots().contains(cursor.slot_index)
            })
    }

    /// The memory that the view keeps alive, filter columns included.
    pub fn byte_count(&self) -> usize {
        let chunk_bytes = |chunk: &ViewChunk| size_of::<ViewChunk>() + chunk.chunk.byte_count();
        size_of::<Self>() + self.iter_chunks().map(chunk_bytes).sum::<usize>()
    }

    pub(crate) fn assistant(&self) -> &Arc<str> {
        &self.assistant
    }

    pub(crate) fn segments(&self) -> &[Segment] {
        &self.segments
    }

    pub(crate) fn iter_chunks(&self) -> impl Iterator<Item = &ViewChunk> {
        self.segments.iter().flat_map(|segment| &segment.chunks)
    }

    pub(crate) fn report_size(&self) {
        if let Some(observer) = self.observer.as_ref().and_then(Weak::upgrade) {
            observer.update_size(self.byte_count());
        }
    }

    /// Adds `changes`. After an error, the view is unchanged.
    pub(crate) fn apply_changes(
        &mut self,
        changes: Changes,
        budget: &mut WorkBudget,
    ) -> StorageResult<()> {
        let mut records: Vec<_> = changes.records.iter().map(OwnedRecord::as_record).collect();
        select_winners(&mut records);
        let first_records = changes.run_chunks.iter().map(|chunks| chunks[0].data().get_record(0));
        let first_records = first_records.chain(records.first().copied());
        let erase = first_records.filter_map(|record| record.get_erase_timestamp()).max();
        if let Some(erase) = erase.filter(|erase| *erase > self.erase) {
            let slot_count = self.segments.iter().map(Segment::winner_count).sum();
            budget.reserve_work(Work::VisitSlots(slot_count))?;
            self.erase = erase;
            let chunks = self.segments.iter_mut().flat_map(|segment| &mut segment.chunks);
            chunks.for_each(|chunk| chunk.mark_live_slots(erase));
        }
        changes.run_chunks.into_iter().for_each(|chunks| self.add_segment(chunks));
        if !records.is_empty() {
            self.add_segment(build_chunks(&records, self.erase));
        }
        Ok(())
    }

    fn add_segment(&mut self, chunks: Vec<Arc<Chunk>>) {
        let slots = chunks.iter().flat_map(|chunk| chunk.data().slots);
        self.content_end = slots.map(|slot| slot.position + 1).fold(self.content_end, Ord::max);
        let mut added = Segment::new(chunks, self.erase);
        self.segments.iter_mut().for_each(|segment| segment.resolve_conflicts(&mut added));
        self.segments.push(added);
    }
}

impl fmt::Debug for AssistantView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AssistantView({:?}, {} live)", self.assistant, self.live_count())
    }
}
