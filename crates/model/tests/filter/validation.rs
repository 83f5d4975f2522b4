//! Limits and error messages.

use recallstore_model::filter::Filter;
use recallstore_model::metadata::validate_metadata;

fn nest_text(prefix: &str, center: &str, suffix: &str, count: usize) -> String {
    format!("{}{center}{}", prefix.repeat(count), suffix.repeat(count))
}

#[test]
fn filter_errors_name_the_field_and_the_value() {
    for (json, expected) in [
        ("[1]", "filter is [1], but must be an object"),
        ("{", "filter cannot be parsed as JSON"),
        (r#"{"$nor": []}"#, r#"unknown key "$nor""#),
        (r#"{"a": {"$regex": "x"}}"#, r#"field "a" has the unknown operator "$regex""#),
        (r#"{"a": {"$gt": 1, "b": 2}}"#, r#"field "a" has the unknown operator "b""#),
        (r#"{"a": {"$in": 3}}"#, r#"$in of filter field "a" is 3, but must be an array"#),
        (r#"{"a": {"$gt": [1]}}"#, r#"$gt of filter field "a" is [1]"#),
        (r#"{"a": {"$exists": 1}}"#, r#"$exists of filter field "a" is 1"#),
        (r#"{"a": {"$icontains": 1}}"#, r#"$icontains of filter field "a" is 1"#),
        (r#"{"$created_at": {"$gt": 1700000000}}"#, "is 1700000000, but must be an RFC 3339"),
        (r#"{"$updated_at": {"$lt": "2024-05-01 12:00:00"}}"#, "must be an RFC 3339"),
        (r#"{"$created_at": "banana"}"#, "is \"banana\", but must be an RFC 3339"),
        (r#"{"$created_at": {"$nin": ["2024", null]}}"#, "is null, but must be an RFC 3339"),
        (r#"{"$created_at": {"$lt": "2023-02-29"}}"#, "must be an RFC 3339"),
        (r#"{"$updated_at": {"$gte": "05/01/2024"}}"#, "must be an RFC 3339"),
        (r#"{"$or": {"a": 1}}"#, r#"filter $or is {"a": 1}"#),
        (r#"{"$and": [7]}"#, "an element of filter $and is 7"),
        (r#"{"$not": []}"#, "filter $not is []"),
    ] {
        let message = Filter::parse(json).unwrap_err().message;
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn filter_limits_are_exact() {
    let check_limit = |limit: usize, build_filter: fn(usize) -> String| {
        Filter::parse(&build_filter(limit)).unwrap();
        for count in [limit + 1, 100_000] {
            let message = Filter::parse(&build_filter(count)).unwrap_err().message;
            assert!(message.len() < 200, "{message}");
        }
    };
    check_limit(1000, |count| format!(r#"{{"$or":[{}]}}"#, vec![r#"{"a":1}"#; count].join(",")));
    check_limit(32, |count| format!("{{{}}}", vec![r#""a":[1]"#; count].join(",")));
    check_limit(32, |count| format!("{{{}}}", vec![r#""a":{"$icontains":"x"}"#; count].join(",")));
    check_limit(1000, |count| {
        format!("{{{}}}", vec![r#""$text":{"$icontains":"x"}"#; count].join(","))
    });
    check_limit(10_000, |count| format!(r#"{{"a":{{"$in":[{}]}}}}"#, vec!["1"; count].join(",")));
    check_limit(16, |depth| nest_text(r#"{"$and":["#, r#"{"a":1}"#, "]}", depth - 1));
    check_limit(16, |depth| format!(r#"{{"a":{}}}"#, nest_text("[", "", "]", depth)));

    let build_sized = |byte_count: usize| format!(r#"{{"a":"{}"}}"#, "x".repeat(byte_count - 8));
    Filter::parse(&build_sized(2 << 20)).unwrap();
    let message = Filter::parse(&build_sized((2 << 20) + 1)).unwrap_err().message;
    assert!(message.starts_with("filter size in bytes is 2097153"), "{message}");
}

#[test]
fn metadata_is_a_decodable_object_within_the_limits() {
    let build_sized = |byte_count: usize| format!(r#"{{"a":"{}"}}"#, "x".repeat(byte_count - 8));
    let build_nested = |depth: usize| nest_text(r#"{"a":"#, "[]", "}", depth - 1);
    for json in [" {} ", &build_sized(65_536), &build_nested(16)] {
        validate_metadata(json).unwrap();
    }
    let malformed = ["", "null", "[]", "{} {}", r#"{"a":1e999}"#, r#"{"\ud800":1}"#];
    for json in malformed.into_iter().chain([&*build_sized(65_537), &build_nested(17)]) {
        assert!(validate_metadata(json).unwrap_err().message.starts_with("metadata"));
    }
}
