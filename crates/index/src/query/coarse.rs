//! Narrows the scan of a large assistant with coarse codes (journal/coarse-codes.md).
//!
//! A search first ranks the slots with the highest coarse bounds. Their k-th score then excludes
//! nearly all others, and a second round ranks the rest. Only that score excludes a slot, so the
//! choice of the first round affects the cost and never the answer.

use recallstore_model::filter::{Bitmap, RowSelection};
use recallstore_storage::StorageResult;
use recallstore_vector::{CoarseCodes, CoarseQuery, Query};

use super::candidates::{GROUP_LENGTH, Selection, find_max_bound};
use crate::AssistantIndex;
use crate::budget::{Work, WorkBudget};

/// Two rounds pay only if the view has this many groups for each group of the first round.
const MIN_GROUP_RATIO: usize = 4;
/// A smaller chunk is soon merged with others.
const MIN_CODE_COUNT: usize = 256;
/// If more than one in this many codes remain, scanning those costs more than the others save.
const MIN_REDUCTION: usize = 5;
/// One search builds the codes of at most this many chunks, which takes about 5 ms.
const MAX_BUILD_COUNT: usize = 32;

/// Returns how many groups of slots contribute to the first round. It is large enough that the
/// round nearly always has the `k` best slots, so that no entry is read in vain.
fn count_first_groups(k: usize) -> usize {
    64 + 4 * k
}

/// Whether a coarse scan of all codes of the chunk costs less than a scan of the selected codes.
fn is_dense(selection: &Selection<'_>) -> bool {
    let code_count = selection.data.factors.len();
    code_count >= MIN_CODE_COUNT && 2 * selection.slot_count >= code_count
}

/// The coarse bounds of some selections.
pub(crate) struct CoarseScan<'a> {
    selections: &'a [Selection<'a>],
    /// For each selection that has coarse codes, the index of its first group.
    first_groups: Vec<Option<usize>>,
    /// In the order of the codes. Padding is negative infinity.
    bounds: Vec<[f32; GROUP_LENGTH]>,
    max_bounds: Vec<f32>,
    /// The first round has the slots with at least this bound.
    first_threshold: f32,
}

