//! The rows and columns that a filter is evaluated on.

use std::sync::Arc;

use super::column::Column;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ColumnName {
    /// Keys of nested objects, joined with dots. A key can itself contain dots.
    Metadata(Arc<str>),
    CreatedAt,
    UpdatedAt,
}

/// The filter data of at most `Bitmap::CAPACITY` rows. It does not include their text.
pub trait RowGroup {
    type Error;

    fn count_rows(&self) -> usize;
    /// The ids must ascend with `row`.
    fn get_id(&self, row: usize) -> &[u8];
    fn get_column(&mut self, name: &ColumnName) -> Result<Arc<Column>, Self::Error>;
    /// Returns the metadata summary of `row` if reading the summaries costs less than a column.
    fn find_scannable_summary(&self, _row: usize) -> Option<&[u8]> {
        None
    }
    /// Reports the cost of one condition, in decoded short values. An error ends the evaluation.
    fn record_work(&mut self, value_count: usize) -> Result<(), Self::Error>;
}
