//! Finds the stored versions that only the header of an erased memory hides
//! (journal/erased-headers.md).
//!
//! An erase does not hide the repeat of an add that followed it. That repeat loses to the erased
//! version, whose header must therefore stay until no disk stores the repeat.

use std::cell::Cell;

use recallstore_model::{OperationKind, Timestamp, is_erased};
use recallstore_storage::{ExecutionMode, Row, RowKey, StorageResult, StoredForm};

use crate::compaction::dead_versions::visit_dead_rows;
use crate::store::snapshot::Snapshot;

/// Follows a scan of the rows of operations.
#[derive(Default)]
pub(super) struct ErasedVersionSearch {
    /// The latest erase of each assistant that has the current `assistant_hash`.
    erases: Vec<Row>,
    /// The previous row that has content, if its assistant has an erase.
    previous: Option<Row>,
    /// The memory whose history was read last.
    examined_key: Option<RowKey>,
}

impl ErasedVersionSearch {
    /// Call for each row in order. For at most one row of a memory, it returns the least timestamp of
    /// an erased version that hides a stored dead one.
    pub fn examine_row(
        &mut self,
        snapshot: &Snapshot,
        row: &Row,
    ) -> StorageResult<Option<Timestamp>> {
        self.erases.retain(|erase| erase.key.assistant_hash == row.key.assistant_hash);
        if row.operation() == Some(OperationKind::Erase) {
            let is_latest = self.erases.last().is_none_or(|erase| erase.key != row.key);
            self.erases.extend(is_latest.then_some(*row));
        }
        if self.erases.is_empty() || !row.has_content() || self.examined_key == Some(row.key) {
            return Ok(None);
        }
        let previous = self.previous.replace(*row).filter(|previous| previous.key == row.key);
        // If any two versions of a memory form such a pair, then two adjacent ones do.
        let is_pair = previous.is_some_and(|previous| {
            self.is_hiding_version(&previous, row) || self.is_hiding_version(row, &previous)
        });
        if !is_pair {
            return Ok(None);
        }
        self.examined_key = Some(row.key);
        self.examine_memory(snapshot, row.key)
    }

    /// Whether an erase hides `version` but not `other`, which `version` hides.
    fn is_hiding_version(&self, version: &Row, other: &Row) -> bool {
        let separates = |erase: &Row| {
            is_erased(version.creation, erase.timestamp())
                && !is_erased(other.creation, erase.timestamp())
        };
        other.version.generation <= version.version.generation && self.erases.iter().any(separates)
    }

    /// A version that is not dead needs no check. Every replica stores it, and then keeps the headers.
    fn examine_memory(&self, snapshot: &Snapshot, key: RowKey) -> StorageResult<Option<Timestamp>> {
        let mut rows = snapshot.rows().list_rows(key, ExecutionMode::Blocking)?;
        rows.retain(|row| row.has_content() && snapshot.has_entry(row));
        let (read_error, mut timestamps) = (Cell::new(None), Vec::new());
        let read_entry = |row: &Row| {
            let result = snapshot.read_row_entry(row, ExecutionMode::Blocking);
            result.map_err(|error| read_error.set(Some(error))).ok()
        };
        let allow_removal = |_: &Row| StoredForm::CompactedRange;
        visit_dead_rows(
            &rows,
            None,
            read_entry,
            allow_removal,
            |_| false,
            |dead, supersession| {
                if supersession.form == StoredForm::CompactedRange {
                    let hiding = rows.iter().filter(|row| self.is_hiding_version(row, dead));
                    timestamps.extend(hiding.map(Row::timestamp).min());
                }
            },
        );
        read_error.take().map_or(Ok(timestamps.into_iter().min()), Err)
    }
}
