//! Passes a request for another shard's assistant to that shard, and its response back.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use recallstore_api::headers::Header;
use recallstore_api::message::{Request, RequestHead};
use recallstore_api::routing::hash_assistant;
use recallstore_framed::STREAM_WINDOW_BYTES;
use recallstore_model::{ErrorCode, Role, ShardId, ShardRecord, StoreError};
use recallstore_replica::{Replica, RequestError};

use super::authentication::{Authenticator, Caller};
use super::authorization::Access;
use super::body::RequestBody;
use super::execution::RequestExecutor;
use super::handlers::shards::render_wrong_shard;
use super::observation::Observation;
use super::response::{Content, Response};
use super::route::parse_route;
use super::route::{Parameters, ReadRoute, Route};
use super::{ApiResult, headers};
use crate::runtime::queue_delay::check_queue_delay;
use crate::sharding::router::{RemoteContent, RemoteResponse};
use crate::sharding::transport::RemoteBody;
use crate::sharding::{ShardDirectory, ShardRouter};

/// How often a request is routed. Each repeat follows the discovery of a split.
const MAX_ROUTING_COUNT: usize = 8;

/// Where a request belongs if this replica's shard may not be able to answer it.
#[derive(Clone, Copy)]
pub(super) enum Destination<'a> {
    Assistant {
        name: &'a str,
        is_write: bool,
    },
    Shard(ShardId),
    /// Any shard that has the plan for this parent, or would make it.
    Split(ShardId),
    /// The body or the query has the assistants.
    WideRead(&'a ReadRoute, &'a Parameters),
}

/// Invariant: a forwarded request is marked as direct, so no replica forwards it again.
pub(super) struct Forwarder {
    pub replica: Arc<Replica>,
    pub shards: Arc<ShardDirectory>,
    pub router: ShardRouter,
    pub authenticator: &'static Authenticator,
    pub max_search_bytes: usize,
}

impl Forwarder {
    /// Returns `None` for a request of this replica's shard. The replica checks its range itself,
    /// so an outdated map causes only a refusal.
    pub fn find_destination<'a>(
        &self,
        route: &'a Route,
        parameters: &'a Parameters,
    ) -> Option<Destination<'a>> {
        let view = self.shards.borrow_current_view(&self.replica);
        let own = view.own_record();
        match (route, route.get_required_access()) {
            (_, Access::Assistant(role, name)) => (!own.range.contains(name))
                .then_some(Destination::Assistant { name, is_write: role == Role::Write }),
            (Route::Read(route), _) => (!own.id.is_root() || parameters.range.is_some())
                .then_some(Destination::WideRead(route, parameters)),
            (Route::Split(id), _) => (!id.is_related_to(own.id)).then_some(Destination::Split(*id)),
            _ => parameters.shard.filter(|id| *id != own.id).map(Destination::Shard),
        }
    }

    /// Converts the `wrong_shard` of a read or write that an activation has overtaken. A caller that
    /// routes directly gets the children, and any other a refusal that it can retry anywhere.
    #[cold]
    pub fn report_split(&self, error: StoreError, head: &RequestHead) -> ApiResult {
        let (path, query) = head.split_target();
        if let Route::Members(_) = parse_route(head.method.as_str(), path, query)? {
            return Err(error);
        }
        if !headers::parse_direct(&head.headers)? {
            let message =
                format!("a split has overtaken the request, so repeat it: {}", error.message);
            return Err(StoreError::new(ErrorCode::NoPeer, message));
        }
        let view = self.shards.borrow_current_view(&self.replica);
        let parent_id = self.shards.own_shard_id().parent().unwrap_or_default();
        let children = Vec::from_iter(view.map.find_related(parent_id));
        Ok(render_wrong_shard(
            &self.shards,
            &self.authenticator.identify_caller(&head.headers)?,
            &children,
        ))
    }
}

/// A request that other replicas may have to answer.
pub(super) struct RoutedRequest<'a, 'm> {
    pub forwarder: &'static Forwarder,
    pub head: &'a RequestHead,
    pub caller: &'a Caller,
    pub body: &'a mut RequestBody,
    pub observation: &'a mut Observation<'m>,
}

impl RoutedRequest<'_, '_> {
    /// Returns `None` if this replica's shard can answer the request after all.
    pub async fn route_request(
        mut self,
        destination: Destination<'_>,
    ) -> ApiResult<Option<Response>> {
        for _ in 1..MAX_ROUTING_COUNT {
            match self.route_with_current_map(destination).await {
                Err(error) if error.code == ErrorCode::WrongShard => {}
                result => return result,
            }
        }
        self.route_with_current_map(destination).await
    }

