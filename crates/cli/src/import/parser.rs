//! Parses and validates lines. A replica refuses a whole batch for one invalid memory, so the
//! limits are checked here, where the line number is known.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use recallstore_client::api::{MemoryRecord, parse_object};
use recallstore_model::limits::{
    MAX_METADATA_BYTES, MAX_TEXT_BYTES, check_assistant, check_embedding, check_range,
    check_written_id,
};
use recallstore_model::metadata::validate_merged_metadata;
use recallstore_model::{StoreError, hash_parts};
use serde_json::Value;
use serde_json::value::RawValue;

use super::reader::{Chunk, MAX_LINE_BYTES};

/// It can start any line, because files are often concatenated.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub type ContentHash = [u8; 16];

pub struct Line {
    pub number: u64,
    pub record: MemoryRecord,
    /// Present if the record has no id.
    pub content_hash: Option<ContentHash>,
}

/// Returns one result for each line that is not blank.
pub fn parse_chunk(chunk: &Chunk, dimension: usize) -> Vec<Result<Line>> {
    if chunk.is_oversized {
        return vec![Err(anyhow!(
            "line {} has more than {MAX_LINE_BYTES} bytes; each line must be one JSON object and \
             end with LF or CRLF",
            chunk.first_line_number
        ))];
    }
    let ends = memchr::memchr_iter(b'\n', &chunk.bytes).chain([chunk.bytes.len()]);
    let (mut lines, mut start) = (Vec::new(), 0);
    for (number, end) in (chunk.first_line_number..).zip(ends) {
        let bytes = &chunk.bytes[start..end];
        let bytes = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_end();
        start = end + 1;
        if !bytes.is_empty() {
            lines.push(parse_line(number, bytes, dimension).map_err(|error| {
                let cause = error.message.replace(" at line 1 column ", " at column ");
                anyhow!("line {number}: {cause}")
            }));
        }
    }
    lines
}

fn parse_line(number: u64, bytes: &[u8], dimension: usize) -> Result<Line, StoreError> {
    let mut record: MemoryRecord = parse_object("record", bytes)?;
    check_assistant(&record.assistant)?;
    record.id.as_deref().map_or(Ok(()), check_written_id)?;
    check_range("text length in bytes", record.text.len(), 0, MAX_TEXT_BYTES)?;
    if let Some(json) =
        record.metadata.as_mut().filter(|json| json.get().len() > MAX_METADATA_BYTES)
    {
        *json = remove_optional_escapes(json);
    }
    record.metadata.as_ref().map_or(Ok(()), |json| validate_merged_metadata(json.get()))?;
    if let Some(Some(embedding)) = &mut record.embedding {
        check_embedding(&embedding.0, dimension)?;
        // The scheduler's memory limit does not count spare capacity.
        embedding.0.shrink_to_fit();
    }
    let content_hash = record.id.is_none().then(|| hash_content(&record));
    Ok(Line { number, record, content_hash })
}

/// Replaces each `\uXXXX` from U+007F on with its character. An export adds such escapes, with
/// which valid metadata can exceed the size limit.
fn remove_optional_escapes(json: &RawValue) -> Box<RawValue> {
    let (mut output, mut remainder) = (String::new(), json.get());
    while let Some((literal, escape)) = remainder.split_once('\\') {
        output += literal;
        let code =
            escape.strip_prefix('u').and_then(|rest| u32::from_str_radix(rest.get(..4)?, 16).ok());
        if let Some(character) = code.filter(|code| *code >= 0x7f).and_then(char::from_u32) {
            output.push(character);
            remainder = &escape[5..];
        } else {
            output.extend(["\\", &escape[..1]]);
            remainder = &escape[1..];
        }
    }
    RawValue::from_string(output + remainder).expect("the value is unchanged")
}

/// Lists the path and the digits of each integer in `json` that a `Value` rounds, in key order.
fn list_long_integers(json: &str, path: &str) -> Vec<String> {
    const MIN_DIGIT_COUNT: usize = 19;
    let mut digit_runs = json.as_bytes().split(|byte| !byte.is_ascii_digit());
    if digit_runs.all(|run| run.len() < MIN_DIGIT_COUNT) {
        return Vec::new();
    }
    if json.bytes().all(|byte| byte == b'-' || byte.is_ascii_digit()) {
        let is_rounded = json.parse::<i64>().is_err() && json.parse::<u64>().is_err();
        return Vec::from_iter(is_rounded.then(|| format!("{path}={json}")));
    }
    let mut children: BTreeMap<String, &RawValue> = serde_json::from_str(json).unwrap_or_default();
    let elements: Vec<&RawValue> = serde_json::from_str(json).unwrap_or_default();
    children.extend((0..).map(|index: usize| index.to_string()).zip(elements));
    (children.iter())
        .flat_map(|(key, child)| list_long_integers(child.get(), &format!("{path}{key:?}")))
        .collect()
}

/// Ignores spacing, key order and the embedding's encoding, which tools change when they rewrite a
/// file. Ids derive from the result, so this function is part of the format.
fn hash_content(record: &MemoryRecord) -> ContentHash {
    let json = record.metadata.as_ref().map_or("{}", |json| json.get());
    let metadata = json.parse().map_or_else(
        |_| json.to_owned(),
        |mut value: Value| {
            value.sort_all_objects();
            value.to_string() + &list_long_integers(json, "").concat()
        },
    );
    let embedding: &[u8] = match &record.embedding {
        Some(Some(embedding)) => bytemuck::cast_slice(&embedding.0),
        Some(None) => &[],
        None => &[0],
    };
    let [created_at, updated_at] = [&record.created_at, &record.updated_at]
        .map(|date| date.as_ref().map_or(&[][..], bytemuck::bytes_of));
    let [assistant, text, metadata] =
        [&record.assistant, &record.text, &metadata].map(String::as_bytes);
    hash_parts(&[assistant, text, metadata, embedding, created_at, updated_at])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_content_hash_covers_every_digit_of_an_integer() {
        let hash_metadata = |json: &str| {
            let line = format!(r#"{{"assistant": "a", "text": "", "metadata": {json}}}"#);
            hash_content(&serde_json::from_str(&line).unwrap())
        };
        let hash = hash_metadata(r#"{"a":[123456789012345678901234567890],"b":1}"#);
        assert_eq!(hash, hash_metadata(r#"{"b": 1, "a": [ 123456789012345678901234567890 ]}"#));
        assert_ne!(hash, hash_metadata(r#"{"a":[123456789012345678901234567891],"b":1}"#));
        let exact = r#"{"a":18446744073709551615,"b":"123456789012345678901234567890"}"#;
        assert!(list_long_integers(exact, "").is_empty());
    }
}
