//! What recent requests say about a replica: its usual latency, and whether to avoid it.
//!
//! A request costs several times as much on a replica that has not cached its assistant. So a stall
//! causes only hedges, and assistants move only after a failure or a long silence
//! (journal/feedback-loops.md).

use std::time::Duration;

use tokio::time::Instant;

use crate::ClientOptions;
use crate::budget::AttemptReason;

/// An attempt this old counts as lost. It exceeds the server's default acknowledgement timeout.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// The avoidance period doubles with each probe, up to this many times.
const MAX_AVOIDANCE_DOUBLINGS: u32 = 4;
/// The least hedge delay before the first answer. It covers connecting to another region.
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// A replica is avoided once its silence exceeds its hedge delay by this multiple of the minimum.
const SILENCE_DELAY_FACTOR: u32 = 16;
/// If a replica answers other requests, a late one is probably expensive and would be late on
/// every replica. It is hedged only after this multiple of the hedge delay.
const RESPONSIVE_DELAY_FACTOR: u32 = 5;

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

/// What to do about an attempt that has no answer yet.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum HedgeDecision {
    WaitUntil(Instant),
    /// Copy the request to the next replica, if the budget allows it.
    Hedge(AttemptReason),
    /// The replica is avoided, so the request moves without a budget.
    FailOver,
}

/// The state of one replica for one [`RequestClass`].
#[derive(Debug)]
pub(crate) struct Health {
    min_hedge_delay: Duration,
    avoidance_period: Duration,
    mean_latency: Option<Duration>,
    /// The start of the first attempt after the last answer.
    silent_since: Option<Instant>,
    /// The start of the second such attempt. One late answer may be that of an expensive request,
    /// so the replica counts as stalled only once this attempt is late too (journal/small-clients.md).
    second_attempt_at: Option<Instant>,
    avoidance: Option<Avoidance>,
}

#[derive(Debug)]
struct Avoidance {
    starts_at: Instant,
    next_probe_at: Instant,
    probe_count: u32,
}

impl Health {
    pub fn new(class: RequestClass, options: &ClientOptions) -> Self {
        let delay_factor = if class == RequestClass::Long { 50 } else { 1 };
        Self {
            min_hedge_delay: options.hedge_delay * delay_factor,
            avoidance_period: options.avoidance_period,
            mean_latency: None,
            silent_since: None,
            second_attempt_at: None,
            avoidance: None,
        }
    }

    /// Includes the usual latency, so that requests to a distant replica are not all hedged.
    pub fn hedge_delay(&self) -> Duration {
        match self.mean_latency {
            Some(mean) => self.min_hedge_delay + mean * 3 / 2,
            None => self.min_hedge_delay.max(INITIAL_HEDGE_DELAY),
        }
    }

    pub fn decide_hedge(&mut self, started_at: Instant, now: Instant) -> HedgeDecision {
        if now < started_at + self.min_hedge_delay {
            return HedgeDecision::WaitUntil(started_at + self.min_hedge_delay);
        }
        if self.update_avoidance(now).is_some() {
            return HedgeDecision::FailOver;
        }
        // Before the first answer, the hedge delay is long enough for one attempt to suffice.
        let stalled_since =
            if self.mean_latency.is_some() { self.second_attempt_at } else { self.silent_since };
        let silent_at = stalled_since.unwrap_or(now) + self.hedge_delay();
        let slow_at = started_at + self.hedge_delay() * RESPONSIVE_DELAY_FACTOR;
        if now >= silent_at {
            HedgeDecision::Hedge(AttemptReason::SilentReplica)
        } else if now >= slow_at {
            HedgeDecision::Hedge(AttemptReason::SlowRequest)
        } else {
            HedgeDecision::WaitUntil(silent_at.min(slow_at))
        }
    }

    /// Whether the replica is not avoided, or a probe is due.
    pub fn is_available(&mut self, now: Instant) -> bool {
        self.update_avoidance(now).is_none_or(|avoidance| now >= avoidance.next_probe_at)
    }

    /// An attempt on an avoided replica counts as its probe, if one is due.
    pub fn record_attempt(&mut self, now: Instant) {
        let start = if self.silent_since.is_some() {
            &mut self.second_attempt_at
        } else {
            &mut self.silent_since
        };
        start.get_or_insert(now);
        if let Some(avoidance) = self.avoidance.as_mut().filter(|each| now >= each.next_probe_at) {
            avoidance.probe_count = (avoidance.probe_count + 1).min(MAX_AVOIDANCE_DOUBLINGS);
            avoidance.next_probe_at = now + self.avoidance_period * (1 << avoidance.probe_count);
        }
    }

    /// Ends the silence and the avoidance.
    pub fn record_answer(&mut self) {
        (self.silent_since, self.second_attempt_at, self.avoidance) = (None, None, None);
    }

    pub fn record_latency(&mut self, latency: Duration) {
        // The cap keeps one outlier from disabling hedges.
        let sample = latency.min(self.hedge_delay());
        self.mean_latency = Some(self.mean_latency.map_or(sample, |mean| (mean * 7 + sample) / 8));
    }

