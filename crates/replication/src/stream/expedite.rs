//! Lets the entries that a request waits for bypass the batching (journal/eager-second-copy.md).
//!
//! By default an entry is sent with its stream's next batch, is committed with the receiver's next
//! group, and is confirmed by a heartbeat. An *awaited* entry takes each of these steps at once.
//! This only changes when they happen, so a lost or repeated `Message::Expedite` is harmless.

use std::time::Duration;

use recallstore_model::{Incarnation, Sequence};

use crate::peer::{Peer, find_connection};
use crate::stream::sender::Outbound;
use crate::{Durability, Link, Message, Replicator};

/// A peer is slow if it takes this much longer than a round trip to confirm an awaited entry.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(30);
/// For this long after a timeout, the next peer also gets every write at once.
const SLOW_PEER_DURATION: Duration = Duration::from_secs(1);
/// Round trips to other regions are compared in steps of this size, so that noise rarely reorders them.
const ROUND_TRIP_STEP: Duration = Duration::from_millis(8);

/// Measures whether one peer confirms this replica's awaited entries in time.
#[derive(Default)]
pub(crate) struct ConfirmationTimer {
    /// The oldest awaited sequence that the peer has not confirmed, and its deadline.
    oldest: Option<(Sequence, Duration)>,
    slow_until: Duration,
}

impl ConfirmationTimer {
    /// Records that the peer holds the entries up to `confirmed` at the time `now`.
    pub fn record_confirmation(&mut self, confirmed: Sequence, now: Duration) {
        if self.oldest.is_some_and(|(_, deadline)| now >= deadline) {
            self.slow_until = now + SLOW_PEER_DURATION;
        }
        self.oldest.take_if(|(sequence, _)| *sequence <= confirmed);
    }
}

impl Peer {
    fn get_round_trip(&self) -> Duration {
        self.measured_clock.and_then(|sample| sample.get_round_trip()).unwrap_or_default()
    }

    fn find_outbound(&mut self, origin: Incarnation) -> Option<&mut Outbound> {
        self.connection.as_mut()?.outbound.get_mut(&origin)
    }
}

impl Replicator {
    /// Call when a request waits for this replica to apply `sequence` of `origin`.
    pub fn expedite_entry(&mut self, origin: Incarnation, sequence: Sequence) {
        self.await_entry(origin, sequence, None);
    }

    /// Call when a write waits for another region to confirm `sequence` of `origin`.
    pub fn expedite_region_copy(&mut self, origin: Incarnation, sequence: Sequence) {
        let remote = self.peers.iter_mut().filter(|peer| !peer.is_same_region);
        for outbound in remote.filter_map(|peer| peer.find_outbound(origin)) {
            outbound.await_sequence(sequence);
        }
    }

    /// The sender is either this replica's source of `origin`, or one of its subscribers.
    pub(crate) fn handle_expedite(
        &mut self,
        link: Link,
        origin: Incarnation,
        sequence: Sequence,
        now: Duration,
    ) {
        let Some(connection) = find_connection(&mut self.peers, link) else { return };
        if let Some(outbound) = connection.outbound.get_mut(&origin) {
            outbound.await_sequence(sequence);
            self.send_frames(now);
        }
        self.await_entry(origin, sequence, Some(link));
    }

    /// Marks the entries up to `sequence` as awaited, and asks their source for the missing ones,
    /// unless the source is the `requester`.
    fn await_entry(
        &mut self,
        incarnation: Incarnation,
        sequence: Sequence,
        requester: Option<Link>,
    ) {
        let found = self.inbound.iter_mut().find(|(origin, _)| origin.incarnation == incarnation);
        let Some((&origin, inbound)) = found else { return };
        let is_new = inbound.await_sequence(sequence);
        let Some((source, _)) = inbound.get_source() else { return };
        if requester == Some(source) {
            // The entries came with an earlier batch, which only a heartbeat would confirm.
            if self.durable.contains(incarnation, sequence) {
                self.send_progress(origin, true);
            }
        } else if is_new && self.get_accepted_sequence(origin) < sequence {
            self.send_control(source, Message::Expedite { origin: incarnation, sequence });
        }
    }

    /// Marks this replica's entries as awaited on the streams of the peers that should confirm them:
    /// the nearest one that is not slow, and the slow ones before it.
    ///
    /// Equally near peers follow this replica in the order of their names, cyclically. So each
    /// replica of a region holds the second copies of one other.
    pub(crate) fn expedite_second_copy(&mut self, now: Duration) {
        let (own, last) = (self.origin, self.durable.get(self.origin.incarnation));
        let copies = self.peers.iter_mut().filter(|peer| peer.is_second_copy(Durability::Replica));
        let mut copies = Vec::from_iter(copies);
        copies.sort_by_key(|peer| {
            let distance = (!peer.is_same_region)
                .then(|| peer.get_round_trip().as_nanos() / ROUND_TRIP_STEP.as_nanos());
            (distance, peer.member.name < own.replica)
        });
        for peer in copies {
            let confirmed = peer.durable.get(own.incarnation);
            let deadline = now + peer.get_round_trip() + CONFIRMATION_TIMEOUT;
            let Some(outbound) = peer.find_outbound(own.incarnation) else { continue };
            outbound.confirmation.record_confirmation(confirmed, now);
            if confirmed < last {
                outbound.await_sequence(last);
                outbound.confirmation.oldest.get_or_insert((last, deadline));
            }
            if now >= outbound.confirmation.slow_until {
                break;
            }
        }
    }
}
