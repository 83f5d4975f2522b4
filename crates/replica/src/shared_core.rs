//! The replica's central lock, and the execution of what the protocol decides under it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_replication::{Action, Message, ProtocolSettings, Replicator, VersionClock};

use crate::control::membership::MembershipState;
use crate::control::state::ControlState;
use crate::ship_queue::ShipQueue;
use crate::store::Store;
use crate::store::parent_search::ParentSearch;
use crate::time::stall_detector::StallDetector;
use crate::write::Committer;
use crate::{Counters, Host, Worker};

/// The in-memory state that requests, peers and workers all change.
pub(crate) struct Core {
    pub replicator: Replicator,
    pub membership: MembershipState,
    pub committer: Committer,
    pub ship_queue: ShipQueue,
    pub parent_search: ParentSearch,
    pub counters: Counters,
    pub next_maintenance_at: Duration,
    /// The time of the tick that the host has yet to run.
    pub scheduled_tick_at: Duration,
}

impl Core {
    pub fn apply_member_changes(&mut self, control: &ControlState) {
        self.membership.apply_changes(&mut self.replicator, control);
    }
}

/// Invariant: when `update` returns, the protocol has no unexecuted action, and the host has a tick
/// scheduled for the earliest time that needs one. The lock is never held during disk I/O.
pub(crate) struct SharedCore {
    pub stalls: StallDetector,
    state: Mutex<Core>,
    protocol: ProtocolSettings,
    host: Arc<dyn Host>,
    store: Arc<Store>,
    version_clock: Arc<VersionClock>,
}

impl SharedCore {
    pub fn new(
        core: Core,
        protocol: ProtocolSettings,
        host: Arc<dyn Host>,
        store: Arc<Store>,
        version_clock: Arc<VersionClock>,
        now: Duration,
    ) -> Self {
        let (stalls, state) = (StallDetector::new(now), Mutex::new(core));
        Self { stalls, state, protocol, host, store, version_clock }
    }

    /// Runs `update` before the host can execute actions. The first tick executes them.
    pub fn update_at_start(&self, update: impl FnOnce(&mut Core)) {
        update(&mut self.state.lock());
    }

    /// Whether the process resumed from a long pause, and no tick has run since.
    pub fn was_paused(&self, now: Duration) -> bool {
        // Peers count from the last heartbeat, which is up to an interval and a tick older than
        // the pause. A pause that made them close their links must count as long.
        let protocol = &self.protocol;
        self.stalls.get_time_since_tick(now) + 2 * protocol.heartbeat_interval
            > protocol.peer_timeout
    }

    /// Runs `update` with the monotonic time. It then executes the protocol's resulting actions,
    /// and advances the next tick if that has become due earlier.
    pub fn update<T>(&self, update: impl FnOnce(&mut Core, Duration) -> T) -> T {
        let mut core = self.state.lock();
        let (now, mut has_messages) = (self.host.get_monotonic_time(), false);
        // Any thread can resume before the tick does, and must not confirm a write as a ready copy.
        if self.was_paused(now) && core.replicator.has_caught_up() {
            core.replicator.restart_catch_up(now);
        }
        let result = update(&mut core, now);
        while let Some(action) = core.replicator.poll_action() {
            match action {
                Action::Send { link, channel, message } => {
                    if let Message::Frames { payload, .. } = &message {
                        core.counters.sent_frame_bytes += payload.len() as u64;
                    }
                    self.host.queue_message(link, channel, message);
                    has_messages = true;
                }
                Action::CloseLink(link) => self.host.close_link(link),
                Action::ReadLog(read) => {
                    core.ship_queue.push_read(read);
                    self.host.wake_worker(Worker::Ship);
                }
                Action::PublishView(view) => {
                    self.store.publish_snapshot(|next| next.cluster = view)
                }
            }
        }
        let tick_at = self.compute_next_tick_time(&core);
        if tick_at < core.scheduled_tick_at {
            core.scheduled_tick_at = tick_at;
            self.host.schedule_tick(tick_at);
        }
        drop(core);
        if has_messages {
            self.host.flush_messages();
        }
        result
    }

    /// Returns the monotonic time at which the protocol or a waiting job needs the next tick.
    fn compute_next_tick_time(&self, core: &Core) -> Duration {
        let write_due_at = core.committer.get_next_tick_time(&self.version_clock);
        let job_due_at = write_due_at.min(core.ship_queue.get_wake_time());
        (core.replicator.get_next_tick_time())
            .min(job_due_at.max(core.replicator.get_earliest_tick_time()))
    }
}
