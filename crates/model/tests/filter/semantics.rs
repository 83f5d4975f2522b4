//! One example of each documented rule.

use std::convert::Infallible;
use std::sync::Arc;

use recallstore_model::filter::{Bitmap, Column, ColumnName, Filter, RowGroup};
use recallstore_model::{Content, DateTime};

use crate::{build_entry, evaluate_filter};

const METADATA: &str = r#"{"kind": "fact", "count": 2, "big": 9007199254740993, "none": null,
    "tags": ["Travel", "party"], "user": {"name": "Zoë", "age": 30}, "items": [{"id": 1}],
    "due": "2024-01-01T02:00:00+02:00", "twice": 1, "twice": 2, "app.env": "prod",
    "labels": {"k8s.io/name": {"v1.2": true}}, "both": {"ways": 1}, "both.ways": 2,
    "street": "Hauptstraße", "decomposed": "Cafe\u0301", "korean": "한국"}"#;

fn is_match(json: &str) -> bool {
    let created_at = DateTime::parse("2024-06-01T00:00:00Z");
    let content =
        Content { text: "Likes tea", metadata: METADATA, created_at, ..Content::default() };
    evaluate_filter(&Filter::parse(json).unwrap(), &[build_entry(content)]).contains(0)
}

#[test]
fn matching_filters_match() {
    for json in [
        r#"{}"#,
        r#"{"kind": "fact", "count": {"$gte": 2.0, "$lt": 2.5}}"#,
        r#"{"big": {"$gt": 9007199254740992.0}}"#,
        r#"{"none": null, "twice": 2}"#,
        r#"{"tags": "party"}"#,
        r#"{"tags": ["Travel", "party"]}"#,
        r#"{"tags": {"$contains": "party", "$icontains": "TRAVEL"}}"#,
        r#"{"user": {"age": 30.0, "name": "Zo\u00eb"}}"#,
        r#"{"user.name": {"$icontains": "OË"}}"#,
        r#"{"user.name": {"$icontains": "OE\u0308"}, "decomposed": {"$icontains": "CAFÉ"}}"#,
        r#"{"street": {"$icontains": "STRASSE"}, "korean": {"$icontains": "\u1112\u1161\u11ab"}}"#,
        r#"{"app.env": "prod", "labels.k8s.io/name.v1.2": true}"#,
        r#"{"$and": [{"both.ways": 1}, {"both.ways": 2}, {"both.ways": {"$ne": 3}}]}"#,
        r#"{"due": {"$eq": "2024-01-01T00:00:00Z", "$lt": "2024-01-01T01:00:00Z"}}"#,
        r#"{"missing": {"$ne": 1, "$nin": [null], "$exists": false}}"#,
        r#"{"$not": {"missing": {"$gt": 1}}}"#,
        r#"{"$created_at": {"$gt": "2024-05", "$lt": "9999-12-31T23:59:59Z"}}"#,
        r#"{"$created_at": "2024-06-01", "$updated_at": {"$ne": "2024-06-01"}}"#,
        r#"{"$created_at": {"$in": ["2023", "2024-06"], "$nin": ["2024-05-31", "2024-06-02"]}}"#,
        r#"{"$or": [{"kind": "note"}, {"$text": {"$contains": "tea"}}]}"#,
    ] {
        assert!(is_match(json), "{json}");
    }
}

#[test]
fn other_filters_do_not_match() {
    for json in [
        r#"{"$or": []}"#,
        r#"{"count": "2"}"#,
        r#"{"count": {"$lt": "3"}}"#,
        r#"{"big": 9007199254740992}"#,
        r#"{"missing": null}"#,
        r#"{"none": {"$exists": false}}"#,
        r#"{"tags": {"$ne": "party"}}"#,
        r#"{"tags": ["party", "Travel"]}"#,
        r#"{"tags": {"$contains": "art"}}"#,
        r#"{"user": {"age": 30}}"#,
        r#"{"items.id": 1}"#,
        r#"{"app.env": {"$ne": "prod"}}"#,
        r#"{"app": {"$exists": true}}"#,
        r#"{"$or": [{"both.ways": {"$ne": 1}}, {"both.ways": {"$nin": [2]}}]}"#,
        r#"{"decomposed": {"$icontains": "cafe"}}"#,
        r#"{"korean": {"$icontains": "하"}}"#,
        r#"{"kind": "note", "kind": "fact"}"#,
    ] {
        assert!(!is_match(json), "{json}");
    }
}

#[test]
fn a_filter_without_conditions_is_empty() {
    let is_empty = |json| Filter::parse(json).unwrap().is_empty();
    assert!(
        is_empty("{}") && is_empty(r#"{"$and": [{}]}"#) && is_empty(r#"{"$not": {"$or": []}}"#)
    );
    assert!(!is_empty(r#"{"a": {}}"#));
}

/// One date in each hour from 1970 on.
#[derive(Default)]
struct HourlyDates {
    decoded_count: usize,
}

impl RowGroup for HourlyDates {
    type Error = Infallible;

    fn count_rows(&self) -> usize {
        unreachable!("only a condition on $id needs it")
    }

    fn get_id(&self, _row: usize) -> &[u8] {
        unreachable!("only a condition on $id needs it")
    }

    fn get_column(&mut self, _name: &ColumnName) -> Result<Arc<Column>, Infallible> {
        let dates = (0..Bitmap::CAPACITY as i64).map(|hour| DateTime(hour * 3_600_000_000));
        Ok(Arc::new(Column::from_dates(dates)))
    }

    fn record_work(&mut self, value_count: usize) -> Result<(), Infallible> {
        self.decoded_count += value_count;
        Ok(())
    }
}

#[test]
fn a_condition_with_a_day_decodes_few_dates() {
    for (condition, expected_count) in [
        (r#""1970-01-05""#, 24),
        (r#"{"$in": ["1970-01-05", "1970-01-07", "1969"]}"#, 48),
        (r#"{"$gt": "1970-02"}"#, Bitmap::CAPACITY - 31 * 24),
        (r#"{"$lte": "1970-01-03"}"#, 48),
    ] {
        let filter = Filter::parse(&format!(r#"{{"$created_at": {condition}}}"#)).unwrap();
        let mut dates = HourlyDates::default();
        let Ok(selection) = filter.select_rows(Bitmap::from_count(Bitmap::CAPACITY), &mut dates);
        assert_eq!(selection.rows.len(), expected_count, "{condition}");
        assert!(dates.decoded_count < 20, "{condition}: {}", dates.decoded_count);
    }
}
