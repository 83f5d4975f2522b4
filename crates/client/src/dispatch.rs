//! Decides when and where the attempts of a request are sent: failover, hedging and backoff.
//! These choices affect only latency and load; [`crate::attempts`] makes any of them safe.

use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use recallstore_model::{ErrorCode, StoreError};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::body::FromBody;
use crate::client::{Cluster, Endpoint};
use crate::health::RequestClass;
use crate::request::Request;
use crate::routing::FailoverOrder;
use crate::token::decode_timestamp;
use crate::{Client, Error, Failure};

/// An attempt this old counts as lost, so the next one needs no budget. It exceeds the server's
/// default acknowledgement timeout.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// If a replica answers other requests, a late one is probably expensive and would be late on
/// every replica. It is hedged only after this multiple of the hedge delay.
const RESPONSIVE_DELAY_FACTOR: u32 = 5;
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Bounds the drift of the estimate, and the effect of a sample from a replica with a wrong clock.
const MAX_TIME_SAMPLE_AGE: Duration = Duration::from_secs(5);

/// Runs `request` to its end and returns the body of its first successful response.
pub(crate) async fn dispatch_request<B: FromBody>(
    client: &Client,
    request: &Request,
) -> Result<B, Error> {
    let deadline = Instant::now() + client.cluster.options.timeout;
    client.cluster.hedge_budget.record_request();
    client.cluster.retry_budget.record_request();
    if request.attempts.is_some() && needs_server_time(&client.cluster) {
        Box::pin(refresh_server_time(client, deadline)).await?;
    }
    Dispatch::new(client, request).run_until(deadline).await
}

fn needs_server_time(cluster: &Cluster) -> bool {
    cluster.time_sample_age().is_none_or(|age| age > MAX_TIME_SAMPLE_AGE)
}

pub(crate) async fn refresh_server_time(client: &Client, deadline: Instant) -> Result<(), Error> {
    let cluster = &client.cluster;
    let _guard = timeout_at(deadline, cluster.time_fetch_lock.lock())
        .await
        .map_err(|_| Error::Unavailable(Failure::Timeout(cluster.options.timeout)))?;
    if !needs_server_time(cluster) {
        return Ok(());
    }
    let result = Dispatch::<Bytes>::new(client, &Request::for_status()).run_until(deadline).await;
    // A refusal carries the time too, so a key that may not read the status can still write.
    if !needs_server_time(cluster) {
        return Ok(());
    }
    result?;
    let cause = "the Recall-Time header is missing".to_owned();
    Err(Error::Unavailable(Failure::InvalidResponse { status: 200, cause }))
}

async fn run_attempt<B: FromBody>(
    cluster: &Cluster,
    endpoint_index: usize,
    request: &Request,
    is_displaced: bool,
) -> Result<B, Failure> {
    let endpoint = &cluster.endpoints[endpoint_index];
    let permit = endpoint.concurrency_limits[request.class as usize]
        .try_acquire(is_displaced)
        .ok_or_else(|| {
            let message =
                format!("{} is overloaded, so the request was not sent", endpoint.pool.url);
            Failure::Response(StoreError::new(ErrorCode::Overloaded, message).into())
        })?;
    // Connecting comes first: it must not put a write in doubt or outdate its timestamp.
    let connection = endpoint.pool.acquire_connection().await?;
    let attempt = request.attempts.as_ref().map(|attempts| {
        attempts
            .lock()
            .start_attempt(cluster.estimate_server_time(), decode_timestamp(request.token.as_ref()))
    });
    let result = cluster.send_attempt(endpoint_index, connection, request, attempt).await;
    match result.as_ref().map_err(Failure::error_code) {
        Ok(_) => permit.record_answer(),
        Err(Some(ErrorCode::Overloaded)) => permit.record_refusal(),
        Err(_) => {}
    }
    if let (Some(attempts), Err(failure)) = (&request.attempts, &result) {
        attempts.lock().record_failure(failure);
    }
    result
}

struct PendingAttempt<'a, B> {
    endpoint_index: usize,
    started_at: Instant,
    future: Pin<Box<dyn Future<Output = Result<B, Failure>> + Send + 'a>>,
}

