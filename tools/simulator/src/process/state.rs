//! A node, and the process that runs on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use recallstore_model::{Incarnation, ReplicaName, Shard, ShardId, SplitPhase, VersionVector};
use recallstore_replica::{Link, Member, Replica};

use crate::checkers::{ApplyDelays, Arrivals, ClockHistory, PeerTarget};
use crate::disk::{DiskState, Image};
use crate::host::SimulatedHost;
use crate::model::EntryId;
use crate::parameters::DiskParameters;
use crate::simulation::Event;
use crate::threads::Threads;
use crate::timeline::Timeline;

pub struct Node {
    pub member: Member,
    pub configured_members: Vec<Member>,
    pub configured_shard: Shard,
    /// Its shard after all activations that any disk was given.
    pub shard: Shard,
    /// The parent and the phase of the latest split. A restart that finds the same attracts no fault.
    pub split_phase: Option<(ShardId, SplitPhase)>,
    pub was_added: bool,
    /// Whether its removal was requested, after which its disk counts as lost.
    pub is_departing: bool,
    /// Whether it is stopped permanently.
    pub is_retired: bool,
    pub disk: Arc<Mutex<DiskState>>,
    pub process: Option<Process>,
    pub has_had_wrong_clock: bool,
    pub clock_offset_nanoseconds: i64,
    /// The greatest offset that its clock has had.
    pub max_clock_offset_nanoseconds: i64,
    pub has_had_bit_flip: bool,
    /// The frames, by last entry, that were synced here until a fault destroyed them.
    pub destroyed_frames: BTreeSet<EntryId>,
    /// The entries that a ready process on this node has held.
    pub held_while_ready: VersionVector,
    pub logged_at_exit: VersionVector,
    pub watermarks_at_exit: BTreeMap<Incarnation, VersionVector>,
    /// The entries that any process on this node has published.
    pub ever_held: VersionVector,
    /// Like `ever_held`, but a wipe of the disk resets it until an old copy is restored.
    pub held_since_wipe: VersionVector,
    /// For each listed member, the value of `held_since_wipe` when this node last learned of it.
    pub held_at_addition: BTreeMap<usize, VersionVector>,
    /// Whether a fault has replaced the log, so that a copy of the runs can be ahead of it.
    pub has_older_log: bool,
    /// Whether the log was replaced, and the replica has not served with all members since.
    pub may_be_obsolete: bool,
    /// Earlier copies of the disk.
    pub archived_images: Vec<Image>,
    /// Whether it has received a skip, or may have derived its rows again from a compacted log.
    pub may_have_rows_from_skips: bool,
    pub arrivals: Arrivals,
    /// The sum of the uptimes of the processes that have ended.
    pub(super) earlier_running_time: Duration,
}

impl Node {
    pub fn new(member: Member, parameters: DiskParameters, rng: Rng) -> Self {
        Self {
            member,
            configured_members: Vec::new(),
            configured_shard: Shard::default(),
            shard: Shard::default(),
            split_phase: None,
            was_added: false,
            is_departing: false,
            is_retired: false,
            disk: Arc::new(Mutex::new(DiskState::new(parameters, rng))),
            process: None,
            has_had_wrong_clock: false,
            clock_offset_nanoseconds: 0,
            max_clock_offset_nanoseconds: 0,
            has_had_bit_flip: false,
            destroyed_frames: BTreeSet::new(),
            held_while_ready: VersionVector::default(),
            logged_at_exit: VersionVector::default(),
            watermarks_at_exit: BTreeMap::new(),
            ever_held: VersionVector::default(),
            held_since_wipe: VersionVector::default(),
            held_at_addition: BTreeMap::new(),
            has_older_log: false,
            may_be_obsolete: false,
            archived_images: Vec::new(),
            may_have_rows_from_skips: false,
            arrivals: Arrivals::default(),
            earlier_running_time: Duration::ZERO,
        }
    }
}

pub struct Process {
    pub incarnation: Incarnation,
    pub(super) started_at: Duration,
    pub replica: Arc<Replica>,
    pub host: Arc<SimulatedHost>,
    pub threads: Threads,
    pub links: BTreeSet<Link>,
    pub peer_targets: BTreeMap<ReplicaName, PeerTarget>,
    /// Whether a peer with a corrupt disk has reported that it cannot ship an entry to this process.
    pub has_had_corrupt_source: bool,
    pub pause: Option<Pause>,
    pub pause_ends_at: Duration,
    pub has_paused_since_ready: bool,
    pub last_tick_at: Duration,
    /// Identifies the scheduled tick that no later one has replaced.
    pub(super) tick_schedule_count: u64,
    pub(super) tick_count: usize,
    pub(super) commit_count: usize,
    pub apply_delays: ApplyDelays,
    /// The entries that were recovered or that the disk saw appended.
    pub logged: VersionVector,
    pub watermark: VersionVector,
    pub watermark_at_start: VersionVector,
    pub watermarks: Timeline<VersionVector>,
    pub clocks: ClockHistory,
    /// The watermark at the last commit during which the replica served.
    pub watermark_while_serving: VersionVector,
    /// `None` once the replica has become ready.
    pub catching_up_since: Option<Duration>,
    /// The watermark at the latest request for a compaction, until that has finished.
    pub compaction_request: Option<VersionVector>,
    /// The last bare, removed or merged entry of the commit that is in progress.
    pub entry_to_probe: Option<EntryId>,
    /// The entries that arrived as skips, until a greater version has arrived too.
    pub skipped_winners: Vec<EntryId>,
}

impl Drop for Process {
    fn drop(&mut self) {
        self.host.disk.mark_crashed();
    }
}

/// The events that fell due during a pause.
pub type Pause = Vec<Event>;