    /// Fails with `wrong_shard` if the map has gained a split meanwhile. Nothing is written then, and
    /// the body can be read again.
    async fn route_with_current_map(
        &mut self,
        destination: Destination<'_>,
    ) -> ApiResult<Option<Response>> {
        let view = self.forwarder.shards.load_view();
        let (shard, routing_name, is_write) = match destination {
            Destination::Assistant { name, is_write } => {
                (view.map.find_owner(name), name, is_write)
            }
            Destination::WideRead(route, parameters) => {
                return Box::pin(self.route_wide_read(route, parameters)).await;
            }
            Destination::Split(id) => (&view.map.find_related(id)[0], "", true),
            Destination::Shard(id) => {
                let build_error =
                    || StoreError::new(ErrorCode::NotFound, format!("there is no shard {id}"));
                (view.map.find_by_id(id).ok_or_else(build_error)?, "", false)
            }
        };
        self.forward_to_shard(shard, routing_name, is_write).await.map(Some)
    }

    /// `routing_name` selects the member within a region.
    pub async fn forward_to_shard(
        &mut self,
        shard: &ShardRecord,
        routing_name: &str,
        is_write: bool,
    ) -> ApiResult {
        if let Some(refusal) = self.start_forwarding(&[shard])? {
            return Ok(refusal);
        }
        let bytes = self.body.peek_bytes().await?;
        let request = self.build_request(bytes);
        self.body.executor.mark_forwarded(is_write);
        let hash = hash_assistant(routing_name);
        let response = self.forwarder.router.send_to_shard(shard, hash, &request, is_write).await?;
        convert_response(response, &mut self.body.executor).await
    }

    /// Returns `wrong_shard` with `owners` if the request must not leave this shard.
    pub fn start_forwarding(&mut self, owners: &[&ShardRecord]) -> ApiResult<Option<Response>> {
        if headers::parse_direct(&self.head.headers)? {
            self.forwarder.authenticator.check_rate_limit(self.caller)?;
            return Ok(Some(render_wrong_shard(&self.forwarder.shards, self.caller, owners)));
        }
        // A removed replica serves nothing (M3), and gossip no longer updates its map.
        if self.forwarder.replica.is_leaving() {
            self.forwarder.replica.check_ready()?;
        }
        check_queue_delay(self.body.executor.tenant())?;
        self.observation.set_forwarded();
        Ok(None)
    }

    pub fn build_request(&self, body: Bytes) -> Request {
        build_forwarded_request(self.head, self.observation, body)
    }
}

/// Returns a copy of the request with `head` that its receiver does not forward to another shard.
pub(super) fn build_forwarded_request(
    head: &RequestHead,
    observation: &Observation<'_>,
    body: Bytes,
) -> Request {
    let is_forwarded = |header| !matches!(header, Header::RequestId | Header::ContentLength);
    let mut headers = head.headers.select_headers(is_forwarded);
    observation.request_id().inspect(|id| headers.insert(Header::RequestId, id));
    headers.insert(Header::Direct, "true");
    let (method, target) = (head.method.clone(), head.target.clone());
    Request { head: RequestHead { method, target, headers }, body }
}

/// Returns another replica's `response` as this replica's own.
pub(super) async fn convert_response(
    response: RemoteResponse,
    executor: &mut RequestExecutor,
) -> ApiResult {
    // A read that found no memory has succeeded.
    let error_code = response.parse_error_code().filter(|code| *code != ErrorCode::NotFound);
    let RemoteResponse { mut head, content } = response;
    head.headers.remove(Header::Warmup);
    let content = match content {
        RemoteContent::Complete(bytes) => Content::Complete(bytes),
        RemoteContent::Stream(body) => {
            if let Some(byte_count) = body.total_byte_count() {
                head.headers.insert_integer(Header::ContentLength, byte_count as u64);
            }
            stream_remote_body(Bytes::new(), body, executor).await?
        }
    };
    Ok(Response { head, content, error_code })
}

/// Returns `prefix` and then `body`, at the pace of the reader. A failure aborts the response.
pub(super) async fn stream_remote_body(
    prefix: Bytes,
    body: RemoteBody,
    executor: &mut RequestExecutor,
) -> ApiResult<Content> {
    executor.reserve_memory(prefix.len() + STREAM_WINDOW_BYTES).await?;
    let read_chunk = |(prefix, mut body): (Bytes, RemoteBody)| async move {
        let chunk = if prefix.is_empty() { body.read_chunk().await } else { Ok(Some(prefix)) };
        let chunk = chunk.map_err(|error| RequestError::from(build_incomplete_error(&error)))?;
        Ok(chunk.map(|chunk| (chunk, (Bytes::new(), body))))
    };
    Ok(Content::Stream(stream::try_unfold((prefix, body), read_chunk).boxed()))
}

pub(super) fn build_incomplete_error(cause: &dyn std::fmt::Display) -> StoreError {
    let message = format!("the response of another shard is incomplete: {cause}");
    StoreError::new(ErrorCode::NoPeer, message)
}
