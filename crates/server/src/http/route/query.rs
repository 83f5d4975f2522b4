//! Parses a request's query, and the values in its target and headers.

use std::fmt::Display;
use std::str::FromStr;

use percent_encoding::percent_decode_str;
use recallstore_model::{ShardId, ShardRange, StoreError};

use crate::http::ApiResult;

/// Replaces a `segment` of `-` with the value of the query parameter `name`, if there is one.
/// Unlike a path, a query reaches the server unchanged.
pub(super) fn substitute_segment(name: &str, segment: &mut String, query: &str) -> ApiResult<()> {
    let mut values = split_query(query).filter(|pair| pair.0 == name).map(|(_, value)| value);
    let message = match (values.next(), values.next()) {
        (_, Some(_)) => format!("query parameter {name:?} is repeated"),
        // An empty value is substituted too, so that it is refused instead of selecting `-`.
        (Some(value), _) if segment == "-" => {
            *segment = decode_query_value(name, value)?;
            return Ok(());
        }
        (None | Some(""), _) => return Ok(()),
        _ => format!("query parameter {name:?} needs the path segment \"-\", not {segment:?}"),
    };
    Err(StoreError::invalid_request(message))
}

/// Refuses an irreversible request whose body names another target than its path, which a proxy
/// may have rewritten.
pub(in crate::http) fn check_target<T: PartialEq + Display>(
    field: &str,
    in_body: &T,
    in_path: &T,
) -> ApiResult<()> {
    if in_body == in_path {
        return Ok(());
    }
    let expected = format!("{:?}, as in the path", in_path.to_string());
    Err(build_value_error(field, &in_body.to_string(), &expected))
}

fn split_query(query: &str) -> impl Iterator<Item = (&str, &str)> {
    let pairs = query.split('&').filter(|pair| !pair.is_empty());
    pairs.map(|pair| pair.split_once('=').unwrap_or((pair, "")))
}

fn decode_query_value(name: &str, encoded: &str) -> ApiResult<String> {
    decode_text(name, &encoded.replace('+', " "))
}

pub(super) fn decode_text(name: &str, encoded: &str) -> ApiResult<String> {
    percent_decode_str(encoded).decode_utf8().map(Into::into).map_err(|_| {
        StoreError::invalid_request(format!("{name} {encoded:?} is not percent-encoded UTF-8"))
    })
}

/// The query parameters of all routes. An empty value counts as absent.
#[derive(Default)]
pub(in crate::http) struct Parameters {
    pub full_watermark: bool,
    pub include_embedding: bool,
    pub assistant: Option<String>,
    pub prefix: String,
    pub cursor: Option<String>,
    pub from: Option<u64>,
    pub limit: Option<usize>,
    pub shard: Option<ShardId>,
    /// Makes a read one shard's share of a read of several.
    pub range: Option<ShardRange>,
}

impl Parameters {
    pub fn parse(query: &str, allowed_names: &[&str]) -> ApiResult<Self> {
        let mut parameters = Self::default();
        for (name, value) in split_query(query) {
            if !allowed_names.contains(&name) {
                return Err(StoreError::invalid_request(format!(
                    "unknown query parameter {name:?}; this route accepts {allowed_names:?}"
                )));
            }
            let value = decode_query_value(name, value)?;
            match name {
                _ if value.is_empty() => {}
                "full_watermark" => parameters.full_watermark = parse_flag(name, &value)?,
                "include_embedding" => parameters.include_embedding = parse_flag(name, &value)?,
                "assistant" => parameters.assistant = Some(value),
                // `parse_route` has applied it.
                "id" => {}
                "shard" => parameters.shard = Some(value.parse()?),
                "range_start" => parameters.range.get_or_insert_default().start = value,
                "range_end" => parameters.range.get_or_insert_default().end = Some(value),
                "prefix" => parameters.prefix = value,
                "cursor" => parameters.cursor = Some(value),
                "from" => parameters.from = Some(parse_value(name, &value, "an unsigned integer")?),
                "limit" => {
                    parameters.limit = Some(parse_value(name, &value, "an unsigned integer")?)
                }
                _ => unreachable!("query parameter {name} is allowed but has no field"),
            }
        }
        Ok(parameters)
    }
}

pub(in crate::http) fn parse_flag(name: &str, value: &str) -> ApiResult<bool> {
    // Python's HTTP libraries send `True`.
    value.parse().or_else(|_| parse_value(name, &value.to_lowercase(), "true or false"))
}

pub(in crate::http) fn parse_value<T: FromStr>(
    name: &str,
    value: &str,
    expected: &str,
) -> ApiResult<T> {
    value.parse().map_err(|_| build_value_error(name, value, expected))
}

pub(in crate::http) fn build_value_error(name: &str, value: &str, expected: &str) -> StoreError {
    StoreError::invalid_request(format!("{name} is {value:?}, but must be {expected}"))
}
