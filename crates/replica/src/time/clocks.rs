//! Reads the version time and the date.

use std::sync::Arc;
use std::time::Duration;

use recallstore_model::{DateTime, ErrorCode, StoreError, Timestamp};
use recallstore_replication::{ClockReading, VersionClock};

use crate::store::Store;
use crate::{Host, WriteAction};

/// A smaller difference between the version time and the date is ignored, so that all attempts of
/// one request normally store the same dates.
const MIN_DATE_CORRECTION: Duration = Duration::from_secs(1);

/// Up to this difference, the ignored part falls to zero. With a step instead, replicas with almost
/// equal clocks could store dates that are a second apart.
const FULL_DATE_CORRECTION: Duration = Duration::from_secs(10);

/// The version time minus the date, in nanoseconds.
#[derive(Clone, Copy)]
pub(crate) struct DateOffset(i128);

impl DateOffset {
    pub fn convert_timestamp(self, timestamp: Timestamp) -> DateTime {
        let [min, full] =
            [MIN_DATE_CORRECTION, FULL_DATE_CORRECTION].map(|limit| limit.as_nanos() as i128);
        let magnitude = ((self.0.abs() - min) * full / (full - min)).clamp(0, self.0.abs());
        let correction = self.0.signum() * magnitude;
        Timestamp((i128::from(timestamp.0) - correction).clamp(0, u64::MAX.into()) as u64).into()
    }
}

/// Invariant: the version time never decreases within a process, whatever the wall clock does.
pub struct Clocks {
    host: Arc<dyn Host>,
    store: Arc<Store>,
    pub(crate) version_clock: Arc<VersionClock>,
}

impl Clocks {
    pub(crate) fn new(
        host: Arc<dyn Host>,
        store: Arc<Store>,
        version_clock: Arc<VersionClock>,
    ) -> Self {
        Self { host, store, version_clock }
    }

    /// Returns the time from which clients derive the timestamps of their requests, or `None` while
    /// the replica is starting and does not know it.
    pub fn get_time(&self) -> Option<Timestamp> {
        self.version_clock.is_running().then(|| self.read_version_clock())
    }

    /// Returns the wall clock, or the median of the members' wall clocks if it is far from that.
    pub fn get_date(&self) -> DateTime {
        self.correct_wall_time(self.host.get_monotonic_time()).into()
    }

    /// Returns the seconds by which the wall clock is ahead of the median of the members' clocks.
    pub fn get_clock_offset_seconds(&self) -> f64 {
        let (wall_time, now) = (self.host.get_wall_time(), self.host.get_monotonic_time());
        self.store.borrow_snapshot().cluster.clocks.measure_error(wall_time, now) as f64 / 1e9
    }

    /// Whether unreachable members may have later version times, because the downtime is unknown.
    pub fn is_clock_behind(&self) -> bool {
        self.store.borrow_snapshot().cluster.is_clock_behind
    }

    /// An erase removes by its time alone, also what unreachable members have written.
    pub(crate) fn check_clock_for_erase(&self, action: &WriteAction) -> Result<(), StoreError> {
        if !matches!(action, WriteAction::Erase) || self.version_clock.is_confirmed() {
            return Ok(());
        }
        let message = "this replica's clock has started or jumped while members were unreachable, \
                       so an erase cannot be ordered with their writes; try another replica";
        Err(StoreError::new(ErrorCode::NoPeer, message))
    }

    /// The result is at least the timestamp of every entry in a snapshot that was loaded earlier.
    pub(crate) fn read_version_clock(&self) -> Timestamp {
        self.version_clock.read_time(self.host.get_monotonic_time())
    }

    /// `timestamp` must come from an entry or a signed token, and never from a client's own choice.
    pub(crate) fn advance_version_clock(&self, timestamp: Timestamp) {
        self.version_clock.advance_to(timestamp, self.host.get_monotonic_time());
    }

    pub(crate) fn measure_date_offset(&self) -> DateOffset {
        let now = self.host.get_monotonic_time();
        let date = self.correct_wall_time(now);
        DateOffset(i128::from(self.version_clock.read_time(now).0) - i128::from(date.0))
    }

    pub(crate) fn get_monotonic_time(&self) -> Duration {
        self.host.get_monotonic_time()
    }

    /// Returns the clocks that a restart continues from, or `None` without a version time.
    pub(crate) fn take_reading(&self) -> Option<ClockReading> {
        Some(ClockReading { version_time: self.get_time()?, wall_time: self.host.get_wall_time() })
    }

    fn correct_wall_time(&self, now: Duration) -> Timestamp {
        let wall_time = self.host.get_wall_time();
        self.store.borrow_snapshot().cluster.clocks.correct_wall_time(wall_time, now)
    }
}
