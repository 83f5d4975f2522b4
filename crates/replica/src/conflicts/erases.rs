//! Selects, among an assistant's erases, the few that can conflict with one memory.

use recallstore_model::is_erased;
use recallstore_storage::Row;

use crate::store::snapshot::Snapshot;

/// The stored erases of all assistants with one `assistant_hash`.
#[derive(Default)]
pub(crate) struct EraseTable {
    /// One list for each assistant, in ascending order of timestamps.
    lists: Vec<Vec<Row>>,
}

impl EraseTable {
    /// Adds the erase `rows` of one assistant, whose greatest version is first.
    pub fn insert_rows(&mut self, snapshot: &Snapshot, rows: &[Row]) {
        self.lists.push(rows.iter().rev().filter(|row| snapshot.has_entry(row)).copied().collect());
    }

    /// Returns the erases for which `is_selected` holds.
    pub fn filter_rows(&self, is_selected: impl Fn(&Row) -> bool) -> Self {
        let filter_list = |list: &Vec<Row>| list.iter().copied().filter(&is_selected).collect();
        Self { lists: self.lists.iter().map(filter_list).collect() }
    }

    /// Lists, in ascending version order, the erases on which the conflicts of `writes` can depend.
    ///
    /// A write can lose only to the first erase that hides it, or to another attempt of that erase.
    /// Only a write that arrived superseded can lose to a later one.
    pub fn select_erases(&self, writes: &[Row]) -> Vec<Row> {
        let mut selected = Vec::new();
        let has_late_write = writes.iter().any(Row::is_superseded);
        for list in &self.lists {
            let find_first = |write: &Row| {
                list.partition_point(|erase| !is_erased(write.creation, erase.timestamp()))
            };
            if has_late_write {
                selected.extend(&list[writes.iter().map(find_first).min().unwrap_or_default()..]);
                continue;
            }
            for hiding in writes.iter().map(|write| &list[find_first(write)..]) {
                let is_attempt = |erase: &&Row| erase.timestamp() == hiding[0].timestamp();
                selected.extend(hiding.iter().take_while(is_attempt));
            }
        }
        selected.sort_unstable_by_key(|erase: &Row| erase.version);
        selected.dedup();
        selected
    }
}
