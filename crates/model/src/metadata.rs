//! Validation of a memory's metadata, which is stored as the JSON text that the client sent.

use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};

use crate::StoreError;
use crate::limits::{MAX_METADATA_BYTES, MAX_METADATA_DEPTH, check_range};

/// Accepts a JSON object within the size and depth limits. The object itself is level 1.
pub fn validate_metadata(json: &str) -> Result<(), StoreError> {
    check_range("metadata size in bytes", json.len(), 0, MAX_METADATA_BYTES)?;
    let depth = measure_depth("metadata", json.as_bytes())?;
    if !json.trim_ascii_start().starts_with('{') {
        return Err(build_type_error("metadata", json.as_bytes(), "an object"));
    }
    check_range("metadata depth in levels", depth, 1, MAX_METADATA_DEPTH)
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
        while let Some((Depth(_), Depth(depth))) = members.next_entry()? {
            max_depth = max_depth.max(depth);
        }
        Ok(Depth(max_depth + 1))
    }
}
