//! The clock that orders all writes (journal/version-clock.md).
//!
//! It is the monotonic clock plus an offset that only grows. A later time from a peer, an entry or a
//! token sets it forward, so a replica never holds a timestamp that is ahead of its clock. Wall
//! clocks matter only to a replica that becomes ready before it has heard of a running clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use recallstore_model::{MAX_CLOCK_ERROR, Timestamp};
use serde::{Deserialize, Serialize};

/// Bounds how far wrong wall clocks can set the version clock forward at one start.
const MAX_DOWNTIME: Duration = Duration::from_hours(30 * 24);

/// Any thread may read or advance it. In all methods, `now` is the monotonic time.
#[derive(Default)]
pub struct VersionClock {
    offset_nanoseconds: AtomicU64,
    confirmed_offset_nanoseconds: AtomicU64,
    is_running: AtomicBool,
}

impl VersionClock {
    pub fn read_time(&self, now: Duration) -> Timestamp {
        Timestamp(self.offset_nanoseconds.load(Ordering::SeqCst)) + now
    }

    /// Sets the clock forward to `timestamp`. An earlier `timestamp` has no effect.
    pub fn advance_to(&self, timestamp: Timestamp, now: Duration) {
        // Most calls change nothing, and a write would take the cache line from all other threads.
        if timestamp > self.read_time(now) {
            self.offset_nanoseconds.fetch_max((timestamp - now).0, Ordering::SeqCst);
        }
    }

    /// False while the clock still lacks the time for which the replica was down.
    pub fn is_running(&self) -> bool {
        self.is_running.load(Ordering::SeqCst)
    }

    /// False after a start or a jump, until the time is known to be that of the other members.
    pub fn is_confirmed(&self) -> bool {
        let confirmed = Timestamp(self.confirmed_offset_nanoseconds.load(Ordering::SeqCst));
        self.is_running() && self.read_time(Duration::ZERO) <= confirmed + MAX_CLOCK_ERROR
    }

    /// Confirms the reading `time`, and no jump that another thread has made since.
    pub(crate) fn confirm_reading(&self, time: Timestamp, now: Duration) {
        self.confirmed_offset_nanoseconds.store((time - now).0, Ordering::SeqCst);
    }
}

/// Both clocks at one instant. An earlier process has persisted it.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub version_time: Timestamp,
    pub wall_time: Timestamp,
}

/// Where a replica's time comes from, in ascending order of reliability.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TimeSource {
    /// The replica is starting without a persisted reading.
    WallClock,
    /// The replica is starting, and has added its downtime to its persisted reading.
    PersistedReading,
    RunningClock,
}

/// The part of a heartbeat that describes the sender's version clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    pub source: TimeSource,
    pub time: Timestamp,
    /// Whether `time` lacks a downtime, because wall clocks were below their persisted readings.
    pub is_behind: bool,
}

impl VersionReport {
    pub(crate) fn from_wall_time(time: Timestamp) -> Self {
        Self { source: TimeSource::WallClock, time, is_behind: false }
    }
}

/// Starts the version clock, and keeps it at the time of the peers' clocks.
#[derive(Default)]
pub struct ClockSynchronizer {
    clock: Arc<VersionClock>,
    persisted: Option<ClockReading>,
    is_behind: bool,
}

impl ClockSynchronizer {
    /// `max_timestamp` is the greatest timestamp in the log.
    pub fn new(persisted: Option<ClockReading>, max_timestamp: Timestamp, now: Duration) -> Self {
        let clock = Arc::<VersionClock>::default();
        let persisted_time = persisted.map(|reading| reading.version_time).unwrap_or_default();
        clock.advance_to(persisted_time.max(max_timestamp), now);
        Self { clock, persisted, is_behind: false }
    }

    pub fn clock(&self) -> &Arc<VersionClock> {
        &self.clock
    }

    /// See [`VersionReport::is_behind`].
    pub(crate) fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub(crate) fn build_report(&self, now: Duration, wall_time: Timestamp) -> VersionReport {
        let (source, time, is_behind) = match self.persisted {
            _ if self.clock.is_running() => {
                (TimeSource::RunningClock, self.clock.read_time(now), self.is_behind)
            }
            Some(reading) => {
                let downtime = wall_time.duration_since(reading.wall_time).min(MAX_DOWNTIME);
                let is_behind = wall_time < reading.wall_time;
                (TimeSource::PersistedReading, reading.version_time + downtime, is_behind)
            }
            None => return VersionReport::from_wall_time(wall_time),
        };
        VersionReport { source, time, is_behind }
    }

    /// The message's delay is not added, so no clock gets ahead of the fastest one.
    pub(crate) fn handle_report(&mut self, report: VersionReport, now: Duration) {
        if report.source == TimeSource::RunningClock {
            self.follow_report(report, now);
        }
    }

    /// Call when every member's clock is running and connected, so that no later time exists.
    pub(crate) fn confirm_time(&mut self) {
        self.is_behind = false;
    }

