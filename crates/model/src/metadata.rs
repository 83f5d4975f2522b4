//! Validates and patches a memory's metadata, which is stored as the JSON text that the client sent.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::StoreError;
use crate::limits::{
    MAX_MERGED_METADATA_BYTES, MAX_METADATA_BYTES, MAX_METADATA_DEPTH, MAX_PATCHED_KEYS,
    check_range,
};

/// Accepts a JSON object within the size and depth limits. The object itself is level 1.
pub fn validate_metadata(json: &str) -> Result<(), StoreError> {
    validate_object("metadata", json, MAX_METADATA_BYTES)
}

/// Accepts what [`validate_metadata`] does, and the larger objects that a merge can produce.
pub fn validate_merged_metadata(json: &str) -> Result<(), StoreError> {
    validate_object("metadata", json, MAX_MERGED_METADATA_BYTES)
}

/// Refuses `updated` metadata above the size limit, unless it adds nothing to `base`.
///
/// Each key is compared by itself. If an update could exchange old keys for new ones, repeated
/// merges would grow without a bound.
pub fn check_metadata_growth(base: &str, updated: &str) -> Result<(), StoreError> {
    let adds_nothing = || {
        let base = BTreeMap::from_iter(split_members(base));
        (split_members(updated).into_iter())
            .all(|(key, value)| base.get(&key).is_some_and(|old| value.len() <= old.len()))
    };
    // An encoder may add a space after each colon and comma, but no other padding or repeated key.
    let has_no_padding = || {
        let members = BTreeMap::from_iter(split_members(updated));
        let space_count = 2 * members.len();
        updated.len() <= base.len().max(join_members(members.into_iter()).len() + space_count)
    };
    let keeps_merge = updated.len() > MAX_METADATA_BYTES
        && (updated == base || adds_nothing() && has_no_padding());
    let max_bytes = if keeps_merge { MAX_MERGED_METADATA_BYTES } else { MAX_METADATA_BYTES };
    check_range("metadata size in bytes after the update", updated.len(), 0, max_bytes)
}

/// Accepts what [`validate_metadata`] does, except for an empty object.
pub fn validate_patch(json: &str) -> Result<(), StoreError> {
    validate_object("metadata_patch", json, MAX_METADATA_BYTES)?;
    let key_count = split_members(json).len();
    check_range("the number of keys in metadata_patch", key_count, 1, MAX_PATCHED_KEYS)
}

fn validate_object(subject: &str, json: &str, max_bytes: usize) -> Result<(), StoreError> {
    if json.len() > max_bytes {
        return check_range(&format!("{subject} size in bytes"), json.len(), 0, max_bytes);
    }
    let depth = measure_depth(subject, json.as_bytes())?;
    if !json.trim_ascii_start().starts_with('{') {
        return Err(build_type_error(subject, json.as_bytes(), "an object"));
    }
    check_range("metadata depth in levels", depth, 1, MAX_METADATA_DEPTH)
}

/// Sets the top-level keys of `patch` in `metadata`, and removes those that are null. Both must
/// have been validated. Returns the result and the keys that `patch` names.
pub fn apply_patch(metadata: &str, patch: &str) -> (String, BTreeSet<String>) {
    let patch = BTreeMap::from_iter(split_members(patch));
    let keys = BTreeSet::from_iter(patch.keys().cloned());
    let kept = split_members(metadata).into_iter().filter(|(key, _)| !keys.contains(key));
    (join_members(kept.chain(patch.into_iter().filter(|(_, value)| *value != "null"))), keys)
}

/// Returns each top-level key with the JSON text of its value, in order. There are none if
/// `metadata` is empty, or is not an object because a faulty peer sent it.
pub(crate) fn split_members(metadata: &str) -> Vec<(String, &str)> {
    serde_json::Deserializer::from_str(metadata).deserialize_map(MembersVisitor).unwrap_or_default()
}

/// Returns the top-level keys of the JSON object `metadata`.
pub fn list_keys(metadata: &str) -> Vec<String> {
    split_members(metadata).into_iter().map(|(key, _)| key).collect()
}

pub(crate) fn join_members<'a>(members: impl Iterator<Item = (String, &'a str)>) -> String {
    let members = members.map(|(key, value)| format!("{}:{value}", Value::String(key)));
    format!("{{{}}}", Vec::from_iter(members).join(","))
}

/// Whether two validated objects have the same values, whatever their key order and spacing.
pub fn is_equal_metadata(left: &str, right: &str) -> bool {
    left == right || normalize_metadata(left) == normalize_metadata(right)
}

