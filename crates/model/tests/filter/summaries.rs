//! What the summary of large metadata decides without the log entry.

use std::convert::Infallible;
use std::sync::Arc;

use recallstore_model::filter::{
    Bitmap, Column, ColumnName, Filter, RowGroup, RowSelection, summarize_path,
};
use recallstore_model::{Content, OwnedEntry};
use serde_json::{Map, Value, json};

use crate::{Rows, build_entry};

/// Builds each metadata column from summaries of only its own path.
pub struct PathRows<'a>(pub &'a [OwnedEntry]);

impl RowGroup for PathRows<'_> {
    type Error = Infallible;

    fn count_rows(&self) -> usize {
        self.0.len()
    }

    fn get_id(&self, row: usize) -> &[u8] {
        self.0[row].as_entry().id().as_bytes()
    }

    fn get_column(&mut self, name: &ColumnName) -> Result<Arc<Column>, Infallible> {
        let ColumnName::Metadata(path) = name else {
            return Rows::new(self.0).get_column(name);
        };
        let summarize_entry =
            |entry: &OwnedEntry| summarize_path(entry.as_entry().metadata(), path);
        let summaries = Vec::from_iter(self.0.iter().map(summarize_entry));
        Ok(Arc::new(Column::from_metadata(path, summaries.iter().map(|json| Some(&json[..])))))
    }

    fn record_work(&mut self, _value_count: usize) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Returns whether `metadata` matches `filter`, first by its summary and then by the summaries of
/// the filter's paths. `None` means undecided.
fn decide_filter(metadata: &Value, filter: &Value) -> [Option<bool>; 2] {
    let entries = &[build_entry(Content { metadata: &metadata.to_string(), ..Content::default() })];
    let filter = Filter::parse(&filter.to_string()).unwrap();
    [
        Rows::new(entries).select_rows(&filter),
        filter.select_rows(Bitmap::from_count(1), &mut PathRows(entries)).unwrap(),
    ]
    .map(|RowSelection { rows, undecided_rows }| {
        undecided_rows.is_empty().then_some(rows.contains(0))
    })
}

#[test]
fn long_values_leave_the_short_fields_decided() {
    let text = "x".repeat(20_000);
    let metadata = json!({
        "group": 7,
        "page": text,
        "vector": vec![0.25; 3000],
        "source": {"body": text, "rank": 3, "tags": ["a", "b"]},
    });
    for (filter, expected) in [
        (json!({"group": 7, "source.rank": {"$gte": 3}, "source.tags": "b"}), Some(true)),
        (json!({"group": 8}), Some(false)),
        (json!({"missing": {"$exists": true}}), Some(false)),
        (json!({"source.missing": 1}), Some(false)),
        (json!({"page": {"$exists": true}, "vector": {"$exists": true}}), Some(true)),
        (json!({"page": "x"}), Some(false)),
        (json!({"page": {"$gt": 1}}), Some(false)),
        (json!({"page": "y".repeat(20_000)}), Some(false)),
        (json!({"page": text}), None),
        (json!({"page": {"$contains": "y"}}), None),
        (json!({"vector": 0.5}), None),
    ] {
        assert_eq!(decide_filter(&metadata, &filter), [expected; 2], "{filter:.80}");
    }
}

#[test]
fn the_summary_of_one_path_decides_any_of_many_short_fields() {
    let fields = Map::from_iter((0..4000).map(|index| (format!("f{index}"), index.into())));
    let metadata = json!({"fields": fields, "key": "a long value, compared with the others"});
    for (filter, expected) in [
        (json!({"key": "other"}), [Some(false); 2]),
        (json!({"missing": 1}), [Some(false); 2]),
        (json!({"fields.f1": 2}), [Some(false); 2]),
        (json!({"fields.f3999": 3999}), [None, Some(true)]),
        (json!({"fields.missing": 1}), [None, Some(false)]),
    ] {
        assert_eq!(decide_filter(&metadata, &filter), expected, "{filter}");
    }
}
