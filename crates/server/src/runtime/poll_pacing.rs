//! Lets a busy event loop poll its sockets once per interval, instead of waking for each request.
//!
//! The requests of one interval then share a wake-up, system calls and warm CPU caches, and each waits
//! half an interval on average (journal/poll-pacing.md). A client that sends its next request only
//! after a response would lose most of its throughput to those waits. So a loop keeps pacing only
//! while its request rate stays near the rate that it has just measured without pacing.

use std::cell::Cell;
use std::time::{Duration, Instant};

pub(crate) const DEFAULT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The request rate is measured over this time.
const WINDOW: Duration = Duration::from_millis(40);
/// With fewer requests per interval, the additional wake-ups of the timer outweigh the gain.
const MIN_REQUESTS_PER_INTERVAL: f64 = 1.5;
/// Pacing stops if the rate falls below this fraction of the rate without it.
const MIN_RATE_RATIO: f64 = 0.7;
/// After this time, one window without pacing shows whether the clients have changed.
const MAX_PACED_DURATION: Duration = Duration::from_secs(1);
/// The time without pacing doubles between these values while pacing keeps lowering the rate.
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_millis(3200);

thread_local! {
    static REQUEST_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Counts a request that the calling event loop has received.
pub(crate) fn count_request() {
    REQUEST_COUNT.set(REQUEST_COUNT.get() + 1);
}

pub(super) fn get_request_count() -> u64 {
    REQUEST_COUNT.get()
}

/// A loop's total number of requests at some time.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub time: Instant,
    pub request_count: u64,
}

impl Sample {
    fn compute_rate_since(self, start: Self) -> f64 {
        (self.request_count - start.request_count) as f64 / (self.time - start.time).as_secs_f64()
    }
}

enum Mode {
    Immediate { backoff_end: Instant },
    Paced { end: Instant, unpaced_rate: f64 },
}

/// Decides how long one event loop sleeps before it polls its sockets.
pub(super) struct PollPacer {
    interval: Duration,
    mode: Mode,
    window_start: Sample,
    backoff: Duration,
    woken_at: Instant,
}

impl PollPacer {
    /// An `interval` of zero turns pacing off.
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self {
            interval,
            mode: Mode::Immediate { backoff_end: now },
            window_start: Sample { time: now, request_count: 0 },
            backoff: MIN_BACKOFF,
            woken_at: now,
        }
    }

    pub fn record_wake_up(&mut self, now: Instant) {
        self.woken_at = now;
    }

    /// Call it when the loop has no runnable task.
    pub fn compute_delay(&mut self, sample: Sample) -> Duration {
        if sample.time >= self.window_start.time + WINDOW {
            let rate = sample.compute_rate_since(std::mem::replace(&mut self.window_start, sample));
            self.update_mode(rate, sample.time);
        }
        match self.mode {
            Mode::Immediate { .. } => Duration::ZERO,
            Mode::Paced { .. } => (self.woken_at + self.interval).duration_since(sample.time),
        }
    }

    fn update_mode(&mut self, rate: f64, now: Instant) {
        let is_busy = rate * self.interval.as_secs_f64() >= MIN_REQUESTS_PER_INTERVAL;
        match self.mode {
            Mode::Immediate { backoff_end } if is_busy && now >= backoff_end => {
                self.mode = Mode::Paced { end: now + MAX_PACED_DURATION, unpaced_rate: rate };
            }
            Mode::Paced { unpaced_rate, .. } if rate < MIN_RATE_RATIO * unpaced_rate => {
                self.mode = Mode::Immediate { backoff_end: now + self.backoff };
                self.backoff = (2 * self.backoff).min(MAX_BACKOFF);
            }
            Mode::Paced { end, .. } if now >= end => {
                (self.mode, self.backoff) = (Mode::Immediate { backoff_end: now }, MIN_BACKOFF);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVICE_TIME: Duration = Duration::from_micros(40);
    const ROUND_TRIP: Duration = Duration::from_micros(60);
    const RUN_SECONDS: u32 = 30;

    /// Simulates one loop with Poisson arrivals at `open_rate`, and with `client_count` sequential
    /// clients. Returns the sequential requests per second, and the requests per wake-up.
    fn simulate_loop(interval: Duration, open_rate: f64, client_count: usize) -> (f64, f64) {
        let (start, mut rng) = (Instant::now(), fastrand::Rng::with_seed(1));
        let mut draw_gap = || Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / open_rate);
        let mut pacer = PollPacer::new(interval, start);
        let (mut next_arrival, mut clients) = (start + draw_gap(), vec![start; client_count]);
        let (mut now, mut request_count, mut sequential_count, mut wake_up_count) =
            (start, 0, 0, 0);
        while now < start + Duration::from_secs(RUN_SECONDS.into()) {
            now += pacer.compute_delay(Sample { time: now, request_count });
            now = now.max(clients.iter().copied().fold(next_arrival, Instant::min));
            pacer.record_wake_up(now);
            wake_up_count += 1;
            let polled_at = now;
            while next_arrival <= polled_at {
                next_arrival += draw_gap();
                (now, request_count) = (now + SERVICE_TIME, request_count + 1);
            }
            for arrival in clients.iter_mut().filter(|arrival| **arrival <= polled_at) {
                (now, request_count) = (now + SERVICE_TIME, request_count + 1);
                (*arrival, sequential_count) = (now + ROUND_TRIP, sequential_count + 1);
            }
        }
        let sequential_rate = f64::from(sequential_count) / f64::from(RUN_SECONDS);
        (sequential_rate, request_count as f64 / f64::from(wake_up_count))
    }

    #[test]
    fn independent_requests_share_wake_ups_only_at_a_high_rate() {
        for (open_rate, min_batch, max_batch) in
            [(500.0, 1.0, 1.01), (3300.0, 2.5, 3.5), (10_000.0, 7.0, 10.0)]
        {
            let (_, batch) = simulate_loop(DEFAULT_POLL_INTERVAL, open_rate, 0);
            assert!((min_batch..max_batch).contains(&batch), "{batch} at {open_rate}");
        }
    }

    #[test]
    fn sequential_clients_keep_their_throughput() {
        for open_rate in [0.01, 3300.0] {
            for client_count in [1, 2, 4, 8, 32] {
                let [paced, unpaced] = [DEFAULT_POLL_INTERVAL, Duration::ZERO]
                    .map(|interval| simulate_loop(interval, open_rate, client_count).0);
                assert!(paced > 0.95 * unpaced, "{client_count} clients: {paced} of {unpaced}");
            }
        }
    }
}
