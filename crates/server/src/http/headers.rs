//! Parses the request headers.

use std::borrow::Cow;

use recallstore_api::headers::{Header, Headers};
use recallstore_model::limits::{MAX_IDEMPOTENCY_KEY_BYTES, check_range};
use recallstore_model::{EntityTag, Timestamp, TimestampedKey, Token};
use recallstore_replica::{Durability, Host, Precondition, WriteOptions};

use super::ApiResult;
use super::authentication::parse_bearer_key;
use super::route::{build_value_error, parse_flag};
use crate::host::ProcessHost;

/// Leaves `token` empty.
pub(super) fn parse_write_options(
    headers: &Headers,
    host: &ProcessHost,
) -> ApiResult<WriteOptions> {
    // A client of 0.1.0 relies on this header to keep a delayed attempt from undoing a later write.
    if let Some(value) = headers.get_text(Header::NotAfter) {
        let expected = "absent; upgrade the client, or send a timestamped Idempotency-Key";
        return Err(build_value_error("Recall-Not-After", &value, expected));
    }
    let durability = match headers.get_text(Header::Durability).as_deref() {
        None | Some("replica") => Durability::Replica,
        Some("region") => Durability::Region,
        Some(value) => {
            return Err(build_value_error("Recall-Durability", value, "replica or region"));
        }
    };
    let idempotency_key = headers.get(Header::IdempotencyKey).map(parse_idempotency_key);
    let parse_time = |text: Cow<'_, str>| parse_key_time(&text, idempotency_key.as_deref());
    Ok(WriteOptions {
        token: Token::default(),
        key_time: headers.get_text(Header::KeyTime).map(parse_time).transpose()?,
        idempotency_key,
        is_first_attempt: parse_flag_header(headers, Header::FirstAttempt, "Recall-First-Attempt")?,
        durability,
        unresolved_puts: Vec::new(),
        ignores_stored_attempt: false,
        received_at: Some(host.get_monotonic_time()),
    })
}

/// Mixes the caller's key into the idempotency key. Callers then cannot collide, and nobody
/// can derive a created key from a replica's files.
pub(super) fn parse_key_write_options(
    headers: &Headers,
    host: &ProcessHost,
) -> ApiResult<WriteOptions> {
    // A change of keys takes effect at its commit, whatever time the request has.
    let mut options = WriteOptions { key_time: None, ..parse_write_options(headers, host)? };
    if let Some(key) = &mut options.idempotency_key {
        check_range("Idempotency-Key length in bytes", key.len(), 1, MAX_IDEMPOTENCY_KEY_BYTES)?;
        let secret = blake3::derive_key("recallstore key write", parse_bearer_key(headers)?);
        *key = blake3::keyed_hash(&secret, key).as_bytes().into();
    }
    Ok(options)
}

pub(super) fn parse_read_for_update(headers: &Headers) -> ApiResult<bool> {
    parse_flag_header(headers, Header::ReadForUpdate, "Recall-Read-For-Update")
}

pub(super) fn parse_direct(headers: &Headers) -> ApiResult<bool> {
    parse_flag_header(headers, Header::Direct, "Recall-Direct")
}

fn parse_flag_header(headers: &Headers, header: Header, name: &str) -> ApiResult<bool> {
    headers.get_text(header).map_or(Ok(false), |text| parse_flag(name, &text))
}

fn parse_key_time(text: &str, key: Option<&[u8]>) -> ApiResult<Timestamp> {
    let build_error = |expected| build_value_error("Recall-Key-Time", text, expected);
    if key.map(TimestampedKey::parse) != Some(Ok(None)) {
        return Err(build_error("absent except with an opaque Idempotency-Key"));
    }
    text.parse().map(Timestamp).map_err(|_| build_error("a time in decimal nanoseconds"))
}

/// The header's draft standard requires quotes, which are no part of a timestamped key. An opaque key
/// keeps them, because its stored attempts are found by its hash.
fn parse_idempotency_key(key: &[u8]) -> Vec<u8> {
    match key {
        [b'"', unquoted @ .., b'"'] if TimestampedKey::parse(unquoted) != Ok(None) => unquoted,
        _ => key,
    }
    .to_vec()
}

/// Refuses a condition that the route cannot honor, because ignoring it would overwrite data.
pub(super) fn parse_precondition(
    headers: &Headers,
    supports_if_match: bool,
) -> ApiResult<Option<Precondition>> {
    if let Some(value) = headers.get_text(Header::IfNoneMatch) {
        return Err(build_value_error("If-None-Match", &value, "absent on a write"));
    }
    match headers.get_text(Header::IfMatch).as_deref() {
        None => Ok(None),
        Some(value) if supports_if_match => Ok(Some(parse_if_match(value))),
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
