//! Distinguishes a source that has stalled from one whose frames are crossing a slow link.
//!
//! Replacing a source sends its frames in flight a second time. So a stream counts as progressing
//! while bytes arrive on its connection, also those of another origin that is ahead in the queue,
//! and while its relay is itself receiving the origin.

use std::time::Duration;

/// The timeout doubles up to this many times, so that a source with a slow disk can read a frame.
const MAX_STALL_DOUBLINGS: u32 = 7;
/// After this many consecutive stalls, the cause is probably not one source.
const FAILING_STALL_COUNT: u32 = 2;

/// Measures how long nothing of one origin has arrived.
#[derive(Clone, Copy, Default)]
pub(crate) struct StallTimer {
    /// Since when a peer has held more while the stream made no progress and nothing was queued.
    waiting_since: Option<Duration>,
    stall_count: u32,
}

impl StallTimer {
    pub fn update_wait(
        &mut self,
        is_waiting: bool,
        last_progress_at: Option<Duration>,
        now: Duration,
    ) {
        if self.waiting_since.is_some() && last_progress_at > self.waiting_since {
            *self = Self { waiting_since: last_progress_at, ..Self::default() };
        }
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
    }

    pub fn stop_waiting(&mut self) {
        self.waiting_since = None;
    }

    pub fn record_stall(&mut self) {
        self.waiting_since = None;
        self.stall_count += 1;
    }

    /// Counts the stalls since the last progress.
    pub fn get_stall_count(&self) -> u32 {
        self.stall_count
    }

    /// Whether replacing the source has not helped.
    pub fn is_failing(&self) -> bool {
        self.stall_count >= FAILING_STALL_COUNT
    }

    /// Returns the start of the current wait, if that has exceeded its multiple of `stall_timeout`.
    pub fn find_expired_wait(&self, stall_timeout: Duration, now: Duration) -> Option<Duration> {
        let timeout = stall_timeout * (1 << self.stall_count.min(MAX_STALL_DOUBLINGS));
        self.waiting_since.filter(|since| now >= *since + timeout)
    }
}
