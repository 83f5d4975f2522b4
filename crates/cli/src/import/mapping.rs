//! Converts a record of another store to the fields of a memory. No value is dropped silently.
//!
//! Values stay JSON text, because a `serde_json::Value` rounds long numbers.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use recallstore_model::limits::check_assistant;
use serde_json::value::RawValue;

/// `metadata` is last, since it takes what the other fields have left of its object.
const FIELDS: [&str; 8] =
    ["assistant", "id", "text", "embedding", "created_at", "updated_at", "expires_at", "metadata"];
/// As the path of `metadata`, it stands for all keys that no other field reads.
const OTHER_KEYS: &str = "*";

type Object<'a> = BTreeMap<String, Cow<'a, RawValue>>;

#[derive(clap::Args)]
#[command(next_help_heading = "Records of other stores")]
pub struct Mapping {
    /// The assistant of all memories, for records that name none
    #[arg(long, value_name = "NAME")]
    assistant: Option<String>,
    /// Read a memory's field from another key, as in text=payload.content; may be repeated.
    /// metadata=* takes all other keys
    #[arg(long = "map", value_name = "FIELD=PATH", value_parser = parse_assignment)]
    paths: Vec<(&'static str, String)>,
    /// Drop this key of each record; may be repeated
    #[arg(long = "ignore", value_name = "PATH")]
    ignored_paths: Vec<String>,
}

fn parse_assignment(text: &str) -> Result<(&'static str, String), String> {
    (text.split_once('='))
        .and_then(|(name, path)| Some((*FIELDS.iter().find(|field| **field == name)?, path.into())))
        .ok_or_else(|| format!("expected FIELD=PATH, with one of {}", FIELDS.join(", ")))
}

impl Mapping {
    pub fn check_options(&self) -> Result<()> {
        for field in FIELDS {
            let source_count = self.paths.iter().filter(|(name, _)| *name == field).count()
                + usize::from(field == "assistant" && self.assistant.is_some());
            ensure!(source_count <= 1, "the options give {field} {source_count} sources, not one");
        }
        Ok(self.assistant.as_deref().map_or(Ok(()), check_assistant)?)
    }

    pub fn is_empty(&self) -> bool {
        self.assistant.is_none() && self.paths.is_empty() && self.ignored_paths.is_empty()
    }

    /// Returns the JSON of a `MemoryRecord`.
    pub fn convert_record(&self, record: BTreeMap<String, &RawValue>) -> Result<String> {
        let mut source = borrow_values(record);
        for path in &self.ignored_paths {
            take_value(&mut source, path);
        }
        let mut fields = BTreeMap::new();
        for field in FIELDS {
            let path = self.paths.iter().find(|(name, _)| *name == field).map(|(_, path)| &**path);
            let value = match (field, path, &self.assistant) {
                ("assistant", _, Some(name)) => Some(encode_value(name)),
                ("metadata", Some(OTHER_KEYS), _) => {
                    Some(encode_value(&std::mem::take(&mut source)))
                }
                ("metadata", ..) | (_, None, _) => take_value(&mut source, path.unwrap_or(field)),
                (_, Some(path), _) => Some(take_value(&mut source, path).with_context(|| {
                    format!("the record has no {path}, from which --map reads {field}")
                })?),
            };
            fields.extend(value.map(|value| (field, convert_value(field, value))));
        }
        let has_data = |value: &RawValue| !matches!(value.get(), "null" | "{}");
        if let Some((key, _)) = source.iter().find(|(_, value)| has_data(value)) {
            bail!(
                "no field reads the key {key:?}; pass --map FIELD={key}, --map 'metadata=*' or \
                 --ignore {key}"
            );
        }
        Ok(serde_json::to_string(&fields)?)
    }
}

fn borrow_values(object: BTreeMap<String, &RawValue>) -> Object<'_> {
    object.into_iter().map(|(key, value)| (key, Cow::Borrowed(value))).collect()
}

fn encode_value(value: &impl serde::Serialize) -> Cow<'static, RawValue> {
    Cow::Owned(serde_json::value::to_raw_value(value).expect("strings and objects serialize"))
}

/// Removes the value at `path`, whose dots separate the keys of nested objects unless a key has
/// them.
fn take_value<'a>(object: &mut Object<'a>, path: &str) -> Option<Cow<'a, RawValue>> {
    if let Some(value) = object.remove(path) {
        return Some(value);
    }
    let (key, remaining_path) = path.split_once('.')?;
    let mut child = borrow_values(serde_json::from_str(object.get(key)?.get()).ok()?);
    let value = take_value(&mut child, remaining_path)?.into_owned();
    let remainder = encode_value(&child);
    object.insert(key.to_owned(), remainder);
    Some(Cow::Owned(value))
}

/// Converts an integer name to its digits, and pgvector's string `"[1,2]"` to its array.
fn convert_value<'a>(field: &str, value: Cow<'a, RawValue>) -> Cow<'a, RawValue> {
    let json = value.get();
    let is_integer = || json.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit());
    match field {
        "assistant" | "id" if is_integer() => encode_value(&json),
        "embedding" if json.starts_with("\"[") => {
            RawValue::from_string(json.trim_matches('"').to_owned()).map_or(value, Cow::Owned)
        }
        _ => value,
    }
}
