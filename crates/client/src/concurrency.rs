//! Limits the attempts in flight to a replica that has answered `overloaded`. A refusal costs a
//! replica almost half as much as an answer, so the excess must not be sent (journal/overload.md).

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Each refusal lowers the limit by one, and this many answers raise it by one.
const ANSWERS_PER_REFUSAL: f64 = 20.0;
const MIN_LIMIT: f64 = 4.0;
/// A limit ends this long after the last refusal, or it would refuse later bursts to an idle replica.
const LIMIT_DURATION: Duration = Duration::from_secs(5);
/// The peak of the attempts in flight is remembered for at least this many round trips.
const PERIOD_ROUND_TRIP_COUNT: u32 = 2;
/// For this long after a refusal, the replica gets no request that another was too busy for.
const DISPLACEMENT_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ConcurrencyLimit(Mutex<LimitState>);

#[derive(Default)]
struct LimitState {
    in_flight_count: u32,
    /// The greatest `in_flight_count` in the current and in the previous period. A period lasts until
    /// as many attempts have ended as its peak times `PERIOD_ROUND_TRIP_COUNT`.
    peak_counts: [u32; 2],
    ended_count: u32,
    /// Both are `None` without a recent refusal.
    limit: Option<f64>,
    refused_at: Option<Instant>,
}

pub(crate) struct Permit<'a>(&'a ConcurrencyLimit);

impl ConcurrencyLimit {
    /// A request that another replica was too busy for (`is_displaced`) may use only half the limit.
    /// It finds cold caches, so it must not replace this replica's own requests.
    pub fn try_acquire(&self, is_displaced: bool) -> Option<Permit<'_>> {
        let mut state = self.0.lock();
        state.has_capacity(is_displaced).then(|| {
            state.in_flight_count += 1;
            state.peak_counts[0] = state.peak_counts[0].max(state.in_flight_count);
            Permit(self)
        })
    }

    /// Whether the replica has capacity to spare. Under a general overload none has, so every
    /// request stays where its assistant is cached (journal/slow-replica-failover.md).
    pub fn accepts_displaced_request(&self) -> bool {
        let mut state = self.0.lock();
        state.has_capacity(true)
            && state.refused_at.is_none_or(|time| time.elapsed() >= DISPLACEMENT_DELAY)
    }
}

impl LimitState {
    fn has_capacity(&mut self, is_displaced: bool) -> bool {
        if self.refused_at.take_if(|time| time.elapsed() >= LIMIT_DURATION).is_some() {
            self.limit = None;
        }
        let required_limit = (self.in_flight_count + 1) * if is_displaced { 2 } else { 1 };
        self.limit.is_none_or(|limit| limit >= required_limit.into())
    }
}

impl Permit<'_> {
    pub fn record_answer(self) {
        self.0.0.lock().limit.iter_mut().for_each(|limit| *limit += ANSWERS_PER_REFUSAL.recip());
    }

    /// The limit starts from the recent peak. Responses arrive in batches, so few attempts are in
    /// flight at the last refusal after a stall, and the replica would then stay mostly idle.
    pub fn record_refusal(self) {
        let mut state = self.0.0.lock();
        let peak_count = state.peak_counts[0].max(state.peak_counts[1]);
        let used_limit = state.limit.unwrap_or(f64::INFINITY).min(peak_count.into());
        state.limit = Some(MIN_LIMIT.max(used_limit - 1.0));
        state.refused_at = Some(Instant::now());
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.in_flight_count -= 1;
        state.ended_count += 1;
        if state.ended_count >= state.peak_counts[0] * PERIOD_ROUND_TRIP_COUNT {
            state.peak_counts = [state.in_flight_count, state.peak_counts[0]];
            state.ended_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_lower_the_limit_and_answers_raise_it() {
        let limit = ConcurrencyLimit::default();
        let acquire_permits = || Vec::from_iter((0..100).map_while(|_| limit.try_acquire(false)));
        let mut permits = acquire_permits();
        assert_eq!(permits.len(), 100);
        permits.drain(..30).for_each(Permit::record_refusal);
        assert!(limit.try_acquire(false).is_none());
        permits.into_iter().for_each(Permit::record_answer);
        assert_eq!(acquire_permits().len(), 73);
        acquire_permits().into_iter().for_each(Permit::record_refusal);
        assert_eq!(acquire_permits().len(), 4);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| limit.try_acquire(true))).len(), 2);
    }

    #[test]
    fn the_limit_starts_from_the_recent_peak() {
        for (later_attempt_count, expected_count) in [(0, 99), (1000, 4)] {
            let limit = ConcurrencyLimit::default();
            let acquire_permits =
                || Vec::from_iter((0..100).map_while(|_| limit.try_acquire(false)));
            let last = acquire_permits().pop().unwrap();
            (0..later_attempt_count)
                .for_each(|_| limit.try_acquire(false).unwrap().record_answer());
            last.record_refusal();
            assert_eq!(acquire_permits().len(), expected_count);
        }
    }

    #[test]
    fn an_old_refusal_does_not_limit_a_burst() {
        let limit = ConcurrencyLimit::default();
        let acquire_permits = || Vec::from_iter((0..100).map_while(|_| limit.try_acquire(false)));
        limit.try_acquire(false).unwrap().record_refusal();
        assert_eq!(acquire_permits().len(), 4);
        assert!(!limit.accepts_displaced_request());
        *limit.0.lock().refused_at.as_mut().unwrap() -= DISPLACEMENT_DELAY;
        assert!(limit.accepts_displaced_request());
        *limit.0.lock().refused_at.as_mut().unwrap() -= LIMIT_DURATION;
        assert_eq!(acquire_permits().len(), 100);
    }
}
