//! The schedule on which a file with read errors is read again.

use std::time::Duration;

/// A file with read errors is scanned again after 1 s, and then at doubling intervals up to this.
const MAX_RESCAN_INTERVAL: Duration = Duration::from_secs(64);

/// Read errors count as permanent once the interval has reached this, which takes three rescans.
const PERMANENT_ERROR_INTERVAL: Duration = Duration::from_secs(8);

pub(crate) struct Rescan {
    interval: Duration,
    pub due_at: Duration,
    /// Whether the replica has been without a peer since the latest scan.
    pub is_outdated: bool,
}

impl Rescan {
    pub fn schedule_after(previous: Option<Self>, now: Duration) -> Self {
        let interval = previous.map_or(Duration::from_secs(1), |rescan| 2 * rescan.interval);
        let interval = interval.min(MAX_RESCAN_INTERVAL);
        Self { interval, due_at: now + interval, is_outdated: false }
    }

    /// Whether the read errors may still be temporary.
    pub fn may_succeed(&self) -> bool {
        self.is_outdated || self.interval < PERMANENT_ERROR_INTERVAL
    }
}
