//! Parses and validates lines. A replica refuses a whole batch for one invalid memory, so the
//! limits are checked here, where the line number is known.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use recallstore_client::api::{MemoryRecord, parse_object};
use recallstore_model::limits::{
    MAX_METADATA_BYTES, MAX_TEXT_BYTES, check_assistant, check_embedding, check_range,
    check_written_id,
};
use recallstore_model::metadata::validate_merged_metadata;
use recallstore_model::{StoreError, hash_parts};
use serde::de::IgnoredAny;
use serde_json::Value;
use serde_json::value::RawValue;

use super::escapes::{Backslashes, Escapes, classify_backslashes, decode_copy_text};
use super::mapping::Mapping;
use super::misreads::{MEM0_RECORD, has_export_keys, has_mem0_payload};
use super::reader::{BYTE_ORDER_MARK, Chunk, MAX_LINE_BYTES, RecordUnit};

pub const DOUBLED_BACKSLASHES: &str = "all of its backslashes are doubled, as PostgreSQL's COPY \
    writes them; pass --escapes postgres-copy if that wrote the file, and otherwise --escapes json";

pub type ContentHash = [u8; 16];

pub struct Line {
    pub number: u64,
    pub record: MemoryRecord,
    /// Present if the record has no id.
    pub content_hash: Option<ContentHash>,
    pub backslashes: Backslashes,
    /// Whether `backslashes` is `Doubled`, and the line has the form of an export.
    pub is_doubled_export: bool,
}

pub struct Parser {
    pub dimension: usize,
    pub unit: RecordUnit,
    pub mapping: Mapping,
    pub escapes: Option<Escapes>,
    pub allow_mem0_records: bool,
}

impl Parser {
    /// Returns one result for each line that is not blank.
    pub fn parse_chunk(&self, chunk: &Chunk) -> Vec<Result<Line>> {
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
                lines.push(self.parse_line(number, bytes).map_err(|error| {
                    let cause = error.to_string().replace(" at line 1 column ", " at column ");
                    anyhow!("{} {number}: {cause}", self.unit)
                }));
            }
        }
        lines
    }

    fn parse_line(&self, number: u64, bytes: &[u8]) -> Result<Line> {
        let (json, backslashes) = match self.escapes {
            None => (bytes.into(), classify_backslashes(bytes)),
            Some(Escapes::Json) => (bytes.into(), Backslashes::Json),
            Some(Escapes::PostgresCopy) => {
                let message = "it has a single backslash, so --escapes postgres-copy is wrong";
                (decode_copy_text(bytes).context(message)?, Backslashes::Json)
            }
        };
        let (mut record, is_converted) = match self.parse_record(&json) {
            Err(error) if backslashes == Backslashes::Doubled => {
                ensure!(serde_json::from_slice::<IgnoredAny>(&json).is_ok(), DOUBLED_BACKSLASHES);
                return Err(error);
            }
            result => result?,
        };
        check_record(&mut record, self.dimension)?;
        // `json_build_object` puts a space before each colon.
        let first_key_end = json.split(|byte| *byte == b':').next().unwrap_or_default();
        let is_export =
            || !is_converted && !first_key_end.ends_with(b" ") && has_export_keys(&json);
        ensure!(self.allow_mem0_records || !has_mem0_payload(&record) || is_export(), MEM0_RECORD);
        let is_doubled_export = backslashes == Backslashes::Doubled && is_export();
        let content_hash = record.id.is_none().then(|| hash_content(&record));
        Ok(Line { number, record, content_hash, backslashes, is_doubled_export })
    }

    /// Also returns whether the record needed a conversion.
    fn parse_record(&self, json: &[u8]) -> Result<(MemoryRecord, bool)> {
        let parse_memory = |json| parse_object::<MemoryRecord>("record", json);
        let native_error = match self.mapping.is_empty().then(|| parse_memory(json)) {
            Some(Ok(record)) => return Ok((record, false)),
            Some(Err(error)) => Some(error.message),
            None => None,
        };
        let fields = match serde_json::from_slice(json) {
            Ok(fields) => fields,
            Err(error) => {
                // A typed parse would stop earlier, at a value that a conversion makes valid.
                let syntax_error =
                    parse_object::<BTreeMap<String, IgnoredAny>>("record", json).err();
                bail!(syntax_error.map_or(error.to_string(), |error| error.message))
            }
        };
        let converted =
            self.mapping.convert_record(fields).map_err(|error| match &native_error {
                Some(message) => anyhow!("{message}; {error}"),
                None => error,
            })?;
        match (parse_memory(converted.as_bytes()), native_error) {
            // The conversion keeps only the last of equal keys.
            (_, Some(message)) if message.contains("duplicate field") => bail!(message),
            (Ok(record), _) => Ok((record, true)),
            (Err(error), native_error) => {
                let remove_position = |message: &str| {
                    message.rsplit_once(" at line ").map_or(message, |(cause, _)| cause).to_owned()
                };
                // Only the native error has a position in the user's line.
                let cause = remove_position(&error.message);
                bail!(
                    native_error.filter(|native| remove_position(native) == cause).unwrap_or(cause)
                )
            }
        }
    }
}

fn check_record(record: &mut MemoryRecord, dimension: usize) -> Result<(), StoreError> {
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
    Ok(())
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
    // A record without an expiry keeps the id that release 0.4.0 gave it.
    let parts = [assistant, text, metadata, embedding, created_at, updated_at].into_iter();
    hash_parts(&Vec::from_iter(parts.chain(record.expires_at.as_ref().map(bytemuck::bytes_of))))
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
