//! Corrects a wall clock that is far from the median of the members' clocks. It affects only dates.
//!
//! Clocks are compared as offsets in nanoseconds from the local monotonic clock. A peer's offset is
//! known only within the round trip that measured it, and counts as the value in that range that is
//! nearest to the own clock. So a slow link does not make a peer's clock look slow.

use std::time::Duration;

use recallstore_model::Timestamp;
use serde::{Deserialize, Serialize};

/// A clock that is nearer to the median is not corrected.
const OUTLIER_THRESHOLD: Duration = Duration::from_millis(100);
/// A larger change of the own offset is a jump of the wall clock.
const JUMP_THRESHOLD: Duration = Duration::from_secs(1);
/// Steady durations that differ by less are equal, because message delays blur them.
const STEADY_DURATION_TOLERANCE: Duration = Duration::from_millis(250);

/// The part of a heartbeat that describes the sender's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReport {
    pub wall_time: Timestamp,
    pub monotonic_time: Duration,
    /// The receiver's latest `monotonic_time` on this link, plus the time since that arrived.
    pub echoed_time: Option<Duration>,
    /// The time since the sender started or its wall clock jumped.
    pub steady_duration: Duration,
}

/// The latest reading of this replica's clocks.
#[derive(Clone, Copy)]
pub(crate) struct OwnClock {
    now: Duration,
    wall_time: Timestamp,
    steady_since: Duration,
}

impl OwnClock {
    pub fn new(now: Duration) -> Self {
        Self { now, wall_time: Timestamp(0), steady_since: now }
    }

    pub fn record_reading(&mut self, now: Duration, wall_time: Timestamp) {
        if compute_offset(wall_time, now).abs_diff(self.get_offset()) > JUMP_THRESHOLD.as_nanos() {
            self.steady_since = now;
        }
        (self.now, self.wall_time) = (now, wall_time);
    }

    pub fn get_monotonic_time(&self) -> Duration {
        self.now
    }

    pub fn get_wall_time(&self) -> Timestamp {
        self.wall_time
    }

    /// `received` is the latest sample from the link on which the report is sent.
    pub fn build_report(&self, received: Option<ClockSample>) -> ClockReport {
        let echo_time = |sample: ClockSample| {
            // The own reading can be older than the sample, and the echo must then be older too.
            sample.report.monotonic_time.saturating_add(self.now).saturating_sub(sample.received_at)
        };
        ClockReport {
            wall_time: self.wall_time,
            monotonic_time: self.now,
            echoed_time: received.map(echo_time),
            steady_duration: self.now - self.steady_since,
        }
    }

    /// Whether the wall clock in `sample` may be too far from this one to date writes without it.
    pub fn may_need_correction(&self, sample: ClockSample) -> bool {
        let offset = compute_offset(sample.report.wall_time, sample.received_at);
        offset.abs_diff(self.get_offset()) > JUMP_THRESHOLD.as_nanos()
    }

    fn get_offset(&self) -> i128 {
        compute_offset(self.wall_time, self.now)
    }
}

/// A peer's report, with the local monotonic time of its arrival.
#[derive(Clone, Copy)]
pub(crate) struct ClockSample {
    pub report: ClockReport,
    pub received_at: Duration,
}

impl ClockSample {
    /// Returns `None` for a link's first heartbeat, which echoes nothing.
    pub fn get_round_trip(&self) -> Option<Duration> {
        Some(self.received_at.saturating_sub(self.report.echoed_time?))
    }
}

/// One member's part in the median.
#[derive(Clone, Copy)]
struct Vote {
    min_offset: i128,
    max_offset: i128,
    steady_duration: Duration,
}

impl Vote {
    /// Agrees with the own clock, whatever that shows.
    const NEUTRAL: Self =
        Self { min_offset: i128::MIN, max_offset: i128::MAX, steady_duration: Duration::ZERO };

    /// A sample without a round trip has no vote, because it can have waited through any pause.
    fn from_sample(sample: ClockSample, own: &OwnClock) -> Option<Self> {
        let ClockSample { report, received_at } = sample;
        let min_offset = compute_offset(report.wall_time, received_at);
        Some(Self {
            min_offset,
            max_offset: min_offset + sample.get_round_trip()?.as_nanos() as i128,
            steady_duration: report
                .steady_duration
                .saturating_add(own.now.saturating_sub(received_at)),
        })
    }
}

/// The range of offsets in which the median of the members' clocks lies.
#[derive(Clone, Debug)]
pub struct PeerClocks {
    min_offset: i128,
    max_offset: i128,
}

impl Default for PeerClocks {
    fn default() -> Self {
        Self { min_offset: i128::MIN, max_offset: i128::MAX }
    }
}

