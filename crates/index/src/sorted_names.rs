//! The assistants of a memtable in name order, for scans by prefix.
//!
//! Readers sort the names, each name once. A replica that serves no such scan therefore pays
//! nothing, and the commit thread never does (journal/prefix-scans.md).

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use recallstore_model::LogPosition;
use recallstore_storage::{ExecutionMode, RetryCause, StorageError, StorageResult};

use crate::budget::{Work, WorkBudget};

/// A reader compares up to this many new names one by one, so that few need the write lock.
const MAX_UNSORTED_COUNT: usize = 64;
/// The tree's slot and the allocator's rounding.
const NAME_OVERHEAD_BYTES: usize = 56;
/// Exceeds the insertion of `MAX_UNSORTED_COUNT` names, so that readers stay on their event loops.
const NON_BLOCKING_LOCK_TIMEOUT: Duration = Duration::from_micros(200);

/// An append-only list of distinct names, each with the position of its first record.
pub(crate) trait NameList {
    fn count_names(&self) -> usize;
    /// Visits the names from the index `start` on.
    fn visit_names(&self, start: usize, visit_name: impl FnMut(&[u8], LogPosition));
}

/// The names that start with `prefix` and are at least `first`.
#[derive(Clone, Copy)]
pub(crate) struct NameRange<'a> {
    pub prefix: &'a [u8],
    /// Not less than `prefix`.
    pub first: &'a [u8],
}

/// Holds the first names of one `NameList`.
#[derive(Default)]
pub(crate) struct SortedNames {
    first_positions: RwLock<BTreeMap<Box<[u8]>, LogPosition>>,
    /// Copies that need no lock.
    name_count: AtomicUsize,
    byte_count: AtomicUsize,
}

impl SortedNames {
    pub fn byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Visits, in no particular order, at least the lowest `limit` names of `list` that are in
    /// `range` and have a record before `end`. It visits no name outside those two conditions.
    pub fn visit_range(
        &self,
        list: &impl NameList,
        NameRange { prefix, first }: NameRange<'_>,
        end: LogPosition,
        limit: usize,
        budget: &mut WorkBudget,
        mut visit_name: impl FnMut(&[u8]),
    ) -> StorageResult<()> {
        self.sort_new_names(list, budget)?;
        let sorted = match budget.mode() {
            ExecutionMode::Blocking => self.first_positions.read(),
            ExecutionMode::NonBlocking => (self.first_positions)
                .try_read_for(NON_BLOCKING_LOCK_TIMEOUT)
                .ok_or(StorageError::Retry(RetryCause::Contention))?,
        };
        (sorted.range::<[u8], _>((Bound::Included(first), Bound::Unbounded)))
            .take_while(|(name, _)| name.starts_with(prefix))
            .filter(|(_, position)| **position < end)
            .take(limit)
            .for_each(|(name, _)| visit_name(name));
        list.visit_names(sorted.len(), |name, position| {
            if position < end && name.starts_with(prefix) && name >= first {
                visit_name(name);
            }
        });
        Ok(())
    }

    fn sort_new_names(&self, list: &impl NameList, budget: &mut WorkBudget) -> StorageResult<()> {
        let sorted_count = self.name_count.load(Ordering::Acquire);
        let unsorted_count = list.count_names() - sorted_count;
        if unsorted_count <= MAX_UNSORTED_COUNT {
            return Ok(());
        }
        // An insertion misses the CPU cache a few times.
        budget.reserve_work(Work::ProcessRecords(2 * unsorted_count))?;
        let mut sorted = match budget.mode() {
            ExecutionMode::Blocking => self.first_positions.write(),
            ExecutionMode::NonBlocking => (self.first_positions)
                .try_write_for(NON_BLOCKING_LOCK_TIMEOUT)
                .ok_or(StorageError::Retry(RetryCause::Contention))?,
        };
        // The names are copied first, because the list's lock delays the commit thread.
        let mut new_names = Vec::<(Box<[u8]>, LogPosition)>::new();
        list.visit_names(sorted.len(), |name, position| new_names.push((name.into(), position)));
        let byte_count = new_names.iter().map(|(name, _)| name.len() + NAME_OVERHEAD_BYTES).sum();
        if sorted.is_empty() {
            *sorted = BTreeMap::from_iter(new_names);
        } else {
            sorted.extend(new_names);
        }
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        self.name_count.store(sorted.len(), Ordering::Release);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Name `i` has its first record at position `i`.
    #[derive(Default)]
    struct CountingList {
        names: Vec<String>,
        visit_count: Cell<usize>,
    }

    impl NameList for CountingList {
        fn count_names(&self) -> usize {
            self.names.len()
        }

        fn visit_names(&self, start: usize, mut visit_name: impl FnMut(&[u8], LogPosition)) {
            for (index, name) in self.names.iter().enumerate().skip(start) {
                self.visit_count.update(|count| count + 1);
                visit_name(name.as_bytes(), LogPosition(index as u64));
            }
        }
    }

    #[test]
    fn a_scan_visits_only_new_names_and_finds_those_of_its_snapshot() {
        let (sorted, mut list) = (SortedNames::default(), CountingList::default());
        let mut rng = fastrand::Rng::with_seed(0);
        for _ in 0..300 {
            let (old_count, added_count) = (list.names.len(), rng.usize(1..100));
            let format_name = |index| format!("{}/{index}", rng.usize(..500));
            list.names.extend((old_count..old_count + added_count).map(format_name));
            let (prefix, end) = (format!("{}/", rng.usize(..500)), rng.usize(..=list.names.len()));
            let range = NameRange { prefix: prefix.as_bytes(), first: prefix.as_bytes() };
            let (mut found, budget) = (Vec::new(), &mut WorkBudget::new(ExecutionMode::Blocking));
            let add_name = |name: &[u8]| found.push(String::from_utf8(name.to_vec()).unwrap());
            (sorted.visit_range(&list, range, LogPosition(end as u64), 1000, budget, add_name))
                .unwrap();
            assert!(list.visit_count.take() <= added_count + MAX_UNSORTED_COUNT);
            let mut expected = list.names[..end].to_vec();
            expected.retain(|name| name.starts_with(&prefix));
            expected.sort();
            found.sort();
            assert_eq!(found, expected);
        }
    }
}
