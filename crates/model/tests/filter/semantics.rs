//! One example of each documented rule.

use recallstore_model::filter::Filter;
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
