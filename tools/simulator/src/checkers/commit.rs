//! What the checkers know about the execution of a client's write.

use std::time::Duration;

use recallstore_model::{Entries, MAX_CLOCK_ERROR, OperationKind, Timestamp, VersionVector};
use recallstore_replica::{MemoryChanges, WriteAction};

use super::{c3_delete_wins, c6_time, w3_atomic_batches};
use crate::Simulation;
use crate::clients::{Attempt, Write};
use crate::host::compute_wall_time;
use crate::model::{Memory, Record, get_last_entry};

/// Covers the steps of a microsecond between the writes of one commit group.
pub const STEP_TOLERANCE: Duration = Duration::from_micros(200);

pub fn add_duration(timestamp: Timestamp, duration: Duration) -> Timestamp {
    Timestamp(timestamp.0.saturating_add(duration.as_nanos() as u64))
}

/// The states that a replica has had since a request arrived.
pub struct ExecutionWindow<'a> {
    pub watermarks: Vec<&'a VersionVector>,
    /// The bounds of the replica's physical time.
    pub min_time: Timestamp,
    pub max_time: Timestamp,
}

impl<'a> ExecutionWindow<'a> {
    pub fn new(simulation: &'a Simulation, node: usize, arrived_at: Duration) -> Self {
        let process = simulation.get_process(node);
        let offsets = (process.clock_offsets.iter_since(arrived_at).copied())
            .chain([c6_time::measure_offset(simulation, node)]);
        let max_time = compute_wall_time(simulation.now, offsets.clone().fold(i64::MIN, i64::max));
        Self {
            watermarks: process.watermarks.iter_since(arrived_at).collect(),
            min_time: compute_wall_time(arrived_at, offsets.fold(i64::MAX, i64::min)),
            max_time: add_duration(max_time, STEP_TOLERANCE),
        }
    }

    /// Whether `timestamp` was beyond the clock bound during the whole window.
    pub fn is_future_dated(&self, timestamp: Timestamp) -> bool {
        timestamp > add_duration(self.max_time, MAX_CLOCK_ERROR)
    }
}

/// A frame that its origin has just appended, before it enters the model.
pub struct Commit<'a> {
    pub simulation: &'a Simulation,
    pub write: &'a Write,
    pub frame: &'a Entries,
    /// The entries before the frame in the replica's log.
    pub held: &'a VersionVector,
    /// The attempts that can have written the frame, by arrival.
    pub attempts: Vec<&'a Attempt>,
    pub window: ExecutionWindow<'a>,
}

/// One entry of a commit.
pub struct Change {
    pub record: Record,
    pub changes: MemoryChanges,
    /// The memory's live state before the entry.
    pub base: Option<Record>,
    /// Whether an earlier entry of the frame has the same id.
    pub is_repeated_id: bool,
    pub is_base_merged: bool,
}

impl<'a> Commit<'a> {
    /// W2 must have accepted `frame`.
    pub fn new(
        simulation: &'a Simulation,
        node: usize,
        write: &'a Write,
        frame: &'a Entries,
    ) -> Self {
        let origin = get_last_entry(frame).incarnation();
        let mut attempts = Vec::from_iter(write.iter_attempts_in_doubt(origin));
        attempts.sort_by_key(|attempt| attempt.arrived_at);
        let window = ExecutionWindow::new(simulation, node, attempts[0].arrived_at);
        let held = &simulation.get_process(node).logged;
        Self { simulation, write, frame, held, attempts, window }
    }

    /// Whether a version with `timestamp` can have followed an earlier attempt of this write.
    pub fn may_precede(&self, timestamp: Timestamp) -> bool {
        self.write.key_timestamp.is_some_and(|key_timestamp| key_timestamp <= timestamp)
            && !self.is_first_attempt()
            && !self.window.is_future_dated(timestamp)
    }

    pub fn is_first_attempt(&self) -> bool {
        self.attempts.iter().all(|attempt| attempt.request.options.is_first_attempt)
    }

    /// Derives the record of each entry from the request and from what the replica held.
    pub fn derive_changes(&self) -> Vec<Change> {
        let (model, dimension) = (&self.simulation.model, self.simulation.parameters.dimension);
        let mut derived = Vec::<Change>::new();
        for (index, entry) in self.frame.iter().enumerate() {
            let changes = w3_atomic_batches::find_changes(&self.write.input, index, entry);
            let previous = (derived.iter().map(|change| &change.record))
                .rfind(|record| record.entry.as_entry().id() == entry.id());
            let stored = model.find_live(entry.assistant(), entry.id(), self.held);
            let base = match previous {
                Some(previous) => previous.get_operation().has_content().then(|| previous.clone()),
                None => stored.as_ref().map(Memory::to_record),
            };
            c3_delete_wins::check_update(entry, base.as_ref());
            let record = match base.as_ref().filter(|_| entry.operation() == OperationKind::Update)
            {
                Some(base) if matches!(self.write.input.action, WriteAction::Import(_)) => {
                    base.apply_import(entry, &changes, dimension)
                }
                Some(base) => {
                    base.apply_update((index, entry), &changes, self.write.key_timestamp, dimension)
                }
                None => Record::for_replacement(entry, &changes, dimension),
            };
            let (is_repeated_id, is_base_merged) =
                (previous.is_some(), stored.is_some_and(|stored| stored.is_merged()));
            derived.push(Change { record, changes, base, is_repeated_id, is_base_merged });
        }
        derived
    }
}
