//! Scans codes, and yields slots in descending order of their score's upper bound.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use recallstore_model::filter::Bitmap;
use recallstore_vector::Query;

use crate::chunk::{Chunk, ChunkData};
use crate::record::Slot;

const GROUP_LENGTH: usize = 32;
/// Marks padding and the bounds that were taken. Real bounds are finite.
const NO_BOUND: f32 = f32::NEG_INFINITY;

/// The slots of one chunk to scan. Each has a code, and there is at least one.
pub(super) struct Selection<'a> {
    pub chunk: &'a Chunk,
    pub data: ChunkData<'a>,
    pub slots: Bitmap,
    /// The subset of `slots` on whose entries the filter must be evaluated.
    pub undecided_slots: Bitmap,
    pub slot_count: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub selection: &'a Selection<'a>,
    pub slot_index: usize,
    pub bound: f32,
}

impl<'a> Candidate<'a> {
    pub fn get_slot(self) -> &'a Slot {
        &self.selection.data.slots[self.slot_index]
    }

    pub fn estimate_score(self) -> f32 {
        let data = &self.selection.data;
        let code_index = data.extents[self.slot_index].code_index;
        data.factors[usize::from(code_index)].estimate_score(self.bound)
    }
}

/// A search takes few of its candidates, so only each group's maximum is in the heap. Finding
/// the maxima vectorizes, whereas a heap of all bounds would cost as much as the scan.
pub(super) struct CandidateQueue<'a> {
    selections: &'a [Selection<'a>],
    bounds: Vec<[f32; GROUP_LENGTH]>,
    heap: BinaryHeap<Group>,
}

/// Up to `GROUP_LENGTH` consecutive selected slots of one chunk.
struct Group {
    max_bound: f32,
    index: u32,
    selection_index: u32,
    /// How many selected slots of the chunk precede the group.
    first_rank: u32,
}

impl<'a> CandidateQueue<'a> {
    pub fn new(query: &Query, selections: &'a [Selection<'a>]) -> Self {
        let count_groups = |selection: &Selection<'_>| selection.slot_count.div_ceil(GROUP_LENGTH);
        let group_count = selections.iter().map(count_groups).sum();
        let mut bounds = Vec::with_capacity(group_count);
        let mut groups = Vec::with_capacity(group_count);
        let mut code_indexes = Vec::new();
        for (selection_index, selection) in (0..).zip(selections) {
            let first_group = bounds.len();
            bounds.resize(first_group + count_groups(selection), [NO_BOUND; GROUP_LENGTH]);
            let output = &mut bounds[first_group..].as_flattened_mut()[..selection.slot_count];
            compute_bounds(query, selection, &mut code_indexes, output);
            groups.extend((first_group..bounds.len()).map(|index| Group {
                max_bound: find_max_bound(&bounds[index]),
                index: index as u32,
                selection_index,
                first_rank: ((index - first_group) * GROUP_LENGTH) as u32,
            }));
        }
        Self { selections, bounds, heap: groups.into() }
    }

    /// Takes the best candidate, unless its bound is below `threshold`. Equal bounds come in
    /// scan order, which within a segment is id order.
    pub fn pop_candidate(&mut self, threshold: f64) -> Option<Candidate<'a>> {
        let mut group = self.heap.peek_mut().filter(|top| f64::from(top.max_bound) >= threshold)?;
        let (bound, bounds) = (group.max_bound, &mut self.bounds[group.index as usize]);
        let offset = bounds.iter().position(|other| *other == bound).expect("it is the maximum");
        let selection = &self.selections[group.selection_index as usize];
        let slot_index = selection.slots.find_by_rank(group.first_rank as usize + offset);
        bounds[offset] = NO_BOUND;
        group.max_bound = find_max_bound(bounds);
        if group.max_bound == NO_BOUND {
            PeekMut::pop(group);
        }
        Some(Candidate { selection, slot_index: slot_index.expect("each bound has a slot"), bound })
    }
}

fn compute_bounds(
    query: &Query,
    selection: &Selection<'_>,
    code_indexes: &mut Vec<u16>,
    bounds: &mut [f32],
) {
    let ChunkData { codes, factors, extents, .. } = selection.data;
    if selection.slot_count == factors.len() {
        return query.compute_upper_bounds(codes, factors, bounds);
    }
    code_indexes.clear();
    code_indexes.reserve(selection.slot_count);
    // If every slot has a code, the extents need not be loaded from memory.
    let is_identity = extents.len() == factors.len();
    selection.slots.iter().for_each(|index| {
        code_indexes.push(if is_identity { index as u16 } else { extents[index].code_index });
    });
    query.compute_selected_upper_bounds(codes, factors, code_indexes, bounds);
}

/// Folds in halves, and avoids the NaN handling of `f32::max`, so that it vectorizes.
#[inline]
fn find_max_bound(bounds: &[f32; GROUP_LENGTH]) -> f32 {
    let select_max = |left: f32, right: f32| if left > right { left } else { right };
    let half: [f32; 16] = std::array::from_fn(|lane| select_max(bounds[lane], bounds[lane + 16]));
    let quarter: [f32; 8] = std::array::from_fn(|lane| select_max(half[lane], half[lane + 8]));
    let last: [f32; 4] = std::array::from_fn(|lane| select_max(quarter[lane], quarter[lane + 4]));
    select_max(select_max(last[0], last[2]), select_max(last[1], last[3]))
}

impl Ord for Group {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.max_bound.total_cmp(&other.max_bound).then(other.index.cmp(&self.index))
    }
}

impl PartialOrd for Group {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Group {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Group {}
