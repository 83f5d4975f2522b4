//! Remembers the stored forms of the few rows that a scan is comparing.

use std::cell::Cell;

use recallstore_model::LogPosition;
use recallstore_storage::{Row, StoredForm};

use crate::store::snapshot::Snapshot;

const SLOT_BITS: u32 = 4;

/// A dead row's form is needed up to five times, and each lookup searches a segment's map.
pub(super) struct FormCache<'a> {
    pub snapshot: &'a Snapshot,
    slots: [Cell<Option<(LogPosition, StoredForm)>>; 1 << SLOT_BITS],
}

impl<'a> FormCache<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, slots: Default::default() }
    }

    #[inline]
    pub fn get_stored_form(&self, row: &Row) -> StoredForm {
        let hash = row.position.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let slot = &self.slots[(hash >> (u64::BITS - SLOT_BITS)) as usize];
        let cached = slot.get().filter(|(position, _)| *position == row.position);
        let form = cached.map_or_else(|| self.snapshot.log.get_stored_form(row), |(_, form)| form);
        slot.set(Some((row.position, form)));
        form
    }

    /// See `Snapshot::has_entry`.
    pub fn has_entry(&self, row: &Row) -> bool {
        self.get_stored_form(row) <= StoredForm::HeaderOnly
    }
}
