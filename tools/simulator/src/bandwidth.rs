//! One link of limited bandwidth, which all connections between regions share in both directions.
//!
//! Simulated frames are hardly larger than heartbeats, so only payload bytes take time on it.
//! Other messages wait for the chunks that are queued.

use std::time::Duration;

/// A connection queues the bytes for this much time at once, so busy connections take turns.
const CHUNK_DURATION: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct SharedLink {
    bytes_per_second: usize,
    limited_until: Duration,
    busy_until: Duration,
}

impl SharedLink {
    pub fn new(bytes_per_second: usize, limited_until: Duration) -> Self {
        Self { bytes_per_second, limited_until, busy_until: Duration::ZERO }
    }

    pub fn get_queue_delay(&self, now: Duration) -> Duration {
        self.busy_until.saturating_sub(now)
    }

    /// Queues a chunk of `remaining_bytes` and deducts it. Returns the time until it has arrived, or
    /// `None` if no bytes remain or there is no limit.
    pub fn transmit_chunk(
        &mut self,
        remaining_bytes: &mut usize,
        now: Duration,
    ) -> Option<Duration> {
        if *remaining_bytes == 0 || now >= self.limited_until {
            return None;
        }
        let rate = self.bytes_per_second as f64;
        let byte_count =
            ((rate * CHUNK_DURATION.as_secs_f64()) as usize).clamp(1, *remaining_bytes);
        *remaining_bytes -= byte_count;
        self.busy_until =
            self.busy_until.max(now) + Duration::from_secs_f64(byte_count as f64 / rate);
        Some(self.busy_until - now)
    }
}
