//! Random filters on random metadata, compared with the reference evaluator.

use fastrand::Rng;
use recallstore_model::filter::{
    Bitmap, Filter, MAX_SUMMARY_BYTES, summarize_metadata, summarize_path,
};
use recallstore_model::metadata::validate_metadata;
use recallstore_model::{Content, DateTime, OwnedEntry};
use serde_json::Value;

use crate::summaries::PathRows;
use crate::{Rows, build_entry, check_selection, evaluate_filter, reference};

const KEYS: [&str; 10] = ["a", "b", "c", r"\u0061", "é", "a.b", r"b\u002ea", "a.c", "a-", ""];
const FIELDS: [&str; 12] = [
    "a",
    "a",
    "b",
    "c",
    "a.b",
    "b.a.c",
    "a.b.a",
    "a.",
    r"\u00e9",
    "$text",
    "$created_at",
    "$updated_at",
];
const LITERALS: &str = "true false 0 -0.0 2 2.0 2e0 2.5 -1 1e30 9007199254740992 9007199254740993 \
    9007199254740992.0 18446744073709551615 18446744073709551614 18446744073709551616 \
    -9223372036854775808 -9223372036854775807";
const WORDS: &str =
    r#",x,xy,XY,\u0078,É,é],\"},\\,ΟΣ,σ,Maße,SS,e,E\u0301,2024-01-01,2024-02-30T00:00:00Z"#;
const INSTANTS: [&str; 7] = [
    "2024-01-01T00:00:00Z",
    "2024-01-01T02:00:00+02:00",
    "2023-12-31T23:30:00-01:00",
    "2024-01-01T00:00:00.5Z",
    "2024-01-01T00:00:00.0000005Z",
    "2024-01-01T00:00:00.000001Z",
    "1969-12-31T23:59:59.9999985Z",
];

fn join_items(rng: &mut Rng, max_count: usize, generate: impl Fn(&mut Rng) -> String) -> String {
    let items: Vec<_> = (0..rng.usize(..=max_count)).map(|_| generate(rng)).collect();
    if rng.bool() { items.join(",") } else { format!(" {}\n", items.join("\t, ")) }
}

fn choose_item(rng: &mut Rng, list: &str, separator: char) -> String {
    rng.choice(list.split(separator).collect::<Vec<_>>()).unwrap().to_owned()
}

fn generate_string(rng: &mut Rng) -> String {
    let instant = rng.choice(INSTANTS).unwrap().to_owned();
    format!("\"{}\"", if rng.bool() { instant } else { choose_item(rng, WORDS, ',') })
}

fn generate_scalar(rng: &mut Rng) -> String {
    if rng.bool() { generate_string(rng) } else { choose_item(rng, LITERALS, ' ') }
}

fn generate_object(rng: &mut Rng, depth: usize) -> String {
    let members = join_items(rng, depth + 2, |rng| {
        format!("\"{}\" : {}", rng.choice(KEYS).unwrap(), generate_value(rng, depth))
    });
    format!("{{{members}}}")
}

fn generate_value(rng: &mut Rng, depth: usize) -> String {
    match rng.usize(..10) {
        0 => "null".to_owned(),
        1 | 2 if depth > 0 => {
            format!("[{}]", join_items(rng, 3, |rng| generate_value(rng, depth - 1)))
        }
        3 | 4 if depth > 0 => generate_object(rng, depth - 1),
        _ => generate_scalar(rng),
    }
}

fn generate_date_bound(rng: &mut Rng) -> String {
    let bounds =
        [&INSTANTS[..], &["2024", "2024-01", "2024-01-01", "2023-12-31", "1969-12", "9999"]]
            .concat();
    format!("\"{}\"", rng.choice(bounds).unwrap())
}

