//! Sizes the window of each inbound stream: its bytes in flight or waiting for a commit.
//!
//! The streams with a backlog share one pool, so that one origin can fill a long
//! link and many cannot exhaust the memory (journal/striped-catch-up.md).

use crate::config::ProtocolSettings;

/// A stream that lacks more entries than two of the largest frames has a backlog.
pub(crate) const MAX_URGENT_ENTRY_COUNT: u64 = 20_000;
/// Two full commits. A longer queue takes memory from the cache, and makes nothing faster.
const USEFUL_QUEUE_BYTES: u64 = 16 << 20;
/// The pool shrinks by this multiple of the queue's excess. A receiver that is slower than its link
/// thus queues about a third of the pool.
const EXCESS_FACTOR: u64 = 2;
/// The pool of the streams from this replica's region, which have few bytes in flight.
const REGIONAL_POOL_BYTES: u64 = 2 * USEFUL_QUEUE_BYTES;
/// A stream with a small share still gets messages of the full size.
const MIN_WINDOW_BYTES: u64 = 2 << 20;
/// The size of an entry with the default dimension, for which the thresholds in entries are meant.
const USUAL_ENTRY_BYTES: u64 = 2048;

pub(crate) struct StreamDemand {
    /// The entries that a peer holds and this replica has not committed, from `weigh_entries`.
    pub missing_count: u64,
    pub queued_bytes: u64,
    pub is_source_in_region: bool,
}

/// Counts an entry of `entry_bytes` as several if it has a multiple of the usual size.
pub(crate) fn weigh_entries(entry_count: u64, entry_bytes: u64) -> u64 {
    entry_count.saturating_mul((entry_bytes / USUAL_ENTRY_BYTES).max(1))
}

/// Returns the window of each of `streams`.
pub(crate) fn divide_windows(streams: &[StreamDemand], settings: &ProtocolSettings) -> Vec<u64> {
    let ProtocolSettings { stream_window_bytes, replay_window_bytes, .. } = *settings;
    let total_count: f64 = streams.iter().map(|stream| stream.missing_count as f64).sum();
    let queued_bytes: u64 = streams.iter().map(|stream| stream.queued_bytes).sum();
    let excess_bytes = queued_bytes.saturating_sub(USEFUL_QUEUE_BYTES);
    let pool_bytes =
        stream_window_bytes + replay_window_bytes.saturating_sub(EXCESS_FACTOR * excess_bytes);
    let compute_window = |stream: &StreamDemand| {
        if stream.missing_count <= MAX_URGENT_ENTRY_COUNT {
            return stream_window_bytes;
        }
        let max_bytes = if stream.is_source_in_region { REGIONAL_POOL_BYTES } else { u64::MAX };
        let share = stream.missing_count as f64 / total_count;
        let window_bytes = (share * pool_bytes.min(max_bytes) as f64) as u64;
        window_bytes.max(MIN_WINDOW_BYTES.min(stream_window_bytes))
    };
    streams.iter().map(compute_window).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All sizes are in MiB. Each stream lacks a million entries.
    fn sum_windows(stream_count: usize, queued: u64, is_source_in_region: bool) -> u64 {
        let settings = ProtocolSettings {
            stream_window_bytes: 14 << 20,
            replay_window_bytes: 108 << 20,
            ..ProtocolSettings::default()
        };
        let queued_bytes = (queued << 20) / stream_count as u64;
        let build_stream =
            |_| StreamDemand { missing_count: 1_000_000, queued_bytes, is_source_in_region };
        let streams = Vec::from_iter((0..stream_count).map(build_stream));
        divide_windows(&streams, &settings).iter().sum::<u64>() >> 20
    }

    #[test]
    fn the_total_window_does_not_grow_with_the_origins() {
        for stream_count in [1, 4, 8] {
            assert_eq!(sum_windows(stream_count, 0, false), 122);
            assert_eq!(sum_windows(stream_count, 0, true), 32);
        }
    }

    #[test]
    fn a_few_large_entries_get_the_pool_of_a_backlog() {
        let settings =
            ProtocolSettings { replay_window_bytes: 24 << 20, ..ProtocolSettings::default() };
        for (entry_bytes, expected_mib) in [(0, 8), (2000, 8), (60_000, 32)] {
            let missing_count = weigh_entries(5000, entry_bytes);
            let stream =
                StreamDemand { missing_count, queued_bytes: 0, is_source_in_region: false };
            assert_eq!(divide_windows(&[stream], &settings), [expected_mib << 20]);
        }
    }

    #[test]
    fn a_slow_receiver_stops_granting_credit_at_less_than_half_of_the_pool() {
        assert_eq!(sum_windows(4, 16, false), 122);
        assert!(sum_windows(4, 52, false) <= 52);
    }
}
