//! Serves subscriptions: sends synced frames in order, within the receiver's credit.

use std::time::Duration;

use recallstore_model::{Incarnation, Sequence};

use crate::peer::{Peer, find_connection, find_peer, select_channel};
use crate::stream::expedite::ConfirmationTimer;
use crate::{Action, Channel, FrameSpan, Link, Message, Replicator, Stream, find_next_period};

/// A log read for a stream stops at the first frame boundary after this size.
pub const TARGET_MESSAGE_BYTES: usize = 512 << 10;
/// Bounds the copy that joins cached spans, because the caller holds a lock meanwhile.
const MAX_JOINED_BYTES: u64 = 256 << 10;
/// This many waiting entries are sent without waiting for the batch interval.
const FULL_BATCH_ENTRY_COUNT: u64 = 128;

/// A request to read the frames of `stream.origin` that follow `after`.
#[derive(Clone, Copy, Debug)]
pub struct LogRead {
    pub link: Link,
    /// The connection of `link` that will carry the frames.
    pub channel: Channel,
    pub stream: Stream,
    pub after: Sequence,
    /// The receiver's remaining credit. No frame may start after this many bytes.
    pub max_bytes: usize,
}

pub(crate) struct Outbound {
    stream: Stream,
    channel: Channel,
    sent: Sequence,
    sent_bytes: u64,
    credit: u64,
    is_reading: bool,
    next_batch_at: Duration,
    retry_read_at: Duration,
    /// A request waits for the entries up to this sequence.
    awaited: Sequence,
    /// The value of `awaited` that the receiver was last told.
    announced: Sequence,
    pub confirmation: ConfirmationTimer,
}

impl Outbound {
    pub fn await_sequence(&mut self, sequence: Sequence) {
        self.awaited = self.awaited.max(sequence);
    }

    /// Tells the receiver of newly awaited entries. It precedes their frames on the same channel, so
    /// that both share a write to the socket.
    fn announce_awaited(&mut self, link: Link, durable: Sequence) -> Option<Action> {
        let sequence = Some(self.awaited.min(durable)).filter(|last| *last > self.announced)?;
        self.announced = sequence;
        let message = Message::Expedite { origin: self.stream.origin.incarnation, sequence };
        Some(Action::Send { link, channel: self.channel, message })
    }

    fn is_due(&self, durable: Sequence, now: Duration) -> bool {
        let waiting_count = durable.0.saturating_sub(self.sent.0);
        let is_batch_due = self.sent < self.awaited
            || now >= self.next_batch_at
            || waiting_count >= FULL_BATCH_ENTRY_COUNT;
        waiting_count > 0 && is_batch_due && self.sent_bytes < self.credit && !self.is_reading
    }

    fn send_span(&mut self, link: Link, span: &FrameSpan) -> Action {
        self.sent = span.last();
        self.sent_bytes += span.byte_count();
        let payload = span.frames().as_bytes().clone();
        let message = Message::Frames { stream: self.stream, payload };
        Action::Send { link, channel: self.channel, message }
    }
}

impl Peer {
    /// Lists the numbers of the streams on which this peer has not confirmed all sent frames.
    pub fn list_streams_in_transit(&self) -> Vec<u64> {
        (self.connection.iter().flat_map(|connection| &connection.outbound))
            .filter(|(origin, outbound)| outbound.sent > self.durable.get(**origin))
            .map(|(_, outbound)| outbound.stream.number)
            .collect()
    }
}

impl Replicator {
    /// `span` is `None` if the read failed. It is then retried, unless the receiver changes its
    /// source first.
    pub fn handle_log_read(&mut self, read: LogRead, span: Option<&FrameSpan>, now: Duration) {
        let retry_at = now + self.settings.stall_timeout;
        let origin = read.stream.origin.incarnation;
        if let Some(span) = span.filter(|_| origin == self.origin.incarnation) {
            self.last_read_sequence = self.last_read_sequence.max(span.last());
        }
        match span {
            Some(span) => self.failed_reads.retain(|failed_origin, after| {
                *failed_origin != origin || !(read.after..span.last()).contains(after)
            }),
            None => _ = self.failed_reads.insert(origin, read.after),
        }
        let Some(outbound) = self.find_outbound(read.link, read.stream) else { return };
        outbound.is_reading = false;
        match span.filter(|span| span.first() == outbound.sent.next()) {
            Some(span) => {
                let action = outbound.send_span(read.link, span);
                self.actions.push_back(action);
                self.send_frames(now);
            }
            None => outbound.retry_read_at = retry_at,
        }
    }

