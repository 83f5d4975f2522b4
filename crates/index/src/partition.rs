//! Search in sorted sequences that are not slices.

use std::ops::Range;

/// Returns the first index of `range` for which `is_before` is false, or its end. The search is
/// exponential, so its cost is logarithmic in the distance from `range.start`.
#[inline]
pub(crate) fn find_partition_point(
    range: Range<usize>,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    search_with_step(range, 0, is_before)
}

/// Like `find_partition_point`, with half the probes if the result may be anywhere in `range`.
#[inline]
pub(crate) fn bisect_range(range: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    let step = range.end;
    search_with_step(range, step, is_before)
}

#[inline]
fn search_with_step(
    range: Range<usize>,
    mut step: usize,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    let Range { mut start, mut end } = range;
    while start < end {
        let index = start + step.min((end - start) / 2);
        if is_before(index) {
            (start, step) = (index + 1, (2 * step + 1).min(end));
        } else {
            end = index;
        }
    }
    start
}