fn generate_test(rng: &mut Rng, field: &str) -> String {
    let generate_bound = if field.ends_with("_at") { generate_date_bound } else { generate_scalar };
    let generate_operand = |rng: &mut Rng| {
        if field.ends_with("_at") { generate_date_bound(rng) } else { generate_value(rng, 1) }
    };
    let operators = "$eq $ne $gt $gte $lt $lte $in $nin $exists $contains $icontains";
    let operator = choose_item(rng, operators, ' ');
    let operand = match operator.as_str() {
        "$eq" if rng.bool() => return generate_operand(rng),
        "$eq" | "$ne" => generate_operand(rng),
        "$contains" => generate_value(rng, 1),
        "$in" | "$nin" => format!("[{}]", join_items(rng, 8, generate_operand)),
        "$exists" => rng.bool().to_string(),
        "$icontains" => generate_string(rng),
        "$gt" if rng.bool() => {
            format!("{},\"$lte\":{}", generate_bound(rng), generate_bound(rng))
        }
        _ => generate_bound(rng),
    };
    format!("{{\"{operator}\":{operand}}}")
}

fn generate_filter(rng: &mut Rng, depth: usize) -> String {
    let field = rng.choice(FIELDS).unwrap();
    let condition = format!("\"{field}\":{}", generate_test(rng, field));
    let generate_list = |rng: &mut Rng| join_items(rng, 3, |rng| generate_filter(rng, depth - 1));
    let nested = match rng.usize(..5) {
        0 if depth > 0 => format!("\"$not\":{}", generate_filter(rng, depth - 1)),
        1 if depth > 0 => format!("\"$and\":[{}]", generate_list(rng)),
        2 if depth > 0 => format!("\"$or\":[{}]", generate_list(rng)),
        _ => return format!("{{{condition}}}"),
    };
    if rng.bool() { format!("{{{nested}}}") } else { format!("{{{nested},{condition}}}") }
}

fn generate_entry(rng: &mut Rng) -> OwnedEntry {
    let text: String = serde_json::from_str(&generate_string(rng)).unwrap();
    let metadata = &generate_object(rng, 3);
    validate_metadata(metadata).unwrap();
    let [created_at, updated_at] = [(); 2].map(|()| DateTime::parse(rng.choice(INSTANTS).unwrap()));
    build_entry(Content { text: &text, metadata, created_at, updated_at, ..Content::default() })
}

fn decode_memory(entry: &OwnedEntry) -> Value {
    let entry = entry.as_entry();
    let mut memory: Value = serde_json::from_str(entry.metadata()).unwrap();
    memory["$text"] = entry.text().into();
    memory["$created_at"] = entry.created_at().to_string().into();
    memory["$updated_at"] = entry.updated_at().to_string().into();
    memory
}

fn corrupt_text(text: String, rng: &mut Rng) -> String {
    let mut characters: Vec<char> = text.chars().collect();
    let index = rng.usize(..characters.len());
    match rng.usize(..3) {
        0 => characters.truncate(index),
        1 => drop(characters.remove(index)),
        _ => characters[index] = char::from(rng.choice(*b"\"\\{}[],:$0e-").unwrap()),
    }
    characters.into_iter().collect()
}

#[test]
fn entries_and_columns_agree_with_the_reference() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let entries: Vec<_> = (0..rng.usize(1..130)).map(|_| generate_entry(rng)).collect();
        let memories: Vec<_> = entries.iter().map(decode_memory).collect();
        for _ in 0..100 {
            let json = generate_filter(rng, 3);
            let (filter, parsed) = (Filter::parse(&json).unwrap(), json.parse().unwrap());
            let selected = evaluate_filter(&filter, &entries);
            for (row, memory) in memories.iter().enumerate() {
                let expected = reference::matches_filter(&parsed, memory);
                assert_eq!(selected.contains(row), expected, "{json} on {memory}");
            }

            let unknown_rows = Bitmap::from_count(entries.len()).filter(|_| rng.bool());
            let superset = Rows { unknown_rows, ..Rows::new(&entries) }.select_rows(&filter);
            // No generated string is long, so a summary omits nothing of metadata that fits in it.
            let fits_in_summary =
                |row: usize| entries[row].as_entry().metadata().len() <= MAX_SUMMARY_BYTES;
            let undecided_rows = check_selection(&filter, superset, selected) - unknown_rows;
            let undecided_rows = undecided_rows.filter(fits_in_summary);
            assert!(filter.has_text_condition() || undecided_rows.is_empty(), "{json}");
        }
    }
}

