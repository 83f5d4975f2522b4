//! Records each request in the metrics, and logs those that fail or are slow.
//!
//! A log line has no path, body or error message, because each can contain users' text.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use recallstore_api::headers::{Header, Headers};
use recallstore_model::ErrorCode;
use recallstore_replica::{Operation as BatchOperation, WriteAction};
use tracing::Level;

use super::request_id::{RequestId, select_request_id};
use super::response::Response;
use super::route::{ReadRoute, Route, WriteRoute};
use crate::activity::{CpuMeter, RequestProfile};
use crate::metrics::{ERROR_CODES, Operation, Outcome, RequestMetrics};

const SLOW_REQUEST_LATENCY: Duration = Duration::from_secs(1);
/// For each thread and error code, so that an overload does not also flood the log.
const MAX_LINES_PER_SECOND: u32 = 10;

thread_local! {
    static LOG_LIMITERS: RefCell<BTreeMap<Option<ErrorCode>, LogLimiter>> =
        const { RefCell::new(BTreeMap::new()) };
}

/// A request in progress. If it is dropped unfinished, the request counts as cancelled.
pub(super) struct Observation<'a> {
    metrics: &'a RequestMetrics,
    start: Instant,
    operation: Operation,
    /// `None` once the request is recorded.
    request_id: Option<RequestId>,
}

impl<'a> Observation<'a> {
    pub fn start(metrics: &'a RequestMetrics, headers: &Headers) -> Self {
        let request_id = Some(select_request_id(headers));
        Self { metrics, start: Instant::now(), operation: Operation::Other, request_id }
    }

    pub fn set_route(&mut self, route: &Route) {
        self.operation = match route {
            Route::Read(ReadRoute::Search { assistant: Some(_) }) => Operation::Search,
            Route::Read(
                ReadRoute::List { assistant: Some(_) } | ReadRoute::Count { assistant: Some(_) },
            ) => Operation::List,
            Route::Read(ReadRoute::Get { .. }) => Operation::Get,
            Route::Read(ReadRoute::Trace { .. }) => Operation::Trace,
            Route::Read(_) => Operation::Scan,
            Route::Write { route, .. } => match route {
                WriteRoute::Add => Operation::Add,
                WriteRoute::Put { .. } => Operation::Put,
                WriteRoute::Patch { .. } => Operation::Patch,
                WriteRoute::Delete { .. } => Operation::Delete,
                WriteRoute::Batch | WriteRoute::Import => Operation::Batch,
                WriteRoute::DeleteMatching => Operation::DeleteMatching,
                WriteRoute::Erase => Operation::Erase,
            },
            _ => Operation::Other,
        };
    }

    /// Counts a batch of one as its operation. The bundled clients send single writes in that form.
    pub fn set_batch(&mut self, action: &WriteAction) {
        let WriteAction::Batch(operations) = action else { return };
        self.operation = match operations[..] {
            [BatchOperation::Add { .. }] => Operation::Add,
            [BatchOperation::Put { .. }] => Operation::Put,
            [BatchOperation::Update { .. }] => Operation::Patch,
            [BatchOperation::Delete { .. }] => Operation::Delete,
            _ => Operation::Batch,
        };
    }

    /// Its target counts the request as its operation, so sums over replicas count it once.
    pub fn set_forwarded(&mut self) {
        self.operation = Operation::Forward;
    }

    pub fn request_id(&self) -> Option<&RequestId> {
        self.request_id.as_ref()
    }

    /// Gives `profile` what it needs if the request is cancelled.
    pub fn label_profile(&self, profile: &mut RequestProfile) {
        profile.set_request(self.request_id.as_deref().unwrap_or_default(), self.operation);
    }

    pub fn finish_profile(
        &self,
        profile: &mut RequestProfile,
        code: Option<ErrorCode>,
        meter: CpuMeter,
    ) {
        profile.finish(self.operation, code.map_or(Outcome::Ok, Outcome::from_code), meter);
    }

