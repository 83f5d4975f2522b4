//! Compares this replica's wall clock and version clock with those of its peers.

use std::time::Duration;

use recallstore_model::{MAX_CLOCK_ERROR, Timestamp};

use super::version_clock::{ClockSynchronizer, TimeSource, VersionReport};
use super::wall_clock::{ClockReport, OwnClock, PeerClocks};
use crate::table::ReplicaTable;
use crate::table::peer::Peer;

/// This replica's clocks.
///
/// Invariant: the version clock is confirmed only if it is known to agree with those of unreachable
/// members. A clock that started from wall clocks, or has jumped, can be far from them. An erase at
/// such a time would remove their later writes or miss their earlier ones.
pub(crate) struct ClockTracker {
    own: OwnClock,
    synchronizer: ClockSynchronizer,
}

impl ClockTracker {
    pub fn new(synchronizer: ClockSynchronizer, now: Duration) -> Self {
        Self { own: OwnClock::new(now), synchronizer }
    }

    pub fn record_reading(&mut self, now: Duration, wall_time: Timestamp) {
        self.own.record_reading(now, wall_time);
    }

    /// Returns the time of the latest reading.
    pub fn get_monotonic_time(&self) -> Duration {
        self.own.get_monotonic_time()
    }

    /// Returns the minimum of the wall clocks that this replica and its peers have last reported.
    pub fn find_earliest_wall_time(&self, table: &ReplicaTable) -> Timestamp {
        let samples = table.iter_peers().map(|peer| peer.clock);
        let times = samples.map(|sample| sample.map_or(Timestamp(0), |each| each.report.wall_time));
        times.fold(self.own.get_wall_time(), Ord::min)
    }

    /// Builds the report for a heartbeat. It echoes the latest report of a connected `receiver`.
    pub fn build_clock_report(&self, receiver: Option<&Peer>) -> ClockReport {
        self.own
            .build_report(receiver.filter(|peer| peer.is_connected()).and_then(|peer| peer.clock))
    }

    pub fn build_version_report(&self) -> VersionReport {
        self.synchronizer.build_report(self.own.get_monotonic_time(), self.own.get_wall_time())
    }

    pub fn handle_version_report(&mut self, report: VersionReport, now: Duration) {
        self.synchronizer.handle_report(report, now);
    }

    pub fn is_confirmed(&self) -> bool {
        self.synchronizer.clock().is_confirmed()
    }

    /// See `VersionReport::is_behind`.
    pub fn is_behind(&self) -> bool {
        self.synchronizer.is_behind()
    }

    /// Returns the peers' wall clocks, and the latest reading of the own one as they correct it.
    pub fn compare_wall_clocks(&self, table: &ReplicaTable) -> (PeerClocks, Timestamp) {
        let clocks =
            PeerClocks::new(&self.own, table.iter_peers().filter_map(|peer| peer.measured_clock));
        let date =
            clocks.correct_wall_time(self.own.get_wall_time(), self.own.get_monotonic_time());
        (clocks, date)
    }

    /// A peer whose wall clock differs corrects the default dates only from its second heartbeat on.
    pub fn is_awaiting_measurement(&self, table: &ReplicaTable) -> bool {
        let unmeasured = table.iter_connected_peers().filter(|peer| peer.measured_clock.is_none());
        unmeasured.filter_map(|peer| peer.clock).any(|sample| self.own.may_need_correction(sample))
    }

    /// Call when a catch-up ends.
    pub fn start_version_clock(&mut self, table: &ReplicaTable, now: Duration) {
        let peer_clocks = table.iter_peers().filter_map(|peer| peer.estimate_version_clock(now));
        self.synchronizer.start_clock(self.build_version_report(), peer_clocks, now);
    }

    /// Accepts the version clock's time if the clocks of all peers are running.
    pub fn confirm_time(&mut self, table: &ReplicaTable) {
        let get_source = |peer: &Peer| Some(peer.report()?.version_clock.source);
        if table.iter_peers().all(|peer| get_source(peer) == Some(TimeSource::RunningClock)) {
            self.synchronizer.confirm_time();
        }
    }

    pub fn update_confirmation(&self, table: &ReplicaTable, now: Duration) {
        let clock = self.synchronizer.clock();
        let time = clock.read_time(now);
        let confirms_time = |peer: &Peer| {
            peer.report().is_some_and(|report| !report.is_clock_unconfirmed)
                && peer.has_running_clock(now)
                && peer.agrees_with_time(time, now)
        };
        // A starting peer takes this replica's time.
        let may_differ = |peer: &&Peer| {
            !peer.is_connected() || peer.has_running_clock(now) && !peer.agrees_with_time(time, now)
        };
        // One member alone acknowledges no write.
        let has_agreement = table.iter_peers().filter(may_differ).count() <= 1;
        if clock.is_running() && (has_agreement || table.iter_peers().any(confirms_time)) {
            clock.confirm_reading(time, now);
        }
    }
}

impl Peer {
    fn has_running_clock(&self, now: Duration) -> bool {
        self.estimate_version_clock(now)
            .is_some_and(|report| report.source == TimeSource::RunningClock)
    }

    /// A report can be as old as the round trip that ended with it.
    fn agrees_with_time(&self, time: Timestamp, now: Duration) -> bool {
        let round_trip = self.clock.and_then(|sample| sample.get_round_trip()).unwrap_or_default();
        let expected = time - (MAX_CLOCK_ERROR + round_trip)..=time + MAX_CLOCK_ERROR;
        self.estimate_version_clock(now).is_some_and(|report| expected.contains(&report.time))
    }
}
