//! Filters and metadata.

use recallstore_model::Token;
use recallstore_model::filter::Filter;
use recallstore_replica::{MemoryInput, Operation, WriteAction, WriteOptions};

use crate::harness::{ASSISTANTS, Harness, METADATA};
use crate::mutation::{draw_item, mutate_text};
use crate::run_seeds;

pub const FILTERS: [&str; 7] = [
    r#"{"level":{"$gte":1,"$lt":2.5e0}}"#,
    r#"{"tags":{"$in":["a",1,null,[2]]},"level":{"$ne":3}}"#,
    r#"{"$or":[{"user.name":{"$icontains":"\u00c9"}},{"$not":{"level":{"$exists":true}}}]}"#,
    r#"{"$and":[{"$text":{"$contains":"thé"}},{"level":{"$nin":[-0.0]}}]}"#,
    r#"{"user":{"name":"é"}}"#,
    r#"{"tags":["a",[2]]}"#,
    r#"{"$updated_at":{"$gt":"2020-01-01T00:00:00Z"}}"#,
];
const FRAGMENTS: [&str; 16] = [
    "\"",
    "\\",
    "{",
    "[",
    "]",
    "}",
    ".",
    "-",
    " ",
    "e308",
    "18446744073709551616",
    "\\ud800",
    "\\u0000",
    "İ",
    "\"$not\":{},",
    "null,",
];
const FILTERS_PER_SEED: usize = 500;

#[test]
fn the_index_and_the_entries_agree_on_any_accepted_filter() {
    for json in FILTERS {
        Filter::parse(json).unwrap();
    }
    run_seeds(100, |rng| {
        let harness = Harness::start();
        for index in 0..60 {
            let json = draw_item(rng, &METADATA);
            let metadata =
                Some(if index < 5 { json.to_owned() } else { mutate_text(rng, json, &FRAGMENTS) });
            let memory =
                MemoryInput { text: "thé".to_owned(), metadata, ..MemoryInput::default() };
            let action = WriteAction::Batch(vec![Operation::Put { id: index.to_string(), memory }]);
            harness.send_write(ASSISTANTS[0], action, WriteOptions::default());
        }
        let all = harness.list_memories(None, &Token::default()).unwrap();
        assert!(all.len() >= 5);
        for _ in 0..FILTERS_PER_SEED {
            let original = draw_item(rng, &FILTERS);
            if let Ok(filter) = Filter::parse(&mutate_text(rng, original, &FRAGMENTS)) {
                let expected = all.iter().filter(|entry| filter.matches_entry(entry.as_entry()));
                let listed =
                    harness.list_memories(Some(filter.clone()), &Token::default()).unwrap();
                assert!(listed.iter().eq(expected), "{}", filter.as_json());
            }
        }
    });
}