/// Returns a text that is the same for all encodings of the validated object `json`.
pub fn normalize_metadata(json: &str) -> String {
    // A write without metadata stores an empty string.
    normalize_json(if json.is_empty() { "{}" } else { json.trim() })
}

/// Keeps the text of integers, because a `Value` rounds those beyond 64 bits.
fn normalize_json(json: &str) -> String {
    match json.bytes().next() {
        Some(b'{') => {
            let members: BTreeMap<String, String> = (split_members(json).into_iter())
                .map(|(key, value)| (key, normalize_json(value)))
                .collect();
            join_members(members.iter().map(|(key, value)| (key.clone(), value.as_str())))
        }
        Some(b'[') => {
            let elements: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
            let elements = elements.into_iter().map(|element| normalize_json(element.get()));
            format!("[{}]", Vec::from_iter(elements).join(","))
        }
        _ if json.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit()) => json.to_owned(),
        _ => match json.parse::<Value>() {
            // A negative zero equals zero.
            Ok(value) if value.as_f64() == Some(0.0) => "0.0".to_owned(),
            Ok(value) => value.to_string(),
            Err(_) => json.to_owned(),
        },
    }
}

/// Keeps the order, repeated keys and the text of numbers, which a map of values would not.
struct MembersVisitor;

impl<'de> Visitor<'de> for MembersVisitor {
    type Value = Vec<(String, &'de str)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let members = std::iter::from_fn(|| members.next_entry::<_, &RawValue>().transpose());
        members.map(|member| member.map(|(key, value)| (key, value.get()))).collect()
    }
}

/// Validates `json` and returns how deeply its arrays and objects nest. Unpaired surrogates and
/// numbers beyond f64 are errors, because many clients cannot decode a response that has them.
pub(crate) fn measure_depth(subject: &str, json: &[u8]) -> Result<usize, StoreError> {
    serde_json::from_slice(json).map(|Depth(depth)| depth).map_err(|error| {
        StoreError::invalid_request(format!("{subject} cannot be parsed as JSON: {error}"))
    })
}

pub(crate) fn build_type_error(subject: &str, json: &[u8], expected: &str) -> StoreError {
    let value = abbreviate_text(json);
    StoreError::invalid_request(format!("{subject} is {value}, but must be {expected}"))
}

/// Bounds the client input that an error message repeats.
pub(crate) fn abbreviate_text(text: &[u8]) -> String {
    const MAX_BYTES: usize = 80;
    let ellipsis = if text.len() > MAX_BYTES { "..." } else { "" };
    format!("{}{ellipsis}", String::from_utf8_lossy(&text[..text.len().min(MAX_BYTES)]))
}

/// serde_json cannot decode an object that starts with this key, and a patch or merge can move any
/// key to the start.
const RESERVED_KEY: &str = "$serde_json::private::RawValue";

#[derive(serde::Deserialize)]
struct Key<'a>(#[serde(borrow)] Cow<'a, str>);

struct Depth(usize);

impl<'de> Deserialize<'de> for Depth {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DepthVisitor)
    }
}

struct DepthVisitor;

macro_rules! visit_scalars {
    ($($method:ident($($scalar:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $scalar)?) -> Result<Depth, E> {
            Ok(Depth(0))
        })*
    };
}

impl<'de> Visitor<'de> for DepthVisitor {
    type Value = Depth;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_scalars!(visit_unit(), visit_bool(bool), visit_str(&str));
    visit_scalars!(visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Depth, A::Error> {
        let mut max_depth = 0;
        while let Some(Depth(depth)) = elements.next_element()? {
            max_depth = max_depth.max(depth);
        }
        Ok(Depth(max_depth + 1))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Depth, A::Error> {
        let mut max_depth = 0;
        while let Some((Key(key), Depth(depth))) = members.next_entry()? {
            if key == RESERVED_KEY {
                return Err(serde::de::Error::custom(format!("the key {key:?} is reserved")));
            }
            max_depth = max_depth.max(depth);
        }
        Ok(Depth(max_depth + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equality_ignores_the_encoding_but_no_digit_of_an_integer() {
        let stored = r#"{"a":[{"id":123456789012345678901234567890},"é"],"b":1.50}"#;
        let reencoded = r#" {"b": 1.5, "a": [{"id": 123456789012345678901234567890 }, "\u00e9"]}"#;
        assert!(is_equal_metadata(stored, reencoded));
        assert!(is_equal_metadata("", "{ }"));
        for (old, new) in [("890}", "891}"), ("é", "e"), (r#","é""#, ""), ("b", "c"), (".5", ".6")]
        {
            assert!(!is_equal_metadata(stored, &stored.replace(old, new)), "{old} to {new}");
        }
    }
}
