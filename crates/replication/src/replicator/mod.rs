//! The protocol's entry points, which pass each event to the components in a fixed order.

mod checkpoints;
mod heartbeats;
mod membership;
mod status;

use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_model::{Incarnation, Member, Origin, Sequence, Timestamp, VersionVector};

use crate::backpressure::Backpressure;
use crate::clean::probes::EntryProbes;
use crate::clean::tracker::CleanTracker;
use crate::clock::tracker::ClockTracker;
use crate::clock::version_clock::ClockSynchronizer;
use crate::config::ProtocolSettings;
use crate::effects::{Action, Effects, LogRead};
use crate::membership::Membership;
use crate::membership::removal::RemovalGuard;
use crate::membership::split::SplitState;
use crate::message::{Channel, Link, Message, ReplicaState, Stream};
use crate::readiness::catch_up::Preconditions;
use crate::readiness::reversion::ReversionDetector;
use crate::readiness::tracker::ReadinessTracker;
use crate::schedule::Schedule;
use crate::stability::StabilityTracker;
use crate::stream::frame_cache::FrameSpan;
use crate::stream::receiver::{OwnStatus, Receiver};
use crate::stream::sender::Sender;
use crate::table::ReplicaTable;
use crate::table::peer::select_channel;

/// One replica's side of the protocol.
///
/// Each receiver pulls each origin from one source and accepts only the origin's next sequence,
/// which gives exactly-once apply and rules out loops.
///
/// Each component owns its state. It gets the `ReplicaTable` and the other facts that it needs as
/// arguments, adds its messages to `Effects`, and returns the links and peers that must be removed.
///
/// # Calling order
///
/// - Report links with `handle_connect` and `handle_disconnect`, and pass every message to
///   `handle_message`. For `Frames`, also verify the payload and pass it to `accept_frames`;
///   if that returns `true`, the frames must be committed, in that order, and at once if
///   `is_commit_due`.
/// - Call `handle_commit` after local or accepted frames are synced and readable.
/// - Call `handle_tick` at `get_next_tick_time`. `now` is a monotonic time.
/// - After every call, drain `poll_action` and execute the actions in order.
pub struct Replicator {
    settings: ProtocolSettings,
    table: ReplicaTable,
    sender: Sender,
    receiver: Receiver,
    membership: Membership,
    removal_guard: RemovalGuard,
    split: SplitState,
    readiness: ReadinessTracker,
    reversion: ReversionDetector,
    backpressure: Backpressure,
    stability: StabilityTracker,
    clean: CleanTracker,
    probes: EntryProbes,
    clocks: ClockTracker,
    schedule: Schedule,
    /// See `Heartbeat::round`.
    round: u64,
    effects: Effects,
}

