//! Serves subscriptions: sends synced frames in order, within the receiver's credit.

use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_model::{Incarnation, Sequence};

use super::frame_cache::{FrameSpan, RecentFrames};
use super::outbound::Outbound;
use crate::config::{Durability, ProtocolSettings};
use crate::effects::{Effects, LogRead};
use crate::message::{Link, Stream};
use crate::schedule::find_next_period;
use crate::table::ReplicaTable;
use crate::table::peer::{Peer, select_channel};

/// A peer is slow if it takes this much longer than a round trip to confirm an awaited entry.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(30);
/// Round trips to other regions are compared in steps of this size, so that noise rarely reorders them.
const ROUND_TRIP_STEP: Duration = Duration::from_millis(8);

/// The streams that peers pull from this replica.
///
/// Invariant: an open link has at most one stream of each origin, which is its latest subscription.
pub(crate) struct Sender {
    settings: ProtocolSettings,
    streams: BTreeMap<(Link, Incarnation), Outbound>,
    recent: RecentFrames,
    /// For each origin, the sequence after which the latest failed read of the log started.
    failed_reads: BTreeMap<Incarnation, Sequence>,
    /// The last own entry that a log read returned. That can precede its commit.
    last_read_sequence: Sequence,
}

impl Sender {
    pub fn new(settings: ProtocolSettings) -> Self {
        Self {
            settings,
            streams: BTreeMap::new(),
            recent: RecentFrames::default(),
            failed_reads: BTreeMap::new(),
            last_read_sequence: Sequence(0),
        }
    }

    pub fn cache_frames(&mut self, span: FrameSpan) {
        self.recent.insert_span(span, self.settings.recent_frame_bytes);
    }

    pub fn discard_recent_frames(&mut self) {
        self.recent = RecentFrames::default();
    }

    pub fn count_recent_frame_bytes(&self) -> u64 {
        self.recent.byte_count()
    }

    /// Returns the last own sequence that this process may have sent.
    pub fn get_last_sendable_sequence(&self, table: &ReplicaTable) -> Sequence {
        table.durable().get(table.origin().incarnation).max(self.last_read_sequence)
    }

    /// Starts `stream` after the sequence `after`. Returns false if `link` has closed, or has a
    /// later stream of the same origin.
    pub fn add_stream(
        &mut self,
        link: Link,
        stream: Stream,
        after: Sequence,
        credit: u64,
        table: &ReplicaTable,
        now: Duration,
    ) -> bool {
        let Some(peer) = table.find_linked_peer(link) else { return false };
        let key = (link, stream.origin.incarnation);
        if self.streams.get(&key).is_some_and(|current| current.stream().number >= stream.number) {
            return false;
        }
        let channel = select_channel(peer.is_same_region, stream.origin == table.origin());
        self.streams.insert(key, Outbound::new(link, channel, stream, after, credit, now));
        true
    }

    pub fn remove_stream(&mut self, link: Link, stream: Stream) {
        if self.find_outbound(link, stream).is_some() {
            self.streams.remove(&(link, stream.origin.incarnation));
        }
    }

    pub fn remove_link(&mut self, link: Link) {
        self.streams.retain(|(stream_link, _), _| *stream_link != link);
    }

    /// Applies a `Message::Progress`, and returns whether the stream was waiting for credit.
    pub fn record_progress(
        &mut self,
        link: Link,
        stream: Stream,
        durable: Sequence,
        credit: u64,
        now: Duration,
    ) -> bool {
        self.find_outbound(link, stream).is_some_and(|outbound| {
            outbound.record_confirmation(durable, now);
            outbound.raise_credit(credit)
        })
    }

    /// `span` is `None` if the read failed. It is then retried, unless the receiver changes its
    /// source first.
    pub fn handle_log_read(
        &mut self,
        read: LogRead,
        span: Option<&FrameSpan>,
        table: &ReplicaTable,
        now: Duration,
        effects: &mut Effects,
    ) {
        let retry_at = now + self.settings.stall_timeout;
        let origin = read.stream.origin.incarnation;
        if let Some(span) = span.filter(|_| origin == table.origin().incarnation) {
            self.last_read_sequence = self.last_read_sequence.max(span.last());
        }
        match span {
            Some(span) => self.failed_reads.retain(|failed_origin, after| {
                *failed_origin != origin || !(read.after..span.last()).contains(after)
            }),
            None => _ = self.failed_reads.insert(origin, read.after),
        }
        let Some(outbound) = self.find_outbound(read.link, read.stream) else { return };
        if outbound.finish_read(span, retry_at, effects) {
            self.send_frames(table, now, effects);
        }
    }

    /// See `Heartbeat::unreadable_origins`.
    pub fn list_unreadable_origins(&self, peer: &Peer) -> Vec<Incarnation> {
        (self.failed_reads.iter())
            .filter(|(origin, after)| peer.durable.get(**origin) == **after)
            .map(|(origin, _)| *origin)
            .collect()
    }

