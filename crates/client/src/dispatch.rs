//! Decides when and where the attempts of a request are sent: failover, hedging and backoff.
//! These choices affect only latency and load; [`crate::attempts`] makes any of them safe.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use recallstore_model::{ErrorCode, StoreError};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until};

use crate::body::FromBody;
use crate::budget::AttemptReason;
use crate::cluster::{Cluster, RoutingHeaders};
use crate::concurrency::Permit;
use crate::endpoint::{Endpoint, FailedAttempt};
use crate::health::{ATTEMPT_TIMEOUT, HedgeDecision};
use crate::replica_set::ReplicaSet;
use crate::request::Request;
use crate::routing::FailoverOrder;
use crate::{AttemptKind, Client, Failure};

/// How often a request that has no budget for a hedge checks its replica again.
const HEDGE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The backoffs of this many rounds take at most 300 ms.
const MAX_UNSENT_ROUND_COUNT: u32 = 4;

/// Sends attempts of `request` to `replicas`, and returns the body of the first successful response.
/// It also ends at a refusal that the caller can correct: `token_part_required`, or `wrong_shard`
/// from a supposed member. Attempts that are pending then stay in doubt.
pub(crate) async fn dispatch_to_replicas<B: FromBody>(
    client: &Client,
    replicas: &ReplicaSet,
    request: &Request,
    deadline: Instant,
) -> Result<B, Failure> {
    Dispatch::new(client, replicas, request).run_until(deadline).await
}

/// Sends one attempt, and records its result. Without a `permit` of the endpoint's concurrency limit,
/// it fails at once.
async fn run_attempt<B: FromBody>(
    cluster: &Cluster,
    endpoint: &Arc<Endpoint>,
    request: &Request,
    routing: RoutingHeaders,
    permit: Option<Permit<'_>>,
) -> Result<B, Failure> {
    let class = request.class;
    let permit = permit.ok_or_else(|| {
        let message = format!("{} is overloaded, so the request was not sent", endpoint.pool.url);
        Failure::Response(StoreError::new(ErrorCode::Overloaded, message).into())
    })?;
    endpoint.lock_health(class).record_attempt(Instant::now());
    match connect_and_send(cluster, endpoint, request, routing).await {
        Ok(body) => {
            endpoint.lock_health(class).record_answer();
            permit.record_answer();
            Ok(body)
        }
        Err(failed) => {
            endpoint.record_failure(class, &failed, Instant::now());
            // One overloaded shard must not limit the requests that the endpoint forwards to others.
            if failed.failure.error_code() == Some(ErrorCode::Overloaded) && !failed.is_forwarded {
                permit.record_refusal();
            }
            Err(failed.failure)
        }
    }
}

async fn connect_and_send<B: FromBody>(
    cluster: &Cluster,
    endpoint: &Arc<Endpoint>,
    request: &Request,
    routing: RoutingHeaders,
) -> Result<B, FailedAttempt> {
    let mut can_reconnect = true;
    loop {
        // Connecting comes first: it must not put a write in doubt or outdate its timestamp.
        let connection = endpoint.acquire_connection(request.class).await?;
        let attempt = request.attempts.as_ref().map(|attempts| {
            let token_timestamp = request.token.get_timestamp();
            attempts.lock().start_attempt(cluster.estimate_server_time(), token_timestamp)
        });
        let sent_at = Instant::now();
        let result = cluster.send_attempt(endpoint, connection, request, attempt, routing).await;
        let Err(FailedAttempt { failure, .. }) = &result else {
            endpoint.lock_health(request.class).record_latency(sent_at.elapsed());
            return result;
        };
        if let Some(attempts) = &request.attempts {
            attempts.lock().record_failure(failure);
        }
        // Proxies close a connection after a number of requests, which is no failure of the replica.
        if !matches!(failure, Failure::Connect { .. }) || !std::mem::take(&mut can_reconnect) {
            return result;
        }
    }
}

/// How suitable an endpoint is for a request, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Availability {
    Ready,
    /// The replica is warming its cache with other assistants.
    Warming,
    /// The replica belongs to another shard, and would forward the request to the same members.
    Forwarding,
    Avoided,
}

struct PendingAttempt<'a, B> {
    endpoint_index: usize,
    kind: AttemptKind,
    started_at: Instant,
    future: Pin<Box<dyn Future<Output = Result<B, Failure>> + Send + 'a>>,
}

