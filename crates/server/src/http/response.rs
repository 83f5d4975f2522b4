//! Builds JSON responses.

use bytes::Bytes;
use http::header::{CONTENT_TYPE, DATE, ETAG, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, StatusCode};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{Either, Full};
use jiff::fmt::rfc2822::DateTimePrinter;
use recallstore_api::{ErrorDetail, ErrorResponse, ReadFields};
use recallstore_model::{EntityTag, ErrorCode, OwnedEntry, StoreError};
use recallstore_replica::{RequestError, RequestResult};
use recallstore_storage::charge_memory;
use serde::Serialize;

use super::execution::MAX_INLINE_BYTES;

/// A complete body, or a stream of unknown length.
pub(super) type Content = Either<Full<Bytes>, UnsyncBoxBody<Bytes, RequestError>>;
pub(super) type Response = http::Response<Content>;

/// Enough for a receipt, or for the read fields of a cluster of 12.
const ENVELOPE_BYTES: usize = 768;
/// Field names, timestamps and identifiers of one memory, beyond their stored size.
const ENTRY_OVERHEAD_BYTES: usize = 224;
const MAX_MESSAGE_BYTES: usize = 1200;

pub(super) fn render_json(value: &impl Serialize, estimated_bytes: usize) -> Response {
    let mut body = Vec::with_capacity(estimated_bytes);
    serde_json::to_writer(&mut body, value).expect("response types always serialize");
    build_json_response(body)
}

pub(super) fn build_response(body: impl Into<Bytes>) -> Response {
    Response::new(Either::Left(Full::new(body.into())))
}

pub(super) fn build_json_response(mut body: Vec<u8>) -> Response {
    body.push(b'\n');
    mark_as_json(build_response(body))
}

pub(super) fn mark_as_json(mut response: Response) -> Response {
    response
        .headers_mut()
        .insert(CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
    response
}

/// Keeps a `value` that differs in each response out of HTTP/2's dynamic header table. The encoder
/// would compare it with every earlier value of its name, and evict the headers that do repeat.
pub(super) fn mark_as_never_indexed(mut value: HeaderValue) -> HeaderValue {
    value.set_sensitive(true);
    value
}

/// Adds the `Date` that hyper would add to an HTTP/2 response. hyper's values would fill the
/// dynamic header table within a minute (journal/request-cpu.md).
pub(super) fn add_never_indexed_date(response: &mut Response) {
    let printer = DateTimePrinter::new();
    if let Ok(text) = printer.timestamp_to_rfc9110_string(&jiff::Timestamp::now()) {
        let date = HeaderValue::try_from(text).expect("an HTTP date is ASCII");
        response.headers_mut().entry(DATE).or_insert(mark_as_never_indexed(date));
    }
}

pub(super) fn render_small_json(value: &impl Serialize) -> Response {
    render_json(value, ENVELOPE_BYTES)
}

/// Estimates the size of a response, so that its buffer is reserved and allocated once.
pub(super) fn estimate_bytes<'a>(
    entries: impl IntoIterator<Item = &'a OwnedEntry, IntoIter: Clone>,
    include_embedding: bool,
) -> usize {
    let estimate_entry = |entry: &OwnedEntry| {
        let embedding_bytes = entry.as_entry().embedding_bytes().len();
        let array_bytes = if include_embedding { 4 * embedding_bytes } else { 0 };
        entry.as_entry().byte_count() - embedding_bytes + array_bytes + ENTRY_OVERHEAD_BYTES
    };
    let entries = entries.into_iter();
    let byte_count = ENVELOPE_BYTES + entries.clone().map(estimate_entry).sum::<usize>();
    // A small response is rendered at once, and is then counted with its true size.
    if byte_count <= MAX_INLINE_BYTES {
        return byte_count;
    }
    let strings = entries
        .map(OwnedEntry::as_entry)
        .flat_map(|entry| [entry.assistant(), entry.id(), entry.text()]);
    byte_count + strings.map(count_escape_bytes).sum::<usize>()
}

/// Returns the number of bytes that JSON's escapes add to `text`.
fn count_escape_bytes(text: &str) -> usize {
    let count_added_bytes = |byte| match byte {
        b'"' | b'\\' | b'\x08'..=b'\n' | b'\x0c' | b'\r' => 1_u32,
        ..b' ' => 5,
        _ => 0,
    };
    text.bytes().map(count_added_bytes).sum::<u32>() as usize
}

/// Adds a response of `byte_count` bytes to the memory of the current `call_replica`.
pub(super) fn charge_response(byte_count: usize) -> RequestResult<()> {
    charge_memory(byte_count).map_err(|_| RequestError::WouldBlock)
}

pub(super) fn add_entity_tag(mut response: Response, tag: EntityTag) -> Response {
    let value = format!("\"{tag}\"").try_into().expect("an entity tag is ASCII");
    response.headers_mut().insert(ETAG, value);
    response
}

pub(super) fn render_error(mut error: StoreError, read: Option<ReadFields>) -> Response {
    truncate_middle(&mut error.message);
    render_error_response(ErrorResponse { error: error.into(), shards: Vec::new(), read })
}

/// Attaches the code as an extension, by which the request's metrics count it, unless a read has
/// only found no memory.
pub(super) fn render_error_response(body: ErrorResponse) -> Response {
    let code = body.error.code;
    let mut response = render_small_json(&body);
    if code != ErrorCode::NotFound {
        response.extensions_mut().insert(code);
    }
    *response.status_mut() = StatusCode::from_u16(code.to_http_status()).expect("a valid status");
    if matches!(code.to_http_status(), 429 | 503) {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    } else if code == ErrorCode::Unauthorized {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

/// Renders `invalid_token` with the `token` that lets the session continue.
pub(super) fn render_token_error(error: StoreError, token: &str) -> Response {
    let body = serde_json::json!({"error": ErrorDetail::from(error), "token": token});
    let mut response = render_small_json(&body);
    *response.status_mut() = StatusCode::BAD_REQUEST;
    response
}

/// A message starts with the field and ends with the rule, so a huge value is in the middle.
fn truncate_middle(message: &mut String) {
    if message.len() > MAX_MESSAGE_BYTES {
        let start = message.floor_char_boundary(MAX_MESSAGE_BYTES / 4);
        let end = message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 4);
        message.replace_range(start..end, "...");
    }
}
