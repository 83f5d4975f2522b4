//! Builds JSON responses.

use bytes::Bytes;
use futures_util::stream::BoxStream;
use http::StatusCode;
use recallstore_api::headers::{Header, Headers};
use recallstore_api::message::ResponseHead;
use recallstore_api::{ErrorDetail, ErrorResponse, ReadFields};
use recallstore_model::{EntityTag, ErrorCode, OwnedEntry, StoreError};
use recallstore_replica::{RequestError, RequestResult};
use recallstore_storage::{RetryCause, charge_memory};
use serde::Serialize;

/// JSON of this size takes well under a millisecond to parse or render.
pub(super) const MAX_INLINE_BYTES: usize = 128 << 10;

pub(crate) enum Content {
    Complete(Bytes),
    /// An error aborts the response.
    Stream(BoxStream<'static, RequestResult<Bytes>>),
}

pub(crate) struct Response {
    pub head: ResponseHead,
    pub content: Content,
    /// The code by which the metrics count the request.
    pub error_code: Option<ErrorCode>,
}

impl Response {
    /// Returns a response with status 200.
    pub fn new(content: Content) -> Self {
        let headers = Headers::with_capacity(HEADER_CAPACITY_BYTES);
        Self { head: ResponseHead { status: StatusCode::OK, headers }, content, error_code: None }
    }

    pub fn with_header(mut self, header: Header, value: impl AsRef<[u8]>) -> Self {
        self.head.headers.insert(header, value);
        self
    }
}

/// Enough for the headers of a read or a write.
const HEADER_CAPACITY_BYTES: usize = 128;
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
    Response::new(Content::Complete(body.into()))
}

pub(super) fn build_json_response(mut body: Vec<u8>) -> Response {
    body.push(b'\n');
    mark_as_json(build_response(body))
}

pub(super) fn mark_as_json(response: Response) -> Response {
    response.with_header(Header::ContentType, "application/json")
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
    charge_memory(byte_count).map_err(|_| RequestError::Retry(RetryCause::MemoryLimit))
}

pub(super) fn add_entity_tag(response: Response, tag: EntityTag) -> Response {
    response.with_header(Header::EntityTag, format!("\"{tag}\""))
}

pub(super) fn render_error(mut error: StoreError, read: Option<ReadFields>) -> Response {
    truncate_middle(&mut error.message);
    render_error_response(ErrorResponse { error: error.into(), shards: Vec::new(), read })
}

/// A read that has only found no memory does not count as an error in the metrics.
pub(super) fn render_error_response(body: ErrorResponse) -> Response {
    let code = body.error.code;
    let mut response = render_small_json(&body);
    response.error_code = (code != ErrorCode::NotFound).then_some(code);
    response.head.status = StatusCode::from_u16(code.to_http_status()).expect("a valid status");
    if matches!(code.to_http_status(), 429 | 503) {
        response.head.headers.insert(Header::RetryAfter, "1");
    } else if code == ErrorCode::Unauthorized {
        response.head.headers.insert(Header::WwwAuthenticate, "Bearer");
    }
    response
}

/// Renders `invalid_token` with the `token` that lets the session continue.
pub(super) fn render_token_error(error: StoreError, token: &str) -> Response {
    let body = serde_json::json!({"error": ErrorDetail::from(error), "token": token});
    let mut response = render_small_json(&body);
    response.head.status = StatusCode::BAD_REQUEST;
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
