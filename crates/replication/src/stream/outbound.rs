//! The sending side of one stream.

use std::time::Duration;

use recallstore_model::Sequence;

use super::frame_cache::{FrameSpan, RecentFrames};
use crate::effects::{Action, Effects, LogRead};
use crate::message::{Channel, Link, Message, Stream};

/// Bounds the copy that joins cached spans, because the caller holds a lock meanwhile.
const MAX_JOINED_BYTES: u64 = 256 << 10;
/// This many waiting entries are sent without waiting for the batch interval.
const FULL_BATCH_ENTRY_COUNT: u64 = 128;
/// For this long after a timeout, the next peer also gets every write at once.
const SLOW_PEER_DURATION: Duration = Duration::from_secs(1);

/// Invariant: frames are sent in order, and no message starts beyond the receiver's credit.
pub(super) struct Outbound {
    link: Link,
    channel: Channel,
    stream: Stream,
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
    /// The oldest awaited sequence of this replica that the peer has not confirmed, and its deadline.
    oldest_unconfirmed: Option<(Sequence, Duration)>,
    slow_until: Duration,
}

impl Outbound {
    /// The stream starts with the entry that follows `after`.
    pub fn new(
        link: Link,
        channel: Channel,
        stream: Stream,
        after: Sequence,
        credit: u64,
        now: Duration,
    ) -> Self {
        Self {
            link,
            channel,
            stream,
            sent: after,
            sent_bytes: 0,
            credit,
            is_reading: false,
            next_batch_at: now,
            retry_read_at: now,
            awaited: Sequence(0),
            announced: Sequence(0),
            oldest_unconfirmed: None,
            slow_until: Duration::ZERO,
        }
    }

    pub fn stream(&self) -> Stream {
        self.stream
    }

    pub fn get_sent_sequence(&self) -> Sequence {
        self.sent
    }

    pub fn await_sequence(&mut self, sequence: Sequence) {
        self.awaited = self.awaited.max(sequence);
    }

    /// Like `await_sequence`, but the peer counts as slow unless it confirms by `deadline`.
    pub fn await_confirmation(&mut self, sequence: Sequence, deadline: Duration) {
        self.await_sequence(sequence);
        self.oldest_unconfirmed.get_or_insert((sequence, deadline));
    }

    /// Records that the peer holds the entries up to `confirmed` at the time `now`.
    pub fn record_confirmation(&mut self, confirmed: Sequence, now: Duration) {
        if self.oldest_unconfirmed.is_some_and(|(_, deadline)| now >= deadline) {
            self.slow_until = now + SLOW_PEER_DURATION;
        }
        self.oldest_unconfirmed.take_if(|(sequence, _)| *sequence <= confirmed);
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }

    /// Lets the frames after `durable` wait until `time`, unless earlier ones are waiting already.
    pub fn defer_frames(&mut self, durable: Sequence, time: Duration) {
        if self.sent == durable {
            self.next_batch_at = time;
        }
    }

    /// Returns whether the previous credit was exhausted.
    pub fn raise_credit(&mut self, credit: u64) -> bool {
        let was_exhausted = self.sent_bytes >= self.credit;
        self.credit = self.credit.max(credit);
        was_exhausted
    }

    /// Sends `span` if it is next, and returns whether so. Otherwise the read is repeated at `retry_at`.
    pub fn finish_read(
        &mut self,
        span: Option<&FrameSpan>,
        retry_at: Duration,
        effects: &mut Effects,
    ) -> bool {
        self.is_reading = false;
        let span = span.filter(|span| span.first() == self.sent.next());
        match span {
            Some(span) => self.send_span(span, effects),
            None => self.retry_read_at = retry_at,
        }
        span.is_some()
    }

    /// Sends the due frames up to `durable` from `recent`, or requests them from the log. After the
    /// last of them, further frames wait until `next_batch_at`, if that is given.
    pub fn send_due_frames(
        &mut self,
        durable: Sequence,
        recent: &RecentFrames,
        next_batch_at: Option<Duration>,
        now: Duration,
        effects: &mut Effects,
    ) {
        self.announce_awaited(durable, effects);
        while self.is_due(durable, now) {
            let Self { link, channel, stream, sent: after, .. } = *self;
            let max_bytes = (self.credit - self.sent_bytes) as usize;
            let cached = recent.find_span(stream.origin, after, MAX_JOINED_BYTES);
            if let Some(span) = cached.and_then(|span| span.truncate_frames(max_bytes)) {
                self.send_span(&span, effects);
            } else if now >= self.retry_read_at {
                self.is_reading = true;
                effects.push_action(Action::ReadLog(LogRead {
                    link,
                    channel,
                    stream,
                    after,
                    max_bytes,
                }));
            } else {
                break;
            }
            if let Some(time) = next_batch_at.filter(|_| self.sent == durable) {
                self.next_batch_at = time;
            }
        }
    }

    /// Tells the receiver of newly awaited entries. It precedes their frames on the same channel, so
    /// that both share a write to the socket.
    fn announce_awaited(&mut self, durable: Sequence, effects: &mut Effects) {
        let sequence = self.awaited.min(durable);
        if sequence > self.announced {
            self.announced = sequence;
            let origin = self.stream.origin.incarnation;
            self.send_message(Message::Expedite { origin, sequence }, effects);
        }
    }

    fn is_due(&self, durable: Sequence, now: Duration) -> bool {
        let waiting_count = durable.0.saturating_sub(self.sent.0);
        let is_batch_due = self.sent < self.awaited
            || now >= self.next_batch_at
            || waiting_count >= FULL_BATCH_ENTRY_COUNT;
        waiting_count > 0 && is_batch_due && self.sent_bytes < self.credit && !self.is_reading
    }

    fn send_span(&mut self, span: &FrameSpan, effects: &mut Effects) {
        self.sent = span.last();
        self.sent_bytes += span.byte_count();
        let payload = span.frames().as_bytes().clone();
        self.send_message(Message::Frames { stream: self.stream, payload }, effects);
    }

    fn send_message(&self, message: Message, effects: &mut Effects) {
        effects.push_action(Action::Send { link: self.link, channel: self.channel, message });
    }
}
