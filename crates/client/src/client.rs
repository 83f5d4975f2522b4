//! The state that all sessions share: connections, replica health and the server's time.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, StatusCode};
use parking_lot::Mutex;
use recallstore_api::headers::Header;
use recallstore_api::{ErrorResponse, StatusResponse, binary};
use recallstore_model::{ErrorCode, ShardId, StoreError, Timestamp};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::attempt_counts::{AttemptCounters, AttemptCounts, AttemptKind};
use crate::attempts::Attempt;
use crate::body::{FromBody, OpenBody};
use crate::budget::AttemptBudgets;
use crate::call::dispatch_request;
use crate::clock::TimeEstimate;
use crate::connection::Connection;
use crate::endpoint::{Endpoint, EndpointFactory, FailedAttempt};
use crate::replica_set::ReplicaSet;
use crate::request::Request;
use crate::shard_router::ShardRouter;
use crate::unresolved::UnresolvedWrites;
use crate::{Error, Failure, ReplicaClient, Session, SessionToken};

/// Keeps deadline arithmetic from overflowing.
const MAX_DURATION: Duration = Duration::from_hours(24);

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The certificate authorities that `https` URLs are verified against.
    pub ca_certificates_pem: Option<Vec<u8>>,
    /// The source of `ca_certificates_pem`. Each new connection uses its current content.
    pub ca_certificate_file: Option<PathBuf>,
    /// Limit for one call, with all of its attempts.
    pub timeout: Duration,
    /// How often a call may fail on every replica before it ends ahead of `timeout`.
    pub max_round_count: u32,
    /// How far an answer may exceed a replica's usual latency before the next one is tried too.
    pub hedge_delay: Duration,
    /// Hedges allowed in a burst, in addition to one per 20 recent requests. 0 disables hedging.
    pub hedge_burst_count: u32,
    /// Calls in a burst that may back off and retry when no replica has capacity. Beyond that and
    /// one per 20 requests, they are refused. A job with bounded concurrency may use `u32::MAX`.
    pub overload_retry_count: u32,
    /// How long a failed or silent replica is avoided at first.
    pub avoidance_period: Duration,
    /// Whether requests share connections where the server supports that, by HTTP/2 or by the framed
    /// protocol. Otherwise each request in flight needs an HTTP/1.1 connection.
    pub is_http2_enabled: bool,
    /// Whether shared connections prefer the framed protocol, which takes less CPU than HTTP/2.
    pub is_framed_protocol_enabled: bool,
    /// The name of the nearest region. With it, the client loads the shard map and sends each
    /// request straight to a member of its shard, so it must be able to reach the members' URLs.
    /// Without it, the configured replicas forward requests to the other shards.
    pub region: Option<String>,
    /// A load balancer that passes `/replicas/HOST:PORT/` to the member with that address. With it,
    /// the client connects to nothing else, whichever member a request is meant for.
    pub balancer_url: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            ca_certificates_pem: None,
            ca_certificate_file: None,
            timeout: Duration::from_secs(10),
            max_round_count: u32::MAX,
            hedge_delay: Duration::from_millis(20),
            hedge_burst_count: 500,
            overload_retry_count: 500,
            avoidance_period: Duration::from_millis(200),
            is_http2_enabled: true,
            is_framed_protocol_enabled: true,
            region: None,
            balancer_url: None,
        }
    }
}

/// A handle to a cluster. Clones are cheap and share the connection pool.
#[derive(Clone)]
pub struct Client {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) preferred_index: Option<usize>,
}

impl Client {
    /// Prefers the first of `urls` and fails over in their order. It connects on first use.
    pub fn new(
        urls: impl IntoIterator<Item: AsRef<str>>,
        api_key: &str,
        options: ClientOptions,
    ) -> Result<Self, Error> {
        Self::from_regions(urls.into_iter().map(|url| [url]), api_key, options)
    }

