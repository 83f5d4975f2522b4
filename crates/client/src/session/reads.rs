//! The reads of a session.

use bytes::Bytes;
use http::{Method, StatusCode};
use recallstore_api::{
    AssistantSelection, AssistantsResponse, ConflictsResponse, CountRequest, CountResponse,
    GetResponse, ListRequest, ListResponse, SearchRequest, SearchResponse, TraceResponse, binary,
};
use recallstore_model::{ErrorCode, limits};

use super::{
    Session, SessionResponse, TokenField, build_assistant_request, build_memory_target,
    build_request,
};
use crate::error::parse_body;
use crate::request::Request;
use crate::shard_router::RoutingKey;
use crate::target::Target;
use crate::{Error, Failure};

impl Session {
    pub async fn get_memory(
        &self,
        assistant: &str,
        id: &str,
    ) -> Result<Option<GetResponse<'static>>, Error> {
        self.get_optional(assistant, build_memory_target(assistant, id)?).await
    }

    pub async fn get_memory_with_embedding(
        &self,
        assistant: &str,
        id: &str,
    ) -> Result<Option<GetResponse<'static>>, Error> {
        let target = build_memory_target(assistant, id)?;
        self.get_optional(assistant, target.with_parameter("include_embedding", "true")).await
    }

    /// Returns the log entries of a memory, also of a deleted one.
    pub async fn trace_memory(
        &self,
        assistant: &str,
        id: &str,
    ) -> Result<Option<TraceResponse<'static>>, Error> {
        self.get_optional(assistant, build_memory_target(assistant, id)?.with_path("/trace")).await
    }

    pub async fn search_memories(
        &self,
        assistant: &str,
        search: &SearchRequest,
    ) -> Result<SearchResponse<'static>, Error> {
        let mut request = build_assistant_request(assistant, "/search")?.with_body(search)?;
        request.accepts_binary = true;
        let body: Bytes = self.dispatch_with_token(&mut request).await?;
        let mut response = parse_search(&body).map_err(Error::Unavailable)?;
        self.merge_response(&request, &mut response);
        Ok(response)
    }

    /// Like [`Self::search_memories`], but returns the response's JSON. It is for a caller that
    /// only passes the results on. Its `token` may lack other shards.
    pub async fn search_memories_as_json(
        &self,
        assistant: &str,
        search: &SearchRequest,
    ) -> Result<Bytes, Error> {
        let mut request = build_assistant_request(assistant, "/search")?.with_body(search)?;
        let body: Bytes = self.dispatch_with_token(&mut request).await?;
        let TokenField { token } = parse_body(StatusCode::OK, &body).map_err(Error::Unavailable)?;
        self.token.merge_response(request.token.get_selected().as_ref(), &token);
        Ok(body)
    }

    /// Searches the assistants that `search.assistants` or `search.assistant_prefix` selects.
    pub async fn search_across_assistants(
        &self,
        search: &SearchRequest,
    ) -> Result<SearchResponse<'static>, Error> {
        let request = Request::new(Method::POST, "/v1/search".to_owned())?.with_body(search)?;
        let SearchRequest { assistants, assistant_prefix, token, .. } = search;
        let request = request.with_scan_fields(
            assistants.as_ref(),
            assistant_prefix.as_deref(),
            token.as_deref(),
        );
        let is_wide = !matches!(search.assistants, Some(AssistantSelection::Named(_)));
        self.send_request(request.mark_long_if(is_wide)).await
    }

    pub async fn list_memories(
        &self,
        assistant: &str,
        listing: &ListRequest,
    ) -> Result<ListResponse<'static>, Error> {
        let request = build_assistant_request(assistant, "/list")?;
        let is_long = listing.limit.is_some_and(|limit| limit > limits::MAX_K);
        self.send_request(request.with_body(listing)?.mark_long_if(is_long)).await
    }

    /// Lists the memories of `listing.assistants` or `listing.assistant_prefix`.
    pub async fn list_across_assistants(
        &self,
        listing: &ListRequest,
    ) -> Result<ListResponse<'static>, Error> {
        let request = Request::new(Method::POST, "/v1/list".to_owned())?;
        let ListRequest { assistants, assistant_prefix, token, .. } = listing;
        let request = request.with_scan_fields(
            assistants.as_ref(),
            assistant_prefix.as_deref(),
            token.as_deref(),
        );
        self.send_request(request.with_body(listing)?.mark_long_if(true)).await
    }

    pub async fn count_memories(
        &self,
        assistant: &str,
        count: &CountRequest,
    ) -> Result<CountResponse, Error> {
        self.send_request(build_assistant_request(assistant, "/count")?.with_body(count)?).await
    }

    /// Counts the memories of `count.assistants` or `count.assistant_prefix`.
    pub async fn count_across_assistants(
        &self,
        count: &CountRequest,
    ) -> Result<CountResponse, Error> {
        let request = Request::new(Method::POST, "/v1/count".to_owned())?.with_body(count)?;
        let CountRequest { assistants, assistant_prefix, token, .. } = count;
        let request = request.with_scan_fields(
            assistants.as_ref(),
            assistant_prefix.as_deref(),
            token.as_deref(),
        );
        let CountRequest { assistants, assistant_prefix, token, .. } = count;
        let request = request.with_scan_fields(
            assistants.as_ref(),
            assistant_prefix.as_deref(),
            token.as_deref(),
        );
        self.send_request(request.mark_long_if(true)).await
    }

    /// Returns a page of the names of assistants that have a live memory.
    /// A page can be empty although `next_cursor` is set.
    pub async fn list_assistants(
        &self,
        prefix: &str,
        cursor: Option<&str>,
    ) -> Result<AssistantsResponse, Error> {
        let target = Target::new("/v1/assistants")
            .with_parameter("prefix", prefix)
            .with_parameter("cursor", cursor.unwrap_or_default());
        let request = Request::new(Method::GET, target.into())?.mark_long_if(true);
        self.send_request(request.with_routing_key(RoutingKey::Prefix(prefix.to_owned()))).await
    }

    /// Returns a page of the writes that lost to a concurrent one, of one assistant or of all.
    /// A page can be empty although `next_cursor` is set.
    pub async fn list_conflicts(
        &self,
        assistant: Option<&str>,
        cursor: Option<&str>,
    ) -> Result<ConflictsResponse, Error> {
        assistant.map_or(Ok(()), limits::check_assistant).map_err(Error::from_limit)?;
        let target = Target::new("/v1/conflicts")
            .with_parameter("assistant", assistant.unwrap_or_default())
            .with_parameter("cursor", cursor.unwrap_or_default());
        self.send_request(Request::new(Method::GET, target.into())?.mark_long_if(true)).await
    }

    async fn get_optional<T: SessionResponse>(
        &self,
        assistant: &str,
        target: Target,
    ) -> Result<Option<T>, Error> {
        match self.send_request(build_request(Method::GET, assistant, target)?).await {
            Err(error) if error.refusal_code() == Some(ErrorCode::NotFound) => Ok(None),
            result => result.map(Some),
        }
    }
}

fn parse_search(body: &[u8]) -> Result<SearchResponse<'static>, Failure> {
    if !binary::is_binary(body) {
        return parse_body(StatusCode::OK, body);
    }
    binary::decode_search(body).ok_or_else(|| Failure::InvalidResponse {
        status: StatusCode::OK.as_u16(),
        cause: format!("the binary body of {} bytes is malformed", body.len()),
    })
}
