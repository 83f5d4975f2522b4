//! What recent requests say about a replica: its usual latency, and whether to avoid it.

use std::time::Duration;

use tokio::time::Instant;

use crate::ClientOptions;

/// The avoidance period doubles with each probe, up to this many times.
const MAX_AVOIDANCE_DOUBLINGS: u32 = 4;

/// Requests with similar latency. Health is kept for each class, because a replica with a slow
/// disk or no peer still answers reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestClass {
    Read,
    Write,
    /// Large batches, wide scans, and writes that wait for another region.
    Long,
}

impl RequestClass {
    pub const ALL: [Self; 3] = [Self::Read, Self::Write, Self::Long];
}

/// The state of one replica for one [`RequestClass`].
#[derive(Debug)]
pub(crate) struct Health {
    min_hedge_delay: Duration,
    avoidance_period: Duration,
    mean_latency: Option<Duration>,
    last_timely_answer: Option<Instant>,
    last_failure: Option<Instant>,
    avoided_until: Option<Instant>,
    probe_count: u32,
}

impl Health {
    pub fn new(class: RequestClass, options: &ClientOptions) -> Self {
        let delay_factor = if class == RequestClass::Long { 50 } else { 1 };
        Self {
            min_hedge_delay: options.hedge_delay * delay_factor,
            avoidance_period: options.avoidance_period,
            mean_latency: None,
            last_timely_answer: None,
            last_failure: None,
            avoided_until: None,
            probe_count: 0,
        }
    }

    /// Includes the usual latency, so that requests to a distant replica are not all hedged.
    pub fn hedge_delay(&self) -> Duration {
        self.min_hedge_delay + self.mean_latency.unwrap_or_default() * 3 / 2
    }

    /// The time until an attempt from `started_at` may be late. Once another request has found a
    /// failure, it does not wait for the usual latency too.
    pub fn compute_remaining_delay(&self, started_at: Instant, now: Instant) -> Duration {
        let until_minimum = (started_at + self.min_hedge_delay) - now;
        if !until_minimum.is_zero() || self.last_failure > Some(started_at) {
            return until_minimum;
        }
        ((started_at + self.hedge_delay()) - now).min(self.min_hedge_delay / 4)
    }

    /// Whether to send a request here. After each avoidance period it admits one, as a probe.
    pub fn try_admit_request(&mut self, now: Instant) -> bool {
        match self.avoided_until {
            None => true,
            Some(until) if now < until => false,
            Some(_) => {
                self.probe_count = (self.probe_count + 1).min(MAX_AVOIDANCE_DOUBLINGS);
                self.avoided_until = Some(now + self.avoidance_period * (1 << self.probe_count));
                true
            }
        }
    }

    /// Whether the replica has just answered another request without delay.
    pub fn is_responsive(&self, now: Instant) -> bool {
        self.last_timely_answer.is_some_and(|time| now - time < self.min_hedge_delay / 2)
    }

    pub fn record_answer(&mut self, latency: Duration, now: Instant) {
        let hedge_delay = self.hedge_delay();
        if latency <= hedge_delay {
            self.last_timely_answer = Some(now);
            self.avoided_until = None;
            self.probe_count = 0;
        }
        // The cap keeps one outlier from disabling hedges.
        let sample = latency.min(hedge_delay);
        self.mean_latency = Some(self.mean_latency.map_or(sample, |mean| (mean * 7 + sample) / 8));
    }

    pub fn record_failure(&mut self, now: Instant) {
        self.last_failure = Some(now);
        self.avoided_until.get_or_insert(now + self.avoidance_period);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn failed_replica_gets_one_probe_per_period_until_it_answers() {
        let options = ClientOptions::default();
        let (start, period) = (Instant::now(), options.avoidance_period);
        let mut health = Health::new(RequestClass::Read, &options);
        health.record_failure(start);
        assert!(!health.try_admit_request(start + period / 2));
        assert!(health.try_admit_request(start + period));
        assert!(!health.try_admit_request(start + period * 2));
        assert!(health.try_admit_request(start + period * 3));
        health.record_answer(MILLISECOND, start + period * 3);
        assert!(health.try_admit_request(start + period * 3));
    }

    #[test]
    fn a_later_failure_shortens_the_delay_of_a_pending_attempt() {
        let start = Instant::now();
        let mut health = Health::new(RequestClass::Write, &ClientOptions::default());
        health.record_answer(MILLISECOND * 12, start);
        health.record_failure(start);
        let list_delays = |health: &Health| {
            [0, 20, 37, 38].map(|age| {
                health.compute_remaining_delay(start, start + MILLISECOND * age).as_millis()
            })
        };
        assert_eq!(list_delays(&health), [20, 5, 1, 0]);
        health.record_failure(start + MILLISECOND);
        assert_eq!(list_delays(&health), [20, 0, 0, 0]);
    }

    #[test]
    fn hedge_delay_follows_the_usual_latency_but_not_an_outlier() {
        let now = Instant::now();
        let mut health = Health::new(RequestClass::Write, &ClientOptions::default());
        health.record_answer(MILLISECOND * 3, now);
        health.record_answer(MILLISECOND * 5000, now);
        assert!(health.hedge_delay() < MILLISECOND * 30);
        for _ in 0..30 {
            health.record_answer(MILLISECOND * 80, now);
        }
        assert!(health.hedge_delay() > MILLISECOND * 100);
    }
}
