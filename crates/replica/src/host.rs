//! What a replica needs from the process that runs it: clocks, connections and threads.

use std::time::Duration;

use recallstore_model::{Timestamp, VersionVector};
use recallstore_replication::{Call, Channel, Link, Message};

/// A kind of blocking work. The host calls `Replica::run_worker` for each kind until it returns
/// `false`, and again after each `Host::wake_worker`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Worker {
    /// Appends, syncs and publishes one group of writes.
    Commit,
    /// Repeats the plans of writes that another write has outdated.
    Plan,
    /// Reads the log for peers that are behind.
    Ship,
    /// Writes a full tail to runs.
    Flush,
    /// Merges runs.
    Merge,
    /// Derives missing or damaged runs from the log.
    Rebuild,
    /// Rewrites log segments, to remove dead entries.
    Compact,
    /// Rewrites corrupt log segments with the copies of peers.
    Repair,
    /// Verifies stored data at a low rate.
    Scrub,
    /// Counts the writes that lost to a concurrent one.
    Conflicts,
    /// Measures the ages of entries, persists them with the clocks, logs the checkpoints, and deletes
    /// expired memories.
    Checkpoint,
}

impl Worker {
    pub const ALL: [Self; 11] = [
        Self::Commit,
        Self::Plan,
        Self::Ship,
        Self::Flush,
        Self::Merge,
        Self::Rebuild,
        Self::Compact,
        Self::Repair,
        Self::Scrub,
        Self::Conflicts,
        Self::Checkpoint,
    ];

    /// The number of threads that this kind of work can use on `core_count` cores.
    pub fn get_thread_count(self, core_count: usize) -> usize {
        match self {
            Self::Commit
            | Self::Flush
            | Self::Compact
            | Self::Repair
            | Self::Scrub
            | Self::Conflicts
            | Self::Checkpoint => 1,
            // At least two, so that a long merge or read does not delay the short ones.
            Self::Ship | Self::Merge => core_count.clamp(2, 4),
            // At most one of them has an expensive plan.
            Self::Plan => 2,
            Self::Rebuild => (core_count / 2).clamp(1, 8),
        }
    }
}

/// The replica calls these methods while it holds locks, so they must return at once and must
/// not call the replica.
pub trait Host: Send + Sync {
    /// Time since an arbitrary start. It never decreases, and advances during a process pause.
    fn get_monotonic_time(&self) -> Duration;
    /// The wall clock, which may be wrong or jump.
    fn get_wall_time(&self) -> Timestamp;
    /// Queues `message` for in-order delivery on one channel, or drops it if `link` is closed.
    /// The protocol's flow control bounds the queue.
    fn send_message(&self, link: Link, channel: Channel, message: Message);
    /// Like `send_message`, but the message may wait for the next `flush_messages`.
    fn queue_message(&self, link: Link, channel: Channel, message: Message) {
        self.send_message(link, channel, message);
    }
    /// Sends the messages of `queue_message`. It may write to sockets without blocking, because the
    /// replica has released the lock of its protocol state.
    fn flush_messages(&self) {}
    /// Whether so many bytes wait on `channel` that frames from the log would only take memory.
    /// The host must wake `Worker::Ship` when that ends.
    fn is_channel_congested(&self, _link: Link, _channel: Channel) -> bool {
        false
    }
    /// Returns the total time for which clients' requests have been queueing for the CPU or the
    /// disk. It never decreases. While it rises, backlogs are shipped more slowly.
    fn get_congested_duration(&self) -> Duration {
        Duration::ZERO
    }
    /// Receives what the host of a peer sent as `Message::Call`.
    fn handle_call(&self, _link: Link, _call: Call) {}
    /// Closes both channels. The host then establishes a new link to the same peer.
    fn close_link(&self, link: Link);
    /// Makes a thread call `Replica::handle_tick` once, at the monotonic `time`. It replaces a
    /// scheduled call that has not started.
    fn schedule_tick(&self, time: Duration);
    /// Makes at least one thread of this kind call `Replica::run_worker` again.
    fn wake_worker(&self, worker: Worker);
    /// Signals that the watermark advanced, so a request refused as `behind_token` may now pass.
    fn notify_watermark(&self, watermark: &VersionVector);
    /// Signals that the served or the stored shard of `Replica::load_shard_state` has changed.
    fn notify_shard_change(&self) {}
    /// Calls each task once, on two threads if it can. Unlike the other methods, it waits for them.
    fn run_concurrently(&self, first: &mut dyn FnMut(), second: &mut (dyn FnMut() + Send));
}
