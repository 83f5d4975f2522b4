//! Search in sorted sequences that are not slices.

use std::ops::Range;

/// Returns the first index of `range` for which `is_before` is false, or its end. The search is
/// exponential, so its cost is logarithmic in the distance from `range.start`.
#[inline]
pub(crate) fn find_partition_point(
    range: Range<usize>,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    let Range { mut start, mut end } = range;
    let mut step = 0;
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
