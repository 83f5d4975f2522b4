//! Parses the request headers.

use http::header::{IF_MATCH, IF_NONE_MATCH};
use http::{HeaderMap, HeaderName, HeaderValue};
use recallstore_api::headers as names;
use recallstore_model::{EntityTag, Timestamp, TimestampedKey, Token};
use recallstore_replica::{Durability, Host, Precondition, WriteOptions};

use super::route::{build_value_error, parse_flag};
use super::{Api, ApiResult};

pub(super) const TIME: HeaderName = HeaderName::from_static(names::TIME);
pub(super) const SHARD: HeaderName = HeaderName::from_static(names::SHARD);
pub(super) const DIRECT: HeaderName = HeaderName::from_static(names::DIRECT);
pub(super) const FORWARDED: HeaderName = HeaderName::from_static(names::FORWARDED);

fn decode_value(value: &HeaderValue) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(value.as_bytes())
}

/// Leaves `token` empty.
pub(super) fn parse_write_options(headers: &HeaderMap, api: &Api) -> ApiResult<WriteOptions> {
    // A client of 0.1.0 relies on this header to keep a delayed attempt from undoing a later write.
    if let Some(value) = headers.get("recall-not-after") {
        let expected = "absent; upgrade the client, or send a timestamped Idempotency-Key";
        return Err(build_value_error("Recall-Not-After", &decode_value(value), expected));
    }
    let durability = match headers.get(names::DURABILITY).map(decode_value).as_deref() {
        None | Some("replica") => Durability::Replica,
        Some("region") => Durability::Region,
        Some(value) => {
            return Err(build_value_error("Recall-Durability", value, "replica or region"));
        }
    };
    let idempotency_key = headers.get(names::IDEMPOTENCY_KEY).map(parse_idempotency_key);
    let parse_time = |value| parse_key_time(value, idempotency_key.as_deref());
    Ok(WriteOptions {
        token: Token::default(),
        key_time: headers.get(names::KEY_TIME).map(parse_time).transpose()?,
        idempotency_key,
        is_first_attempt: parse_flag_header(
            "Recall-First-Attempt",
            headers.get(names::FIRST_ATTEMPT),
        )?,
        durability,
        unresolved_puts: Vec::new(),
        received_at: Some(api.host.get_monotonic_time()),
    })
}

pub(super) fn parse_read_for_update(headers: &HeaderMap) -> ApiResult<bool> {
    parse_flag_header("Recall-Read-For-Update", headers.get(names::READ_FOR_UPDATE))
}

pub(super) fn parse_direct(headers: &HeaderMap) -> ApiResult<bool> {
    parse_flag_header("Recall-Direct", headers.get(DIRECT))
}

fn parse_flag_header(name: &str, value: Option<&HeaderValue>) -> ApiResult<bool> {
    value.map_or(Ok(false), |value| parse_flag(name, &decode_value(value)))
}

fn parse_key_time(value: &HeaderValue, key: Option<&[u8]>) -> ApiResult<Timestamp> {
    let text = decode_value(value);
    let build_error = |expected| build_value_error("Recall-Key-Time", &text, expected);
    if key.map(TimestampedKey::parse) != Some(Ok(None)) {
        return Err(build_error("absent except with an opaque Idempotency-Key"));
    }
    text.parse().map(Timestamp).map_err(|_| build_error("a time in decimal nanoseconds"))
}

/// The header's draft standard requires quotes, which are no part of a timestamped key. An opaque key
/// keeps them, because its stored attempts are found by its hash.
fn parse_idempotency_key(value: &HeaderValue) -> Vec<u8> {
    let key = value.as_bytes();
    match key {
        [b'"', unquoted @ .., b'"'] if TimestampedKey::parse(unquoted) != Ok(None) => unquoted,
        _ => key,
    }
    .to_vec()
}

/// Refuses a condition that the route cannot honor, because ignoring it would overwrite data.
pub(super) fn parse_precondition(
    headers: &HeaderMap,
    supports_if_match: bool,
) -> ApiResult<Option<Precondition>> {
    if let Some(value) = headers.get(IF_NONE_MATCH) {
        return Err(build_value_error("If-None-Match", &decode_value(value), "absent on a write"));
    }
    let values: Vec<_> = headers.get_all(IF_MATCH).iter().map(decode_value).collect();
    match values.first() {
        None => Ok(None),
        Some(_) if supports_if_match => Ok(Some(parse_if_match(&values.join(",")))),
        Some(value) => Err(build_value_error("If-Match", value, "absent except on PUT and PATCH")),
    }
}

/// Accepts tags with or without quotes, and those that a compressing proxy has marked as weak.
pub(super) fn parse_if_match(value: &str) -> Precondition {
    if value.trim() == "*" {
        return Precondition::Exists;
    }
    let tags = value.split(',').map(|tag| tag.trim().trim_start_matches("W/").trim_matches('"'));
    Precondition::Matches(tags.filter_map(EntityTag::parse).collect())
}