    /// Records the request, and adds its id to `response`.
    pub fn finish(mut self, code: Option<ErrorCode>, response: &mut Response) {
        if let Some(id) = self.record_request(code.map_or(Outcome::Ok, Outcome::from_code), code) {
            response.head.headers.insert(Header::RequestId, id);
        }
    }

    fn record_request(&mut self, outcome: Outcome, code: Option<ErrorCode>) -> Option<RequestId> {
        let (request_id, latency) = (self.request_id.take()?, self.start.elapsed());
        self.metrics.record_request(self.operation, outcome, latency);
        if let Some(code) = code {
            self.metrics.record_error(code);
        }
        if code.is_some() || latency >= SLOW_REQUEST_LATENCY || tracing::enabled!(Level::DEBUG) {
            log_request(&request_id, self.operation, outcome, code, latency);
        }
        Some(request_id)
    }
}

impl Drop for Observation<'_> {
    fn drop(&mut self) {
        self.record_request(Outcome::Cancelled, None);
    }
}

#[cold]
fn log_request(
    request_id: &RequestId,
    operation: Operation,
    outcome: Outcome,
    code: Option<ErrorCode>,
    latency: Duration,
) {
    let suppressed_count = if tracing::enabled!(Level::DEBUG) {
        Some(0)
    } else {
        LOG_LIMITERS.with_borrow_mut(|limiters| {
            limiters.entry(code).or_default().admit_line(Instant::now())
        })
    };
    let Some(suppressed_count) = suppressed_count else { return };
    // The level of an event must be a constant.
    macro_rules! log_at {
        ($level:expr, $message:literal) => {
            tracing::event!(
                $level,
                request_id = str::from_utf8(request_id).ok(),
                operation = operation.as_str(),
                outcome = outcome.as_str(),
                code = code.map(|code| &*ERROR_CODES[code as usize].1),
                duration_ms = latency.as_micros() as f64 / 1e3,
                suppressed_count = (suppressed_count > 0).then_some(suppressed_count),
                $message
            )
        };
    }
    match outcome {
        Outcome::Refused | Outcome::Unknown => log_at!(Level::WARN, "request failed"),
        Outcome::ClientError => log_at!(Level::INFO, "request failed"),
        _ if latency >= SLOW_REQUEST_LATENCY => log_at!(Level::INFO, "request was slow"),
        _ => log_at!(Level::DEBUG, "request finished"),
    }
}

#[derive(Default)]
struct LogLimiter {
    window_end: Option<Instant>,
    line_count: u32,
    suppressed_count: u64,
}

impl LogLimiter {
    /// Returns the number of lines suppressed since the last admitted one, or `None` to suppress.
    fn admit_line(&mut self, now: Instant) -> Option<u64> {
        if Some(now) >= self.window_end {
            (self.window_end, self.line_count) = (Some(now + Duration::from_secs(1)), 0);
        }
        if self.line_count == MAX_LINES_PER_SECOND {
            self.suppressed_count += 1;
            return None;
        }
        self.line_count += 1;
        Some(std::mem::take(&mut self.suppressed_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::response::build_response;

    #[test]
    fn lines_beyond_the_limit_are_counted_in_the_next_window() {
        let (mut limiter, start) = (LogLimiter::default(), Instant::now());
        assert_eq!((0..25).filter_map(|_| limiter.admit_line(start)).collect::<Vec<_>>(), [0; 10]);
        let later = start + Duration::from_secs(1);
        assert_eq!([limiter.admit_line(later), limiter.admit_line(later)], [Some(15), Some(0)]);
    }

    #[test]
    fn only_an_unfinished_request_counts_as_cancelled() {
        let (metrics, headers) = (RequestMetrics::default(), Headers::default());
        drop(Observation::start(&metrics, &headers));
        Observation::start(&metrics, &headers).finish(None, &mut build_response(""));
        let counts = Outcome::ALL.map(|outcome| metrics.count_requests(Operation::Other, outcome));
        assert_eq!(counts, [1, 0, 0, 0, 1]);
    }
}