impl Replicator {
    /// `members` includes this replica, and `durable` is what its recovered log holds.
    pub fn new(
        settings: ProtocolSettings,
        origin: Origin,
        members: &[Member],
        durable: VersionVector,
        synchronizer: ClockSynchronizer,
        now: Duration,
    ) -> Self {
        Self {
            table: ReplicaTable::new(origin, members, durable),
            sender: Sender::new(settings.clone()),
            receiver: Receiver::new(settings.clone()),
            membership: Membership::new(origin.replica),
            removal_guard: RemovalGuard::default(),
            split: SplitState::default(),
            readiness: ReadinessTracker::new(&settings, now),
            reversion: ReversionDetector::default(),
            backpressure: Backpressure::new(settings.stale_timeout),
            stability: StabilityTracker::default(),
            clean: CleanTracker::default(),
            probes: EntryProbes::default(),
            clocks: ClockTracker::new(synchronizer, now),
            schedule: Schedule::default(),
            round: 0,
            effects: Effects::new(),
            settings,
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.effects.poll_action()
    }

    /// Replaces any older link to the same peer.
    pub fn handle_connect(&mut self, link: Link, now: Duration, wall_time: Timestamp) {
        let may_link = self.get_reversion().is_none() && !self.is_obsolete();
        let Some(peer) = self.table.find_peer(link.peer).filter(|_| may_link) else {
            return self.effects.push_action(Action::CloseLink(link));
        };
        if let Some(older) = peer.link() {
            self.close_link(older);
        }
        self.table.add_link(link, now);
        self.clean.record_new_link();
        self.clocks.record_reading(now, wall_time);
        // All peers learn that the membership digest changed before they get another `Progress`.
        self.send_heartbeats();
    }

    pub fn handle_disconnect(&mut self, link: Link) {
        if self.table.remove_link(link, self.split.is_activated(), self.settings.peer_timeout) {
            self.sender.remove_link(link);
            self.receiver.remove_link(link);
            self.effects.invalidate_view();
        }
    }

    pub fn close_link(&mut self, link: Link) {
        self.handle_disconnect(link);
        self.effects.push_action(Action::CloseLink(link));
    }

    fn close_all_links(&mut self) {
        self.table.list_links().into_iter().for_each(|link| self.close_link(link));
    }

    /// Call after a pause longer than the peer timeout. Messages that waited in the sockets are
    /// stale, so all links are closed, and the targets come from new ones.
    pub fn restart_catch_up(&mut self, now: Duration) {
        tracing::warn!("catching up after a pause");
        self.close_all_links();
        self.readiness.catch_up.restart(now);
        self.effects.invalidate_view();
    }

    /// Call while a long message arrives, so that neither its link nor its stream counts as silent.
    pub fn handle_partial_message(&mut self, link: Link, channel: Channel, now: Duration) {
        self.table.record_arrival(link, Some(channel), now);
    }

    pub fn handle_message(&mut self, link: Link, message: &Message, now: Duration) {
        let Self { table, sender, receiver, effects, .. } = self;
        table.record_arrival(link, None, now);
        if !matches!(message, Message::Heartbeat(_) | Message::Call(_)) {
            self.schedule.record_change();
        }
        match *message {
            Message::Heartbeat(ref heartbeat) => self.handle_heartbeat(link, heartbeat, now),
            Message::Subscribe { stream, after, credit } => {
                if sender.add_stream(link, stream, after, credit, table, now) {
                    sender.send_frames(table, now, effects);
                }
            }
            Message::Progress { stream, durable, credit } => {
                table.record_confirmation(link, stream.origin, durable);
                if sender.record_progress(link, stream, durable, credit, now) {
                    sender.send_frames(table, now, effects);
                }
            }
            Message::Unsubscribe { stream } => sender.remove_stream(link, stream),
            // The peer is either this replica's source of `origin`, or one of its subscribers.
            Message::Expedite { origin, sequence } if table.find_linked_peer(link).is_some() => {
                if sender.await_entries(link, origin, sequence) {
                    sender.send_frames(table, now, effects);
                }
                receiver.await_entries(origin, sequence, Some(link), table, effects);
            }
            Message::Frames { stream, .. } => {
                receiver.record_arrival(stream);
                let channel = table.find_linked_peer(link).map(|peer| {
                    select_channel(
                        peer.is_same_region,
                        peer.current_origin() == Some(stream.origin),
                    )
                });
                table.record_arrival(link, channel, now);
            }
            Message::Expedite { .. }
            | Message::Call(_)
            | Message::RepairRequest(_)
            | Message::RepairRefusal(_)
            | Message::RepairResponse { .. } => {}
        }
    }

    /// Returns whether `span` is next for its origin, in which case the caller must commit it.
    /// `stream` is `None` for frames from a salvage file.
    pub fn accept_frames(&mut self, stream: Option<Stream>, span: &FrameSpan) -> bool {
        if self.receiver.is_refused_origin(span.origin(), &self.table) {
            return false;
        }
        self.schedule.record_change();
        let is_blocked = self.is_blocked();
        let is_next =
            self.receiver.accept_frames(stream, span, is_blocked, &self.table, &mut self.effects);
        // Responses must list the origin from the moment at which its watermark moves.
        if self.table.activate_origin(span.origin()) {
            self.publish_view();
        }
        is_next
    }

    /// Call after `accept_frames` for `received`, if the commit will get `stored` instead.
    pub fn replace_accepted_frames(&mut self, received: &FrameSpan, stored: &FrameSpan) {
        self.receiver.replace_accepted_frames(received, stored, &self.table);
    }

    pub fn handle_commit(&mut self, spans: Vec<FrameSpan>, now: Duration) {
        let Self { table, sender, receiver, effects, .. } = self;
        self.schedule.record_change();
        // Each received origin of `spans`, with whether its source expects a confirmation at once.
        let mut origins = BTreeMap::new();
        for span in &spans {
            if let Some(is_expedited) = receiver.release_frames(span, table) {
                *origins.entry(span.origin()).or_default() |= is_expedited;
            }
        }
        // A batch that joins the commit of an awaited write has not waited for a tick yet.
        if spans.iter().any(|span| span.origin() == table.origin())
            || origins.values().any(|is_expedited| *is_expedited)
        {
            for (origin, _) in origins.iter().filter(|(_, is_expedited)| !**is_expedited) {
                sender.defer_relayed_frames(origin.incarnation, table, now);
            }
        }
        for span in spans {
            table.record_commit(span.origin(), span.last());
            sender.cache_frames(span);
        }
        for (origin, is_expedited) in origins {
            receiver.send_progress(origin, is_expedited, table, effects);
        }
        sender.expedite_second_copy(table, now);
        sender.send_frames(table, now, effects);
    }

    /// `span` is `None` if the read failed. It is then retried, unless the receiver changes its
    /// source first.
    pub fn handle_log_read(&mut self, read: LogRead, span: Option<&FrameSpan>, now: Duration) {
        self.sender.handle_log_read(read, span, &self.table, now, &mut self.effects);
    }

    /// Call after the log was rewritten, so that erased content is not shipped from the cache.
    pub fn discard_recent_frames(&mut self) {
        self.sender.discard_recent_frames();
    }

    /// Call when a request waits for this replica to apply `sequence` of `origin`.
    pub fn expedite_entry(&mut self, origin: Incarnation, sequence: Sequence) {
        self.receiver.await_entries(origin, sequence, None, &self.table, &mut self.effects);
    }

    /// Call when a write waits for another region to confirm `sequence` of `origin`.
    pub fn expedite_region_copy(&mut self, origin: Incarnation, sequence: Sequence) {
        self.sender.expedite_region_copy(origin, sequence, &self.table);
    }

    /// Returns the monotonic time at which `handle_tick` is due. Any other call can advance it.
    pub fn get_next_tick_time(&self) -> Duration {
        if self.effects.is_view_stale() || !self.has_caught_up() || self.is_in_bulk_catch_up() {
            return self.get_earliest_tick_time();
        }
        self.schedule.get_periodic_tick_time(&self.settings)
    }

    /// Returns the time before which no caller needs another tick.
    pub fn get_earliest_tick_time(&self) -> Duration {
        self.schedule.get_earliest_tick_time()
    }

    pub fn handle_tick(&mut self, now: Duration, wall_time: Timestamp) {
        self.clocks.record_reading(now, wall_time);
        for link in self.table.list_silent_links(self.settings.peer_timeout, now) {
            tracing::warn!(peer = %link.peer, "closing a silent link");
            self.close_link(link);
        }
        self.membership.revoke_lost_removal(
            self.split.detached_names(),
            &self.table,
            &mut self.effects,
        );
        self.clean.advance_vote(self.find_process_digest(), &self.table);
        self.update_readiness(now);
        self.clocks.update_confirmation(&self.table, now);
        let is_settled = self.schedule.may_become_idle(now) && self.is_settled();
        let (is_view_stale, interval) =
            (self.effects.is_view_stale(), self.settings.heartbeat_interval);
        if self.schedule.record_tick(is_view_stale, is_settled, interval, now) {
            self.publish_view();
            self.send_heartbeats();
        }
        if !self.schedule.is_idle() {
            self.update_subscriptions(now);
            self.sender.expedite_second_copy(&self.table, now);
            self.sender.send_frames(&self.table, now, &mut self.effects);
        }
    }

    fn update_readiness(&mut self, now: Duration) {
        let preconditions = Preconditions {
            is_reverted: self.get_reversion().is_some(),
            is_leaving_or_obsolete: self.is_leaving() || self.is_obsolete(),
            may_be_obsolete: self.clean.may_be_obsolete(),
            is_behind_configuration: self.split.is_behind_configuration(),
            lacks_clean_record: self.clean.lacks_record(self.find_process_digest(), &self.table),
            is_awaiting_clock_measurement: self.clocks.is_awaiting_measurement(&self.table),
            has_other_shards: self.split.has_other_shards(),
        };
        let is_backlog_shared =
            !self.backpressure.is_disk_full() && self.compare_backlogs().is_own_region_behind();
        let Self { readiness, table, receiver, effects, .. } = self;
        if readiness.update_readiness(
            preconditions,
            is_backlog_shared,
            table,
            receiver,
            now,
            effects,
        ) {
            self.clocks.start_version_clock(table, now);
            tracing::info!("ready");
            table.set_bootstrapping(false);
            self.clean.end_catch_up();
        }
    }

    fn update_subscriptions(&mut self, now: Duration) {
        if self.clean.blocks_new_streams() {
            return;
        }
        let mut status = OwnStatus {
            state: self.get_announced_state(),
            is_blocked: self.is_blocked(),
            index_backlog_percent: self.get_index_backlog_percent(),
            missing_count: self.table.count_missing_entries(),
        };
        for origin in self.receiver.list_pulled_origins(&self.table) {
            if let Some(link) =
                self.receiver.update_stream(origin, status, &self.table, now, &mut self.effects)
            {
                self.close_link(link);
                status.index_backlog_percent = self.get_index_backlog_percent();
            }
        }
        self.receiver.update_windows(&self.table, now);
    }

    /// Whether this replica serves, holds the same entries as all its connected peers, and chose
    /// lasting sources at the previous tick.
    fn is_settled(&self) -> bool {
        self.get_announced_state() == ReplicaState::Ready
            && !self.receiver.has_temporary_source(&self.table, self.schedule.get_last_tick_time())
            && !self.receiver.has_queued_frames()
            && self.table.iter_active_origins().all(|origin| self.table.is_agreed(origin))
    }
}
