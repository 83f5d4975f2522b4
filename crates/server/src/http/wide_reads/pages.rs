//! The reads of several shards whose items are merged: searches, lists and counts.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use recallstore_api::{
    CountRequest, CountResponse, DEFAULT_K, DEFAULT_LIMIT, ListOrder, ListRequest, ReadFields,
    SearchRequest,
};
use recallstore_model::limits::{MAX_LIST_LIMIT, MAX_PAGE_BYTES, check_range};
use recallstore_model::{EmbeddingKind, ErrorCode, ShardRecord, StoreError};
use recallstore_replica::check_comparable;
use serde::Serialize;
use serde_json::value::RawValue;

use super::subrequests::{Failure, SentSubrequest, Subrequest, Subrequests};
use crate::http::cursor::CursorKind;
use crate::http::execution::build_search_size_error;
use crate::http::response::{Response, render_json, render_small_json};
use crate::http::route::Parameters;
use crate::sharding::merge::{ItemOrder, MergedPage, SortKey};
use crate::sharding::router::RemoteResponse;

const MAX_CONCURRENT_SUBREQUESTS: usize = 16;

/// The fields of a response that precede its read fields.
#[derive(Serialize)]
#[serde(untagged)]
enum PageFields<'a> {
    Search { results: Vec<&'a RawValue>, skipped_count: usize },
    Memories { memories: Vec<&'a RawValue>, next_cursor: Option<String> },
    Assistants { assistants: Vec<&'a RawValue>, next_cursor: Option<String> },
}

pub(super) async fn search_memories(
    shards: &mut Subrequests<'_, '_, '_>,
) -> Result<Response, Failure> {
    let mut body: SearchRequest = shards.request.body.parse_json().await?;
    shards.add_body_token(body.token.take())?;
    let max_bytes = shards.request.forwarder.max_search_bytes;
    let k = body.k.unwrap_or(DEFAULT_K);
    let page = MergedPage::new(ItemOrder::Score, k, max_bytes);
    let page = merge_all_shards(shards, page, Subrequest::from_body(&body)).await?;
    if page.item_count() < k && page.get_end_key().is_some() {
        return Err(build_search_size_error(max_bytes).into());
    }
    if body.keywords.is_none() {
        let kind = if body.text.is_some() { EmbeddingKind::BuiltIn } else { EmbeddingKind::Client };
        check_comparable(kind, page.comparable_count, page.skipped_count)?;
    }
    render_page(shards, page, |page| PageFields::Search {
        results: page.list_items(),
        skipped_count: page.skipped_count,
    })
    .await
}

pub(super) async fn count_memories(
    shards: &mut Subrequests<'_, '_, '_>,
) -> Result<Response, Failure> {
    let mut body: CountRequest = shards.request.body.parse_json().await?;
    shards.add_body_token(body.token.take())?;
    let page = MergedPage::new(ItemOrder::Id, 0, 0);
    let count = merge_all_shards(shards, page, Subrequest::from_body(&body)).await?.count;
    Ok(render_small_json(&CountResponse { count, read: shards.build_read_fields()? }))
}

pub(super) async fn list_memories(
    shards: &mut Subrequests<'_, '_, '_>,
) -> Result<Response, Failure> {
    let mut body: ListRequest = shards.request.body.parse_json().await?;
    shards.add_body_token(body.token.take())?;
    let limit = body.limit.unwrap_or(DEFAULT_LIMIT);
    let (page, kind) = match body.order.unwrap_or_default() {
        ListOrder::Newest => {
            let page = MergedPage::new(ItemOrder::Newest, limit, MAX_PAGE_BYTES);
            let page = merge_all_shards(shards, page, Subrequest::from_body(&body)).await?;
            (page, CursorKind::MemoriesByNewest)
        }
        ListOrder::Id => {
            let kind = CursorKind::MemoriesById;
            let cursor = body.cursor.as_deref().map(|cursor| kind.decode_cursor(cursor));
            let (start, ..): (String, String, i64) = cursor.transpose()?.unwrap_or_default();
            let build_subrequest = |limit| {
                body.limit = Some(limit);
                Subrequest::from_body(&body)
            };
            let (mut page, unvisited) =
                fill_page(shards, ItemOrder::Id, &start, limit, build_subrequest).await?;
            if !unvisited.is_empty() {
                // This cursor is the key of a memory. The body can hold the parts of all shards.
                if page.item_count() == 0 {
                    shards.check_next_token_part(unvisited)?;
                }
                page.end_early();
            }
            (page, kind)
        }
    };
    render_page(shards, page, move |page| {
        let encode_cursor =
            |key: &SortKey| kind.encode_cursor(&(&key.assistant, &key.id, key.updated_at_micros));
        PageFields::Memories {
            memories: page.list_items(),
            next_cursor: page.get_end_key().map(encode_cursor),
        }
    })
    .await
}

pub(super) async fn list_assistants(
    shards: &mut Subrequests<'_, '_, '_>,
    parameters: &Parameters,
) -> Result<Response, Failure> {
    shards.request.body.check_empty().await?;
    let (kind, limit) = (CursorKind::Assistants, parameters.limit.unwrap_or(DEFAULT_LIMIT));
    let cursor = parameters.cursor.as_deref();
    let boundary = cursor
        .and_then(|cursor| CursorKind::AssistantsFromBoundary.decode_cursor::<String>(cursor).ok())
        .filter(|boundary| shards.owners.iter().any(|owner| owner.range.contains(boundary)));
    if boundary.iter().any(|name| shards.owners.iter().all(|owner| owner.range.start != *name)) {
        let message = "the cursor is from after a split, which this replica's map lacks";
        return Err(StoreError::new(ErrorCode::CatchingUp, message).into());
    }
    // A shard's cursor excludes its name, but a boundary can be an assistant. So the shards from a
    // boundary on get no cursor.
    let (start, shard_cursor) = match (boundary, cursor) {
        (None, Some(cursor)) => (kind.decode_cursor(cursor)?, cursor),
        (boundary, _) => (boundary.unwrap_or_default(), ""),
    };
    let build_subrequest = |limit: usize| Subrequest {
        query: vec![("limit", limit.to_string()), ("cursor", shard_cursor.to_owned())],
        ..Subrequest::default()
    };
    let (page, unvisited) =
        fill_page(shards, ItemOrder::Name, &start, limit, build_subrequest).await?;
    let next_cursor = match unvisited.first() {
        Some(owner) => Some(CursorKind::AssistantsFromBoundary.encode_cursor(&owner.range.start)),
        None => page.get_end_key().map(|key| kind.encode_cursor(&key.assistant)),
    };
    render_page(shards, page, move |page| PageFields::Assistants {
        assistants: page.list_items(),
        next_cursor,
    })
    .await
}

/// Sends `subrequest` to all owners, and merges their responses as they arrive.
async fn merge_all_shards(
    shards: &mut Subrequests<'_, '_, '_>,
    mut page: MergedPage,
    subrequest: Subrequest,
) -> Result<MergedPage, Failure> {
    shards.check_token_parts(shards.owners)?;
    let (mut owners, mut pending) = (shards.owners.iter(), FuturesUnordered::new());
    loop {
        for owner in owners.by_ref().take(MAX_CONCURRENT_SUBREQUESTS - pending.len()) {
            pending.push(shards.send_subrequest(owner, &subrequest));
        }
        let Some(result) = pending.next().await else { return Ok(page) };
        page = add_response(shards, page, result?).await?;
    }
}

/// Visits the owners in order, from that of the assistant `start`, until the page is full and a
/// further item is known to follow. So the pages and cursors are those of a single shard.
///
/// It stops early, even with an empty page, before a later owner for which the token has only a
/// placeholder. Only then does it also return owners: that one and those that follow it.
async fn fill_page<'s>(
    shards: &mut Subrequests<'s, '_, '_>,
    order: ItemOrder,
    start: &str,
    limit: usize,
    mut build_subrequest: impl FnMut(usize) -> Subrequest,
) -> Result<(MergedPage, &'s [&'s ShardRecord]), Failure> {
    check_range("limit", limit, 1, MAX_LIST_LIMIT)?;
    let mut page = MergedPage::new(order, limit, MAX_PAGE_BYTES);
    let mut remaining = shards.list_owners_from(start);
    shards.check_next_token_part(remaining)?;
    while let Some((owner, later_owners)) = remaining.split_first()
        && page.get_end_key().is_none()
    {
        if shards.check_token_parts(&remaining[..1]).is_err() {
            // The next page asks for the part, and no longer needs those of the earlier shards.
            return Ok((page, remaining));
        }
        let subrequest = build_subrequest((limit - page.item_count()).max(1));
        let response = shards.send_subrequest(owner, &subrequest).await?;
        (page, remaining) = (add_response(shards, page, response).await?, later_owners);
    }
    Ok((page, &[]))
}

