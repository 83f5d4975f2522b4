//! Compares merged states with a model that applies every change in timestamp order.

use std::collections::BTreeMap;

use fastrand::Rng;
use recallstore_model::metadata::apply_patch;
use recallstore_model::{OwnedEntry, merge_entries};
use serde_json::{Map, Value, json};

use crate::history::{Change, find_sources, write_change};

fn draw_change(rng: &mut Rng, time: u64) -> Change {
    let key = rng.choice(["a", "b", "c"]).unwrap();
    match rng.u8(..7) {
        0 => Change::Text(time.to_string()),
        1 => Change::Embedding(time as u32),
        2 => Change::Metadata(json!({key: time}).to_string()),
        3 => Change::Patch(json!({key: null}).to_string()),
        _ => Change::Patch(json!({key: time}).to_string()),
    }
}

fn read_state(held: &[OwnedEntry]) -> OwnedEntry {
    merge_entries(find_sources(held))
}

#[test]
fn each_field_has_its_latest_write_in_any_order_and_after_compaction() {
    let mut merge_count = 0;
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let mut all = vec![write_change(1, 1, &Change::Put, &[])];
        let mut replicas = [(); 3].map(|()| all.clone());
        let (mut text, mut embedding, mut metadata) = (String::new(), Vec::new(), Map::new());
        let mut contents_by_tag = BTreeMap::new();
        for time in 2..14 {
            let (index, change) = (rng.usize(..3), draw_change(&mut rng, time));
            let held = &mut replicas[index];
            let origin = rng.u64(1..8);
            held.extend(
                all.iter().filter(|entry| entry.as_entry().incarnation().0 == origin).cloned(),
            );
            let parse_object = |json| serde_json::from_str::<Map<String, Value>>(json).unwrap();
            match &change {
                Change::Text(new_text) => (text, embedding) = (new_text.clone(), Vec::new()),
                Change::Embedding(bits) if read_state(held).as_entry().text() == text => {
                    embedding = bits.to_le_bytes().into();
                }
                Change::Metadata(json) => metadata = parse_object(json),
                Change::Patch(json) => metadata.extend(parse_object(json)),
                _ => {}
            }
            metadata.retain(|_, value| !value.is_null());
            held.push(write_change(index as u64 + 1, time, &change, held));
            all.extend(held.last().cloned());

            let state = read_state(&all);
            let entry = state.as_entry();
            let actual_metadata: Map<_, _> = serde_json::from_str(entry.metadata()).unwrap();
            let actual =
                (entry.text().to_owned(), entry.embedding_bytes().to_vec(), actual_metadata);
            assert_eq!(actual, (text.clone(), embedding.clone(), metadata.clone()), "seed {seed}");
            assert_eq!(
                *contents_by_tag.entry(entry.entity_tag().0).or_insert(actual.clone()),
                actual
            );
            rng.shuffle(&mut all);
            assert_eq!(read_state(&all), state, "seed {seed}");
            assert_eq!(read_state(&find_sources(&all)), state, "seed {seed}");
            merge_count += usize::from(entry.iter_source_versions().count() > 1);
        }
    }
    assert!(merge_count > 1000, "only {merge_count} states were merged");
}

#[test]
fn a_patch_keeps_the_text_of_other_values_and_nested_nulls() {
    let metadata = r#"{ "n": 1.50, "\u0061": 1, "big": 123456789012345678901, "z": null, "a": 2 }"#;
    let (patched, keys) = apply_patch(metadata, r#"{"a": null, "q\"": {"x": null}}"#);
    assert_eq!(patched, r#"{"n":1.50,"big":123456789012345678901,"z":null,"q\"":{"x": null}}"#);
    assert_eq!(Vec::from_iter(keys), ["a", "q\""]);
}