impl PeerClocks {
    /// `samples` has the last sample of every peer that this process has heard from.
    pub(crate) fn new(own: &OwnClock, samples: impl Iterator<Item = ClockSample>) -> Self {
        let mut votes: Vec<Vote> = samples
            .filter_map(|sample| Vote::from_sample(sample, own))
            .chain([Vote { steady_duration: own.now - own.steady_since, ..Vote::NEUTRAL }])
            .collect();
        votes.sort_by_key(|vote| own.get_offset().clamp(vote.min_offset, vote.max_offset));
        let index = select_median_index(&votes);
        let mut select_bound = |get_bound: fn(&Vote) -> i128| {
            get_bound(votes.select_nth_unstable_by_key(index, get_bound).1)
        };
        Self {
            min_offset: select_bound(|vote| vote.min_offset),
            max_offset: select_bound(|vote| vote.max_offset),
        }
    }

    /// Returns the nanoseconds by which `wall_time` is ahead of the median.
    pub fn measure_error(&self, wall_time: Timestamp, now: Duration) -> i128 {
        let own = compute_offset(wall_time, now);
        own - own.clamp(self.min_offset, self.max_offset)
    }

    /// Returns `wall_time`, or the median if `wall_time` is far from it.
    pub fn correct_wall_time(&self, wall_time: Timestamp, now: Duration) -> Timestamp {
        let error = self.measure_error(wall_time, now);
        if error.unsigned_abs() <= OUTLIER_THRESHOLD.as_nanos() {
            return wall_time;
        }
        Timestamp((i128::from(wall_time.0) - error).clamp(0, i64::MAX.into()) as u64)
    }
}

fn compute_offset(wall_time: Timestamp, now: Duration) -> i128 {
    i128::from(wall_time.0) - now.as_nanos() as i128
}

/// Of two middle clocks, selects that of the half with the longest steady clock, because clocks
/// go wrong at a start or in a jump. Otherwise it selects the earlier.
fn select_median_index(sorted_votes: &[Vote]) -> usize {
    let (earlier, later) = sorted_votes.split_at(sorted_votes.len() / 2);
    let find_longest =
        |votes: &[Vote]| votes.iter().map(|vote| vote.steady_duration).max().unwrap_or_default();
    let prefers_later = later.len() > earlier.len()
        || find_longest(later).saturating_sub(find_longest(earlier)) > STEADY_DURATION_TOLERANCE;
    if prefers_later { earlier.len() } else { earlier.len() - 1 }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;
    const NOW: Duration = Duration::from_secs(60);

    /// Each clock is its wall time and its steady duration, in seconds.
    fn correct_seconds(own: (u64, u64), peers: &[(u64, u64)], delay: Duration) -> u64 {
        let build_sample = |(wall_seconds, steady_seconds): (u64, u64)| ClockSample {
            report: ClockReport {
                wall_time: Timestamp(wall_seconds * SECOND),
                echoed_time: Some(NOW - delay),
                steady_duration: Duration::from_secs(steady_seconds),
                ..ClockReport::default()
            },
            received_at: NOW,
        };
        let steady_since = NOW - Duration::from_secs(own.1);
        let own = OwnClock { now: NOW, wall_time: Timestamp(own.0 * SECOND), steady_since };
        let clocks = PeerClocks::new(&own, peers.iter().copied().map(build_sample));
        clocks.correct_wall_time(own.wall_time, NOW).0 / SECOND
    }

    #[test]
    fn a_minority_follows_the_median_and_does_not_move_the_others() {
        let right = (100, 1);
        for wrong in [(5, 60), (900, 60)] {
            assert_eq!(correct_seconds(wrong, &[right; 2], Duration::ZERO), 100);
            assert_eq!(correct_seconds(right, &[right, wrong], Duration::ZERO), 100);
        }
    }

    #[test]
    fn two_halves_agree_on_the_longest_steady_clock_or_else_on_the_earlier() {
        for (winner, loser) in [((100, 60), (5, 9)), ((100, 60), (900, 9)), ((100, 9), (900, 9))] {
            for (own, other) in [(winner, loser), (loser, winner)] {
                let peers = [own, other, other];
                assert_eq!(correct_seconds(own, &peers, Duration::ZERO), 100);
            }
        }
    }

    #[test]
    fn delayed_heartbeats_do_not_set_a_clock_back() {
        let (peers, delay) = ([(98, 60); 2], Duration::from_secs(3));
        assert_eq!(correct_seconds((100, 60), &peers, delay), 100);
        assert_eq!(correct_seconds((900, 60), &peers, delay), 101);
    }
}
