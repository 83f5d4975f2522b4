//! Orders the entries that have an `expires_at` by that date, so that finding the expired memories
//! costs in proportion to their number (journal/expiry.md).

use std::collections::BTreeSet;
use std::ops::Bound;

use recallstore_model::{DateTime, LogPosition};

use super::ExpiryRow;

/// A scan copies this many rows of a memtable while it holds the lock.
const ROWS_PER_LOCK: usize = 1024;

/// The rows before the log position `end` whose dates are at most `date`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExpiryBound {
    pub date: DateTime,
    pub end: LogPosition,
}

impl ExpiryBound {
    pub(super) fn contains(&self, row: &ExpiryRow) -> bool {
        row.expires_at() <= self.date && row.position() < self.end
    }
}

/// The expiry rows of one memtable.
#[derive(Default)]
pub(super) struct MemtableExpiries {
    rows: BTreeSet<ExpiryRow>,
    /// The position and the date of each row that expires before all later ones. Both ascend.
    suffix_minima: Vec<(LogPosition, DateTime)>,
}

impl MemtableExpiries {
    /// Rows must be inserted in log order.
    pub fn insert_row(&mut self, row: ExpiryRow) {
        let count = self.suffix_minima.partition_point(|(_, date)| *date < row.expires_at());
        self.suffix_minima.truncate(count);
        self.suffix_minima.push((row.position(), row.expires_at()));
        self.rows.insert(row);
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// The nodes of a B-tree can be only half full.
    pub fn count_memory_bytes(&self) -> usize {
        2 * self.rows.len() * size_of::<ExpiryRow>() + size_of_val(&self.suffix_minima[..])
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = ExpiryRow> {
        self.rows.iter().copied()
    }

    /// Returns the earliest date of the rows at or after `position`.
    pub fn find_first_date(&self, position: LogPosition) -> DateTime {
        let index = self.suffix_minima.partition_point(|(other, _)| *other < position);
        self.suffix_minima.get(index).map_or(DateTime::MAX, |(_, date)| *date)
    }

    /// Returns the next rows from `start` on whose dates are at most `max_date`.
    pub fn list_rows(&self, start: Bound<ExpiryRow>, max_date: DateTime) -> Vec<ExpiryRow> {
        let rows = self.rows.range((start, Bound::Unbounded)).copied();
        rows.take_while(|row| row.expires_at() <= max_date).take(ROWS_PER_LOCK).collect()
    }
}
