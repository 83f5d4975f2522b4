//! Counts and latencies of requests. Each thread writes its own arrays, and a reader sums them.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use recallstore_api::RequestTotals;
use recallstore_model::ErrorCode;
use serde::Deserialize;
use serde::de::value::{Error, U32Deserializer};
use thread_local::ThreadLocal;

const LATENCY_BOUNDS_MICROSECONDS: [u64; 17] = [
    50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000, 5_000_000, 10_000_000,
];
const BUCKET_COUNT: usize = LATENCY_BOUNDS_MICROSECONDS.len() + 1;

/// Every code with its name, indexed by `code as usize`. serde enumerates them, so none is missed.
pub(crate) static ERROR_CODES: LazyLock<Vec<(ErrorCode, String)>> = LazyLock::new(|| {
    let describe_variant = |index| {
        let code = ErrorCode::deserialize(U32Deserializer::<Error>::new(index)).ok()?;
        Some((code, serde_json::json!(code).as_str()?.to_owned()))
    };
    (0..).map_while(describe_variant).collect()
});

pub(crate) fn list_latency_bounds_seconds() -> Vec<f64> {
    LATENCY_BOUNDS_MICROSECONDS.iter().map(|bound| *bound as f64 / 1e6).collect()
}

/// Defines an enum whose discriminants index arrays of counters.
macro_rules! define_label {
    ($name:ident { $($(#[$attribute:meta])* $variant:ident = $text:literal,)* }) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum $name { $($(#[$attribute])* $variant,)* }

        impl $name {
            pub const ALL: [Self; [$($text),*].len()] = [$(Self::$variant),*];

            pub fn as_str(self) -> &'static str {
                [$($text),*][self as usize]
            }
        }
    };
}

define_label!(Operation {
    Search = "search",
    /// A list or count of one assistant.
    List = "list",
    Get = "get",
    Trace = "trace",
    /// A search, list or count of several assistants, or the list of assistants.
    Scan = "scan",
    Add = "add",
    Put = "put",
    Patch = "patch",
    Delete = "delete",
    Batch = "batch",
    DeleteMatching = "delete_matching",
    Erase = "erase",
    /// Routes for operators, and requests that were refused before they were routed.
    Other = "other",
    /// A request that this replica passed to others.
    Forward = "forward",
});

impl Operation {
    pub const READS: &[Self] = Self::ALL.split_at(Self::Add as usize).0;
    pub const WRITES: &[Self] =
        Self::ALL.split_at(Self::Other as usize).0.split_at(Self::Add as usize).1;
}

define_label!(Outcome {
    /// Status 200, or a get or trace that found no memory.
    Ok = "ok",
    /// A refusal that the request itself, or the rate limit of its key, caused.
    ClientError = "client_error",
    /// Any other retryable refusal.
    Refused = "refused",
    Unknown = "unknown",
    /// The client disconnected or reset the stream before the response.
    Cancelled = "cancelled",
});

impl Outcome {
    pub fn from_code(code: ErrorCode) -> Self {
        match (code.is_refusal(), code.is_retryable()) {
            (true, false) => Self::ClientError,
            _ if code == ErrorCode::RateLimited => Self::ClientError,
            (true, true) => Self::Refused,
            (false, _) => Self::Unknown,
        }
    }
}

/// Has a single writer, so an increment needs no read-modify-write instruction.
#[derive(Debug, Default)]
struct Counter(AtomicU64);

impl Counter {
    fn add(&self, amount: u64) {
        self.0.store(self.0.load(Ordering::Relaxed).wrapping_add(amount), Ordering::Relaxed);
    }
}

#[derive(Debug, Default)]
#[repr(C, align(64))]
struct OperationCounters {
    latency_microseconds: Counter,
    outcomes: [Counter; Outcome::ALL.len()],
    latencies: [Counter; BUCKET_COUNT],
}

#[derive(Debug)]
struct ThreadCounters {
    operations: [OperationCounters; Operation::ALL.len()],
    errors: Vec<Counter>,
}

impl Default for ThreadCounters {
    fn default() -> Self {
        let errors = ERROR_CODES.iter().map(|_| Counter::default()).collect();
        Self { operations: Default::default(), errors }
    }
}

#[derive(Debug, Default)]
pub(crate) struct RequestMetrics(ThreadLocal<ThreadCounters>);

impl RequestMetrics {
    pub fn record_request(&self, operation: Operation, outcome: Outcome, latency: Duration) {
        let counters = &self.0.get_or_default().operations[operation as usize];
        counters.outcomes[outcome as usize].add(1);
        // Refusals are fast, so they would lower the percentiles of an overloaded replica.
        if !matches!(outcome, Outcome::ClientError | Outcome::Refused) {
            let microseconds = (latency.as_nanos() as u64).div_ceil(1000);
            let index = LATENCY_BOUNDS_MICROSECONDS.partition_point(|bound| *bound < microseconds);
            counters.latencies[index].add(1);
            counters.latency_microseconds.add(microseconds);
        }
    }

    pub fn record_error(&self, code: ErrorCode) {
        self.0.get_or_default().errors[code as usize].add(1);
    }

    pub fn count_requests(&self, operation: Operation, outcome: Outcome) -> u64 {
        self.sum_threads(|thread| &thread.operations[operation as usize].outcomes[outcome as usize])
    }

    pub fn count_errors(&self, code: ErrorCode) -> u64 {
        self.sum_threads(|thread| &thread.errors[code as usize])
    }

    pub fn sum_latency_seconds(&self, operation: Operation) -> f64 {
        let index = operation as usize;
        self.sum_threads(|thread| &thread.operations[index].latency_microseconds) as f64 / 1e6
    }

    /// Returns the number of requests of `operations` in each latency bucket.
    pub fn count_latencies(&self, operations: &[Operation]) -> [u64; BUCKET_COUNT] {
        std::array::from_fn(|bucket| {
            let count_operation = |operation: &Operation| {
                self.sum_threads(|thread| &thread.operations[*operation as usize].latencies[bucket])
            };
            operations.iter().map(count_operation).sum()
        })
    }

    pub fn compute_totals(&self, operations: &[Operation]) -> RequestTotals {
        let count_outcome = |outcome| -> u64 {
            operations.iter().map(|operation| self.count_requests(*operation, outcome)).sum()
        };
        RequestTotals {
            request_count: Outcome::ALL.into_iter().map(count_outcome).sum(),
            failure_count: count_outcome(Outcome::Refused) + count_outcome(Outcome::Unknown),
            latency_counts: self.count_latencies(operations).into(),
        }
    }

    fn sum_threads(&self, select_counter: impl Fn(&ThreadCounters) -> &Counter) -> u64 {
        self.0.iter().map(|thread| select_counter(thread).0.load(Ordering::Relaxed)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_of_concurrent_threads_are_summed_into_inclusive_buckets() {
        let metrics = RequestMetrics::default();
        let record_requests = || {
            for nanoseconds in [50_000, 50_001, 11_000_000_000].repeat(1000) {
                let latency = Duration::from_nanos(nanoseconds);
                metrics.record_request(Operation::Erase, Outcome::Ok, latency);
                metrics.record_request(Operation::Add, Outcome::Refused, latency);
                metrics.record_request(Operation::Other, Outcome::Ok, latency);
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(record_requests))));

        let totals = metrics.compute_totals(Operation::WRITES);
        let mut expected = [0; BUCKET_COUNT];
        [expected[0], expected[1], expected[BUCKET_COUNT - 1]] = [4000; 3];
        assert_eq!(totals.latency_counts, expected);
        assert_eq!((totals.request_count, totals.failure_count), (24_000, 12_000));
        assert_eq!(metrics.compute_totals(Operation::READS).request_count, 0);
    }
}
