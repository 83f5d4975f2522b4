//! Estimates the replicas' time. The wall clock is never read, since it may be wrong.

use std::time::Duration;

use recallstore_model::Timestamp;
use tokio::time::Instant;

/// Bounds the drift of the estimate, and the effect of a sample from a replica with a wrong clock.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(5);
/// A sample lags by up to its round trip, which includes any stall of this process.
const MAX_PRECISE_ROUND_TRIP: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(crate) struct TimeEstimate {
    /// The replicas' time at `updated_at`.
    server_time: Timestamp,
    updated_at: Instant,
    /// The start of the latest request with a sample. The estimate is not below the time then.
    requested_at: Instant,
    upper_bound: UpperBound,
}

/// The replicas had not passed `sample` at `sent_at`.
#[derive(Clone, Copy)]
struct UpperBound {
    sample: Timestamp,
    sent_at: Instant,
    /// False after a long round trip, or once another sample has contradicted it.
    is_precise: bool,
}

impl UpperBound {
    fn compute_time(self, now: Instant) -> Timestamp {
        self.sample + now.saturating_duration_since(self.sent_at)
            - self.sent_at.saturating_duration_since(now)
    }

    fn is_usable(self) -> bool {
        self.is_precise && self.sent_at.elapsed() <= MAX_SAMPLE_AGE
    }

    fn combine_with(mut self, next: Self, is_write: bool) -> Self {
        self.is_precise &= next.sample <= self.compute_time(Instant::now());
        // A write waits for the time of its key, so its sample would raise each bound further.
        let is_renewal = next.is_precise && !is_write && !self.is_usable();
        if is_renewal || next.sample < self.compute_time(next.sent_at) { next } else { self }
    }
}

impl TimeEstimate {
    /// Combines `previous` with the `Recall-Time` of a request that was sent at `sent_at`.
    pub fn from_sample(
        previous: Option<Self>,
        sample: Timestamp,
        sent_at: Instant,
        is_write: bool,
    ) -> Self {
        let now = Instant::now();
        let round_trip = now - sent_at;
        let is_precise = round_trip <= MAX_PRECISE_ROUND_TRIP;
        let upper_bound = UpperBound { sample, sent_at, is_precise };
        let mut next =
            Self { server_time: sample, updated_at: now, requested_at: sent_at, upper_bound };
        if let Some(previous) = previous {
            next.upper_bound = previous.upper_bound.combine_with(upper_bound, is_write);
            next.requested_at = previous.requested_at.max(sent_at);
            // A slow or reordered sample only bounds the time.
            if !is_precise || sent_at < previous.requested_at {
                next.server_time = previous.estimate_time(now).clamp(sample, sample + round_trip);
            }
        }
        next
    }

    pub fn estimate_time(&self, now: Instant) -> Timestamp {
        self.server_time + (now - self.updated_at)
    }

    /// Whether a key can reach the replicas' time at `started_at` without a further sample. Unless
    /// `requires_new_sample` is set, it may exceed the time by `MAX_PRECISE_ROUND_TRIP`.
    pub fn covers_call(&self, started_at: Instant, requires_new_sample: bool) -> bool {
        self.requested_at >= started_at || self.upper_bound.is_usable() && !requires_new_sample
    }

    /// Returns what a key must exceed to follow all writes before the call at `started_at`.
    pub fn compute_min_timestamp(&self, started_at: Instant) -> Timestamp {
        if self.requested_at >= started_at {
            return Timestamp(0);
        }
        self.upper_bound.compute_time(started_at)
    }
}
