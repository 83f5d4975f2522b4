//! Scans codes, and yields slots in descending order of their score's upper bound.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use recallstore_model::filter::{Bitmap, RowSelection};
use recallstore_vector::{CodeFactors, Query};

use crate::chunk::{Chunk, ChunkData};
use crate::record::Slot;

pub(super) const GROUP_LENGTH: usize = 32;

/// An upper bound of a score. It is `f64` where it can be the exact score.
pub(crate) trait Bound: Copy + PartialOrd + Into<f64> {
    /// Marks padding and the bounds that were taken. Real bounds are finite.
    const NONE: Self;
}

impl Bound for f32 {
    const NONE: Self = Self::NEG_INFINITY;
}

impl Bound for f64 {
    const NONE: Self = Self::NEG_INFINITY;
}

/// The slots of one chunk to scan. There is at least one.
pub(crate) struct Selection<'a> {
    pub chunk: &'a Chunk,
    pub data: ChunkData<'a>,
    pub slots: Bitmap,
    /// The subset of `slots` on whose entries the filter must be evaluated.
    pub undecided_slots: Bitmap,
    pub slot_count: usize,
}

impl<'a> Selection<'a> {
    /// Returns `None` if no row is selected.
    pub fn new(chunk: &'a Chunk, rows: RowSelection) -> Option<Self> {
        let RowSelection { rows: slots, undecided_rows: undecided_slots } = rows;
        let slot_count = slots.len();
        (slot_count > 0).then(|| Self {
            chunk,
            data: chunk.data(),
            slots,
            undecided_slots,
            slot_count,
        })
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a, B> {
    pub selection: &'a Selection<'a>,
    pub slot_index: usize,
    pub bound: B,
}

impl<'a, B> Candidate<'a, B> {
    pub fn get_slot(self) -> &'a Slot {
        &self.selection.data.slots[self.slot_index]
    }

    /// Returns zeros if the slot has no code.
    pub fn get_code_factors(self) -> CodeFactors {
        let data = &self.selection.data;
        let code_index = data.extents[self.slot_index].code_index;
        data.factors.get(usize::from(code_index)).copied().unwrap_or_default()
    }
}

/// A search takes few of its candidates, so only each group's maximum is in the heap. Finding
/// the maxima vectorizes, whereas a heap of all bounds would cost as much as the scan.
pub(crate) struct CandidateQueue<'a, B> {
    selections: &'a [Selection<'a>],
    bounds: Vec<[B; GROUP_LENGTH]>,
    heap: BinaryHeap<Group>,
}

/// Up to `GROUP_LENGTH` consecutive selected slots of one chunk.
struct Group {
    max_bound: f64,
    index: u32,
    selection_index: u32,
    /// How many selected slots of the chunk precede the group.
    first_rank: u32,
}

