//! What the checkers know about the execution of a client's write.

use std::time::Duration;

use recallstore_model::{
    DateTime, Entries, Entry, Generation, OperationKind, Timestamp, VersionVector,
};
use recallstore_replica::{MemoryChanges, WriteAction};

use super::{c3_delete_wins, c6_clocks, w3_atomic_batches};
use crate::Simulation;
use crate::clients::{Attempt, Write};
use crate::host::compute_wall_time;
use crate::model::{Memory, Record, get_last_entry};

/// Covers the steps of a nanosecond between the writes of one commit group.
pub const STEP_TOLERANCE: Duration = Duration::from_micros(1);

/// The states that a replica has had since a request arrived.
pub struct ExecutionWindow<'a> {
    pub watermarks: Vec<&'a VersionVector>,
    /// The bounds of the replica's version time.
    pub min_time: Timestamp,
    pub max_time: Timestamp,
    /// See `ClockHistory::date_offsets`.
    pub date_offsets: Vec<i64>,
    /// The bounds of the replica's date.
    pub min_date: DateTime,
    pub max_date: DateTime,
}

impl<'a> ExecutionWindow<'a> {
    pub fn new(simulation: &'a Simulation, node: usize, arrived_at: Duration) -> Self {
        let process = simulation.get_process(node);
        let offset = c6_clocks::measure_version_offset(simulation, node).unwrap_or_default();
        let first_offset = process.clocks.version_offsets.iter_since(arrived_at).next();
        let error = c6_clocks::measure_date_error(simulation, node);
        let errors = process.clocks.date_errors.iter_since(arrived_at).copied();
        Self {
            min_date: (compute_wall_time(arrived_at, errors.clone().fold(error, Ord::min))
                - STEP_TOLERANCE)
                .into(),
            max_date: (compute_wall_time(simulation.now, errors.fold(error, Ord::max))
                + STEP_TOLERANCE)
                .into(),
            watermarks: process.watermarks.iter_since(arrived_at).collect(),
            min_time: compute_wall_time(arrived_at, *first_offset.unwrap_or(&offset)),
            max_time: compute_wall_time(simulation.now, offset) + STEP_TOLERANCE,
            date_offsets: process.clocks.date_offsets.iter_since(arrived_at).copied().collect(),
        }
    }
}

/// A frame that its origin has just appended, before it enters the model.
pub struct Commit<'a> {
    pub simulation: &'a Simulation,
    pub node: usize,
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
        Self { simulation, node, write, frame, held, attempts, window }
    }

    /// Whether a version with `timestamp` can have followed an earlier attempt of this write.
    pub fn may_precede(&self, timestamp: Timestamp) -> bool {
        self.write.key_timestamp.is_some_and(|key_timestamp| key_timestamp <= timestamp)
            && !self.is_first_attempt()
    }

    pub fn is_first_attempt(&self) -> bool {
        self.attempts.iter().all(|attempt| attempt.request.options.is_first_attempt)
    }

    /// Whether the add or import `entry` has a generation that it can have. A new one counts from the
    /// checkpoints that its replica held.
    fn has_valid_generation(&self, entry: Entry<'_>) -> bool {
        let (model, tombstones) =
            (&self.simulation.model, &self.simulation.observations.tombstones);
        let actual = entry.version().generation;
        let is_import = matches!(self.write.input.action, WriteAction::Import(_));
        let offset = if is_import { Generation::IMPORT } else { Generation::ADD };
        let held = model.find_memory(entry.assistant(), entry.id(), self.held);
        let held =
            held.map(|held| held.winner).filter(|held| !is_import && !tombstones.is_dropped(held));
        // T3: a repeat does not replace the memory that its replica holds.
        match held {
            Some(held) if held.generation.is_initial() => actual == held.generation,
            Some(_) => actual == Generation::SUPERSEDED_ADD,
            // Equality alone would accept the horizon of an adjacent checkpoint.
            None => (tombstones.iter_anchors(self.window.watermarks[0], self.held))
                .map(|anchor| offset.with_anchor(anchor))
                .any(|new| actual == new && actual.to_timestamp() == new.to_timestamp()),
        }
    }

    /// Derives the record of each entry from the request and from what the replica held.
    pub fn derive_changes(&self) -> Vec<Change> {
        let (model, dimension) = (&self.simulation.model, self.simulation.parameters.dimension);
        let mut derived = Vec::<Change>::new();
        for (index, entry) in
            self.frame.iter().take_while(|entry| !entry.is_merging_update()).enumerate()
        {
            let changes = w3_atomic_batches::find_changes(&self.write.input, index, entry);
            let previous = (derived.iter().map(|change| &change.record))
                .rfind(|record| record.entry.as_entry().id() == entry.id());
            let stored = model.find_live(entry.assistant(), entry.id(), self.held);
            let base = match previous {
                Some(previous) => previous.get_operation().has_content().then(|| previous.clone()),
                None => stored.as_ref().map(Memory::to_record),
            };
            c3_delete_wins::check_update(entry, base.as_ref());
            let mut record = match base
                .as_ref()
                .filter(|_| entry.operation() == OperationKind::Update)
            {
                Some(base) if matches!(self.write.input.action, WriteAction::Import(_)) => {
                    base.apply_import(entry, &changes, dimension)
                }
                Some(base) => {
                    base.apply_update((index, entry), &changes, self.write.key_timestamp, dimension)
                }
                None => Record::for_replacement(entry, &changes, dimension),
            };
            if entry.operation() == OperationKind::Add {
                let actual = entry.version().generation;
                require!(
                    "E5",
                    self.has_valid_generation(entry),
                    "{entry:?} has the wrong generation {actual:?}"
                );
                record.generation = actual;
                if matches!(self.write.input.action, WriteAction::Import(_)) {
                    // W6: every other write and every erase follows it.
                    record.creation = Timestamp(0);
                }
            }
            let has_opaque_key = entry.request().is_some() && self.write.key_timestamp.is_none();
            if entry.operation() == OperationKind::Add
                && (has_opaque_key || matches!(self.write.input.action, WriteAction::Import(_)))
                && changes.created_at.is_none()
            {
                record.fields.mark_attempt_date();
            }
            let (is_repeated_id, is_base_merged) =
                (previous.is_some(), stored.is_some_and(|stored| stored.is_merged()));
            derived.push(Change { record, changes, base, is_repeated_id, is_base_merged });
        }
        derived
    }
}