    /// Lists the numbers of the streams on which `peer` has not confirmed all sent frames.
    pub fn list_streams_in_transit(&self, peer: &Peer) -> Vec<u64> {
        let Some(link) = peer.link() else { return Vec::new() };
        (self.streams.range((link, Incarnation(0))..=(link, Incarnation(u64::MAX))))
            .filter(|((_, origin), outbound)| {
                outbound.get_sent_sequence() > peer.durable.get(*origin)
            })
            .map(|(_, outbound)| outbound.stream().number)
            .collect()
    }

    /// Whether a stream has sent the entry `sequence` of `origin` to a peer that has not reported it.
    pub fn is_entry_in_transit(
        &self,
        origin: Incarnation,
        sequence: Sequence,
        table: &ReplicaTable,
    ) -> bool {
        (table.iter_peers().filter(|peer| !peer.durable.contains(origin, sequence)))
            .filter_map(|peer| self.streams.get(&(peer.link()?, origin)))
            .any(|outbound| outbound.get_sent_sequence() >= sequence)
    }

    pub fn send_frames(&mut self, table: &ReplicaTable, now: Duration, effects: &mut Effects) {
        // The batches of all streams are due together, so that one wake-up sends them.
        let next_batch_at = find_next_period(now, self.settings.batch_interval);
        for outbound in self.streams.values_mut() {
            let origin = outbound.stream().origin;
            let durable = table.durable().get(origin.incarnation);
            // The origin has batched relayed entries already, so only `defer_relayed_frames` delays them.
            let next_batch_at = (origin == table.origin()).then_some(next_batch_at);
            outbound.send_due_frames(durable, &self.recent, next_batch_at, now, effects);
        }
    }

    /// Leaves the next frames of the relayed `origin` to the next tick, which sends them together with
    /// those of the other origins. Call it before `table` shows their commit.
    pub fn defer_relayed_frames(
        &mut self,
        origin: Incarnation,
        table: &ReplicaTable,
        now: Duration,
    ) {
        let durable = table.durable().get(origin);
        let next_batch_at = find_next_period(now, self.settings.batch_interval);
        for (_, outbound) in self.streams.iter_mut().filter(|((_, each), _)| *each == origin) {
            outbound.defer_frames(durable, next_batch_at);
        }
    }

    /// Marks the entries of `origin` up to `sequence` as awaited on `link`. Returns whether that
    /// link has a stream of `origin`.
    pub fn await_entries(&mut self, link: Link, origin: Incarnation, sequence: Sequence) -> bool {
        let outbound = self.streams.get_mut(&(link, origin));
        outbound.map(|outbound| outbound.await_sequence(sequence)).is_some()
    }

    /// Marks the entries of `origin` up to `sequence` as awaited on all streams to other regions.
    pub fn expedite_region_copy(
        &mut self,
        origin: Incarnation,
        sequence: Sequence,
        table: &ReplicaTable,
    ) {
        for link in table.iter_peers().filter(|peer| !peer.is_same_region).filter_map(Peer::link) {
            self.await_entries(link, origin, sequence);
        }
    }

    /// Marks this replica's entries as awaited on the streams of the peers that should confirm them:
    /// the nearest one that is not slow, and the slow ones before it.
    ///
    /// Equally near peers follow this replica in the order of their names, cyclically. So each
    /// replica of a region holds the second copies of one other.
    pub fn expedite_second_copy(&mut self, table: &ReplicaTable, now: Duration) {
        let own = table.origin();
        let last = table.durable().get(own.incarnation);
        let copies = table.iter_peers().filter(|peer| peer.is_second_copy(Durability::Replica));
        let mut copies = Vec::from_iter(copies);
        copies.sort_by_key(|peer| {
            let distance = (!peer.is_same_region)
                .then(|| peer.get_round_trip().as_nanos() / ROUND_TRIP_STEP.as_nanos());
            (distance, peer.member.name < own.replica)
        });
        for peer in copies {
            let outbound =
                peer.link().and_then(|link| self.streams.get_mut(&(link, own.incarnation)));
            let Some(outbound) = outbound else { continue };
            let confirmed = peer.durable.get(own.incarnation);
            outbound.record_confirmation(confirmed, now);
            if confirmed < last {
                outbound
                    .await_confirmation(last, now + peer.get_round_trip() + CONFIRMATION_TIMEOUT);
            }
            if !outbound.is_slow(now) {
                break;
            }
        }
    }

    fn find_outbound(&mut self, link: Link, stream: Stream) -> Option<&mut Outbound> {
        let outbound = self.streams.get_mut(&(link, stream.origin.incarnation))?;
        (outbound.stream() == stream).then_some(outbound)
    }
}
