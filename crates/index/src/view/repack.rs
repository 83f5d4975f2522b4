//! Keeps the garbage and the segment count of a cached view bounded.

use std::cmp::Reverse;

use recallstore_model::Timestamp;
use recallstore_storage::StorageResult;

use super::{AssistantView, Segment, ViewChunk};
use crate::budget::{Work, WorkBudget};
use crate::chunk::{MAX_CHUNK_SLOTS, build_chunks};

/// A segment is merged with all smaller ones if it is at most this many times their total size.
/// A record is therefore copied a logarithmic number of times.
const SIZE_RATIO: usize = 2;
/// Up to this many segments, only merges that fit in one chunk are done. Larger ones would not
/// make scans faster, and would copy a large assistant again on each cold load.
const MAX_SEGMENT_COUNT: usize = 32;
/// A merge of a large view copies at most this fraction of it, which bounds the additional memory.
const MERGE_SIZE_DIVISOR: usize = 4;

impl AssistantView {
    /// Changes only the layout, so the view is correct after an error too.
    pub(crate) fn repack_segments(&mut self, budget: &mut WorkBudget) -> StorageResult<()> {
        for segment in &mut self.segments {
            segment.chunks.retain(|chunk| chunk.winner_count() > 0);
        }
        self.segments.retain(|segment| !segment.chunks.is_empty());
        self.segments.sort_by_key(|segment| Reverse(segment.winner_count()));
        if let Some(start) = self.find_merge_start() {
            let chunks = self.segments[start..].iter().flat_map(|segment| &segment.chunks);
            let merged = copy_winners(chunks, self.erase, budget)?;
            self.segments.truncate(start);
            self.segments.push(merged);
        }
        for chunk in self.segments.iter_mut().flat_map(|segment| &mut segment.chunks) {
            if chunk.has_excess_garbage() {
                *chunk = copy_winners([&*chunk].into_iter(), self.erase, budget)?.chunks.remove(0);
            }
        }
        Ok(())
    }

    /// Returns the index from which the segments, in descending size, should become one.
    fn find_merge_start(&self) -> Option<usize> {
        let mut max_count = MAX_CHUNK_SLOTS;
        if self.segments.len() > MAX_SEGMENT_COUNT {
            let total_count: usize = self.segments.iter().map(Segment::winner_count).sum();
            max_count = max_count.max(total_count / MERGE_SIZE_DIVISOR);
        }
        let (mut start, mut smaller_count) = (None, 0);
        for (index, segment) in self.segments.iter().enumerate().rev() {
            let count = segment.winner_count();
            if smaller_count + count > max_count {
                break;
            }
            if count <= SIZE_RATIO * smaller_count {
                start = Some(index);
            }
            smaller_count += count;
        }
        start
    }
}

fn copy_winners<'a>(
    chunks: impl Iterator<Item = &'a ViewChunk> + Clone,
    erase: Timestamp,
    budget: &mut WorkBudget,
) -> StorageResult<Segment> {
    let record_count = chunks.clone().map(ViewChunk::winner_count).sum();
    budget.reserve_work(Work::ProcessRecords(record_count))?;
    let mut records = Vec::with_capacity(record_count);
    chunks.for_each(|chunk| chunk.iter_winners().for_each(|record| records.push(record)));
    Ok(Segment::new(build_chunks(&mut records, erase), erase))
}
