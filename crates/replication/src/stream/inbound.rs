//! The receiving side of one origin: its accepted sequence, its subscription and its credit.

use std::time::Duration;

use recallstore_model::{Origin, Sequence};

use super::frame_cache::FrameSpan;
use super::relay_monitor::{RelayMonitor, StreamSample};
use super::stall::StallTimer;
use super::windows::{MAX_URGENT_ENTRY_COUNT, StreamDemand, weigh_entries};
use crate::effects::Effects;
use crate::message::{Link, Message, Stream};
use crate::table::ReplicaTable;
use crate::table::peer::Peer;

/// How long a replacement for a stalled source is kept before the preferred one is tried again.
const REPLACEMENT_DURATION: Duration = Duration::from_secs(5);
/// This many queued bytes of one origin are worth a commit of their own.
const FULL_QUEUE_BYTES: u64 = 256 << 10;
/// Credit is granted, and queued frames are committed, in steps of this fraction of the window.
const WINDOW_STEP_DIVISOR: u64 = 4;

/// Invariant: only the next sequence is accepted, and the credit keeps the bytes that are in flight
/// or queued within the window.
pub(crate) struct Inbound {
    origin: Origin,
    /// The last sequence that is committed or waiting for a commit.
    accepted: Sequence,
    /// The last accepted sequence that came from a peer, and not from a salvage file.
    received: Sequence,
    accepted_bytes: u64,
    /// The mean size of the entries in the last accepted span.
    entry_bytes: u64,
    queued_bytes: u64,
    window_bytes: u64,
    subscription: Option<Subscription>,
    stall: StallTimer,
    replacement_until: Duration,
    relay_monitor: RelayMonitor,
    /// Whether the stream has caught up, and has neither been interrupted nor fallen far behind since.
    is_live: bool,
    /// While the stream is not live: a sequence that a peer offered, and the time until which
    /// committing it shows that the stream has caught up.
    liveness_target: Option<(Sequence, Duration)>,
    /// A request on this replica or on a peer waits for the entries up to this sequence.
    awaited: Sequence,
}

#[derive(Clone, Copy)]
struct Subscription {
    link: Link,
    stream: Stream,
    received_bytes: u64,
    granted_credit: u64,
    /// Exceeds a large frame from another region, so that the link does not idle during its commit.
    min_window_bytes: u64,
    /// Whether a message has arrived that `accept_frames` has not seen yet.
    is_verifying: bool,
}

impl Inbound {
    /// `durable` is the last committed sequence of `origin`.
    pub fn new(origin: Origin, durable: Sequence, window_bytes: u64) -> Self {
        Self {
            origin,
            accepted: durable,
            received: Sequence(0),
            accepted_bytes: 0,
            entry_bytes: 0,
            queued_bytes: 0,
            window_bytes,
            subscription: None,
            stall: StallTimer::default(),
            replacement_until: Duration::ZERO,
            relay_monitor: RelayMonitor::default(),
            is_live: false,
            liveness_target: None,
            awaited: Sequence(0),
        }
    }

    /// Returns the link and the stream of the current subscription.
    pub fn get_source(&self) -> Option<(Link, Stream)> {
        self.subscription.map(|subscription| (subscription.link, subscription.stream))
    }

