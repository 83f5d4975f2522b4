//! Latency distributions and failure counts.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::driver::{Counters, OperationError};

/// The latency recorded for a failed operation, so that failing fast cannot improve a percentile.
pub const FAILURE_LATENCY: Duration = Duration::from_secs(10);
const UNKNOWN_CAUSE: &str = "Unknown";

/// The operations of one kind.
#[derive(Default)]
pub struct Series {
    /// Microseconds, by the second of the scheduled arrival.
    latencies: BTreeMap<u64, Histogram<u32>>,
    success_count: u64,
    /// By that second, and by the cause of the refusal or [`UNKNOWN_CAUSE`].
    failure_counts: BTreeMap<(u64, String), u64>,
}

/// The operations that were scheduled in one second.
#[derive(Default, Serialize)]
pub struct SecondResults {
    /// Pairs of microseconds and operations, the failed ones included.
    latency_counts: Vec<(u64, u32)>,
    failure_counts: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
pub struct Summary {
    pub success_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    pub refusals_by_cause: BTreeMap<String, u64>,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub worst_second_p99_ms: f64,
    pub p99_by_second_ms: Vec<f64>,
    /// Operations that failed or took more than a second.
    pub over_one_second_count: u64,
}

fn create_histogram() -> Histogram<u32> {
    // Two significant digits round a latency up by less than 1%.
    Histogram::new(2).expect("the precision is valid")
}

impl Series {
    pub fn record_result(&mut self, arrival_second: u64, result: Result<Duration, OperationError>) {
        let latency = *result.as_ref().unwrap_or(&FAILURE_LATENCY);
        *self.latencies.entry(arrival_second).or_insert_with(create_histogram) +=
            latency.as_micros() as u64;
        match result {
            Ok(_) => self.success_count += 1,
            Err(OperationError::Refused(cause)) => {
                *self.failure_counts.entry((arrival_second, cause)).or_default() += 1;
            }
            Err(OperationError::Unknown) => {
                *self
                    .failure_counts
                    .entry((arrival_second, UNKNOWN_CAUSE.to_owned()))
                    .or_default() += 1;
            }
            // The recorder counts it as a wrong answer.
            Err(OperationError::Unexpected(_)) => {}
        }
    }
}

fn merge_series<'a>(parts: impl IntoIterator<Item = &'a Series>) -> Series {
    let mut merged = Series::default();
    for part in parts {
        for (second, histogram) in &part.latencies {
            *merged.latencies.entry(*second).or_insert_with(create_histogram) += histogram;
        }
        for (key, count) in &part.failure_counts {
            *merged.failure_counts.entry(key.clone()).or_default() += count;
        }
        merged.success_count += part.success_count;
    }
    merged
}

/// Returns the results by second, in a form that can be summed over generators and time ranges.
pub fn build_timeline<'a>(
    parts: impl IntoIterator<Item = &'a Series>,
) -> BTreeMap<u64, SecondResults> {
    let merged = merge_series(parts);
    let mut timeline = BTreeMap::<u64, SecondResults>::new();
    for (second, histogram) in merged.latencies {
        let buckets = histogram.iter_recorded();
        timeline.entry(second).or_default().latency_counts =
            buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
    }
    for ((second, cause), count) in merged.failure_counts {
        timeline.entry(second).or_default().failure_counts.insert(cause, count);
    }
    timeline
}

/// Returns each counter's increase in each second, summed over `threads`.
pub fn build_counter_timeline<'a>(
    threads: impl IntoIterator<Item = &'a [Counters]>,
) -> BTreeMap<&'a str, Vec<u64>> {
    let mut timeline = BTreeMap::<&str, Vec<u64>>::new();
    for (second, pair) in threads.into_iter().flat_map(|samples| samples.windows(2).enumerate()) {
        for (name, total) in &pair[1] {
            let increases = timeline.entry(name).or_default();
            increases.resize(increases.len().max(second + 1), 0);
            increases[second] += total - pair[0][name];
        }
    }
    timeline
}

pub fn summarize_series<'a>(parts: impl IntoIterator<Item = &'a Series>) -> Summary {
    let merged = merge_series(parts);
    let total = merged.latencies.values().fold(create_histogram(), |total, second| total + second);
    let mut refusals_by_cause = BTreeMap::new();
    for ((_, cause), count) in merged.failure_counts {
        *refusals_by_cause.entry(cause).or_default() += count;
    }
    let unknown_count = refusals_by_cause.remove(UNKNOWN_CAUSE).unwrap_or(0);
    let get_quantile_ms =
        |histogram: &Histogram<u32>, quantile| histogram.value_at_quantile(quantile) as f64 / 1e3;
    let p99_by_second_ms =
        Vec::from_iter(merged.latencies.values().map(|second| get_quantile_ms(second, 0.99)));
    let slow_buckets =
        total.iter_recorded().filter(|bucket| bucket.value_iterated_to() > 1_000_000);
    Summary {
        success_count: merged.success_count,
        refused_count: refusals_by_cause.values().sum(),
        unknown_count,
        p50_ms: get_quantile_ms(&total, 0.5),
        p99_ms: get_quantile_ms(&total, 0.99),
        p999_ms: get_quantile_ms(&total, 0.999),
        max_ms: get_quantile_ms(&total, 1.0),
        worst_second_p99_ms: p99_by_second_ms.iter().copied().fold(0.0, f64::max),
        p99_by_second_ms,
        over_one_second_count: slow_buckets.map(|bucket| u64::from(bucket.count_at_value())).sum(),
        refusals_by_cause,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_outage_shows_in_the_worst_second_but_not_in_the_overall_p99() {
        let (mut healthy, mut failing) = (Series::default(), Series::default());
        for index in 0..1000 {
            healthy.record_result(index / 100, Ok(Duration::from_micros(200)));
        }
        failing.record_result(3, Err(OperationError::Unknown));
        failing.record_result(3, Err(OperationError::Refused("NoPeer".to_owned())));
        let summary = summarize_series([&healthy, &failing]);
        assert_eq!(summary.p99_ms, 0.2);
        assert!(summary.worst_second_p99_ms >= 10_000.0);
        assert_eq!((summary.refused_count, summary.unknown_count), (1, 1));
        assert_eq!((summary.success_count, summary.over_one_second_count), (1000, 2));
    }
}