#[test]
fn equality_on_a_date_refuses_exactly_the_operands_that_are_no_dates() {
    let rng = &mut Rng::with_seed(0);
    for _ in 0..2000 {
        let operand = generate_value(rng, 1);
        let is_date = (operand.parse::<Value>().unwrap().as_str())
            .is_some_and(|text| INSTANTS.contains(&text) || text == "2024-01-01");
        let list = format!("[\"2024\",{operand}]");
        let tests = [("$eq", &operand), ("$ne", &operand), ("$in", &list), ("$nin", &list)];
        for (operator, operand) in tests {
            let json = format!(r#"{{"$updated_at":{{"{operator}":{operand}}}}}"#);
            assert_eq!(Filter::parse(&json).is_ok(), is_date, "{json}");
        }
    }
}

/// Replaces some strings of `json` by long ones, of which a summary hashes all but the timestamp.
fn lengthen_strings(json: &str) -> String {
    json.replace(r#""x""#, &format!(r#""{}""#, "x".repeat(257)))
        .replace(r#""xy""#, &format!(r#""{}""#, "x".repeat(256)))
        .replace(r#""XY""#, &format!(r#""{}""#, r"\u0078".repeat(257)))
        .replace(":00.5Z", &format!(":00.{}Z", "0".repeat(300)))
}

/// Inserts a long array or many members at the start of some objects of `metadata`.
fn inflate_metadata(metadata: &str, rng: &mut Rng) -> String {
    let mut parts = metadata.split('{');
    let mut inflated = parts.next().unwrap().to_owned();
    for part in parts {
        let mut members = match rng.usize(..6) {
            0 => vec![format!(r#""c":[{}0]"#, "1,".repeat(rng.usize(..1200)))],
            1 => (0..rng.usize(..400)).map(|index| format!(r#""{index}":0"#)).collect(),
            2 => (0..rng.usize(..300)).map(|index| format!(r#""a.{index}":{index}"#)).collect(),
            _ => Vec::new(),
        };
        if !members.is_empty() && !part.trim_start().starts_with('}') {
            members.push(String::new());
        }
        inflated += &format!("{{{}{part}", members.join(","));
    }
    lengthen_strings(&inflated)
}

#[test]
fn summaries_of_large_metadata_agree_with_the_entries() {
    let mut undecided_count = 0;
    for seed in 0..25 {
        let rng = &mut Rng::with_seed(seed);
        let texts =
            Vec::from_iter((0..20).map(|_| inflate_metadata(&generate_object(rng, 3), rng)));
        for metadata in &texts {
            serde_json::from_str::<Value>(metadata).unwrap();
            assert!(summarize_metadata(metadata).len() <= MAX_SUMMARY_BYTES, "{metadata}");
            assert!(summarize_path(metadata, "a").len() <= MAX_SUMMARY_BYTES, "{metadata}");
        }
        let entries = Vec::from_iter(
            texts.iter().map(|metadata| build_entry(Content { metadata, ..Content::default() })),
        );
        for _ in 0..40 {
            let filter = Filter::parse(&lengthen_strings(&generate_filter(rng, 1))).unwrap();
            let matching = evaluate_filter(&filter, &entries);
            let selection = filter
                .select_rows(Bitmap::from_count(texts.len()), &mut PathRows(&entries))
                .unwrap();
            let undecided_rows = check_selection(&filter, selection, matching);
            undecided_count += if filter.has_text_condition() { 0 } else { undecided_rows.len() };
        }
    }
    assert!(undecided_count > 0);
}

#[test]
fn malformed_metadata_and_filters_do_not_panic() {
    let rng = &mut Rng::with_seed(0);
    let mut texts: Vec<_> = (0..300).map(|_| corrupt_text(generate_object(rng, 3), rng)).collect();
    texts.push(format!("{{\"a\":{}{}}}", "[".repeat(5000), "]".repeat(5000)));
    texts.push(r#"{"a":NaN,"b":"\ud800","c":1e999}"#.to_owned());
    let entries: Vec<_> = texts
        .iter()
        .map(|metadata| build_entry(Content { metadata, ..Content::default() }))
        .collect();
    for _ in 0..400 {
        let json = generate_filter(rng, 2);
        evaluate_filter(&Filter::parse(&json).unwrap(), &entries);
        if let Ok(filter) = Filter::parse(&corrupt_text(json, rng)) {
            evaluate_filter(&filter, &entries);
        }
    }
}
