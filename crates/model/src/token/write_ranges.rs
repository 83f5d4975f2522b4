//! The ranges of sequences that hold a session's writes on the origins that its token lists.
//!
//! Each write starts as a range of its own. Two ranges are joined once a replica sees that nothing
//! between them is lost, so an entry that was never acknowledged lies in no range.

use smallvec::SmallVec;

use crate::{Incarnation, Sequence};

/// With more ranges on one origin, the oldest are joined whatever lies between them.
const MAX_RANGES_PER_ORIGIN: usize = 4;

/// The session wrote the entries `first` and `last`, and possibly some between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WriteRange {
    pub origin: Incarnation,
    pub first: Sequence,
    pub last: Sequence,
}

/// Sorted and disjoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct WriteRanges(SmallVec<[WriteRange; 4]>);

impl WriteRanges {
    pub fn iter(&self) -> impl Iterator<Item = WriteRange> + Clone {
        self.0.iter().copied()
    }

    pub fn insert_range(&mut self, range: WriteRange) {
        self.0.insert(self.0.partition_point(|own| *own < range), range);
        self.join_touching_ranges();
        if self.0.len() <= MAX_RANGES_PER_ORIGIN {
            return;
        }
        let range_count = self.iter().filter(|own| own.origin == range.origin).count();
        let mut has_excess = range_count > MAX_RANGES_PER_ORIGIN;
        self.join_ranges(|left, _| left.origin == range.origin && std::mem::take(&mut has_excess));
    }

    pub fn merge_ranges(&mut self, other: &Self) {
        if self.0.is_empty() {
            return self.0.extend_from_slice(&other.0);
        }
        other.iter().for_each(|range| self.insert_range(range));
    }

    /// Starts the second of each two adjacent ranges of one origin at `find_start`, if that is lower.
    ///
    /// So the concurrent writes after a loss get overlapping ranges, whose merge cannot exceed
    /// `MAX_RANGES_PER_ORIGIN` and span that loss.
    pub fn close_gaps(&mut self, find_start: impl Fn(WriteRange, WriteRange) -> Sequence) {
        for index in 1..self.0.len() {
            let (left, right) = (self.0[index - 1], self.0[index]);
            if left.origin == right.origin {
                self.0[index].first = right.first.min(find_start(left, right));
            }
        }
        self.join_touching_ranges();
    }

    fn join_touching_ranges(&mut self) {
        self.join_ranges(|left, right| right.first.0 <= left.last.0.saturating_add(1));
    }

    /// Joins each two adjacent ranges of one origin for which `should_join` returns true.
    fn join_ranges(&mut self, mut should_join: impl FnMut(WriteRange, WriteRange) -> bool) {
        self.0.dedup_by(|right, left| {
            let is_joined = left.origin == right.origin && should_join(*left, *right);
            if is_joined {
                left.last = left.last.max(right.last);
            }
            is_joined
        });
    }

    /// Removes the sequences of `origin` after `last`.
    pub fn truncate_origin(&mut self, origin: Incarnation, last: Option<Sequence>) {
        self.0.retain(|range| {
            if range.origin == origin {
                range.last = range.last.min(last.unwrap_or_default());
            }
            range.origin != origin || Some(range.first) <= last
        });
    }

    pub fn includes_ranges(&self, other: &Self) -> bool {
        other.iter().all(|range| self.includes_range(range))
    }

    pub fn includes_range(&self, range: WriteRange) -> bool {
        self.iter().any(|own| {
            own.origin == range.origin && own.first <= range.first && own.last >= range.last
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_stay_apart_up_to_their_limit_and_always_cover_each_write() {
        let (mut ranges, mut rng) = (WriteRanges::default(), fastrand::Rng::with_seed(1));
        let mut writes = Vec::new();
        for count in 1..200 {
            let (origin, sequence) = (Incarnation(rng.u64(..2)), Sequence(rng.u64(1..100_000)));
            writes.push(WriteRange { origin, first: sequence, last: sequence });
            ranges.insert_range(writes[count - 1]);
            assert!(ranges.includes_ranges(&WriteRanges(writes[..].into())));
            assert!((count.min(4)..=8).contains(&ranges.iter().count()));
        }
        ranges.truncate_origin(Incarnation(0), None);
        ranges.truncate_origin(Incarnation(1), Some(Sequence(50_000)));
        assert!(ranges.iter().all(|range| range.origin.0 == 1 && range.last.0 <= 50_000));
    }
}
