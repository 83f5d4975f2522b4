//! Persists the clocks and the age checkpoints, so that a restart resets neither.
//!
//! Losing any file is safe: an older reading is followed by a longer downtime, and without
//! checkpoints the history retention starts again, but the erasure deadline does not.

use std::time::Duration;

use recallstore_model::{Timestamp, VersionVector};
use recallstore_replication::ClockReading;
use recallstore_storage::{Marker, StateFile, StorageResult, Volume};

use super::ages::{AgeCheckpoints, AgedState};
use crate::Settings;
use crate::snapshot::Snapshot;

/// The version time, the wall time and the running time. A marker can be written on a full disk.
const CLOCK_MARKER: Marker<3> = Marker { suffix: ".clock" };
/// Each has the running time at which it was written, and the checkpoints.
const AGES_FILES: [StateFile; 2] = [StateFile { name: "ages" }, StateFile { name: "ages-copy" }];

pub(crate) struct TimeRecorder {
    /// The running time of the earlier processes.
    earlier_running_time: Duration,
    opened_at: Duration,
    checkpoints: AgeCheckpoints,
    has_marker: bool,
    next_save_at: Duration,
}

impl TimeRecorder {
    /// Also returns the last reading of the clocks, if the disk has one.
    pub fn open(
        volume: &Volume,
        watermark: &VersionVector,
        now: Duration,
    ) -> StorageResult<(Self, Option<ClockReading>)> {
        let markers = CLOCK_MARKER.list_values(volume)?;
        let reading = markers.iter().max().map(|&[version_time, wall_time, _]| ClockReading {
            version_time: Timestamp(version_time),
            wall_time: Timestamp(wall_time),
        });
        // The greater running time of another directory's marker would shorten the retention.
        let running_time = markers.iter().map(|&[.., time]| time).min().unwrap_or(0);
        let stored = AGES_FILES.iter().find_map(|file| file.read_value(volume));
        let estimate =
            markers.first().map(|_| (Duration::ZERO, AgeCheckpoints::for_lost_ages(watermark)));
        let (saved_at, checkpoints) = stored.or(estimate).unwrap_or_default();
        let recorder = Self {
            earlier_running_time: Duration::from_nanos(running_time).max(saved_at),
            opened_at: now,
            checkpoints,
            has_marker: !markers.is_empty(),
            next_save_at: now,
        };
        Ok((recorder, reading))
    }

    pub fn to_aged_state(&self) -> AgedState {
        self.checkpoints.to_aged_state()
    }

    pub(super) fn record_snapshot(
        &mut self,
        snapshot: &Snapshot,
        settings: &Settings,
        now: Duration,
    ) {
        let (held_by_all, time) = (&snapshot.cluster.held_by_all, self.get_running_time(now));
        self.checkpoints.record_state(&snapshot.watermark, held_by_all, time, settings);
    }

    /// Writes the files, unless it has done so within `interval`.
    pub(super) fn save_state(
        &mut self,
        volume: &Volume,
        ClockReading { version_time, wall_time }: ClockReading,
        interval: Duration,
        now: Duration,
    ) -> StorageResult<()> {
        if now < self.next_save_at {
            return Ok(());
        }
        self.next_save_at = now + interval;
        let running_time = self.get_running_time(now);
        // After a crash before the first checkpoints, every entry counts as old as this time.
        let marked_time = if self.has_marker { running_time.as_nanos() as u64 } else { 0 };
        CLOCK_MARKER.write_values(volume, [version_time.0, wall_time.0, marked_time])?;
        self.has_marker = true;
        // An unchanged file is written too, which repairs any corruption.
        let value = (running_time, &self.checkpoints);
        AGES_FILES.iter().try_for_each(|file| file.write_value(volume, &value))
    }

    fn get_running_time(&self, now: Duration) -> Duration {
        self.earlier_running_time + (now - self.opened_at)
    }
}
