//! Detects a relay that receives an origin more slowly than this replica could.
//!
//! A slow relay looks like a slow link between the regions, on which a second stream would only
//! repeat the first. So a replica that keeps waiting for its relay probes another source, briefly
//! and with a small window, and keeps that source only if it is much faster (journal/slow-links.md).
//!
//! A relay with a slow disk or CPU says so in its heartbeats. A replica that is mostly idle meanwhile
//! replaces it without a probe (journal/striped-catch-up.md).

use std::time::Duration;

use recallstore_model::{ReplicaName, Sequence};

const MEASUREMENT_DURATION: Duration = Duration::from_secs(2);
/// A backlog that will have arrived within this time is not worth a probe.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(40);
/// A backlog that will have arrived within this time is not worth replacing an apply-bound relay.
const MAX_APPLY_BOUND_DURATION: Duration = Duration::from_secs(4);
const PROBE_DURATION: Duration = Duration::from_secs(1);
/// The window of a probe holds what the relay delivers in this time.
const PROBE_WINDOW_DURATION: Duration = Duration::from_millis(500);
/// On a shared link, a probe gets about the relay's rate.
const MIN_RATE_FACTOR: f64 = 2.0;
/// The delays after the first failed probe of a backlog, and after each later one.
const PROBE_BACKOFF: [Duration; 2] = [Duration::from_secs(15), Duration::from_secs(120)];
const EXCLUSION_DURATION: Duration = Duration::from_secs(300);

/// The state of one origin's stream at one tick.
#[derive(Clone, Copy)]
pub(crate) struct StreamSample {
    pub time: Duration,
    /// The source, if it is a peer of this region other than the origin's replica.
    pub relay: Option<ReplicaName>,
    /// Whether this replica has accepted all that its source has reported.
    pub is_source_exhausted: bool,
    /// Whether the relay reports that it receives a backlog faster than it applies it.
    pub is_relay_apply_bound: bool,
    /// Whether this replica is committing or flushing a backlog of any origin.
    pub is_applying_backlog: bool,
    /// Whether the excluded relay has replaced a relay itself, and lacks no entry.
    pub is_excluded_relay_a_replacement: bool,
    pub accepted: Sequence,
    /// The last sequence that any connected peer holds.
    pub offered: Sequence,
    pub accepted_bytes: u64,
    /// The entries of all origins that this replica lacks.
    pub missing_count: u64,
}

/// Counts the samples of one measurement.
#[derive(Default)]
struct SampleCounts {
    total: u32,
    /// In these, the relay had a queue and this replica had nothing to apply.
    starved: u32,
}

struct Probe {
    relay: ReplicaName,
    deadline: Duration,
    /// The value of `StreamSample::accepted_bytes` at which the probe succeeds.
    required_bytes: u64,
    window_bytes: u64,
}

#[derive(Default)]
pub(crate) struct RelayMonitor {
    measurement_start: Option<StreamSample>,
    counts: SampleCounts,
    probe: Option<Probe>,
    /// Present after a failed probe, until the stream has caught up and the time has passed.
    next_probe_at: Option<Duration>,
    /// A relay that a probe has shown to be slow, and the end of its exclusion.
    exclusion: Option<(ReplicaName, Duration)>,
}

impl RelayMonitor {
    /// Returns the peer that must not be the source now.
    pub fn get_excluded_relay(&self) -> Option<ReplicaName> {
        self.probe.as_ref().map(|probe| probe.relay).or(self.get_replaced_relay())
    }

    /// Returns the peer that a probe has shown to be slow.
    pub fn get_replaced_relay(&self) -> Option<ReplicaName> {
        self.exclusion.map(|(relay, _)| relay)
    }

    /// Returns the stream's window, which a probe lowers to bound what it can waste.
    pub fn limit_window(&self, window_bytes: u64) -> u64 {
        self.probe.as_ref().map_or(window_bytes, |probe| probe.window_bytes.min(window_bytes))
    }

    pub fn record_sample(&mut self, sample: StreamSample) {
        self.exclusion
            .take_if(|(_, end)| sample.time >= *end || sample.is_excluded_relay_a_replacement);
        if self.probe.is_some() {
            return self.evaluate_probe(sample);
        }
        let may_probe = self.next_probe_at.is_none_or(|time| sample.time >= time);
        if sample.relay.is_none() || sample.accepted >= sample.offered {
            self.next_probe_at.take_if(|_| may_probe);
            self.measurement_start = None;
            return;
        }
        // A relay that has delivered what was missing at the start is not far behind.
        self.measurement_start
            .take_if(|start| start.relay != sample.relay || sample.accepted >= start.offered);
        if self.measurement_start.is_none() {
            self.counts = SampleCounts::default();
        }
        let start = *self.measurement_start.get_or_insert(sample);
        self.counts.total += 1;
        self.counts.starved +=
            u32::from(sample.is_relay_apply_bound && !sample.is_applying_backlog);
        if sample.time < start.time + MEASUREMENT_DURATION
            || sample.accepted_bytes <= start.accepted_bytes
            || !sample.is_source_exhausted
        {
            return;
        }
        self.measurement_start = None;
        // This replica is then at least twice as fast as its relay.
        let is_starved = 2 * self.counts.starved > self.counts.total;
        match sample.relay {
            Some(relay) if is_starved && !ends_within(start, sample, MAX_APPLY_BOUND_DURATION) => {
                tracing::info!(%relay, "replacing a relay that applies slowly");
                self.exclusion = Some((relay, sample.time + EXCLUSION_DURATION));
            }
            _ => self.probe = may_probe.then(|| plan_probe(start, sample)).flatten(),
        }
    }

    fn evaluate_probe(&mut self, StreamSample { time, accepted_bytes, .. }: StreamSample) {
        if let Some(Probe { relay, .. }) =
            self.probe.take_if(|probe| accepted_bytes >= probe.required_bytes)
        {
            tracing::info!(%relay, "replacing a slow relay");
            self.exclusion = Some((relay, time + EXCLUSION_DURATION));
        } else if self.probe.take_if(|probe| time >= probe.deadline).is_some() {
            tracing::debug!("keeping a relay that is as fast as the probed source");
            self.next_probe_at =
                Some(time + PROBE_BACKOFF[usize::from(self.next_probe_at.is_some())]);
        }
    }
}

/// Whether the backlog ends within `duration`, if it keeps shrinking as from `start` to `end`.
fn ends_within(start: StreamSample, end: StreamSample, duration: Duration) -> bool {
    let drained_count = start.missing_count.saturating_sub(end.missing_count);
    let factor = duration.div_duration_f64(end.time - start.time);
    (drained_count as f64 * factor).ceil() as u64 >= end.missing_count
}

/// Returns a probe, unless the backlog shrank fast enough between `start` and `end`.
fn plan_probe(start: StreamSample, end: StreamSample) -> Option<Probe> {
    let scale_count = |count: u64, duration: Duration| {
        (count as f64 * duration.div_duration_f64(end.time - start.time)).ceil() as u64
    };
    if ends_within(start, end, MAX_CATCH_UP_DURATION) {
        return None;
    }
    let byte_count = end.accepted_bytes - start.accepted_bytes;
    Some(Probe {
        relay: end.relay?,
        deadline: end.time + PROBE_DURATION,
        required_bytes: end.accepted_bytes
            + scale_count(byte_count, PROBE_DURATION.mul_f64(MIN_RATE_FACTOR)),
        window_bytes: scale_count(byte_count, PROBE_WINDOW_DURATION),
    })
}
