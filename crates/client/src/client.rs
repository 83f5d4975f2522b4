//! The handle to a cluster. Each area of the API adds its methods in a module of its own.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use http::HeaderValue;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::attempt_counts::{AttemptCounters, AttemptCounts, AttemptKind};
use crate::budget::AttemptBudgets;
use crate::cluster::Cluster;
use crate::endpoint::EndpointFactory;
use crate::replica_set::ReplicaSet;
use crate::shard_router::ShardRouter;
use crate::{ClientOptions, Error};

/// Keeps deadline arithmetic from overflowing.
const MAX_DURATION: Duration = Duration::from_hours(24);

/// A handle to a cluster. Clones are cheap and share the connection pool.
///
/// # Failover
///
/// A request costs several times as much on a replica that has not cached its assistant. So the
/// client keeps each assistant on one replica, and moves it only after a failure or a long silence.
///
/// - If a replica leaves two attempts in a row unanswered for [`ClientOptions::hedge_delay`] plus
///   1.5 times its mean latency, each waiting request is *hedged*: it is also sent to the next
///   replica. A single late request waits 5 times as long, and a large or wide one 50 times.
/// - After about 350 ms of silence, a failed connection, or most 503 and 504 responses, the replica
///   is *avoided* until it answers a probe. Reads and writes avoid it separately.
/// - After `behind_token`, `repairing`, `overloaded`, `index_backlog` or a forwarded refusal, the
///   request moves without avoiding the replica. `overloaded` also limits the attempts in flight to
///   it.
/// - After `rate_limited`, or once all replicas have failed, the request backs off for 20 ms to 1
///   s.
///
/// Hedges and retries under overload have budgets, which [`ClientOptions`] sets. A write whose
/// outcome is unknown needs no budget.
///
/// # Retries
///
/// All attempts of a write have one timestamped key, whose time comes from the replicas and never
/// from the wall clock. After `invalid_timestamp`, the client replaces that time only if it chose
/// the time itself and no attempt may have been committed.
///
/// Before any session updates an id, the client repeats an earlier put of that id whose outcome is
/// unknown. If that put shares a batch with a delete, or a delete by filter has followed it, the
/// update gets [`Error::InvalidArgument`] until the caller repeats the write. The client remembers
/// such writes for an hour, up to 64 MiB.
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

    /// Counts the attempts of this client and of all that share its pool.
    pub fn get_attempt_counts(&self, kind: AttemptKind) -> AttemptCounts {
        self.cluster.attempt_counters.get_counts(kind)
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
