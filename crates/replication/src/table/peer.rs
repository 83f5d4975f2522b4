//! What a replica knows about one other member.

use std::time::Duration;

use recallstore_model::{Incarnation, Member, Origin, Sequence, VersionVector};

use crate::clock::version_clock::VersionReport;
use crate::clock::wall_clock::ClockSample;
use crate::config::Durability;
use crate::message::{Channel, Heartbeat, Link, ReplicaState};

pub(crate) struct Peer {
    pub member: Member,
    pub is_same_region: bool,
    /// Whether an activated split has assigned the peer to the other child.
    pub is_in_sibling: bool,
    /// The last reported durable vector. Each link resets it, because the disk may have been replaced.
    pub durable: VersionVector,
    pub clock: Option<ClockSample>,
    /// The last sample with a round trip. It is kept after contact is lost, so that a cut-off region
    /// still recognizes a wrong clock.
    pub measured_clock: Option<ClockSample>,
    pub connection: Option<Connection>,
    /// Until this time, a ready peer whose link has closed counts as reachable.
    pub reconnection_deadline: Duration,
    /// Whether the link closed between a split's activation and its detach.
    pub is_detach_expected: bool,
    /// See `Heartbeat::last_received`.
    pub last_received: Option<(Incarnation, Duration)>,
}

pub(crate) struct Connection {
    pub link: Link,
    pub opened_at: Duration,
    pub last_received_at: Duration,
    /// By channel: when frames, or a part of a long message, last arrived.
    pub last_payload_at: [Duration; 2],
    /// The latest heartbeat on this link.
    report: Option<Heartbeat>,
    /// What the peer held when it sent `report`. Acknowledgements advance `Peer::durable` only in parts.
    pub reported: VersionVector,
    /// The durable vector that heartbeats on this link have conveyed; `None` before the first.
    pub announced: Option<VersionVector>,
}

impl Connection {
    pub fn new(link: Link, now: Duration) -> Self {
        Self {
            link,
            opened_at: now,
            last_received_at: now,
            last_payload_at: [Duration::ZERO; 2],
            report: None,
            reported: VersionVector::default(),
            announced: None,
        }
    }
}

impl Peer {
    pub fn new(member: &Member, own: &Member) -> Self {
        Self {
            member: member.clone(),
            is_same_region: own.region == member.region,
            is_in_sibling: false,
            durable: VersionVector::default(),
            clock: None,
            measured_clock: None,
            connection: None,
            reconnection_deadline: Duration::ZERO,
            is_detach_expected: false,
            last_received: None,
        }
    }

    /// Stores `heartbeat`, and returns the previous one of the same link.
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat, now: Duration) -> Option<Heartbeat> {
        let connection = self.connection.as_mut()?;
        connection.reported.extend(heartbeat.durable.iter().copied());
        let previous = connection.report.replace(heartbeat.clone());
        if previous.is_none() {
            self.durable = VersionVector::default();
        }
        self.durable.extend(heartbeat.durable.iter().copied());
        self.last_received = Some((heartbeat.incarnation, heartbeat.clock.monotonic_time));
        self.clock = Some(ClockSample { report: heartbeat.clock, received_at: now });
        self.measured_clock =
            self.clock.filter(|sample| sample.get_round_trip().is_some()).or(self.measured_clock);
        previous
    }

    /// Whether the latest report was sent after the peer had received `round`.
    pub fn has_echoed_round(&self, round: u64) -> bool {
        self.report().is_some_and(|report| report.echoed_round >= round)
    }

    pub fn report(&self) -> Option<&Heartbeat> {
        self.connection.as_ref()?.report.as_ref()
    }

    /// Returns the latest report of the peer's version clock, advanced by the time since its arrival.
    pub fn estimate_version_clock(&self, now: Duration) -> Option<VersionReport> {
        let (report, received_at) = (self.report()?.version_clock, self.clock?.received_at);
        Some(VersionReport { time: report.time + now.saturating_sub(received_at), ..report })
    }

    pub fn get_round_trip(&self) -> Duration {
        self.measured_clock.and_then(|sample| sample.get_round_trip()).unwrap_or_default()
    }

    pub fn link(&self) -> Option<Link> {
        self.connection.as_ref().map(|connection| connection.link)
    }

    pub fn is_connected(&self) -> bool {
        self.report().is_some()
    }

    pub fn is_ready(&self) -> bool {
        self.report().is_some_and(|report| report.state == ReplicaState::Ready)
    }

    /// Whether the peer is ready, and will keep the entries of the shard that this replica serves.
    pub fn is_ready_in_shard(&self) -> bool {
        self.is_ready() && !self.is_in_sibling
    }

    pub fn current_origin(&self) -> Option<Origin> {
        Some(Origin { incarnation: self.report()?.incarnation, replica: self.member.name })
    }

    /// Whether this peer's copy counts toward `durability`.
    pub fn is_second_copy(&self, durability: Durability) -> bool {
        (self.is_ready() || self.report().is_some_and(|report| report.is_stale_second_copy))
            && !self.is_in_sibling
            && (durability == Durability::Replica || !self.is_same_region)
    }

    /// Whether this peer can supply entries of `origin` after `sequence`.
    pub fn has_entries_after(&self, origin: Origin, sequence: Sequence) -> bool {
        self.is_connected() && self.durable.get(origin.incarnation) > sequence
    }
}

/// Returns the channel of a stream. Acknowledgements wait for an origin's own stream in its region.
pub(crate) fn select_channel(is_same_region: bool, is_sent_by_origin: bool) -> Channel {
    if is_same_region && is_sent_by_origin { Channel::Control } else { Channel::Bulk }
}
