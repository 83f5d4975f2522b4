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
    /// The arrival of the last sample with a short round trip, unless another has contradicted it.
    precise_at: Option<Instant>,
}

impl TimeEstimate {
    /// Combines `previous` with the `Recall-Time` of a request that was sent at `sent_at`.
    pub fn from_sample(previous: Option<Self>, sample: Timestamp, sent_at: Instant) -> Self {
        let now = Instant::now();
        let round_trip = now - sent_at;
        let precise_at = (round_trip <= MAX_PRECISE_ROUND_TRIP).then_some(now);
        let Some(previous) =
            previous.filter(|previous| precise_at.is_none() || sent_at < previous.requested_at)
        else {
            return Self {
                server_time: sample,
                updated_at: now,
                requested_at: sent_at,
                precise_at,
            };
        };
        // A slow or reordered sample only bounds the time.
        let expected_time = previous.estimate_time(now);
        let server_time = expected_time.clamp(sample, sample + round_trip);
        Self {
            server_time,
            updated_at: now,
            requested_at: previous.requested_at.max(sent_at),
            precise_at: precise_at.or(previous.precise_at.filter(|_| server_time == expected_time)),
        }
    }

    pub fn estimate_time(&self, now: Instant) -> Timestamp {
        self.server_time + (now - self.updated_at)
    }

    /// Whether the estimate has reached the replicas' time at `started_at`. Unless
    /// `requires_new_sample` is set, it may lag by `MAX_PRECISE_ROUND_TRIP`.
    pub fn covers_call(&self, started_at: Instant, requires_new_sample: bool) -> bool {
        let is_precise = self.precise_at.is_some_and(|time| time.elapsed() <= MAX_SAMPLE_AGE);
        self.requested_at >= started_at || is_precise && !requires_new_sample
    }
}
