//! Orders the entries that have an `expires_at` by that date, so that finding the expired memories
//! costs in proportion to their number (journal/expiry.md).

use std::collections::BTreeSet;
use std::ops::Bound;

use itertools::Itertools;
use recallstore_model::{DateTime, LogPosition};

use super::run::Section;
use super::{Row, RowKey, RowTable};
use crate::{Run, StorageResult};

/// Flipping it makes unsigned integers order as the signed ones do.
const SIGN_BIT: u64 = 1 << 63;
/// A scan copies this many rows of a memtable while it holds the lock.
const ROWS_PER_LOCK: usize = 1024;

/// The row of one whole add, put or update with an expiry. Rows order by that date, and then by
/// assistant.
///
/// The date precedes the memory's key, whose last word therefore moves to `Row::creation`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExpiryRow(pub(super) Row);

impl ExpiryRow {
    pub(super) fn new(mut row: Row, expires_at: DateTime) -> Self {
        let [assistant_hash, first_word, last_word]: [u64; 3] = bytemuck::cast(row.key);
        row.key = bytemuck::cast([encode_date(expires_at), assistant_hash, first_word]);
        row.creation.0 = last_word;
        Self(row)
    }

    pub fn expires_at(&self) -> DateTime {
        DateTime((self.0.key.assistant_hash ^ SIGN_BIT).cast_signed())
    }

    pub fn get_memory_key(&self) -> RowKey {
        let [_, assistant_hash, first_word]: [u64; 3] = bytemuck::cast(self.0.key);
        bytemuck::cast([assistant_hash, first_word, self.0.creation.0])
    }

    /// Returns the position of the entry.
    pub fn position(&self) -> LogPosition {
        self.0.position
    }
}

fn encode_date(date: DateTime) -> u64 {
    date.0.cast_unsigned() ^ SIGN_BIT
}

/// Returns a key that follows those of all rows that expire before `date`, and no other.
fn build_first_key(date: DateTime) -> RowKey {
    RowKey::for_assistant_hash(encode_date(date))
}

/// The rows before the log position `end` whose dates are at most `date`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExpiryBound {
    pub date: DateTime,
    pub end: LogPosition,
}

impl ExpiryBound {
    fn contains(&self, row: &ExpiryRow) -> bool {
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
    fn find_first_date(&self, position: LogPosition) -> DateTime {
        let index = self.suffix_minima.partition_point(|(other, _)| *other < position);
        self.suffix_minima.get(index).map_or(DateTime::MAX, |(_, date)| *date)
    }

    /// Returns the next rows from `start` on whose dates are at most `max_date`.
    fn list_rows(&self, start: Bound<ExpiryRow>, max_date: DateTime) -> Vec<ExpiryRow> {
        let rows = self.rows.range((start, Bound::Unbounded)).copied();
        rows.take_while(|row| row.expires_at() <= max_date).take(ROWS_PER_LOCK).collect()
    }
}

impl<'a> RowTable<'a> {
    /// Whether some entry may have an expiry. It reads no file.
    pub fn has_expiry_rows(self) -> bool {
        self.runs.iter().any(|run| run.has_rows(Section::Expiries))
            || self.memtables.iter().any(|memtable| !memtable.lock_expiries().is_empty())
    }

    /// Yields, in order and from `start` on, the rows within `bound` that are not within `excluded`.
    /// It blocks. It visits excluded rows only in a run or memtable that also has later entries.
    pub fn scan_expiry_rows(
        self,
        bound: ExpiryBound,
        excluded: ExpiryBound,
        start: Option<ExpiryRow>,
    ) -> impl Iterator<Item = StorageResult<ExpiryRow>> + 'a {
        let next_date = DateTime(excluded.date.0.saturating_add(1));
        let choose_key =
            move |date| build_first_key(date).max(start.map_or(RowKey::MIN, |row| row.0.key));
        let in_runs = self.runs.iter().map(move |run| {
            let has_later_entries = run.file().range().end > excluded.end;
            let key = choose_key(if has_later_entries { DateTime::MIN } else { next_date });
            (run.scan_section(Section::Expiries, key).map_ok(ExpiryRow))
                .take_while(move |row| !matches!(row, Ok(row) if row.expires_at() > bound.date))
        });
        let in_memtables = self.memtables.iter().map(move |memtable| {
            let first_date = memtable.lock_expiries().find_first_date(excluded.end).min(next_date);
            let mut next =
                Bound::Included(ExpiryRow(Row::build_lower_bound(choose_key(first_date))));
            let pages = std::iter::from_fn(move || {
                let rows = memtable.lock_expiries().list_rows(next, bound.date);
                next = Bound::Excluded(*rows.last()?);
                Some(rows)
            });
            pages.flatten()
        });
        // An error sorts first, so no row is yielded after one that a corrupt page may precede.
        let is_earlier = |left: &StorageResult<ExpiryRow>, right: &StorageResult<ExpiryRow>| {
            left.as_ref().ok() < right.as_ref().ok()
        };
        (in_runs.kmerge_by(is_earlier).merge_by(in_memtables.kmerge().map(Ok), is_earlier))
            .filter_ok(move |row| {
                bound.contains(row) && !excluded.contains(row) && Some(*row) >= start
            })
    }
}