    /// See `Heartbeat::unreadable_origins`.
    pub(crate) fn list_unreadable_origins(&self, peer: &Peer) -> Vec<Incarnation> {
        (self.failed_reads.iter())
            .filter(|(origin, after)| peer.durable.get(**origin) == **after)
            .map(|(origin, _)| *origin)
            .collect()
    }

    pub(crate) fn handle_subscribe(
        &mut self,
        link: Link,
        stream: Stream,
        after: Sequence,
        credit: u64,
        now: Duration,
    ) {
        let Some(peer) = find_peer(&mut self.peers, link) else { return };
        let channel = select_channel(peer.is_same_region, stream.origin == self.origin);
        let Some(connection) = &mut peer.connection else { return };
        let current = connection.outbound.get(&stream.origin.incarnation);
        if current.is_some_and(|current| current.stream.number >= stream.number) {
            return;
        }
        let outbound = Outbound {
            stream,
            channel,
            sent: after,
            sent_bytes: 0,
            credit,
            is_reading: false,
            next_batch_at: now,
            retry_read_at: now,
            awaited: Sequence(0),
            announced: Sequence(0),
            confirmation: ConfirmationTimer::default(),
        };
        connection.outbound.insert(stream.origin.incarnation, outbound);
        self.send_frames(now);
    }

    pub(crate) fn handle_progress(
        &mut self,
        link: Link,
        stream: Stream,
        durable: Sequence,
        credit: u64,
        now: Duration,
    ) {
        if let Some(peer) = find_peer(&mut self.peers, link) {
            peer.durable.advance_to(stream.origin, durable);
        }
        if let Some(outbound) = self.find_outbound(link, stream) {
            outbound.confirmation.record_confirmation(durable, now);
            let was_exhausted = outbound.sent_bytes >= outbound.credit;
            outbound.credit = outbound.credit.max(credit);
            if was_exhausted {
                self.send_frames(now);
            }
        }
    }

    pub(crate) fn handle_unsubscribe(&mut self, link: Link, stream: Stream) {
        if let Some(connection) = find_connection(&mut self.peers, link) {
            connection.outbound.retain(|_, outbound| outbound.stream != stream);
        }
    }

    pub(crate) fn send_frames(&mut self, now: Duration) {
        // Batches of all streams fall due together, so that one wake-up sends them.
        let next_batch_at = find_next_period(now, self.settings.batch_interval);
        for connection in self.peers.iter_mut().filter_map(|peer| peer.connection.as_mut()) {
            let link = connection.link;
            for outbound in connection.outbound.values_mut() {
                let stream = outbound.stream;
                let durable = self.durable.get(stream.origin.incarnation);
                self.actions.extend(outbound.announce_awaited(link, durable));
                while outbound.is_due(durable, now) {
                    let (after, max_bytes) =
                        (outbound.sent, (outbound.credit - outbound.sent_bytes) as usize);
                    if let Some(span) = self
                        .recent
                        .find_span(stream.origin, after, MAX_JOINED_BYTES)
                        .and_then(|span| span.truncate_frames(max_bytes))
                    {
                        self.actions.push_back(outbound.send_span(link, &span));
                    } else if now >= outbound.retry_read_at {
                        outbound.is_reading = true;
                        self.actions.push_back(Action::ReadLog(LogRead {
                            link,
                            channel: outbound.channel,
                            stream,
                            after,
                            max_bytes,
                        }));
                    } else {
                        break;
                    }
                    // A relay forwards at once, because the origin has batched the entries already.
                    if outbound.sent == durable && stream.origin == self.origin {
                        outbound.next_batch_at = next_batch_at;
                    }
                }
            }
        }
    }

    fn find_outbound(&mut self, link: Link, stream: Stream) -> Option<&mut Outbound> {
        let connection = find_connection(&mut self.peers, link)?;
        let outbound = connection.outbound.get_mut(&stream.origin.incarnation)?;
        (outbound.stream == stream).then_some(outbound)
    }
}
