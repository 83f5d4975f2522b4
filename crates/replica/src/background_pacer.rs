//! Makes a background worker yield to requests that queue for the CPU or the disk
//! (journal/compaction-backlog.md).

use std::time::Duration;

use parking_lot::Mutex;

use crate::Host;

/// A pause lasts this many times as long as requests were congested during the preceding step.
const PAUSE_PER_CONGESTED_TIME: u32 = 8;
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// From this backlog on, a worker makes no pause. It is below every threshold that slows small
/// writes or replays, so those wait only for a worker that runs at its full speed.
pub(crate) const FULL_SPEED_BACKLOG: f64 = 0.5;

/// Returns the factor for the pauses of a worker with `backlog`, on the scale of `IndexBacklog`.
pub(crate) fn compute_pause_factor(backlog: f64) -> f64 {
    (1.0 - backlog / FULL_SPEED_BACKLOG).max(0.0)
}

/// Invariant: a worker never pauses unless requests were late during its last step, and then for at
/// most `MAX_PAUSE`. The next maintenance interval wakes it after a pause.
#[derive(Default)]
pub(crate) struct BackgroundPacer {
    /// The monotonic time at which the last step ended, and the full pause after it.
    pause: Mutex<(Duration, Duration)>,
}

impl BackgroundPacer {
    /// Returns the result of `step`, or `None` during a pause. `pause_factor` is the result of
    /// `compute_pause_factor`.
    pub fn run_step<T>(
        &self,
        host: &dyn Host,
        pause_factor: f64,
        step: impl FnOnce() -> T,
    ) -> Option<T> {
        let (paused_at, pause) = *self.pause.lock();
        if host.get_monotonic_time() < paused_at + pause.mul_f64(pause_factor) {
            tracing::debug!("a background worker yields to requests");
            return None;
        }
        let initial_duration = host.get_congested_duration();
        let result = step();
        let pause = (host.get_congested_duration() - initial_duration) * PAUSE_PER_CONGESTED_TIME;
        if !pause.is_zero() {
            *self.pause.lock() = (host.get_monotonic_time(), pause.min(MAX_PAUSE));
        }
        Some(result)
    }
}