    pub fn record_failure(&mut self, now: Instant) {
        self.start_avoidance(now);
    }

    fn start_avoidance(&mut self, starts_at: Instant) {
        if self.avoidance.as_ref().is_none_or(|avoidance| starts_at < avoidance.starts_at) {
            let next_probe_at = starts_at + self.avoidance_period;
            self.avoidance = Some(Avoidance { starts_at, next_probe_at, probe_count: 0 });
        }
    }

    /// Starts an avoidance after a long silence, and returns the one that is in force.
    fn update_avoidance(&mut self, now: Instant) -> Option<&Avoidance> {
        let margin = (self.min_hedge_delay * SILENCE_DELAY_FACTOR).min(ATTEMPT_TIMEOUT);
        if self.silent_since.is_some_and(|start| now - start >= self.hedge_delay() + margin) {
            // This process may have been stalled itself, so it first gets time to read its sockets.
            self.start_avoidance(now + self.min_hedge_delay);
        }
        self.avoidance.as_ref().filter(|avoidance| now >= avoidance.starts_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a replica with a hedge delay of 23 ms, and a function from milliseconds to times.
    fn create_health() -> (Health, impl Fn(u64) -> Instant) {
        let mut health = Health::new(RequestClass::Read, &ClientOptions::default());
        health.record_latency(Duration::from_millis(2));
        let start = Instant::now();
        (health, move |time_ms| start + Duration::from_millis(time_ms))
    }

    #[test]
    fn failed_replica_gets_one_probe_per_period_until_it_answers() {
        let (mut health, to_time) = create_health();
        health.record_failure(to_time(0));
        let probe_times = (0..2000).filter(|time_ms| {
            let now = to_time(*time_ms);
            health.is_available(now).then(|| health.record_attempt(now)).is_some()
        });
        assert_eq!(Vec::from_iter(probe_times), [200, 600, 1400]);
        health.record_answer();
        assert!(health.is_available(to_time(2000)));
    }

    #[test]
    fn a_stall_causes_hedges_and_only_a_long_silence_causes_avoidance() {
        let (mut health, to_time) = create_health();
        health.record_attempt(to_time(0));
        health.record_attempt(to_time(0));
        for (start_ms, now_ms, expected) in [
            (0, 20, HedgeDecision::WaitUntil(to_time(23))),
            (0, 23, HedgeDecision::Hedge(AttemptReason::SilentReplica)),
            (290, 300, HedgeDecision::WaitUntil(to_time(310))),
            (290, 343, HedgeDecision::Hedge(AttemptReason::SilentReplica)),
            (290, 363, HedgeDecision::FailOver),
        ] {
            assert_eq!(health.is_available(to_time(now_ms)), expected != HedgeDecision::FailOver);
            assert_eq!(health.decide_hedge(to_time(start_ms), to_time(now_ms)), expected);
        }
    }

    /// Clients with a few requests a second once hedged every expensive request, or 5% of all.
    #[test]
    fn one_late_attempt_is_no_stall_unless_the_replica_has_never_answered() {
        let (mut health, to_time) = create_health();
        let hedge = HedgeDecision::Hedge(AttemptReason::SilentReplica);
        health.record_attempt(to_time(0));
        assert_eq!(
            health.decide_hedge(to_time(0), to_time(30)),
            HedgeDecision::WaitUntil(to_time(53))
        );
        health.record_attempt(to_time(40));
        assert_eq!(
            health.decide_hedge(to_time(0), to_time(53)),
            HedgeDecision::WaitUntil(to_time(63))
        );
        assert_eq!(health.decide_hedge(to_time(0), to_time(63)), hedge);

        let mut health = Health::new(RequestClass::Read, &ClientOptions::default());
        health.record_attempt(to_time(0));
        assert_eq!(health.decide_hedge(to_time(0), to_time(300)), hedge);
    }

    #[test]
    fn a_stall_of_the_client_causes_no_avoidance() {
        let (mut health, to_time) = create_health();
        health.record_attempt(to_time(0));
        assert!(health.is_available(to_time(5000)));
        health.record_answer();
        assert!(health.is_available(to_time(5100)));
    }

    #[test]
    fn a_slow_request_on_a_responsive_replica_is_hedged_late() {
        let (mut health, to_time) = create_health();
        let decisions = [100, 115].map(|now_ms| health.decide_hedge(to_time(0), to_time(now_ms)));
        let hedge = HedgeDecision::Hedge(AttemptReason::SlowRequest);
        assert_eq!(decisions, [HedgeDecision::WaitUntil(to_time(115)), hedge]);
    }

    #[test]
    fn hedge_delay_follows_the_usual_latency_but_not_an_outlier() {
        let (mut health, _) = create_health();
        health.record_latency(Duration::from_secs(5));
        assert!(health.hedge_delay() < Duration::from_millis(30));
        for _ in 0..30 {
            health.record_latency(Duration::from_millis(80));
        }
        assert!(health.hedge_delay() > Duration::from_millis(100));
    }
}
