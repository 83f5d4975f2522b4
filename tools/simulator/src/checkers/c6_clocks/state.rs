//! What the clocks have shown so far.

use recallstore_model::Timestamp;

use crate::timeline::Timeline;

/// The least and the greatest offset from the true time that any version clock has had.
#[derive(Clone, Copy, Debug, Default)]
pub struct VersionOffsets {
    pub(super) min: i64,
    pub max: i64,
}

/// What one process's clocks have shown. All offsets are in nanoseconds.
#[derive(Default)]
pub struct ClockHistory {
    /// The version time minus the true time. Empty until the version clock is running.
    pub version_offsets: Timeline<i64>,
    /// The version time minus the replica's date.
    pub date_offsets: Timeline<i64>,
    /// The replica's date minus the true time.
    pub date_errors: Timeline<i64>,
    pub(super) max_held_timestamp: Timestamp,
}
