//! Tracks the erases of an export, to select the erased memories that its backup may lack.
//!
//! A repeated add creates its id again if that has no entry, even after an erase. So the export
//! needs a delete for each of those memories. An import needs none, since every erase hides it.

use std::collections::HashMap;

use recallstore_model::{Ancestor, Entry, OperationKind, Timestamp, is_erased};

/// The timestamp of each assistant's latest erase.
#[derive(Default)]
pub struct LatestErases(HashMap<String, Timestamp>);

impl LatestErases {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Ignores an entry that is no erase.
    pub fn record_entry(&mut self, entry: Entry<'_>) {
        if entry.operation() == OperationKind::Erase {
            let latest = self.0.entry(entry.assistant().to_owned()).or_default();
            *latest = entry.timestamp().max(*latest);
        }
    }

    pub fn hides_entry(&self, entry: Entry<'_>) -> bool {
        entry.operation().has_content()
            && entry.creation() != Ancestor::IMPORT.creation
            && self
                .0
                .get(entry.assistant())
                .is_some_and(|erase| is_erased(entry.creation(), *erase))
    }
}
