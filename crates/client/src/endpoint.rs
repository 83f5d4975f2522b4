//! One replica as the client sees it: its connections, its health and its capacity.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use recallstore_api::headers::{Header, Headers};
use recallstore_api::message::{Request, ResponseHead};
use recallstore_api::{ErrorDetail, ErrorResponse};
use recallstore_model::ErrorCode;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::concurrency::ConcurrencyLimit;
use crate::connection::{Authorities, Connection, ConnectionPool, ResponseBody};
use crate::error::parse_body;
use crate::health::{ATTEMPT_TIMEOUT, Health, RequestClass};
use crate::routing::compute_percentile;
use crate::{ClientOptions, Error, Failure};

/// A `Recall-Warmup` header applies for this long, because a client whose assistants are all outside
/// its share gets no newer one.
const WARMUP_SAMPLE_LIFETIME: Duration = Duration::from_secs(2);

type ResponseResult = Result<(ResponseHead, ResponseBody), Failure>;
type ResponseFuture = Pin<Box<dyn Future<Output = ResponseResult> + Send>>;

pub(crate) struct Endpoint {
    pub pool: Arc<ConnectionPool>,
    is_http2_enabled: bool,
    /// Both are indexed by `RequestClass as usize`.
    concurrency_limits: [ConcurrencyLimit; RequestClass::ALL.len()],
    health: [Mutex<Health>; RequestClass::ALL.len()],
    /// The `Recall-Warmup` header of the last response, and its arrival.
    warmup_sample: Mutex<Option<(u64, Instant)>>,
}

/// The client's settings that each endpoint needs.
pub(crate) struct EndpointFactory {
    options: ClientOptions,
    authorities: Option<Authorities>,
}

impl EndpointFactory {
    pub fn new(options: &ClientOptions) -> Result<Self, Error> {
        let authorities = (options.ca_certificates_pem.as_deref())
            .map(|pem| Authorities::new(pem, options.ca_certificate_file.clone()))
            .transpose()?;
        Ok(Self { options: options.clone(), authorities })
    }

    pub fn create_endpoint(&self, url: &str) -> Result<Arc<Endpoint>, Error> {
        Ok(Arc::new(Endpoint {
            pool: ConnectionPool::new(url, self.authorities.as_ref(), &self.options)?.into(),
            is_http2_enabled: self.options.is_http2_enabled,
            concurrency_limits: Default::default(),
            health: RequestClass::ALL.map(|class| Mutex::new(Health::new(class, &self.options))),
            warmup_sample: Mutex::default(),
        }))
    }
}

/// The failure of one attempt.
pub(crate) struct FailedAttempt {
    pub failure: Failure,
    /// Whether it is a response that concerns another shard than that of the endpoint.
    pub is_forwarded: bool,
}

impl FailedAttempt {
    pub fn from_response(response_headers: &Headers, mut error: ErrorDetail) -> Self {
        error.request_id = response_headers.get_text(Header::RequestId).map(Into::into);
        let is_forwarded = response_headers.contains(Header::Forwarded);
        Self { failure: Failure::Response(error), is_forwarded }
    }
}

impl From<Failure> for FailedAttempt {
    fn from(failure: Failure) -> Self {
        Self { failure, is_forwarded: false }
    }
}

impl Endpoint {
    pub fn lock_health(&self, class: RequestClass) -> MutexGuard<'_, Health> {
        self.health[class as usize].lock()
    }

    pub fn get_concurrency_limit(&self, class: RequestClass) -> &ConcurrencyLimit {
        &self.concurrency_limits[class as usize]
    }

    /// Returns false while the replica warms its cache with other assistants. It then takes only
    /// those that prefer it, or the first replica to return would get the load of its whole region.
    pub fn accepts_assistant(
        &self,
        assistant_hash: usize,
        is_preferred: bool,
        now: Instant,
    ) -> bool {
        self.warmup_sample.lock().is_none_or(|(percent, received_at)| {
            is_preferred && compute_percentile(assistant_hash) < percent
                || now - received_at >= WARMUP_SAMPLE_LIFETIME
        })
    }

    /// A long request gets a connection of its own, where its bytes delay no other request.
    pub async fn acquire_connection(&self, class: RequestClass) -> Result<Connection, Failure> {
        self.pool.acquire_connection(self.is_http2_enabled && class != RequestClass::Long).await
    }

    /// Sends `request` and waits for the head of its response. Dropping the future cancels only a
    /// long request. Any other continues, which keeps its connection and shows when a stall ends.
    pub async fn send_request(
        self: &Arc<Self>,
        connection: Connection,
        class: RequestClass,
        request: Request,
    ) -> ResponseResult {
        let mut guard = ResponseGuard { endpoint: self, class, future: None };
        let future = Box::pin(self.pool.clone().send_request(connection, request));
        let result = guard.future.insert(future).await;
        guard.future = None;
        result.inspect(|(head, _)| self.record_warmup(&head.headers))
    }

    /// Records what `failed` says about the replica. A forwarded refusal shows that it works.
    pub fn record_failure(&self, class: RequestClass, failed: &FailedAttempt, now: Instant) {
        match failed.failure.error_code() {
            Some(code) if is_replica_failure(code) && !failed.is_forwarded => {
                self.lock_health(class).record_failure(now);
            }
            Some(_) => self.lock_health(class).record_answer(),
            None => self.health.iter().for_each(|health| health.lock().record_failure(now)),
        }
    }

    fn record_warmup(&self, response_headers: &Headers) {
        let percent = response_headers.get_integer(Header::Warmup);
        *self.warmup_sample.lock() = percent.map(|percent| (percent, Instant::now()));
    }

    async fn receive_late_response(self: Arc<Self>, class: RequestClass, future: ResponseFuture) {
        let receive_response = async {
            let (head, body) = future.await?;
            self.record_warmup(&head.headers);
            let body = self.pool.read_body(body).await?;
            if head.status.is_success() {
                return Ok(());
            }
            let error = parse_body::<ErrorResponse>(head.status, &body)?.error;
            Err(FailedAttempt::from_response(&head.headers, error))
        };
        match timeout(ATTEMPT_TIMEOUT, receive_response).await {
            // Writes need no warm cache, so they leave a replica whose receipts are all late.
            Ok(Ok(())) if class == RequestClass::Read => self.lock_health(class).record_answer(),
            Ok(Err(failed)) => self.record_failure(class, &failed, Instant::now()),
            _ => {}
        }
    }
}

/// Whether the replica would also refuse other requests of the same class.
fn is_replica_failure(code: ErrorCode) -> bool {
    match code {
        // These concern one key, one session or one assistant.
        ErrorCode::RateLimited
        | ErrorCode::BehindToken
        | ErrorCode::InvalidTimestamp
        | ErrorCode::WrongShard
        | ErrorCode::Repairing => false,
        // The replica still serves most requests, and all of them would overload the next one.
        ErrorCode::Overloaded => false,
        _ => code.is_retryable(),
    }
}

/// Hands the response of an abandoned attempt to a background task.
struct ResponseGuard<'a> {
    endpoint: &'a Arc<Endpoint>,
    class: RequestClass,
    future: Option<ResponseFuture>,
}

impl Drop for ResponseGuard<'_> {
    fn drop(&mut self) {
        if let Some(future) = self.future.take()
            && self.class != RequestClass::Long
            && let Ok(runtime) = Handle::try_current()
        {
            let endpoint = self.endpoint.clone();
            runtime.spawn(endpoint.receive_late_response(self.class, future));
        }
    }
}
