//! Limits optional attempts, so that a slow cluster does not get a multiple of its load.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// Requests that earn one extra attempt.
const REQUESTS_PER_ATTEMPT: u32 = 20;

/// A token bucket that starts full and counts in requests.
#[derive(Debug)]
pub(crate) struct AttemptBudget {
    balance: AtomicU32,
    capacity: u32,
}

impl AttemptBudget {
    pub fn new(burst_attempt_count: u32) -> Self {
        let capacity = burst_attempt_count.saturating_mul(REQUESTS_PER_ATTEMPT);
        Self { balance: AtomicU32::new(capacity), capacity }
    }

    pub fn record_request(&self) {
        let add_one = |balance: u32| (balance < self.capacity).then(|| balance + 1);
        let _ = self.balance.fetch_update(Relaxed, Relaxed, add_one);
    }

    pub fn try_withdraw_attempt(&self) -> bool {
        let subtract_cost = |balance: u32| balance.checked_sub(REQUESTS_PER_ATTEMPT);
        self.balance.fetch_update(Relaxed, Relaxed, subtract_cost).is_ok()
    }
}
