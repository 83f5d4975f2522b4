//! What a replica measures about itself, and its Prometheus form.

mod exposition;
mod process;
mod requests;
mod retries;

pub(crate) use exposition::MetricsSample;
pub(crate) use process::ProcessUsage;
pub(crate) use requests::{
    ERROR_CODES, Operation, Outcome, RequestMetrics, list_latency_bounds_seconds,
};
pub(crate) use retries::record_retry;
