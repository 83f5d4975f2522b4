//! Limits the rate at which backlogs are shipped while this replica's own clients wait for its
//! CPU or disk (journal/paced-shipping.md).

use std::time::Duration;

/// The rate is adjusted once in this time.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A single stall delays requests for a smaller share of an interval, and a standing queue for more.
const MAX_CONGESTED_SHARE: f64 = 0.25;
const DECREASE_FACTOR: f64 = 0.5;
const INCREASE_FACTOR: f64 = 1.1;
/// After this long without congestion its cause has probably ended, so the rate rises faster.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);
const RECOVERY_FACTOR: f64 = 1.5;
const MIN_BYTES_PER_SECOND: f64 = 4e6;
/// The limit is removed once it exceeds the measured rate by this factor.
const UNUSED_LIMIT_FACTOR: f64 = 4.0;
/// Unused time allows a later burst of this length, because a delayed read waits for a tick.
const MAX_BURST_DURATION: Duration = Duration::from_millis(20);

/// Invariant: it has no limit unless requests were congested during a recent backlog.
#[derive(Default)]
pub(crate) struct ShipPacer {
    max_bytes_per_second: Option<f64>,
    next_read_at: Duration,
    decreased_at: Duration,
    interval: Interval,
}

/// The measurement since the last adjustment.
#[derive(Default)]
struct Interval {
    started_at: Duration,
    /// `Host::get_congested_duration` at `started_at`.
    congested_duration: Duration,
    byte_count: u64,
}

impl ShipPacer {
    /// Returns the monotonic time before which the next read of a backlog would exceed the rate.
    pub fn get_next_read_time(&self) -> Duration {
        self.next_read_at
    }

    /// Charges a read of a backlog. `congested_duration` is `Host::get_congested_duration`.
    pub fn record_read(&mut self, byte_count: u64, congested_duration: Duration, now: Duration) {
        self.interval.byte_count += byte_count;
        if now >= self.interval.started_at + ADJUSTMENT_INTERVAL {
            self.adjust_rate(congested_duration, now);
            self.interval = Interval { started_at: now, congested_duration, byte_count: 0 };
        }
        self.next_read_at = self.max_bytes_per_second.map_or(Duration::ZERO, |rate| {
            let start = self.next_read_at.max(now.saturating_sub(MAX_BURST_DURATION));
            // The reads that `ShipQueue` exempts from the limit must not leave a long debt.
            (start + Duration::from_secs_f64(byte_count as f64 / rate))
                .min(now + ADJUSTMENT_INTERVAL)
        });
    }

    fn adjust_rate(&mut self, congested_duration: Duration, now: Duration) {
        let elapsed = now - self.interval.started_at;
        let measured_rate = self.interval.byte_count as f64 / elapsed.as_secs_f64();
        let congested_share =
            (congested_duration - self.interval.congested_duration).div_duration_f64(elapsed);
        self.max_bytes_per_second = if congested_share > MAX_CONGESTED_SHARE {
            self.decreased_at = now;
            Some(MIN_BYTES_PER_SECOND.max(measured_rate * DECREASE_FACTOR))
        } else {
            let is_recovering = now >= self.decreased_at + RECOVERY_DELAY;
            let factor = if is_recovering { RECOVERY_FACTOR } else { INCREASE_FACTOR };
            (self.max_bytes_per_second.map(|rate| rate * factor))
                .filter(|rate| *rate < measured_rate * UNUSED_LIMIT_FACTOR)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_BYTES: u64 = 500_000;
    /// The disk supplies 500 MB/s.
    const READ_DURATION: Duration = Duration::from_millis(1);

    /// A source whose requests are congested while it ships faster than a given rate.
    #[derive(Default)]
    struct Source {
        pacer: ShipPacer,
        now: Duration,
        congested_duration: Duration,
    }

    impl Source {
        /// Ships for 10 s, and returns the rate in MB/s and the congested percentage of that time.
        fn ship_backlog(&mut self, spare_mb_per_second: f64) -> (u64, u64) {
            let (end, initial) = (self.now + Duration::from_secs(10), self.congested_duration);
            let mut byte_count = 0;
            while self.now < end {
                let step = self.pacer.get_next_read_time().saturating_sub(self.now);
                let step = step.max(READ_DURATION);
                if READ_BYTES as f64 / step.as_secs_f64() > spare_mb_per_second * 1e6 {
                    self.congested_duration += step;
                }
                self.now += step;
                byte_count += READ_BYTES;
                self.pacer.record_read(READ_BYTES, self.congested_duration, self.now);
            }
            (byte_count / 10_000_000, (self.congested_duration - initial).as_millis() as u64 / 100)
        }
    }

    #[test]
    fn the_rate_follows_the_capacity_that_the_requests_leave() {
        let mut source = Source::default();
        assert_eq!(source.ship_backlog(1000.0), (500, 0));

        let (rate, congested_percent) = source.ship_backlog(100.0);
        assert!((70..100).contains(&rate) && congested_percent <= 15, "{rate} {congested_percent}");

        assert!((4..7).contains(&source.ship_backlog(0.0).0));
        assert!(source.ship_backlog(1000.0).0 > 400);
        assert_eq!(source.ship_backlog(1000.0), (500, 0));
    }
}