    pub fn find_source_peer<'a>(&self, table: &'a ReplicaTable) -> Option<&'a Peer> {
        table.find_linked_peer(self.subscription?.link)
    }

    /// Ends the current stream, and starts the one with `number` from `source` if that is given.
    pub fn change_source(&mut self, source: Option<Link>, number: u64, effects: &mut Effects) {
        let stream = Stream { origin: self.origin, number };
        let credit = self.window_bytes.saturating_sub(self.queued_bytes);
        let next = source.map(|link| Subscription {
            link,
            stream,
            received_bytes: 0,
            granted_credit: credit,
            min_window_bytes: 0,
            is_verifying: false,
        });
        if let Some(previous) = std::mem::replace(&mut self.subscription, next) {
            effects.send_control(previous.link, Message::Unsubscribe { stream: previous.stream });
        }
        if let Some(link) = source {
            effects.send_control(link, Message::Subscribe { stream, after: self.accepted, credit });
        }
    }

    pub fn remove_link(&mut self, link: Link) {
        if self.subscription.take_if(|subscription| subscription.link == link).is_some() {
            self.stall.stop_waiting();
        }
    }

    pub fn record_arrival(&mut self, stream: Stream) {
        if let Some(current) = &mut self.subscription {
            current.is_verifying |= current.stream == stream;
        }
    }

    /// Returns whether `span` is next. `is_from_peer` is false for the frames of a salvage file.
    pub fn accept_span(&mut self, span: &FrameSpan, is_from_peer: bool) -> bool {
        let is_next = span.first() == self.accepted.next();
        if is_next {
            self.accepted = span.last();
            if is_from_peer {
                self.received = span.last();
            }
            self.accepted_bytes += span.byte_count();
            self.entry_bytes = span.byte_count() / (span.last().0 - span.first().0 + 1);
            self.queued_bytes += span.byte_count();
            self.stall = StallTimer::default();
        }
        is_next
    }

    /// Charges `byte_count` verified bytes to the credit of `stream`. Returns its link, unless it
    /// has been replaced.
    pub fn charge_stream(
        &mut self,
        stream: Stream,
        byte_count: u64,
        min_window_bytes: u64,
    ) -> Option<Link> {
        let current = self.subscription.as_mut().filter(|current| current.stream == stream)?;
        current.received_bytes += byte_count;
        current.is_verifying = false;
        current.min_window_bytes = min_window_bytes;
        Some(current.link)
    }

    /// Grants credit if a step of it is free. If `is_expedited`, it also confirms the entries up to
    /// `durable` to their origin, which otherwise learns of them from the next heartbeat.
    pub fn send_progress(&mut self, durable: Sequence, is_expedited: bool, effects: &mut Effects) {
        let Some(current) = &mut self.subscription else { return };
        let window_bytes = self.window_bytes.max(current.min_window_bytes);
        let credit = (current.received_bytes + window_bytes).saturating_sub(self.queued_bytes);
        if is_expedited && current.link.peer == self.origin.replica
            || credit >= current.granted_credit + window_bytes / WINDOW_STEP_DIVISOR
        {
            current.granted_credit = credit;
            effects.send_control(
                current.link,
                Message::Progress { stream: current.stream, durable, credit },
            );
        }
    }

    pub fn get_accepted_sequence(&self) -> Sequence {
        self.accepted
    }

    pub fn get_awaited_sequence(&self) -> Sequence {
        self.awaited
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn get_received_sequence(&self) -> Sequence {
        self.received
    }

    pub fn has_queued_frames(&self) -> bool {
        self.queued_bytes > 0
    }

    pub fn release_bytes(&mut self, committed_bytes: u64) {
        self.queued_bytes -= committed_bytes;
    }

    pub fn replace_queued_bytes(&mut self, received_bytes: u64, stored_bytes: u64) {
        self.queued_bytes = self.queued_bytes - received_bytes + stored_bytes;
    }

    /// Whether no frames are being verified or wait for a commit.
    pub fn is_idle(&self) -> bool {
        self.queued_bytes == 0 && self.subscription.is_none_or(|current| !current.is_verifying)
    }

    /// Returns whether `sequence` was not awaited yet.
    pub fn await_sequence(&mut self, sequence: Sequence) -> bool {
        let previous = self.awaited;
        self.awaited = previous.max(sequence);
        sequence > previous
    }

    /// Whether the entries after `durable` must not wait for a batch, because a request waits for
    /// them or because they are a backlog.
    pub fn is_expedited(&self, durable: Sequence) -> bool {
        durable < self.awaited || !self.is_live
    }

    /// Whether the queued frames after `durable` need a commit now.
    pub fn is_commit_due(&self, durable: Sequence) -> bool {
        let max_bytes = FULL_QUEUE_BYTES.min(self.window_bytes / WINDOW_STEP_DIVISOR);
        self.has_queued_frames() && (self.queued_bytes >= max_bytes || self.is_expedited(durable))
    }

    pub fn is_live(&self) -> bool {
        self.is_live
    }

    /// What an origin writes while its replica is silent arrives as a backlog. Under load some
    /// entries are always in a batch, so a stream has caught up once it lags by under `stall_timeout`.
    pub fn update_liveness(
        &mut self,
        table: &ReplicaTable,
        stall_timeout: Duration,
        now: Duration,
    ) {
        let is_heard = (table.find_owner(self.origin).and_then(|owner| owner.connection.as_ref()))
            .is_some_and(|connection| now < connection.last_received_at + stall_timeout);
        let offered = table.find_offered_sequence(self.origin.incarnation);
        let durable = table.durable().get(self.origin.incarnation);
        let new_target = (offered, now + stall_timeout);
        let target =
            self.liveness_target.filter(|(_, deadline)| now < *deadline).unwrap_or(new_target);
        self.is_live = is_heard
            && offered.0.saturating_sub(durable.0) <= MAX_URGENT_ENTRY_COUNT
            && (self.is_live || durable >= target.0);
        self.liveness_target = Some(target).filter(|_| is_heard && !self.is_live);
    }

    /// Whether entries are in transit from another region to this replica's log. The replacement of
    /// a slow relay counts even while idle, so that the relay keeps following it.
    pub fn is_fetching(&self, table: &ReplicaTable) -> bool {
        let durable = table.durable().get(self.origin.incarnation);
        let is_replacement = self.relay_monitor.get_replaced_relay().is_some();
        self.find_source_peer(table).is_some_and(|peer| {
            !peer.is_same_region && (is_replacement || peer.has_entries_after(self.origin, durable))
        }) && !self.stall.is_failing()
    }

    pub fn get_stall_timer(&self) -> &StallTimer {
        &self.stall
    }

    /// Runs the stall timer while this replica `is_behind` a peer and the stream is idle.
    pub fn update_stall_timer(
        &mut self,
        is_behind: bool,
        last_progress_at: Option<Duration>,
        now: Duration,
    ) {
        self.stall.update_wait(is_behind && self.is_idle(), last_progress_at, now);
    }

    pub fn record_stall(&mut self, now: Duration) {
        self.stall.record_stall();
        self.replacement_until = now + REPLACEMENT_DURATION;
    }

    /// Whether the replacement of a stalled source is still kept at `time`.
    pub fn has_replacement(&self, time: Duration) -> bool {
        time < self.replacement_until
    }

    pub fn get_relay_monitor(&self) -> &RelayMonitor {
        &self.relay_monitor
    }

    /// Passes this tick's sample to the relay monitor. See `StreamSample` for the parameters.
    pub fn monitor_relay(
        &mut self,
        is_applying_backlog: bool,
        missing_count: u64,
        table: &ReplicaTable,
        now: Duration,
    ) {
        let Self { origin, accepted, accepted_bytes, .. } = *self;
        let offered = table.find_offered_sequence(origin.incarnation);
        let relay = self
            .find_source_peer(table)
            .filter(|peer| peer.is_same_region && peer.member.name != origin.replica);
        let excluded =
            self.relay_monitor.get_excluded_relay().and_then(|name| table.find_peer(name));
        let is_idle_replacement = |peer: &Peer| {
            peer.report().is_some_and(|report| report.fetched_origins.contains(&origin.incarnation))
                && peer.durable.get(origin.incarnation) >= offered
        };
        self.relay_monitor.record_sample(StreamSample {
            time: now,
            relay: relay.map(|peer| peer.member.name),
            is_source_exhausted: relay
                .is_some_and(|peer| !peer.has_entries_after(origin, accepted)),
            is_relay_apply_bound: relay
                .and_then(Peer::report)
                .is_some_and(|report| report.is_apply_bound),
            is_applying_backlog,
            is_excluded_relay_a_replacement: excluded.is_some_and(is_idle_replacement),
            accepted,
            offered,
            accepted_bytes,
            missing_count,
        });
        self.set_window(self.window_bytes);
    }

    pub fn measure_demand(&self, table: &ReplicaTable) -> StreamDemand {
        let incarnation = self.origin.incarnation;
        let missing_count = (table.find_offered_sequence(incarnation).0)
            .saturating_sub(table.durable().get(incarnation).0);
        StreamDemand {
            missing_count: weigh_entries(missing_count, self.entry_bytes),
            queued_bytes: self.queued_bytes,
            is_source_in_region: self
                .find_source_peer(table)
                .is_some_and(|peer| peer.is_same_region),
        }
    }

    pub fn set_window(&mut self, window_bytes: u64) {
        self.window_bytes = self.relay_monitor.limit_window(window_bytes);
    }
}