struct Dispatch<'a, B> {
    client: &'a Client,
    replicas: &'a ReplicaSet,
    request: &'a Request,
    failover_order: FailoverOrder,
    /// Oldest first, and at most one for each endpoint.
    pending: SmallVec<[PendingAttempt<'a, B>; 2]>,
    /// Endpoints that failed in the current round.
    failed_indexes: Vec<usize>,
    /// Whether one of those was overloaded or had an index backlog.
    has_met_overload: bool,
    /// Whether an attempt of the current round was within the limit of its endpoint.
    has_sent_attempt: bool,
    /// True after a `behind_token` for which no budget was left.
    is_last_round: bool,
    finished_round_count: u32,
    /// `None` if only the end of a pending attempt can lead to another one.
    next_attempt_at: Option<Instant>,
    /// Whether the next attempt replaces one that ended, as opposed to being a hedge.
    is_retry_due: bool,
    next_kind: AttemptKind,
    hedge_count: u32,
    /// False after a refusal that every replica would repeat.
    can_retry: bool,
    /// The endpoint that has required another timestamp, and gets the next attempt.
    required_index: Option<usize>,
    backoff: Duration,
    /// The most informative failure so far.
    failure: Option<Failure>,
}

impl<'a, B: FromBody> Dispatch<'a, B> {
    fn new(client: &'a Client, replicas: &'a ReplicaSet, request: &'a Request) -> Self {
        Self {
            client,
            replicas,
            request,
            failover_order: replicas
                .compute_failover_order(client.preferred_index, request.assistant_hash),
            pending: SmallVec::new(),
            failed_indexes: Vec::new(),
            has_met_overload: false,
            has_sent_attempt: false,
            is_last_round: false,
            finished_round_count: 0,
            next_attempt_at: None,
            is_retry_due: true,
            next_kind: AttemptKind::First,
            hedge_count: 0,
            can_retry: true,
            required_index: None,
            backoff: INITIAL_BACKOFF,
            failure: None,
        }
    }

    async fn run_until(&mut self, deadline: Instant) -> Result<B, Failure> {
        self.handle_timer(Instant::now());
        let mut timer = pin!(sleep_until(deadline));
        while !self.pending.is_empty() || self.next_attempt_at.is_some() {
            timer.as_mut().reset(self.next_attempt_at.map_or(deadline, |time| time.min(deadline)));
            let completion = tokio::select! {
                biased;
                completion = std::future::poll_fn(|context| self.poll_pending(context)) => {
                    Some(completion)
                }
                () = &mut timer => None,
            };
            let now = Instant::now();
            match completion {
                Some((attempt, Ok(body))) => {
                    self.client.cluster.attempt_counters.record_success(attempt.kind);
                    return Ok(body);
                }
                Some((attempt, Err(failure))) if self.is_correctable(&attempt, &failure) => {
                    return Err(failure);
                }
                Some((attempt, Err(failure))) => self.handle_failure(&attempt, failure, now),
                None if now >= deadline => break,
                None => self.handle_timer(now),
            }
        }
        let timeout = Failure::Timeout(self.client.cluster.options.timeout);
        Err(self.failure.take().unwrap_or(timeout))
    }

    fn is_correctable(&self, attempt: &PendingAttempt<'_, B>, failure: &Failure) -> bool {
        match failure.error_code() {
            Some(ErrorCode::WrongShard) => {
                self.replicas.get_member_shard_id(attempt.endpoint_index).is_some()
            }
            code => code == Some(ErrorCode::TokenPartRequired),
        }
    }

    fn poll_pending(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<(PendingAttempt<'a, B>, Result<B, Failure>)> {
        for index in 0..self.pending.len() {
            if let Poll::Ready(result) = self.pending[index].future.as_mut().poll(context) {
                return Poll::Ready((self.pending.remove(index), result));
            }
        }
        Poll::Pending
    }

    fn get_endpoint(&self, index: usize) -> &'a Arc<Endpoint> {
        &self.replicas.endpoints[index]
    }

    fn iter_candidates(&self) -> impl Iterator<Item = usize> {
        self.failover_order.iter().copied().filter(|index| {
            !self.failed_indexes.contains(index)
                && self.pending.iter().all(|attempt| attempt.endpoint_index != *index)
        })
    }

    fn get_availability(&self, index: usize, now: Instant) -> Availability {
        let (endpoint, is_preferred) = (self.get_endpoint(index), index == self.failover_order[0]);
        if !endpoint.lock_health(self.request.class).is_available(now) {
            Availability::Avoided
        } else if self.replicas.is_forwarder(index) {
            Availability::Forwarding
        } else if endpoint.accepts_assistant(self.request.assistant_hash, is_preferred, now) {
            Availability::Ready
        } else {
            Availability::Warming
        }
    }

