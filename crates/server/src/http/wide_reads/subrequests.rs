//! Sends one read to several shards, each with its range and its parts of the token.

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use recallstore_api::headers::{Header, is_valid_value};
use recallstore_api::message::Request;
use recallstore_api::routing::hash_assistant;
use recallstore_api::{ErrorResponse, ReadFields};
use recallstore_model::{ErrorCode, ShardId, ShardRecord, StoreError, TokenPart, TokenSet};
use recallstore_replica::Scope;
use serde::Serialize;

use crate::http::ApiResult;
use crate::http::execution::RequestExecutor;
use crate::http::forwarding::{RoutedRequest, build_incomplete_error};
use crate::http::response::render_error_response;
use crate::sharding::merge::MergedReadFields;
use crate::sharding::router::{RemoteContent, RemoteResponse};

/// A read that visits shards in turn asks for this many token parts at once. They fit in a header.
const MAX_REQUESTED_PART_COUNT: usize = 64;
/// It is the limit of a client's headers, and so exceeds what a session can have for one shard.
const MAX_SHARD_TOKEN_BYTES: usize = 32 << 10;

/// Why a read of several shards is refused.
pub(super) enum Failure {
    Error(StoreError),
    /// A shard has answered `sent_token` with an error.
    Refusal {
        response: Box<ErrorResponse>,
        sent_token: String,
    },
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Error(error)
    }
}

impl From<serde_json::Error> for Failure {
    fn from(error: serde_json::Error) -> Self {
        Self::Error(build_incomplete_error(&error))
    }
}

/// What a subrequest has instead of the request's own body and paging parameters.
#[derive(Default)]
pub(super) struct Subrequest {
    pub body: Bytes,
    pub query: Vec<(&'static str, String)>,
}

impl Subrequest {
    pub fn from_body(body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("request types always serialize").into();
        Self { body, query: Vec::new() }
    }
}

/// Identifies the subrequest that a response belongs to.
pub(super) struct SentSubrequest {
    shard_id: ShardId,
    token: String,
    /// The `Recall-Time` of the response.
    time: Option<u64>,
}

pub(super) struct Subrequests<'s, 'a, 'm> {
    pub request: &'s mut RoutedRequest<'a, 'm>,
    /// The shards that can have an assistant of the request, ordered by range.
    pub owners: &'s [&'s ShardRecord],
    scope: &'s Scope,
    read: MergedReadFields,
    /// The latest `Recall-Time` of the shards. Their token parts can be ahead of this replica's clock.
    pub latest_time: Option<u64>,
}