impl<'a, B: Bound> CandidateQueue<'a, B> {
    /// `compute_bounds` gets the index of a selection, and writes a bound for each of its slots.
    pub fn new(
        selections: &'a [Selection<'a>],
        mut compute_bounds: impl FnMut(usize, &mut [B]),
    ) -> Self {
        let count_groups = |selection: &Selection<'_>| selection.slot_count.div_ceil(GROUP_LENGTH);
        let group_count = selections.iter().map(count_groups).sum();
        let mut bounds = Vec::with_capacity(group_count);
        let mut groups = Vec::with_capacity(group_count);
        for (selection_index, selection) in (0..).zip(selections) {
            let first_group = bounds.len();
            bounds.resize(first_group + count_groups(selection), [B::NONE; GROUP_LENGTH]);
            let output = &mut bounds[first_group..].as_flattened_mut()[..selection.slot_count];
            compute_bounds(selection_index as usize, output);
            groups.extend((first_group..bounds.len()).map(|index| Group {
                max_bound: find_max_bound(&bounds[index]).into(),
                index: index as u32,
                selection_index,
                first_rank: ((index - first_group) * GROUP_LENGTH) as u32,
            }));
        }
        Self { selections, bounds, heap: groups.into() }
    }

    /// Takes the best candidate, unless its bound is below `threshold`. Equal bounds come in
    /// scan order, which within a segment is id order.
    ///
    /// If `is_excluded` is true for a candidate, it must be true for each one with a lower bound,
    /// or an equal bound and a greater id. Those of its group are then dropped with it.
    pub fn pop_candidate(
        &mut self,
        threshold: f64,
        is_excluded: impl Fn(Candidate<'a, B>) -> bool,
    ) -> Option<Candidate<'a, B>> {
        loop {
            let mut group = self.heap.peek_mut().filter(|top| top.max_bound >= threshold)?;
            let bounds = &mut self.bounds[group.index as usize];
            let offset = bounds.iter().position(|other| (*other).into() == group.max_bound);
            let offset = offset.expect("it is the maximum");
            let selection = &self.selections[group.selection_index as usize];
            let slot_index = selection.slots.find_by_rank(group.first_rank as usize + offset);
            let slot_index = slot_index.expect("each bound has a slot");
            let bound = std::mem::replace(&mut bounds[offset], B::NONE);
            let candidate = Candidate { selection, slot_index, bound };
            if is_excluded(candidate) {
                PeekMut::pop(group);
                continue;
            }
            group.max_bound = find_max_bound(bounds).into();
            if group.max_bound == f64::NONE {
                PeekMut::pop(group);
            }
            return Some(candidate);
        }
    }

    /// Drops the candidates with `bound` for which `is_excluded` is true. No candidate may have a
    /// greater bound.
    pub fn drop_ties(&mut self, bound: B, is_excluded: impl Fn(Candidate<'a, B>) -> bool) {
        let mut remaining_groups = Vec::new();
        while self.heap.peek().is_some_and(|top| top.max_bound == bound.into()) {
            let mut group = self.heap.pop().expect("the heap has a top");
            let selection = &self.selections[group.selection_index as usize];
            let first_slot = selection.slots.find_by_rank(group.first_rank as usize);
            let slots =
                std::iter::successors(first_slot, |index| selection.slots.find_next(index + 1));
            let bounds = &mut self.bounds[group.index as usize];
            for (other, slot_index) in bounds.iter_mut().zip(slots) {
                if *other == bound && is_excluded(Candidate { selection, slot_index, bound }) {
                    *other = B::NONE;
                }
            }
            group.max_bound = find_max_bound(bounds).into();
            remaining_groups.extend((group.max_bound != f64::NONE).then_some(group));
        }
        self.heap.extend(remaining_groups);
    }
}

/// Writes an upper bound of the cosine of each of `slots` to `bounds`. They must all have a code,
/// unless the view has none.
pub(crate) fn compute_vector_bounds(
    query: &Query,
    &ChunkData { codes, factors, extents, .. }: &ChunkData<'_>,
    slots: &Bitmap,
    code_indexes: &mut Vec<u16>,
    bounds: &mut [f32],
) {
    if factors.is_empty() {
        return bounds.fill(1.0);
    }
    if bounds.len() == factors.len() {
        return query.compute_upper_bounds(codes, factors, bounds);
    }
    code_indexes.clear();
    code_indexes.reserve(bounds.len());
    // If every slot has a code, the extents need not be loaded from memory.
    let is_identity = extents.len() == factors.len();
    slots.iter().for_each(|index| {
        code_indexes.push(if is_identity { index as u16 } else { extents[index].code_index });
    });
    query.compute_selected_upper_bounds(codes, factors, code_indexes, bounds);
}

/// Folds in halves, and avoids the NaN handling of `f32::max`, so that it vectorizes.
#[inline]
pub(super) fn find_max_bound<B: Bound>(bounds: &[B; GROUP_LENGTH]) -> B {
    let select_max = |left: B, right: B| if left > right { left } else { right };
    let half: [B; 16] = std::array::from_fn(|lane| select_max(bounds[lane], bounds[lane + 16]));
    let quarter: [B; 8] = std::array::from_fn(|lane| select_max(half[lane], half[lane + 8]));
    let last: [B; 4] = std::array::from_fn(|lane| select_max(quarter[lane], quarter[lane + 4]));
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