struct Dispatch<'a, B> {
    client: &'a Client,
    request: &'a Request,
    failover_order: FailoverOrder,
    /// Oldest first, and at most one for each endpoint.
    pending: SmallVec<[PendingAttempt<'a, B>; 2]>,
    /// Endpoints that failed in the current round.
    failed_indexes: Vec<usize>,
    /// Whether one of those was overloaded or had an index backlog.
    has_met_overload: bool,
    finished_round_count: u32,
    /// `None` if only the end of a pending attempt can lead to another one.
    next_attempt_at: Option<Instant>,
    /// Whether the next attempt replaces one that ended, as opposed to being a hedge.
    is_retry_due: bool,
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
    fn new(client: &'a Client, request: &'a Request) -> Self {
        Self {
            client,
            request,
            failover_order: client.compute_failover_order(request.assistant_hash),
            pending: SmallVec::new(),
            failed_indexes: Vec::new(),
            has_met_overload: false,
            finished_round_count: 0,
            next_attempt_at: None,
            is_retry_due: true,
            hedge_count: 0,
            can_retry: true,
            required_index: None,
            backoff: INITIAL_BACKOFF,
            failure: None,
        }
    }

    async fn run_until(&mut self, deadline: Instant) -> Result<B, Error> {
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
                    let endpoint = self.get_endpoint(attempt.endpoint_index);
                    endpoint
                        .lock_health(self.request.class)
                        .record_answer(now - attempt.started_at, now);
                    return Ok(body);
                }
                Some((attempt, Err(failure))) => self.handle_failure(&attempt, failure, now),
                None if now >= deadline => break,
                None => self.handle_timer(now),
            }
        }
        let timeout = Failure::Timeout(self.client.cluster.options.timeout);
        Err(self.request.build_error(self.failure.take().unwrap_or(timeout)))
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

    fn get_endpoint(&self, index: usize) -> &'a Endpoint {
        &self.client.cluster.endpoints[index]
    }

    fn iter_candidates(&self) -> impl Iterator<Item = usize> {
        self.failover_order.iter().copied().filter(|index| {
            !self.failed_indexes.contains(index)
                && self.pending.iter().all(|attempt| attempt.endpoint_index != *index)
        })
    }

    /// Starts the next attempt, or decides when to consider it again.
    fn handle_timer(&mut self, now: Instant) {
        let Some(first_candidate) = self.iter_candidates().next() else {
            self.next_attempt_at = self.start_round().map(|backoff| now + backoff);
            return;
        };
        if !self.is_retry_due {
            if let Some(delay) = self.postpone_hedge(now) {
                self.next_attempt_at = Some(now + delay);
                return;
            }
            self.hedge_count += 1;
        }
        let (cluster, class) = (&self.client.cluster, self.request.class);
        let is_admitted =
            |index: &usize| cluster.endpoints[*index].lock_health(class).try_admit_request(now);
        let endpoint_index = (self.required_index.take())
            .or_else(|| self.iter_candidates().find(is_admitted))
            .unwrap_or(first_candidate);
        let endpoint = self.get_endpoint(endpoint_index);
        let attempt = run_attempt(cluster, endpoint_index, self.request, self.has_met_overload);
        let future = Box::pin(attempt);
        self.pending.push(PendingAttempt { endpoint_index, started_at: now, future });
        self.is_retry_due = false;
        let health = endpoint.lock_health(class);
        let delay = match self.hedge_count {
            0 => health.compute_remaining_delay(now, now),
            // The delay grows, so that a uniformly slow cluster gets few additional requests.
            count => health.hedge_delay() * (1 << count.min(8)),
        };
        self.next_attempt_at = Some(now + delay);
    }

    /// Makes the failed endpoints eligible again, and returns the backoff before the first one.
    fn start_round(&mut self) -> Option<Duration> {
        let is_last = self.finished_round_count + 1 >= self.client.cluster.options.max_round_count;
        if is_last || self.failed_indexes.is_empty() || !self.try_withdraw_round() {
            return None;
        }
        self.finished_round_count += 1;
        self.failed_indexes.clear();
        Some(self.draw_backoff())
    }

    /// Further rounds would multiply an overload. A write in doubt needs no budget, so that its
    /// outcome becomes known.
    fn try_withdraw_round(&mut self) -> bool {
        !std::mem::take(&mut self.has_met_overload)
            || self.request.is_in_doubt()
            || self.client.cluster.retry_budget.try_withdraw_attempt()
    }

    fn draw_backoff(&mut self) -> Duration {
        let jittered = self.backoff.mul_f64(0.5 + fastrand::f64() / 2.0);
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        jittered
    }

    /// Returns how long to postpone a hedge, or `None` after taking it from the budget.
    fn postpone_hedge(&self, now: Instant) -> Option<Duration> {
        let attempt = self.pending.last()?;
        let endpoint = self.get_endpoint(attempt.endpoint_index);
        let health = endpoint.lock_health(self.request.class);
        let remaining_delay = health.compute_remaining_delay(attempt.started_at, now);
        if !remaining_delay.is_zero() {
            return Some(remaining_delay);
        }
        let (age, delay) = (now - attempt.started_at, health.hedge_delay());
        let is_responsive = health.is_responsive(now);
        drop(health);
        if is_responsive && age < delay * RESPONSIVE_DELAY_FACTOR {
            return Some(delay / 2);
        }
        if age < ATTEMPT_TIMEOUT && !self.client.cluster.hedge_budget.try_withdraw_attempt() {
            // An empty budget means general overload. Moving sessions would add cache misses.
            return Some(age.min(ATTEMPT_TIMEOUT - age));
        }
        if !is_responsive {
            endpoint.record_silence(self.request.class, now);
        }
        None
    }

    /// Schedules the next attempt, if one can succeed.
    fn handle_failure(&mut self, attempt: &PendingAttempt<'_, B>, failure: Failure, now: Instant) {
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
            self.handle_retryable_failure(attempt.endpoint_index, &failure, now);
            // A replica's explanation is more useful than another's connection error.
            let get_rank = |failure: &Failure| failure.error_code().is_some();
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

    /// Records what `failure` says about the endpoint.
    fn handle_retryable_failure(&mut self, endpoint_index: usize, failure: &Failure, now: Instant) {
        let endpoint = self.get_endpoint(endpoint_index);
        match failure.error_code() {
            // The limit is meant for this key, so the round ends instead of moving its load.
            Some(ErrorCode::RateLimited) => {
                self.failed_indexes.extend(&self.failover_order);
            }
            // These concern one session or one assistant.
            Some(ErrorCode::BehindToken | ErrorCode::InvalidTimestamp | ErrorCode::Repairing) => {}
            // The replica still serves most requests, and all of them would overload the next one.
            Some(ErrorCode::Overloaded) => {}
            Some(_) => endpoint.lock_health(self.request.class).record_failure(now),
            None => {
                for class in RequestClass::ALL {
                    endpoint.lock_health(class).record_failure(now);
                }
            }
        }
        self.failed_indexes.push(endpoint_index);
        self.has_met_overload |=
            matches!(failure.error_code(), Some(ErrorCode::Overloaded | ErrorCode::IndexBacklog));
    }
}
