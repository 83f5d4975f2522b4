//! Corrects a wall clock that is an outlier among the cluster's clocks.

use std::time::Duration;

use recallstore_model::Timestamp;

/// Smaller than the clients' timestamp window, and larger than a one-way delay between regions.
const OUTLIER_THRESHOLD: Duration = Duration::from_millis(100);

/// The peers' wall clocks, each as its offset in nanoseconds from the local monotonic clock.
#[derive(Clone, Debug, Default)]
pub struct PeerClocks {
    sorted_offsets: Vec<i128>,
}

impl PeerClocks {
    pub(crate) fn compute_offset(peer_wall_time: Timestamp, now: Duration) -> i128 {
        i128::from(peer_wall_time.0) - now.as_nanos() as i128
    }

    pub(crate) fn new(mut offsets: Vec<i128>) -> Self {
        offsets.sort_unstable();
        Self { sorted_offsets: offsets }
    }

    /// Returns `wall_time`, or the median of all clocks if `wall_time` is far from it. Of two
    /// middle clocks it takes the earlier, because only a fast clock can hide later writes.
    pub fn correct_wall_time(&self, wall_time: Timestamp, now: Duration) -> Timestamp {
        let own = Self::compute_offset(wall_time, now);
        let (lower, upper) = self.sorted_offsets.split_at(self.sorted_offsets.len() / 2);
        let median = own.clamp(
            lower.last().copied().unwrap_or(i128::MIN),
            upper.first().copied().unwrap_or(i128::MAX),
        );
        if own.abs_diff(median) <= OUTLIER_THRESHOLD.as_nanos() {
            return wall_time;
        }
        Timestamp((median + now.as_nanos() as i128).clamp(0, i64::MAX.into()) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    fn correct_seconds(own: u64, peers: &[u64]) -> u64 {
        let offsets = peers.iter().map(|peer| i128::from(peer * SECOND)).collect();
        PeerClocks::new(offsets).correct_wall_time(Timestamp(own * SECOND), Duration::ZERO).0
            / SECOND
    }

    #[test]
    fn an_outlier_uses_the_median_and_does_not_move_the_others() {
        assert_eq!(correct_seconds(900, &[100, 100]), 100);
        assert_eq!(correct_seconds(5, &[100, 100]), 100);
        assert_eq!(correct_seconds(100, &[100, 900]), 100);
        assert_eq!(correct_seconds(100, &[5, 100, 100]), 100);
    }

    #[test]
    fn two_clocks_agree_on_the_earlier() {
        assert_eq!(correct_seconds(900, &[100]), 100);
        assert_eq!(correct_seconds(100, &[900]), 100);
        assert_eq!(correct_seconds(900, &[]), 900);
    }
}
