//! Limits additional attempts, so that a slow cluster does not get a multiple of its load.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ClientOptions;

/// The part of a balance above its burst count loses `DECAY_FACTOR` in each interval. So a busy
/// client can save what it earns in ten seconds, which covers the detection of a paused replica.
const DECAY_INTERVAL: Duration = Duration::from_secs(1);
const DECAY_FACTOR: f64 = 0.9;

/// The reason for an additional attempt. Each has its own budget, so none can starve another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AttemptReason {
    /// A hedge, because the replica answers no request.
    SilentReplica,
    /// A hedge, although the replica answers other requests.
    SlowRequest,
    /// Another round starts after a refusal for lack of capacity.
    OverloadRetry,
    /// The request continues in a region that has answered `behind_token`.
    TokenRetry,
}

/// One token bucket for each [`AttemptReason`], which requests fill.
pub(crate) struct AttemptBudgets(Mutex<BudgetState>);

struct BudgetState {
    /// Indexed by `AttemptReason as usize`.
    buckets: [Bucket; 4],
    decayed_at: Instant,
}

struct Bucket {
    balance: f64,
    burst_count: f64,
    attempts_per_request: f64,
}

impl Bucket {
    /// A `burst_count` of 0 allows no attempt at all.
    fn new(burst_count: u32, attempts_per_request: f64) -> Self {
        Self {
            balance: burst_count.into(),
            burst_count: burst_count.into(),
            attempts_per_request: if burst_count == 0 { 0.0 } else { attempts_per_request },
        }
    }
}

impl AttemptBudgets {
    pub fn new(options: &ClientOptions, now: Instant) -> Self {
        let buckets = [
            Bucket::new(options.hedge_burst_count, 0.05),
            Bucket::new(options.hedge_burst_count.div_ceil(10), 0.01),
            Bucket::new(options.overload_retry_count, 0.05),
            Bucket::new(options.overload_retry_count.div_ceil(5), 0.01),
        ];
        Self(Mutex::new(BudgetState { buckets, decayed_at: now }))
    }

    pub fn record_request(&self, now: Instant) {
        let state = &mut *self.0.lock();
        let elapsed = now - state.decayed_at;
        if elapsed >= DECAY_INTERVAL {
            let lost_share = 1.0 - DECAY_FACTOR.powf(elapsed.div_duration_f64(DECAY_INTERVAL));
            for bucket in &mut state.buckets {
                bucket.balance -= (bucket.balance - bucket.burst_count).max(0.0) * lost_share;
            }
            state.decayed_at = now;
        }
        for bucket in &mut state.buckets {
            bucket.balance += bucket.attempts_per_request;
        }
    }

    pub fn try_withdraw_attempt(&self, reason: AttemptReason) -> bool {
        let balance = &mut self.0.lock().buckets[reason as usize].balance;
        let is_allowed = *balance >= 1.0;
        if is_allowed {
            *balance -= 1.0;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_saves_its_burst_count_and_what_it_earns_in_ten_seconds() {
        for (hedge_burst_count, expected_counts) in [(0, 0..1), (100, 590..610)] {
            let options = ClientOptions { hedge_burst_count, ..ClientOptions::default() };
            let start = Instant::now();
            let budgets = AttemptBudgets::new(&options, start);
            for time_ms in 0..100_000 {
                budgets.record_request(start + Duration::from_millis(time_ms));
            }
            let count = (0..)
                .take_while(|_| budgets.try_withdraw_attempt(AttemptReason::SilentReplica))
                .count();
            assert!(expected_counts.contains(&count), "{count}");
            assert!(budgets.try_withdraw_attempt(AttemptReason::OverloadRetry));
        }
    }
}
