//! The state that all sessions share: connections, replica health and the server's time.

use std::sync::Arc;

use http::{HeaderValue, StatusCode};
use parking_lot::Mutex;
use recallstore_api::headers::Header;
use recallstore_api::{ErrorResponse, binary};
use recallstore_model::{ErrorCode, ShardId, StoreError, Timestamp};
use tokio::time::Instant;

use crate::attempt_counts::AttemptCounters;
use crate::attempts::Attempt;
use crate::body::{FromBody, OpenBody};
use crate::budget::AttemptBudgets;
use crate::clock::TimeEstimate;
use crate::connection::Connection;
use crate::endpoint::{Endpoint, FailedAttempt};
use crate::error::parse_body;
use crate::replica_set::ReplicaSet;
use crate::request::Request;
use crate::shard_router::ShardRouter;
use crate::unresolved::UnresolvedWrites;
use crate::{ClientOptions, Failure};

/// What an attempt tells its replica about the choice of that replica.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoutingHeaders {
    /// The client prefers another replica, which is slow or overloaded.
    pub is_displaced: bool,
    /// The client takes the replica for a member of this shard, and forbids it to forward.
    pub direct_shard_id: Option<ShardId>,
}

pub(crate) struct Cluster {
    /// The URLs that the client was created with.
    pub configured: Arc<ReplicaSet>,
    /// Present if the client routes directly.
    pub router: Option<ShardRouter>,
    pub options: ClientOptions,
    pub budgets: AttemptBudgets,
    pub attempt_counters: AttemptCounters,
    /// Held while the server's time is fetched, so that concurrent writes share one request.
    pub time_fetch_lock: tokio::sync::Mutex<()>,
    pub unresolved_writes: Mutex<UnresolvedWrites>,
    pub(super) authorization: HeaderValue,
    pub(super) time_estimate: Mutex<Option<TimeEstimate>>,
}

impl Cluster {
    pub fn estimate_server_time(&self) -> Timestamp {
        let estimate = self.time_estimate.lock().expect("refresh_server_time has succeeded");
        estimate.estimate_time(Instant::now())
    }

    pub fn compute_min_timestamp(&self, started_at: Instant) -> Timestamp {
        let estimate = self.time_estimate.lock().expect("refresh_server_time has succeeded");
        estimate.compute_min_timestamp(started_at)
    }

    /// Whether the call from `started_at` must fetch `Recall-Time` before it chooses a timestamp.
    pub fn needs_server_time(&self, started_at: Instant, requires_new_sample: bool) -> bool {
        let estimate = *self.time_estimate.lock();
        estimate.is_none_or(|estimate| !estimate.covers_call(started_at, requires_new_sample))
    }

    /// Performs one exchange and returns the body of a successful response.
    pub async fn send_attempt<B: FromBody>(
        &self,
        endpoint: &Arc<Endpoint>,
        connection: Connection,
        request: &Request,
        attempt: Option<Attempt>,
        routing: RoutingHeaders,
    ) -> Result<B, FailedAttempt> {
        let mut message = request.to_message(&self.authorization, attempt);
        let is_direct = routing.direct_shard_id.is_some();
        for (header, is_set) in
            [(Header::Displaced, routing.is_displaced), (Header::Direct, is_direct)]
        {
            if is_set {
                message.head.headers.insert(header, "true");
            }
        }
        if request.accepts_binary && connection.is_framed() {
            message.head.headers.insert(Header::Accept, binary::MEDIA_TYPE);
        }
        let sent_at = Instant::now();
        let (head, frames) = endpoint.send_request(connection, request.class, message).await?;
        if let Some(time) = head.headers.get_integer(Header::Time) {
            let (mut estimate, is_write) = (self.time_estimate.lock(), request.attempts.is_some());
            *estimate =
                Some(TimeEstimate::from_sample(*estimate, Timestamp(time), sent_at, is_write));
        } else if request.requires_time
            && matches!(head.status, StatusCode::OK | StatusCode::FORBIDDEN)
        {
            let message = format!("{} is starting, and reports no time yet", endpoint.pool.url);
            let error = StoreError::new(ErrorCode::CatchingUp, message);
            return Err(Failure::Response(error.into()).into());
        }
        // A retry of a rate-limited request for the time would use up the write's allowance.
        let is_time_sample = request.requires_time
            && head.status == StatusCode::TOO_MANY_REQUESTS
            && head.headers.contains(Header::Time);
        if head.status.is_success() || is_time_sample {
            return Ok(B::from_body(OpenBody { endpoint: Arc::clone(endpoint), frames }).await?);
        }
        let body = endpoint.pool.read_body(frames).await?;
        let ErrorResponse { error, read, shards } = parse_body(head.status, &body)?;
        if let Some((session_token, read)) = request.session_token.as_ref().zip(read) {
            session_token.merge_response(request.token.get_selected().as_ref(), &read.token);
        }
        if let Some((router, shard_id)) = self.router.as_ref().zip(routing.direct_shard_id)
            && error.code == ErrorCode::WrongShard
        {
            router.apply_redirect(shard_id, &shards);
        }
        Err(FailedAttempt::from_response(&head.headers, error))
    }
}