/// Afterwards the request's reservation covers the new page instead of `page`.
async fn add_response(
    shards: &mut Subrequests<'_, '_, '_>,
    mut page: MergedPage,
    (sent, response): (SentSubrequest, RemoteResponse),
) -> Result<MergedPage, Failure> {
    let other_bytes = shards.executor().memory().byte_count().saturating_sub(page.count_bytes());
    let body = shards.read_body(response).await?;
    let byte_count = body.len();
    let merge_body = move || page.add_response(&body).map(|read| (page, read));
    let (page, read) = shards.executor().process_bytes(byte_count, merge_body).await??;
    shards.executor().reduce_memory(other_bytes + page.count_bytes());
    shards.add_read_fields(sent, read);
    Ok(page)
}

async fn render_page(
    shards: &mut Subrequests<'_, '_, '_>,
    page: MergedPage,
    select_fields: impl FnOnce(&MergedPage) -> PageFields<'_> + Send + 'static,
) -> Result<Response, Failure> {
    #[derive(Serialize)]
    struct Body<'a> {
        #[serde(flatten)]
        page: PageFields<'a>,
        #[serde(flatten)]
        read: ReadFields,
    }

    let read = shards.build_read_fields()?;
    let byte_count = page.count_bytes() + 4 * read.token.len();
    shards.executor().reserve_memory(byte_count).await?;
    let render_body = move || render_json(&Body { page: select_fields(&page), read }, byte_count);
    Ok(shards.executor().process_bytes(byte_count, render_body).await?)
}
