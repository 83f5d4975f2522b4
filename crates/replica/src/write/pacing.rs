//! Spaces the commits of concurrent writes, so that they share syncs (journal/commit-pacing.md
//! and journal/commit-path-cost.md).

use std::ops::Range;
use std::time::Duration;

/// The interval for each awaited write in a group beyond the first.
const INTERVAL_PER_WRITE: Duration = Duration::from_millis(2);
const MAX_INTERVAL: Duration = Duration::from_millis(8);
/// Each commit shortens the interval by at most this fraction. Group sizes are random, and one
/// small group would otherwise start a series of commits of single writes.
const DECAY_DIVISOR: u32 = 16;
/// After a group of this size, the next commit starts at once.
const FULL_GROUP_BYTES: usize = 1 << 20;
/// The longest allowed interval rises from zero to `MAX_INTERVAL` between these awaited writes a
/// second. Below them, a large group only follows a slow sync, and a delay would save few commits.
const PACED_RATES: Range<f64> = 260.0..380.0;
/// At this many awaited writes a second, the next one commits sooner on average than the next tick.
const FREQUENT_COMMIT_RATE: f64 = 50.0;
/// No further commit is expected once none has had an awaited write for this long.
const MAX_COMMIT_GAP: Duration = Duration::from_millis(20);
/// The time constant of the moving average of that rate.
const RATE_WINDOW: Duration = Duration::from_millis(200);

/// Invariant: the interval never exceeds what the largest recent group justifies, nor what the
/// recent rate does. A sequential writer makes groups of one write, and so never waits.
#[derive(Default)]
pub(super) struct CommitPacer {
    interval: Duration,
    /// The awaited writes a second, as of the last commit with such a write.
    rate: f64,
    last_awaited_at: Duration,
    next_commit_at: Duration,
}

impl CommitPacer {
    /// Records a commit of `byte_count` bytes that starts at `now`. Requests on this replica or on
    /// its peers wait for `awaited_count` of its writes.
    pub fn record_group(&mut self, awaited_count: usize, byte_count: usize, now: Duration) {
        let justified = INTERVAL_PER_WRITE * awaited_count.saturating_sub(1) as u32;
        let decayed = self.interval - self.interval / DECAY_DIVISOR;
        if awaited_count > 0 {
            self.update_rate(awaited_count, now);
        }
        let fraction = (self.rate - PACED_RATES.start) / (PACED_RATES.end - PACED_RATES.start);
        self.interval = justified.max(decayed).min(MAX_INTERVAL.mul_f64(fraction.clamp(0.0, 1.0)));
        let is_behind = byte_count >= FULL_GROUP_BYTES;
        self.next_commit_at = if is_behind { now } else { now + self.interval };
    }

    /// Whether awaited writes are so frequent that the entries of peers can wait for their next commit.
    pub fn expects_commit(&self, now: Duration) -> bool {
        self.rate >= FREQUENT_COMMIT_RATE && now < self.last_awaited_at + MAX_COMMIT_GAP
    }

    fn update_rate(&mut self, awaited_count: usize, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_awaited_at, now));
        // Unlike `exp`, a division gives the same bits on every platform.
        self.rate = self.rate / (1.0 + elapsed.div_duration_f64(RATE_WINDOW))
            + awaited_count as f64 / RATE_WINDOW.as_secs_f64();
    }

    /// Lets the next commit start at `time`, or earlier.
    pub fn limit_delay(&mut self, time: Duration) {
        self.next_commit_at = self.next_commit_at.min(time);
    }

    pub fn compute_delay(&self, now: Duration) -> Duration {
        self.next_commit_at.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMMIT_DURATION: Duration = Duration::from_millis(1);

    /// Returns the commits per second and the mean wait, for Poisson arrivals at `rate` per second.
    fn simulate_arrivals(rate: f64) -> (usize, Duration) {
        const SECOND_COUNT: usize = 20;
        let (mut rng, mut pacer) = (fastrand::Rng::with_seed(1), CommitPacer::default());
        let mut draw_gap = || Duration::from_secs_f64(-(1.0 - rng.f64()).ln() / rate);
        let (mut arrival, mut now) = (draw_gap(), Duration::ZERO);
        let (mut commit_count, mut waits) = (0, Vec::new());
        while now.as_secs() < SECOND_COUNT as u64 {
            now = arrival.max(now + pacer.compute_delay(now));
            let previous_count = waits.len();
            while arrival <= now {
                waits.push(now - arrival);
                arrival += draw_gap();
            }
            pacer.record_group(waits.len() - previous_count, 0, now);
            (commit_count, now) = (commit_count + 1, now + COMMIT_DURATION);
        }
        (commit_count / SECOND_COUNT, waits.iter().sum::<Duration>() / waits.len() as u32)
    }

    #[test]
    fn no_arrival_rate_causes_more_than_300_commits_a_second() {
        for rate in (100..=4000).step_by(100) {
            let (commit_count, _) = simulate_arrivals(rate.into());
            assert!(commit_count <= 300, "{commit_count} commits a second at the rate {rate}");
        }
    }

    #[test]
    fn writes_at_a_low_rate_hardly_wait() {
        let (_, mean_wait) = simulate_arrivals(200.0);
        assert!(mean_wait < COMMIT_DURATION / 2, "the mean wait is {mean_wait:?}");
    }

    #[test]
    fn a_group_that_follows_a_slow_sync_delays_no_write_at_a_low_rate() {
        let (mut pacer, mut now) = (CommitPacer::default(), Duration::ZERO);
        for awaited_count in [1; 200].into_iter().chain([4]) {
            now += Duration::from_millis(5) * awaited_count as u32;
            pacer.record_group(awaited_count, 0, now);
        }
        assert_eq!(pacer.compute_delay(now), Duration::ZERO);
        assert!(pacer.expects_commit(now) && !pacer.expects_commit(now + MAX_COMMIT_GAP));
    }

    #[test]
    fn a_sequential_writer_stops_waiting_after_a_burst() {
        let mut pacer = CommitPacer::default();
        pacer.record_group(1000, 0, Duration::ZERO);
        assert_eq!(pacer.compute_delay(Duration::ZERO), MAX_INTERVAL);
        (0..33).for_each(|_| pacer.record_group(1, 0, Duration::ZERO));
        assert!(pacer.compute_delay(Duration::ZERO) < COMMIT_DURATION);
    }
}
