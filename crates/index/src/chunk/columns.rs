//! The filter columns that have been built from one chunk.

use std::sync::Arc;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use recallstore_model::filter::{Column, ColumnName};
use xxhash_rust::xxh3::xxh3_64;

/// The table slot, the reference count and the name.
const COLUMN_OVERHEAD_BYTES: usize = 96;

#[derive(Clone)]
pub(crate) struct CachedColumn {
    pub column: Arc<Column>,
    /// Whether the log entries have supplied the values that the chunk's summaries omit.
    pub is_completed: bool,
}

#[derive(Default)]
pub(super) struct ColumnCache {
    /// Its order does not depend on the random seed.
    columns: IndexMap<ColumnName, CachedColumn, RandomState>,
    byte_count: usize,
    eviction_count: u64,
}

impl ColumnCache {
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn find_column(&self, name: &ColumnName) -> Option<CachedColumn> {
        self.columns.get(name).cloned()
    }

    /// Evicts random columns beyond `max_bytes`. Evicting the oldest would make a filter that
    /// needs one column too many build all of them again in each search. Only a completed column
    /// replaces one of the same name.
    pub fn insert_column(&mut self, name: &ColumnName, column: CachedColumn, max_bytes: usize) {
        if self.columns.contains_key(name) && !column.is_completed {
            return;
        }
        if let Some(replaced) = self.columns.swap_remove(name) {
            self.byte_count -= count_column_bytes(name, &replaced);
        }
        self.byte_count += count_column_bytes(name, &column);
        while self.byte_count > max_bytes && !self.columns.is_empty() {
            self.eviction_count += 1;
            let index = xxh3_64(&self.eviction_count.to_le_bytes()) as usize % self.columns.len();
            let (name, column) = self.columns.swap_remove_index(index).expect("it is in range");
            self.byte_count -= count_column_bytes(&name, &column);
        }
        self.columns.insert(name.clone(), column);
    }
}

fn count_column_bytes(name: &ColumnName, cached: &CachedColumn) -> usize {
    let path_bytes = if let ColumnName::Metadata(path) = name { path.len() } else { 0 };
    COLUMN_OVERHEAD_BYTES + path_bytes + cached.column.byte_count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_with_one_column_too_many_builds_few_of_them_again() {
        let column = Arc::new(Column::from_dates(std::iter::empty()));
        let column = CachedColumn { column, is_completed: false };
        let names =
            Vec::from_iter((100..141).map(|key| ColumnName::Metadata(key.to_string().into())));
        let max_bytes = 40 * count_column_bytes(&names[0], &column);
        let (mut cache, mut build_count) = (ColumnCache::default(), 0);
        for name in names.iter().cycle().take(101 * names.len()) {
            if cache.find_column(name).is_none() {
                cache.insert_column(name, column.clone(), max_bytes);
                build_count += 1;
            }
            assert!(cache.byte_count() <= max_bytes);
        }
        assert!((140..341).contains(&build_count), "{build_count}");
    }
}
