//! Holds each write from its submission to its answer, and chooses the groups that commit.

use std::time::Duration;

use recallstore_model::Timestamp;
use recallstore_replication::{Durability, FrameSpan, Replicator, VersionClock};

use super::admission::ContentWindows;
use super::early::DelayedWrites;
use super::latches::PlanLatches;
use super::pacing::CommitPacer;
use super::pending::{PendingWrite, PendingWrites};
use super::queue::{CommitQueue, DerivedSpan, ForeignSpans, LocalWrite, QueueLoad};
use super::{IndexBacklog, PreparedWrite};
use crate::store::disk_space::SpaceBudget;
use crate::store::snapshot::DerivedBatch;
use crate::store::snapshot::Snapshot;
use crate::{Settings, WriteCallback};

/// Writes to one memory commit one after another, so the usual interval would only queue them. The
/// next commit waits just long enough for a small plan.
const CONTENDED_COMMIT_DELAY: Duration = Duration::from_micros(200);

/// The candidates for one commit.
pub(super) struct Group {
    pub local: Vec<LocalWrite>,
    pub foreign: ForeignSpans,
    pub windows: ContentWindows,
}

/// A state machine without I/O, threads or locks.
///
/// Invariant: a write is refused only while it is delayed, queued or behind a latch. Once it has a
/// sequence it is pending, and ends with its receipt or with an unknown outcome.
pub(crate) struct Committer {
    delayed: DelayedWrites,
    queue: CommitQueue,
    latches: PlanLatches,
    pending: PendingWrites,
    pacer: CommitPacer,
    /// Whether a latch kept an entry of a peer out of the last group.
    has_held_span: bool,
}

impl Committer {
    pub fn new(small_write_bytes: usize) -> Self {
        Self {
            delayed: DelayedWrites::default(),
            queue: CommitQueue::new(small_write_bytes),
            latches: PlanLatches::default(),
            pending: PendingWrites::default(),
            pacer: CommitPacer::default(),
            has_held_span: false,
        }
    }

    /// Keeps `write` until the version clock has reached the time of its key.
    pub(super) fn delay_write(
        &mut self,
        timestamp: Timestamp,
        write: PreparedWrite,
        callback: WriteCallback,
    ) {
        self.delayed.insert_write(timestamp, write, callback);
    }

    /// Measures the writes that wait for a commit and are in the same size class as `write`.
    pub(super) fn measure_queue(&self, write: &PreparedWrite, max_bytes: usize) -> QueueLoad {
        self.queue.measure_load(write, self.latches.iter_byte_counts(), max_bytes)
    }

    /// Queues an admitted write. It is held back as `backlog` requires, and for at least `key_delay`.
    pub(super) fn push_local_write(
        &mut self,
        write: PreparedWrite,
        callback: WriteCallback,
        backlog: IndexBacklog,
        key_delay: Duration,
        now: Duration,
    ) {
        self.queue.push_local_write(write, callback, backlog, key_delay, now);
    }

    pub fn push_foreign_span(&mut self, span: FrameSpan, derived: DerivedBatch) {
        self.queue.push_foreign_span(span, derived);
    }

    /// Returns how long writes should accumulate before the next commit.
    pub fn compute_commit_delay(&self, now: Duration) -> Duration {
        let due_at = self.queue.find_brief_delay_end().unwrap_or_default();
        self.pacer.compute_delay(now).max(due_at.saturating_sub(now))
    }

    /// Takes the local writes that are due, and the frames of peers that `backlog` and `space` allow.
    pub(super) fn take_group(
        &mut self,
        replicator: &Replicator,
        backlog: IndexBacklog,
        space: &mut SpaceBudget<'_>,
        settings: &Settings,
        now: Duration,
    ) -> Group {
        self.latches.refuse_expired_writes(now);
        let mut local = self.latches.take_planned_writes();
        let held_keys = self.latches.collect_held_keys(now);
        let foreign =
            self.queue.take_foreign_spans(replicator, backlog, space, &held_keys, settings, now);
        self.has_held_span = foreign.has_held_span;
        // Between regions, unconfirmed bytes are on the link and not in a peer's queue.
        let is_limited = self.queue.has_large_writes() && replicator.has_ready_peer_in_region();
        let pending_bytes = self.pending.count_bytes();
        let mut due = self.queue.take_local_writes(if is_limited { pending_bytes } else { 0 }, now);
        self.latches.hold_local_writes(&mut due);
        local.append(&mut due);
        let compute_window = |durability, pending_bytes: usize| {
            (replicator.compute_content_window(space.count_admissible_bytes(), durability))
                .saturating_sub(pending_bytes as u64)
        };
        let windows = ContentWindows {
            replica_bytes: compute_window(Durability::Replica, pending_bytes),
            region_bytes: compute_window(Durability::Region, self.pending.count_all_bytes()),
        };
        Group { local, foreign, windows }
    }