    /// `regions` holds the URLs of each region, starting with the nearest. Assistants are spread over
    /// its replicas, and fail over within it before they spread over the other regions.
    pub fn from_regions(
        regions: impl IntoIterator<Item: IntoIterator<Item: AsRef<str>>>,
        api_key: &str,
        options: ClientOptions,
    ) -> Result<Self, Error> {
        let reject_argument = |message: &str| Error::InvalidArgument(message.to_owned());
        let longest = options.timeout.max(options.hedge_delay).max(options.avoidance_period);
        if longest > MAX_DURATION {
            return Err(Error::InvalidArgument(format!(
                "timeout, hedge_delay and avoidance_period must be at most {MAX_DURATION:?}, \
                 but one is {longest:?}"
            )));
        }
        let factory = EndpointFactory::new(&options)?;
        let mut endpoints_by_region = Vec::new();
        for urls in regions {
            let endpoints = urls.into_iter().map(|url| factory.create_endpoint(url.as_ref()));
            endpoints_by_region.push(endpoints.collect::<Result<_, _>>()?);
        }
        let configured = ReplicaSet::new(None, endpoints_by_region).map(Arc::new);
        let configured = configured.ok_or_else(|| reject_argument("the list of URLs is empty"))?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {api_key}"))
            .map_err(|_| reject_argument("the API key has a control character"))?;
        authorization.set_sensitive(true);
        let cluster = Cluster {
            router: (options.region.clone())
                .map(|region| ShardRouter::new(region, Arc::clone(&configured), factory)),
            configured,
            authorization,
            budgets: AttemptBudgets::new(&options, Instant::now()),
            attempt_counters: AttemptCounters::default(),
            options,
            time_estimate: Mutex::new(None),
            unresolved_writes: Mutex::default(),
            time_fetch_lock: tokio::sync::Mutex::new(()),
        };
        Ok(Self { cluster: Arc::new(cluster), preferred_index: None })
    }

    /// Returns a client with the same pool that tries the URL at `index` first, then the rest of
    /// its region, and then the URLs after those, wrapping around. With [`ClientOptions::region`],
    /// `index` counts the members of the request's shard, starting with those of that region.
    pub fn with_preferred_replica(&self, index: usize) -> Self {
        Self { cluster: Arc::clone(&self.cluster), preferred_index: Some(index) }
    }

    pub fn create_session(&self) -> Session {
        self.resume_session(SessionToken::default())
    }

    /// Returns a session that reads and advances `token`.
    pub fn resume_session(&self, token: SessionToken) -> Session {
        Session::new(self.clone(), token)
    }

    /// Returns the status of the first replica that answers.
    pub async fn get_status(&self) -> Result<StatusResponse, Error> {
        let body: Bytes = dispatch_request(self, &Request::for_status()).await?;
        parse_body(StatusCode::OK, &body).map_err(Error::Unavailable)
    }

    /// Counts the attempts of this client and of all that share its pool.
    pub fn get_attempt_counts(&self, kind: AttemptKind) -> AttemptCounts {
        self.cluster.attempt_counters.get_counts(kind)
    }

    /// Returns a handle for each URL, in the order given to [`Self::new`].
    pub fn list_replicas(&self) -> Vec<ReplicaClient> {
        let endpoints = self.cluster.configured.endpoints.iter().cloned();
        endpoints.map(|endpoint| ReplicaClient::new(Arc::clone(&self.cluster), endpoint)).collect()
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let replicas = &self.cluster.configured;
        let order = replicas.compute_failover_order(self.preferred_index, 0);
        let urls = Vec::from_iter(order.into_iter().map(|i| &replicas.endpoints[i].pool.url));
        formatter.debug_tuple("Client").field(&urls).finish()
    }
}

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
    authorization: HeaderValue,
    time_estimate: Mutex<Option<TimeEstimate>>,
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

pub(crate) fn parse_body<T: DeserializeOwned>(
    status: StatusCode,
    body: &[u8],
) -> Result<T, Failure> {
    let build_failure = |cause| Failure::InvalidResponse { status: status.as_u16(), cause };
    // One UTF-8 validation of the body is faster than one for each string in it.
    let json = str::from_utf8(body).map_err(|error| build_failure(error.to_string()))?;
    serde_json::from_str(json).map_err(|error| build_failure(error.to_string()))
}