    /// Returns the first of the most suitable candidates, or `None` at the end of a round.
    fn select_endpoint(&self, now: Instant) -> Option<(usize, Availability)> {
        let mut selected = None;
        for index in self.iter_candidates() {
            let limit = self.get_endpoint(index).get_concurrency_limit(self.request.class);
            if self.has_met_overload && self.is_retry_due && !limit.accepts_displaced_request() {
                continue;
            }
            let availability = self.get_availability(index, now);
            if availability == Availability::Ready {
                return Some((index, availability));
            }
            if selected.is_none_or(|(_, best)| availability < best) {
                selected = Some((index, availability));
            }
        }
        // After a refusal, a forwarder would get the same one, and waiting for a replica that is
        // probably down would only delay the caller.
        let is_refused = self.has_met_overload || self.is_last_round;
        selected.filter(|(_, availability)| *availability < Availability::Forwarding || !is_refused)
    }

    /// Starts the next attempt, or decides when to consider it again.
    fn handle_timer(&mut self, now: Instant) {
        self.next_attempt_at = if let Some(index) = self.required_index.take() {
            Some(self.start_attempt(index, false, now))
        } else {
            match self.select_endpoint(now) {
                Some((index, availability)) if !self.is_retry_due => {
                    Some(self.consider_hedge(index, availability, now))
                }
                Some((index, _)) => Some(self.start_attempt(index, self.has_met_overload, now)),
                None => self.finish_round(now),
            }
        };
    }

    /// Returns when to consider a hedge of the new attempt.
    fn start_attempt(
        &mut self,
        endpoint_index: usize,
        is_displaced: bool,
        now: Instant,
    ) -> Instant {
        let direct_shard_id = self.replicas.get_member_shard_id(endpoint_index);
        let routing = RoutingHeaders { is_displaced, direct_shard_id };
        let endpoint = self.get_endpoint(endpoint_index);
        let permit = endpoint.get_concurrency_limit(self.request.class).try_acquire(is_displaced);
        let is_sent = permit.is_some();
        self.has_sent_attempt |= is_sent;
        let future =
            Box::pin(run_attempt(&self.client.cluster, endpoint, self.request, routing, permit));
        let kind = std::mem::replace(&mut self.next_kind, AttemptKind::Hedge);
        // Each call counts as one first attempt, even if the limit has refused that.
        if is_sent || kind == AttemptKind::First {
            let region = self.replicas.find_region(self.failover_order[0]);
            let is_remote = !region.contains(&endpoint_index);
            self.client.cluster.attempt_counters.record_start(kind, is_remote);
        }
        self.pending.push(PendingAttempt { endpoint_index, kind, started_at: now, future });
        self.is_retry_due = false;
        if self.hedge_count == 0 {
            return now + self.client.cluster.options.hedge_delay;
        }
        // The delay grows, so that a uniformly slow cluster gets few additional requests.
        let health = self.get_endpoint(endpoint_index).lock_health(self.request.class);
        now + health.hedge_delay() * (1 << self.hedge_count.min(8))
    }

    /// Copies the request to `endpoint_index` if its newest attempt is late. Returns when to consider
    /// that again.
    fn consider_hedge(
        &mut self,
        endpoint_index: usize,
        availability: Availability,
        now: Instant,
    ) -> Instant {
        let attempt = self.pending.last().expect("a retry is due unless an attempt is pending");
        let endpoint = self.get_endpoint(attempt.endpoint_index);
        let decision =
            endpoint.lock_health(self.request.class).decide_hedge(attempt.started_at, now);
        let reason = match decision {
            HedgeDecision::WaitUntil(time) => return time,
            HedgeDecision::FailOver if availability != Availability::Avoided => {
                return self.start_attempt(endpoint_index, false, now);
            }
            HedgeDecision::FailOver => AttemptReason::SilentReplica,
            HedgeDecision::Hedge(reason) => reason,
        };
        let is_lost = now - attempt.started_at >= ATTEMPT_TIMEOUT;
        if !is_lost && !self.client.cluster.budgets.try_withdraw_attempt(reason) {
            return now + HEDGE_POLL_INTERVAL;
        }
        self.hedge_count += 1;
        self.start_attempt(endpoint_index, !is_lost, now)
    }

