//! The reads of several shards whose every page comes from one shard: exports and conflicts.

use bytes::{Bytes, BytesMut};
use recallstore_api::{ConflictsResponse, ExportHeader, ExportRequest};
use recallstore_model::ShardId;
use recallstore_replica::ConflictCursor;

use super::subrequests::{Failure, Subrequest, Subrequests};
use crate::http::ApiResult;
use crate::http::cursor::CursorKind;
use crate::http::forwarding::{build_incomplete_error, stream_remote_body};
use crate::http::handlers::export::build_export_response;
use crate::http::response::{Content, Response, render_json};
use crate::http::route::Parameters;
use crate::sharding::router::RemoteContent;

/// Returns the page of the first shard that has a memory from the cursor on.
pub(super) async fn export_memories(
    shards: &mut Subrequests<'_, '_, '_>,
) -> Result<Response, Failure> {
    let mut body: ExportRequest = shards.request.body.parse_json().await?;
    shards.add_body_token(body.token.take())?;
    let kind = CursorKind::Export;
    let cursor = body.cursor.as_deref().map(|cursor| kind.decode_cursor(cursor));
    let start: String = cursor.transpose()?.unwrap_or_default();
    let mut remaining = shards.list_owners_from(&start);
    loop {
        shards.check_next_token_part(remaining)?;
        // A shard waits for its members' writes only before its first page, which has no cursor.
        body.cursor.take_if(|_| start <= remaining[0].range.start);
        let (sent, mut response) =
            shards.send_subrequest(remaining[0], &Subrequest::from_body(&body)).await?;
        remaining = &remaining[1..];
        let (first_line, rest) = read_first_line(&mut response.content).await?;
        let header: ExportHeader = serde_json::from_slice(&first_line)?;
        shards.add_read_fields(sent, header.read);
        if header.memory_count == 0 && header.next_cursor.is_none() && !remaining.is_empty() {
            continue;
        }
        // An export's cursor is the first name that the next page includes, so it skips none.
        let next_shard_cursor =
            remaining.first().map(|owner| kind.encode_cursor(&owner.range.start));
        let next_cursor = header.next_cursor.or(next_shard_cursor);
        let header = ExportHeader { next_cursor, read: shards.build_read_fields()?, ..header };
        let prefix = [&serde_json::to_vec(&header)?, &b"\n"[..], &rest].concat().into();
        return Ok(build_export_response(match response.content {
            RemoteContent::Complete(_) => Content::Complete(prefix),
            RemoteContent::Stream(body) => {
                stream_remote_body(prefix, body, shards.executor()).await?
            }
        }));
    }
}

/// Returns the first line of `content`, and the bytes that were read after it.
async fn read_first_line(content: &mut RemoteContent) -> ApiResult<(Bytes, Bytes)> {
    let mut bytes = BytesMut::new();
    loop {
        let chunk = match content {
            RemoteContent::Complete(body) => {
                Some(std::mem::take(body)).filter(|body| !body.is_empty())
            }
            RemoteContent::Stream(body) => {
                body.read_chunk().await.map_err(|error| build_incomplete_error(&error))?
            }
        };
        bytes.extend_from_slice(&chunk.ok_or_else(|| build_incomplete_error(&"it has no line"))?);
        if let Some(index) = memchr::memchr(b'\n', &bytes) {
            return Ok((bytes.split_to(index + 1).freeze(), bytes.freeze()));
        }
    }
}

/// Returns the page of the first shard that has a conflict or a further page, or that precedes a
/// placeholder. The cursor is `ID:` and the cursor within that shard, which is empty at its start.
pub(super) async fn list_conflicts(
    shards: &mut Subrequests<'_, '_, '_>,
    parameters: &Parameters,
) -> Result<Response, Failure> {
    shards.request.body.check_empty().await?;
    let (cursor_id, mut cursor) =
        parse_conflict_cursor(parameters.cursor.as_deref().unwrap_or_default())?;
    let first_index = shards.owners.iter().position(|owner| owner.id.is_related_to(cursor_id));
    let mut remaining = &shards.owners[first_index.expect("the owners are all shards")..];
    // The cursor follows a hash of the assistant, so after a split both children start again.
    if remaining[0].id != cursor_id {
        cursor = "";
    }
    loop {
        shards.check_next_token_part(remaining)?;
        let query = vec![("cursor", std::mem::take(&mut cursor).to_owned())];
        let owner = remaining[0];
        let (sent, response) =
            shards.send_subrequest(owner, &Subrequest { query, ..Subrequest::default() }).await?;
        remaining = &remaining[1..];
        let body = shards.read_body(response).await?;
        let byte_count = body.len();
        let parse_body = move || serde_json::from_slice::<ConflictsResponse>(&body);
        let page = shards.executor().process_bytes(byte_count, parse_body).await??;
        shards.add_read_fields(sent, page.read);
        // Most shards have no conflict, and the parts of all of them can exceed the headers' limit.
        let can_continue =
            !remaining.is_empty() && shards.check_token_parts(&remaining[..1]).is_ok();
        if page.conflicts.is_empty() && page.next_cursor.is_none() && can_continue {
            continue;
        }
        let next_cursor = (page.next_cursor.map(|cursor| format!("{}:{cursor}", owner.id)))
            .or_else(|| remaining.first().map(|next| format!("{}:", next.id)));
        let page = ConflictsResponse { next_cursor, read: shards.build_read_fields()?, ..page };
        let render_page = move || render_json(&page, byte_count);
        return Ok(shards.executor().process_bytes(byte_count, render_page).await?);
    }
}

/// A cursor without an id is from the time when the cluster had one shard.
fn parse_conflict_cursor(text: &str) -> ApiResult<(ShardId, &str)> {
    let (shard_id, cursor) = text.split_once(':').unwrap_or(("s", text));
    if !cursor.is_empty() {
        cursor.parse::<ConflictCursor>()?;
    }
    Ok((shard_id.parse()?, cursor))
}
