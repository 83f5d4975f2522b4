//! Shares the backlog of compaction between the compactor and the write path.

use std::time::Duration;

use parking_lot::Mutex;

use super::backlog::{GarbageBacklog, GarbageDebt, LogSample};
use crate::Settings;

/// A measurement visits every segment, so the commits within this time share one.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);

/// The commit worker measures, because a compactor that lacks CPU time would report too late.
///
/// Invariant: the backlog limits writes only while the compactor works at its full speed, so that
/// fewer writes are all that can lower it. No method does I/O.
#[derive(Default)]
pub(crate) struct GarbageMeter {
    state: Mutex<MeterState>,
}

#[derive(Default)]
struct MeterState {
    debt: GarbageDebt,
    backlog: GarbageBacklog,
    next_measurement_at: Duration,
    /// Whether the compactor's last step found nothing to do, although it had to make no pause.
    is_blocked: bool,
}

impl GarbageMeter {
    /// Returns the backlog that sets the compactor's speed.
    pub(super) fn get_backlog(&self) -> GarbageBacklog {
        self.state.lock().backlog
    }

    /// Returns the backlog that slows and refuses new content.
    pub fn get_limiting_backlog(&self) -> f64 {
        let state = self.state.lock();
        if state.backlog.requires_full_speed() && !state.is_blocked { state.backlog.0 } else { 0.0 }
    }

    /// Updates the backlog if that is due. Without a sample, compaction may remove nothing. Without
    /// `free_bytes` the debt is cancelled, because `DiskSpace` then decides which writes pass.
    pub(super) fn measure_backlog(
        &self,
        take_sample: impl FnOnce() -> Option<LogSample>,
        free_bytes: u64,
        settings: &Settings,
        now: Duration,
    ) {
        if now < self.state.lock().next_measurement_at {
            return;
        }
        let sample = take_sample();
        let state = &mut *self.state.lock();
        state.next_measurement_at = now + MEASUREMENT_INTERVAL;
        if free_bytes == 0 {
            state.debt = GarbageDebt::default();
        }
        if state.is_blocked {
            state.debt.clear_overshoot();
        }
        state.backlog = sample.map_or_else(GarbageBacklog::default, |sample| {
            state.debt.compute_backlog(sample, free_bytes, settings)
        });
        if state.backlog.0 >= 1.0 {
            tracing::debug!("the garbage in the log has reached its limit");
        }
    }

    /// Records whether the compactor has more work after a step that began with `backlog`.
    pub(super) fn record_step(&self, backlog: GarbageBacklog, has_more_work: bool) {
        self.state.lock().is_blocked = backlog.requires_full_speed() && !has_more_work;
    }

    /// Cancels the debt, because fewer writes do not help a compactor that fails.
    pub(super) fn record_failure(&self) {
        let state = &mut *self.state.lock();
        (state.debt, state.backlog) = Default::default();
    }

    pub(super) fn update_debt(&self, update: impl FnOnce(&mut GarbageDebt)) {
        update(&mut self.state.lock().debt);
    }
}