    /// Starts the clock, unless it is running, at the median of the most reliable times among
    /// `own` and the connected `peers`. Of two middle times it takes the earlier, because only a
    /// clock that is behind can be corrected.
    pub(crate) fn start_clock(
        &mut self,
        own: VersionReport,
        peers: impl Iterator<Item = VersionReport>,
        now: Duration,
    ) {
        if self.clock.is_running() {
            return;
        }
        let get_reliability = |report: &VersionReport| (report.source, !report.is_behind);
        let mut reports = Vec::from_iter(peers.chain([own]));
        let best = reports.iter().map(get_reliability).max();
        reports.retain(|report| Some(get_reliability(report)) == best);
        reports.sort_by_key(|report| report.time);
        let median = reports[(reports.len() - 1) / 2];
        tracing::info!(source = ?median.source, "starting the version clock without a ready peer");
        if median.is_behind {
            tracing::warn!("the wall clock is below its persisted reading");
        }
        self.follow_report(median, now);
    }

    fn follow_report(&mut self, report: VersionReport, now: Duration) {
        self.is_behind = report.is_behind && (self.is_behind || !self.clock.is_running());
        self.clock.advance_to(report.time, now);
        self.clock.is_running.store(true, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;
    const DAY: u64 = 86_400;

    fn to_timestamp(seconds: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(seconds)
    }

    /// A persisted version time and wall time, and the current wall time, all in seconds.
    type Host = (Option<(u64, u64)>, u64);

    fn open_clock((persisted, wall_seconds): Host) -> (ClockSynchronizer, VersionReport) {
        let persisted = persisted.map(|(version, wall)| ClockReading {
            version_time: to_timestamp(version),
            wall_time: to_timestamp(wall),
        });
        let synchronizer = ClockSynchronizer::new(persisted, Timestamp(0), NOW);
        let report = synchronizer.build_report(NOW, to_timestamp(wall_seconds));
        (synchronizer, report)
    }

    fn start_without_ready_peer(own: Host, peers: &[Host]) -> ClockSynchronizer {
        let (mut synchronizer, report) = open_clock(own);
        synchronizer.start_clock(report, peers.iter().map(|peer| open_clock(*peer).1), NOW);
        synchronizer
    }

    fn read_seconds(synchronizer: &ClockSynchronizer) -> u64 {
        synchronizer.clock.read_time(NOW).duration_since(Timestamp(0)).as_secs()
    }

    #[test]
    fn a_start_without_a_ready_peer_adds_the_median_downtime() {
        let reading = Some((5000, 1000));
        let (correct, ahead, behind) = ((reading, 1060), (reading, 90 * DAY), (reading, 7));
        let (old_disk, empty_disk) = ((Some((4100, 100)), 1060), (None, 90 * DAY));
        for (own, peers, expected) in [
            (ahead, &[correct, correct][..], 5060),
            (ahead, &[correct], 5060),
            (behind, &[correct], 5060),
            (correct, &[old_disk, old_disk], 5060),
            (empty_disk, &[empty_disk, correct], 5060),
            (ahead, &[ahead], 5000 + 30 * DAY),
            (behind, &[behind], 5000),
            (empty_disk, &[(None, 1060), (None, 7)], 1060),
        ] {
            let synchronizer = start_without_ready_peer(own, peers);
            assert_eq!(read_seconds(&synchronizer), expected, "{own:?} with {peers:?}");
            assert_eq!(synchronizer.is_behind(), expected == 5000);
        }
    }

    #[test]
    fn a_running_peer_overrides_the_wall_clock_and_a_starting_peer_moves_no_clock() {
        let mut running = start_without_ready_peer((None, 1060), &[]);
        for host in [(None, DAY), (Some((1000, 1000)), DAY)] {
            let (mut starting, report) = open_clock(host);
            running.handle_report(report, NOW);
            starting.handle_report(running.build_report(NOW, Timestamp(0)), NOW);
            starting.start_clock(report, std::iter::empty(), NOW);
            assert_eq!([&running, &starting].map(read_seconds), [1060; 2]);
        }
    }

    #[test]
    fn a_clock_is_behind_until_it_follows_one_that_is_not() {
        let get_report = |host| start_without_ready_peer(host, &[]).build_report(NOW, Timestamp(0));
        let (behind, correct) = (get_report((Some((1000, 1000)), 7)), get_report((None, 1060)));
        let (mut synchronizer, _) = open_clock((None, 1060));
        for (report, expected) in [(behind, true), (correct, false), (behind, false)] {
            synchronizer.handle_report(report, NOW);
            assert_eq!(synchronizer.is_behind(), expected);
        }
    }

    #[test]
    fn the_clock_keeps_running_after_it_is_set_forward() {
        let clock = VersionClock::default();
        clock.advance_to(to_timestamp(DAY), Duration::from_secs(5));
        clock.advance_to(to_timestamp(9), Duration::from_secs(6));
        assert_eq!(clock.read_time(Duration::from_secs(7)), to_timestamp(DAY + 2));
    }
}