    /// Returns when to consider the next attempt, or `None` if only the pending ones are left.
    fn finish_round(&mut self, now: Instant) -> Option<Instant> {
        if let Some(backoff) = self.start_round() {
            return Some(now + backoff);
        }
        // The replica of a pending attempt may have stopped, and then the request must still move.
        self.is_retry_due = self.pending.is_empty();
        let can_hedge = !self.is_retry_due && self.iter_candidates().next().is_some();
        can_hedge.then_some(now + HEDGE_POLL_INTERVAL)
    }

    /// Makes the failed endpoints eligible again, and returns the backoff before the first one.
    fn start_round(&mut self) -> Option<Duration> {
        let is_last = self.finished_round_count + 1 >= self.client.cluster.options.max_round_count;
        if is_last
            || self.is_last_round
            || self.failed_indexes.is_empty()
            || !self.try_withdraw_retry()
        {
            return None;
        }
        self.finished_round_count += 1;
        self.failed_indexes.clear();
        (self.has_met_overload, self.has_sent_attempt) = (false, false);
        Some(self.draw_backoff())
    }

    /// Further attempts would multiply an overload. A write in doubt needs no budget, so that its
    /// outcome becomes known, unless a pending attempt can still show that. Nor does a round that
    /// has sent nothing, so that a request can outlast a short stall of all its replicas.
    fn try_withdraw_retry(&self) -> bool {
        !self.has_met_overload
            || !self.has_sent_attempt && self.finished_round_count < MAX_UNSENT_ROUND_COUNT
            || self.pending.is_empty() && self.request.is_in_doubt()
            || self.client.cluster.budgets.try_withdraw_attempt(AttemptReason::OverloadRetry)
    }

    fn draw_backoff(&mut self) -> Duration {
        let jittered = self.backoff.mul_f64(0.5 + fastrand::f64() / 2.0);
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        jittered
    }

    /// Schedules the next attempt, if one can succeed.
    fn handle_failure(&mut self, attempt: &PendingAttempt<'_, B>, failure: Failure, now: Instant) {
        self.next_kind = AttemptKind::Retry;
        let is_in_doubt = self.request.is_in_doubt();
        let is_invalid_timestamp =
            |failure: &Failure| failure.error_code() == Some(ErrorCode::InvalidTimestamp);
        // The replica that holds an attempt in doubt returns its receipt, whatever its timestamp.
        let is_retryable = |failure: &Failure| {
            failure.is_retryable() || is_in_doubt && is_invalid_timestamp(failure)
        };
        if is_invalid_timestamp(&failure) && self.request.can_replace_key() {
            self.required_index = Some(attempt.endpoint_index);
        } else if is_retryable(&failure) {
            self.exclude_endpoints(attempt.endpoint_index, &failure);
            // A replica's explanation is more useful than another's connection error. An outdated
            // timestamp is the least useful, because it is no error of the caller.
            let get_rank = |failure: &Failure| {
                (!is_invalid_timestamp(failure), failure.error_code().is_some())
            };
            if self.failure.as_ref().map(get_rank) < Some(get_rank(&failure)) {
                self.failure = Some(failure);
            }
        } else {
            // A pending attempt of a write may still be acknowledged, so it is awaited.
            if !is_in_doubt {
                self.pending.clear();
            }
            (self.failure, self.can_retry) = (Some(failure), false);
        }
        // A pending hedge has already replaced the attempt.
        let has_hedge =
            self.pending.last().is_some_and(|last| last.started_at > attempt.started_at);
        let retry_at = self.next_attempt_at.filter(|_| has_hedge).unwrap_or(now);
        (self.is_retry_due, self.next_attempt_at) = (true, self.can_retry.then_some(retry_at));
    }

    /// Excludes the endpoints that would repeat `failure` from the current round.
    fn exclude_endpoints(&mut self, endpoint_index: usize, failure: &Failure) {
        let cluster = &self.client.cluster;
        match failure.error_code() {
            // The limit is meant for this key, so the round ends instead of moving its load.
            Some(ErrorCode::RateLimited) => self.failed_indexes.extend(&self.failover_order),
            // During a partition, many sessions wait in vain. They then try each region only once.
            Some(ErrorCode::BehindToken)
                if !cluster.budgets.try_withdraw_attempt(AttemptReason::TokenRetry) =>
            {
                self.failed_indexes.extend(self.replicas.find_region(endpoint_index));
                self.is_last_round = !self.request.is_in_doubt();
            }
            _ => {}
        }
        self.failed_indexes.push(endpoint_index);
        self.has_met_overload |=
            matches!(failure.error_code(), Some(ErrorCode::Overloaded | ErrorCode::IndexBacklog));
    }
}