    /// Returns the frames of a group that found no disk space to the front of their queues.
    pub(super) fn restore_spans(&mut self, spans: Vec<DerivedSpan>) {
        self.queue.restore_spans(spans);
    }

    /// Records a group of `byte_count` bytes whose append starts at `now`.
    pub(super) fn start_append(
        &mut self,
        stamped: Vec<PendingWrite>,
        foreign: &[DerivedSpan],
        byte_count: usize,
        replicator: &mut Replicator,
        now: Duration,
    ) {
        let awaited = foreign.iter().map(|(span, _)| replicator.count_awaited_frames(span));
        self.pacer.record_group(stamped.len() + awaited.sum::<usize>(), byte_count, now);
        self.queue.record_group(byte_count);
        self.pending.insert_writes(stamped, replicator, now);
    }

    /// Ends a commit, which left out the `outdated` writes. Returns how many plans can start.
    pub(super) fn finish_group(&mut self, outdated: Vec<LocalWrite>, now: Duration) -> usize {
        outdated.into_iter().for_each(|local| self.latches.insert_write(local));
        // A span that is held already gets one commit without new latches, so it cannot starve.
        let plan_count = self.latches.grant_latches(!self.has_held_span, now);
        if plan_count > 0 && self.latches.has_waiting_writes() {
            self.pacer.limit_delay(now + CONTENDED_COMMIT_DELAY);
        }
        plan_count
    }

    pub(super) fn start_plan(&mut self) -> Option<(u64, LocalWrite)> {
        self.latches.start_plan()
    }

    pub(super) fn finish_plan(&mut self, id: u64, local: Option<LocalWrite>) {
        self.latches.finish_plan(id, local);
    }

    /// Adds a write that appends nothing, and waits only for copies of what it relies on.
    pub(super) fn push_unchanged_write(
        &mut self,
        write: PendingWrite,
        replicator: &mut Replicator,
        now: Duration,
    ) {
        self.pending.insert_writes([write], replicator, now);
    }

    pub fn acknowledge_confirmed_writes(&mut self, replicator: &Replicator, snapshot: &Snapshot) {
        self.pending.acknowledge_confirmed_writes(replicator, Some(snapshot));
    }

    /// Refuses the writes that have waited too long for a commit, and fails those that have waited
    /// `acknowledgement_timeout` for their second copy.
    pub fn expire_writes(&mut self, now: Duration, acknowledgement_timeout: Duration) {
        self.queue.refuse_expired_writes(now);
        self.latches.refuse_expired_writes(now);
        self.pending.fail_expired_writes(now, acknowledgement_timeout);
    }

    /// Takes the delayed writes whose time `clock` has reached. The caller submits them again.
    pub fn take_due_writes(
        &mut self,
        clock: &VersionClock,
        now: Duration,
    ) -> Vec<(PreparedWrite, WriteCallback)> {
        self.delayed.take_due_writes(clock.read_time(now))
    }

    /// Returns the monotonic time at which a delayed or throttled item needs a tick.
    pub fn get_next_tick_time(&self, clock: &VersionClock) -> Duration {
        if self.queue.has_throttled_items() {
            return Duration::ZERO;
        }
        self.delayed.get_first_due_time(clock).unwrap_or(Duration::MAX)
    }

    /// Whether a tick at `now` can leave all queued items to the commit of the next awaited write.
    /// If none arrives, the next tick commits them.
    pub fn expects_commit(&self, replicator: &Replicator, now: Duration) -> bool {
        self.pacer.expects_commit(now)
            && !self.queue.has_local_writes()
            && !self.queue.has_throttled_items()
            && self.latches.is_empty()
            && !replicator.is_commit_due()
    }

    /// Whether any write or frame still needs a commit.
    pub fn has_uncommitted_items(&self) -> bool {
        !self.queue.is_empty() || !self.latches.is_empty()
    }

    /// Whether the next write needs a commit after `compute_commit_delay`, without another wake-up.
    pub(super) fn has_briefly_delayed_write(&self) -> bool {
        self.queue.find_brief_delay_end().is_some()
    }

    pub(super) fn has_committable_writes(&self) -> bool {
        self.queue.has_local_writes() || self.latches.has_planned_writes()
    }

    /// Whether a confirmation from a peer can allow another commit.
    pub fn has_large_writes(&self) -> bool {
        self.queue.has_large_writes()
    }

    /// Returns the memory of the queued frames of peers, and of their derived rows and records.
    pub fn count_foreign_bytes(&self) -> u64 {
        self.queue.count_foreign_bytes()
    }
}