impl<'a> CoarseScan<'a> {
    /// Returns `None` if too few slots of `selections` have coarse codes. It builds missing codes
    /// of chunks that are scanned often, as long as the cache has memory to spare.
    ///
    /// `convert_bounds` turns the cosine bounds of one selection's codes into bounds of the scores.
    pub fn new(
        query: &Query,
        k: usize,
        view: &AssistantIndex,
        selections: &'a [Selection<'a>],
        budget: &mut WorkBudget,
        mut convert_bounds: impl FnMut(&Selection<'a>, &mut [f32]),
    ) -> StorageResult<Option<Self>> {
        let min_slot_count = MIN_GROUP_RATIO * count_first_groups(k) * GROUP_LENGTH;
        let slot_count: usize = selections.iter().map(|selection| selection.slot_count).sum();
        if slot_count < min_slot_count || !query.has_fast_coarse_scan() {
            return Ok(None);
        }
        build_missing_codes(view, selections, budget)?;
        let find_codes = |selection: &Selection<'a>| {
            is_dense(selection).then(|| selection.chunk.coarse.start_scan())?
        };
        let codes = Vec::from_iter(selections.iter().map(find_codes));
        let count_groups = |codes: &CoarseCodes| codes.code_count().div_ceil(GROUP_LENGTH);
        let group_count: usize = codes.iter().flatten().copied().map(count_groups).sum();
        if group_count * GROUP_LENGTH < min_slot_count {
            return Ok(None);
        }
        budget.check_work(Work::ScanCodeBytes(slot_count * selections[0].data.code_bytes))?;
        let query = CoarseQuery::new(query);
        let (mut bounds, mut max_bounds) =
            (Vec::with_capacity(group_count), Vec::with_capacity(group_count));
        let mut scan_codes = |selection, codes: &CoarseCodes| {
            let first_group = bounds.len();
            bounds.resize(first_group + count_groups(codes), [f32::NEG_INFINITY; GROUP_LENGTH]);
            let groups = &mut bounds[first_group..];
            let code_bounds = &mut groups.as_flattened_mut()[..codes.code_count()];
            query.compute_upper_bounds(codes, code_bounds);
            convert_bounds(selection, code_bounds);
            max_bounds.extend(groups.iter().map(find_max_bound));
            first_group
        };
        let first_groups = (selections.iter().zip(codes))
            .map(|(selection, codes)| Some(scan_codes(selection, codes?)))
            .collect();
        let mut sorted = max_bounds.clone();
        let (_, &mut first_threshold, _) = sorted
            .select_nth_unstable_by(count_first_groups(k), |left: &f32, right| {
                right.total_cmp(left)
            });
        Ok(Some(Self { selections, first_groups, bounds, max_bounds, first_threshold }))
    }

    /// Returns the slots with the highest coarse bounds, and those that have no coarse codes.
    pub fn select_first_round(&self) -> Vec<Selection<'a>> {
        self.select_slots(self.first_threshold, f32::INFINITY, true)
    }

    /// Returns the other slots whose score can reach `min_score`.
    pub fn select_second_round(&self, min_score: f64) -> Vec<Selection<'a>> {
        self.select_slots((min_score as f32).next_down(), self.first_threshold, false)
    }

    /// Selects the slots with a coarse bound in `start..end`.
    fn select_slots(&self, start: f32, end: f32, is_first_round: bool) -> Vec<Selection<'a>> {
        let narrow_selection = |(selection, first_group): (&Selection<'a>, &Option<usize>)| {
            let rows = match first_group {
                Some(first_group) => self.select_chunk_slots(selection, *first_group, start, end),
                None => is_first_round.then_some(selection.slots)?,
            };
            if !is_first_round {
                let is_success = rows.len() * MIN_REDUCTION <= selection.slot_count;
                selection.chunk.coarse.finish_scan(is_success);
            }
            let undecided_rows = selection.undecided_slots & rows;
            Selection::new(selection.chunk, RowSelection { rows, undecided_rows })
        };
        self.selections.iter().zip(&self.first_groups).filter_map(narrow_selection).collect()
    }

    fn select_chunk_slots(
        &self,
        selection: &Selection<'_>,
        first_group: usize,
        start: f32,
        end: f32,
    ) -> Bitmap {
        let (extents, code_count) = (selection.data.extents, selection.data.factors.len());
        let mut codes = Bitmap::default();
        for group in 0..code_count.div_ceil(GROUP_LENGTH) {
            if self.max_bounds[first_group + group] >= start {
                let bounds = self.bounds[first_group + group].iter().enumerate();
                let mask = bounds.fold(0, |mask, (offset, bound)| {
                    mask | u32::from((*bound >= start) & (*bound < end)) << offset
                });
                codes.insert_mask(group, mask);
            }
        }
        if codes.is_empty() || extents.len() == code_count {
            return selection.slots & codes;
        }
        selection.slots.filter(|index| codes.contains(extents[index].code_index.into()))
    }
}

fn build_missing_codes(
    view: &AssistantIndex,
    selections: &[Selection<'_>],
    budget: &mut WorkBudget,
) -> StorageResult<()> {
    let missing = selections.iter().filter(|selection| {
        let cache = &selection.chunk.coarse;
        is_dense(selection) && !cache.has_codes() && cache.is_worth_building()
    });
    // Coarse codes save no disk read, so they must not evict anything.
    let missing_bytes: usize =
        missing.clone().map(|selection| selection.data.codes.len() / 2).sum();
    if missing_bytes == 0
        || !view.find_owner().is_some_and(|owner| owner.has_spare_bytes(missing_bytes))
    {
        return Ok(());
    }
    let due = Vec::from_iter(missing.take(MAX_BUILD_COUNT));
    let code_count = due.iter().map(|selection| selection.data.factors.len()).sum();
    budget.reserve_work(Work::ProcessRecords(code_count))?;
    due.iter().for_each(|selection| selection.chunk.coarse.build_codes(&selection.data));
    view.report_size();
    Ok(())
}
