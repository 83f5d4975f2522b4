//! Converts the bodies of reads into the replica's requests.

use recallstore_api as api;
use recallstore_api::{AssistantSelection, DEFAULT_K, DEFAULT_LIMIT};
use recallstore_model::{DateTime, StoreError};
use recallstore_replica::{ListCursor, ListOrder, ListRequest, QueryInput, Scope, SearchRequest};

use crate::http::ApiResult;
use crate::http::cursor::CursorKind;

/// Leaves out the filter, which needs a reservation before it is decoded.
pub(super) fn convert_search(
    assistant: Option<String>,
    body: api::SearchRequest,
) -> ApiResult<SearchRequest> {
    let query = match (body.text, body.embedding) {
        (text, None) => text.map(QueryInput::Text),
        (None, Some(embedding)) => Some(QueryInput::Embedding(embedding.0)),
        (Some(_), Some(_)) => {
            let message = "a search can have either text or embedding, but has both";
            return Err(StoreError::invalid_request(message));
        }
    };
    Ok(SearchRequest {
        scope: build_scope(assistant, body.assistants, body.assistant_prefix)?,
        query,
        keywords: body.keywords,
        vector_weight: body.vector_weight,
        k: body.k.unwrap_or(DEFAULT_K),
        filter: None,
        min_score: body.min_score,
    })
}

/// Leaves out the filter, as `convert_search` does.
pub(super) fn convert_list(
    assistant: Option<String>,
    body: api::ListRequest,
) -> ApiResult<(ListRequest, CursorKind)> {
    let (order, cursor_kind) = match body.order.unwrap_or_default() {
        api::ListOrder::Id => (ListOrder::Id, CursorKind::MemoriesById),
        api::ListOrder::Newest => (ListOrder::Newest, CursorKind::MemoriesByNewest),
    };
    let sort_key = body.cursor.map(|cursor| cursor_kind.decode_cursor(&cursor)).transpose()?;
    let request = ListRequest {
        scope: build_scope(assistant, body.assistants, body.assistant_prefix)?,
        filter: None,
        limit: body.limit.unwrap_or(DEFAULT_LIMIT),
        order,
        cursor: sort_key.map(|(assistant, id, microseconds)| ListCursor {
            assistant,
            id,
            updated_at: DateTime(microseconds),
        }),
    };
    Ok((request, cursor_kind))
}

pub(in crate::http) fn build_scope(
    assistant_in_path: Option<String>,
    assistants: Option<AssistantSelection>,
    prefix: Option<String>,
) -> ApiResult<Scope> {
    let message = match (assistant_in_path, assistants, prefix) {
        (Some(name), None, None) => return Ok(Scope::Named(vec![name])),
        (None, Some(AssistantSelection::Named(names)), None) => return Ok(Scope::Named(names)),
        (None, Some(AssistantSelection::All), None) => return Ok(Scope::Prefix(String::new())),
        (None, None, Some(prefix)) if !prefix.is_empty() => return Ok(Scope::Prefix(prefix)),
        (None, None, Some(_)) => r#"assistant_prefix is empty; use "assistants": "all" instead"#,
        (None, ..) => "this route needs exactly one of assistants and assistant_prefix",
        (Some(_), ..) => {
            "assistants and assistant_prefix are only for /v1/search, /v1/list and /v1/count"
        }
    };
    Err(StoreError::invalid_request(message))
}