impl<'s, 'a, 'm> Subrequests<'s, 'a, 'm> {
    pub fn new(
        request: &'s mut RoutedRequest<'a, 'm>,
        scope: &'s Scope,
        owners: &'s [&'s ShardRecord],
    ) -> Self {
        let token = TokenSet::parse(request.body.executor.token.sent().as_str());
        Self { request, owners, scope, read: MergedReadFields::new(token), latest_time: None }
    }

    pub fn executor(&mut self) -> &mut RequestExecutor {
        &mut self.request.body.executor
    }

    /// Call it before the first subrequest.
    pub fn add_body_token(&mut self, token: Option<String>) -> ApiResult<()> {
        if token.is_some() {
            let request_token = &mut self.request.body.executor.token;
            request_token.add_body_token(token)?;
            self.read.token = TokenSet::parse(request_token.sent().as_str());
        }
        Ok(())
    }

    /// Returns the owners from the one that can have `assistant`, or the next name after it.
    pub fn list_owners_from(&self, assistant: &str) -> &'s [&'s ShardRecord] {
        let earlier_count =
            self.owners.partition_point(|owner| !owner.range.is_below_end(assistant));
        // The last owner gives the empty page after the end.
        &self.owners[earlier_count.min(self.owners.len() - 1)..]
    }

    /// Fails with `token_part_required` if the token has only a placeholder for one of `shards`.
    pub fn check_token_parts(&self, shards: &[&ShardRecord]) -> ApiResult<()> {
        let is_required = |id: ShardId| {
            let index =
                shards.partition_point(|shard| shard.id < id && !shard.id.is_related_to(id));
            shards.get(index).is_some_and(|shard| shard.id.is_related_to(id))
        };
        self.request.body.executor.token.sent().check_placeholders(is_required)
    }

    /// Like `check_token_parts` for the first of `remaining`. An error also names the next shards,
    /// so that a client needs few repeats.
    pub fn check_next_token_part(&self, remaining: &[&ShardRecord]) -> ApiResult<()> {
        let next_shards = &remaining[..remaining.len().min(MAX_REQUESTED_PART_COUNT)];
        self.check_token_parts(&remaining[..1]).or_else(|_| self.check_token_parts(next_shards))
    }

    /// Returns the successful response of a member of `shard`. The future does not borrow `self`.
    pub fn send_subrequest(
        &self,
        shard: &'s ShardRecord,
        subrequest: &Subrequest,
    ) -> impl Future<Output = Result<(SentSubrequest, RemoteResponse), Failure>> + use<'s> {
        let token = self.read.token.select_for_shard(shard.id);
        let (forwarder, request) =
            (self.request.forwarder, self.build_request(shard, subrequest, &token));
        let routing_name = match self.scope {
            Scope::Named(names) => {
                names.iter().find(|name| shard.range.contains(name)).map_or("", |name| name)
            }
            scope => scope.get_first_name(),
        };
        async move {
            let hash = hash_assistant(routing_name);
            let response = forwarder.router.send_to_shard(shard, hash, &request?, false).await?;
            match response.content {
                RemoteContent::Complete(body) if !response.head.status.is_success() => {
                    Err(Failure::Refusal {
                        response: serde_json::from_slice(&body)?,
                        sent_token: token,
                    })
                }
                _ => {
                    let time = response.head.headers.get_integer(Header::Time);
                    Ok((SentSubrequest { shard_id: shard.id, token, time }, response))
                }
            }
        }
    }

    fn build_request(
        &self,
        shard: &ShardRecord,
        subrequest: &Subrequest,
        token: &str,
    ) -> ApiResult<Request> {
        let (path, query) = self.request.head.split_target();
        let is_kept = |pair: &&str| {
            let name = pair.split_once('=').map_or(*pair, |(name, _)| name);
            subrequest.query.iter().all(|(replaced, _)| *replaced != name)
        };
        let mut pairs = Vec::from_iter(query.split('&').filter(is_kept).map(str::to_owned));
        let range_end = shard.range.end.as_deref().unwrap_or_default();
        let added = subrequest.query.iter().map(|(name, value)| (*name, value.as_str()));
        for (name, value) in
            added.chain([("range_start", &*shard.range.start), ("range_end", range_end)])
        {
            pairs.push(format!("{name}={}", utf8_percent_encode(value, NON_ALPHANUMERIC)));
        }
        let mut request = self.request.build_request(subrequest.body.clone());
        request.head.target = format!("{path}?{}", pairs.join("&"));
        if token.len() > MAX_SHARD_TOKEN_BYTES || !is_valid_value(token.as_bytes()) {
            let message =
                format!("the token's parts for shard {} were not issued by this cluster", shard.id);
            return Err(StoreError::new(ErrorCode::InvalidToken, message));
        }
        request.head.headers.insert(Header::Token, token);
        Ok(request)
    }

    /// Returns the whole body of `response`. It reserves memory for that and for one copy.
    pub async fn read_body(&mut self, response: RemoteResponse) -> ApiResult<Bytes> {
        let byte_count = response.get_content_length().unwrap_or_default();
        // The responses of other shards would stay unread and uncounted during a wait.
        self.executor().try_reserve_memory(2 * byte_count)?;
        match response.content {
            RemoteContent::Complete(bytes) => Ok(bytes),
            RemoteContent::Stream(mut body) => {
                body.read_to_end().await.map_err(|error| build_incomplete_error(&error))
            }
        }
    }

    pub fn add_read_fields(&mut self, sent: SentSubrequest, read: ReadFields) {
        self.latest_time = self.latest_time.max(sent.time);
        self.read.add_fields(sent.shard_id, &sent.token, read);
    }

    pub fn build_read_fields(&self) -> ApiResult<ReadFields> {
        let executor = &self.request.body.executor;
        // The key may have been revoked since the first shards answered.
        executor.check_key()?;
        let parts = TokenPart::split_token(executor.token.sent().as_str());
        let placeholders =
            parts.filter(|part| part.is_placeholder() && !self.read.token.has_part(part.shard_id));
        let replica = self.request.forwarder.replica.config().origin.replica;
        Ok(self.read.build_fields(replica, placeholders.map(|part| part.text)))
    }

    /// A token in a shard's error has only the parts that the shard was sent, so it is completed.
    pub fn render_failure(&mut self, failure: Failure) -> ApiResult {
        let (mut response, sent_token) = match failure {
            Failure::Error(error) => return Err(error),
            Failure::Refusal { response, sent_token } => (*response, sent_token),
        };
        if response.error.code == ErrorCode::InvalidToken {
            return Err(StoreError::new(ErrorCode::InvalidToken, response.error.message));
        }
        if let Some(read) = &mut response.read {
            self.read.token.merge_response(&sent_token, &read.token);
            let token = self.build_read_fields()?.token;
            response.error.message = response.error.message.replace(&read.token, &token);
            read.token = token;
        }
        Ok(render_error_response(response))
    }
}
