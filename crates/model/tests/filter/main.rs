//! Tests of filters and of metadata validation.

mod differential;
mod reference;
mod semantics;
mod summaries;
mod validation;

use std::borrow::Cow;
use std::convert::Infallible;
use std::sync::Arc;

use recallstore_model::filter::{
    Bitmap, Column, ColumnName, Filter, MAX_VERBATIM_METADATA_BYTES, RowGroup, RowSelection,
    summarize_metadata,
};
use recallstore_model::{
    ClusterId, Content, EntryDraft, FrameBuilder, Incarnation, OperationKind, Origin, OwnedEntry,
    Sequence, Stamp, Timestamp,
};

fn build_entry(content: Content<'_>) -> OwnedEntry {
    let origin = Origin { incarnation: Incarnation(1), replica: "r1-1".parse().unwrap() };
    let mut builder = FrameBuilder::new(origin, None);
    let operation = OperationKind::Put;
    builder.push_entry(EntryDraft { operation, assistant: "a", id: "m", content, ancestor: None });
    let frame = builder.finish_frame(Stamp {
        cluster_id: ClusterId(1),
        first_sequence: Sequence(1),
        timestamp: Timestamp(1),
    });
    frame.iter().next().unwrap().to_owned_entry()
}

struct Rows<'a> {
    entries: &'a [OwnedEntry],
    /// The rows whose metadata is withheld from the columns.
    unknown_rows: Bitmap,
    /// Returns the text from which the columns are built, for one row's metadata.
    summarize: fn(&str) -> Cow<'_, [u8]>,
}

impl<'a> Rows<'a> {
    fn new(entries: &'a [OwnedEntry]) -> Self {
        Self { entries, unknown_rows: Bitmap::default(), summarize: summarize_metadata }
    }

    fn select_rows(mut self, filter: &Filter) -> RowSelection {
        filter.select_rows(Bitmap::from_count(self.entries.len()), &mut self).unwrap()
    }
}

impl RowGroup for Rows<'_> {
    type Error = Infallible;

    fn count_rows(&self) -> usize {
        self.entries.len()
    }

    fn get_id(&self, row: usize) -> &[u8] {
        self.entries[row].as_entry().id().as_bytes()
    }

    fn get_column(&mut self, name: &ColumnName) -> Result<Arc<Column>, Infallible> {
        let entries = self.entries.iter().map(OwnedEntry::as_entry);
        let summaries =
            Vec::from_iter(entries.clone().map(|entry| (self.summarize)(entry.metadata())));
        let rows = (summaries.iter().enumerate())
            .map(|(row, summary)| (!self.unknown_rows.contains(row)).then_some(&**summary));
        Ok(Arc::new(match name {
            ColumnName::Metadata(path) => Column::from_metadata(path, rows),
            ColumnName::CreatedAt => Column::from_dates(entries.map(|entry| entry.created_at())),
            ColumnName::UpdatedAt => Column::from_dates(entries.map(|entry| entry.updated_at())),
        }))
    }

    fn record_work(&mut self, _value_count: usize) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Rows that offer their summaries, so that a filter builds a column only where one omits a value.
struct ScannedRows<'a> {
    rows: Rows<'a>,
    summaries: Vec<Cow<'a, [u8]>>,
}

impl RowGroup for ScannedRows<'_> {
    type Error = Infallible;

    fn count_rows(&self) -> usize {
        self.rows.count_rows()
    }

    fn get_id(&self, row: usize) -> &[u8] {
        self.rows.get_id(row)
    }

    fn get_column(&mut self, name: &ColumnName) -> Result<Arc<Column>, Infallible> {
        self.rows.get_column(name)
    }

    fn find_scannable_summary(&self, row: usize) -> Option<&[u8]> {
        Some(&self.summaries[row])
    }

    fn record_work(&mut self, _value_count: usize) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Returns the matching rows, after checking that entries, columns and scans give the same answer.
fn evaluate_filter(filter: &Filter, entries: &[OwnedEntry]) -> Bitmap {
    let all_rows = Bitmap::from_count(entries.len());
    let matching = all_rows.filter(|row| filter.matches_entry(entries[row].as_entry()));
    let verbatim_rows = Rows { summarize: |json| json.as_bytes().into(), ..Rows::new(entries) };
    let undecided_rows = check_selection(filter, verbatim_rows.select_rows(filter), matching);
    assert!(filter.has_text_condition() || undecided_rows.is_empty(), "{}", filter.as_json());

    let undecided_rows = check_selection(filter, Rows::new(entries).select_rows(filter), matching);
    let is_verbatim =
        |row: usize| entries[row].as_entry().metadata().len() <= MAX_VERBATIM_METADATA_BYTES;
    assert!(filter.has_text_condition() || undecided_rows.filter(is_verbatim).is_empty());

    let summaries = entries.iter().map(|entry| summarize_metadata(entry.as_entry().metadata()));
    let mut scanned_rows = ScannedRows { rows: Rows::new(entries), summaries: summaries.collect() };
    let selection = filter.select_rows(all_rows, &mut scanned_rows).unwrap();
    assert_eq!(check_selection(filter, selection, matching), undecided_rows);
    matching
}

/// Asserts that `selection` decides no row differently from `matching`. Returns its undecided rows.
fn check_selection(filter: &Filter, selection: RowSelection, matching: Bitmap) -> Bitmap {
    let RowSelection { rows, undecided_rows } = selection;
    assert_eq!(rows, matching | undecided_rows, "{}", filter.as_json());
    undecided_rows
}
