//! E5: a delete is dropped only after its retention, when no usable disk stores a version below it.
//! Once the faults stop, every delete is dropped.
//!
//! The model keeps every tombstone, so S1 verifies in every read that nothing returns.

use std::collections::BTreeSet;
use std::time::Duration;

use recallstore_model::{
    CheckpointRecord, Entries, Entry, OperationKind, SYSTEM_ASSISTANT, Timestamp, VersionVector,
};

use super::ages::has_arrived_before;
use super::e1_retention::may_ignore_member;
use super::p1_splits::is_foreign_entry;
use super::r3_convergence;
use crate::Simulation;
use crate::disk::{Image, scan_entries};
use crate::model::{EntryId, Memory, Record, get_entry_id, holds_entry};

/// Covers the steps of a checkpoint and a purge, which a simulated retention can be shorter than.
const MAX_STEP_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Tombstones {
    checkpoints: Vec<(EntryId, CheckpointRecord)>,
    /// For each of `checkpoints`, the number of nodes that existed when it was written.
    node_counts: Vec<usize>,
    /// The deletes that a replica has removed although no later delete superseded them.
    dropped: BTreeSet<EntryId>,
}

impl Tombstones {
    pub fn is_dropped(&self, record: &Record) -> bool {
        self.dropped.contains(&record.get_id())
    }

    /// Whether a replica may treat the id of `memory` as never written.
    pub fn may_be_forgotten(&self, memory: &Memory<'_>) -> bool {
        self.is_dropped(memory.winner)
    }

    /// Whether `held` has a checkpoint from before `node` was created, and lacks an entry of its cut.
    pub fn lacks_earlier_cut(&self, node: usize, held: &VersionVector) -> bool {
        let is_held = |id: &EntryId| held.contains(id.0, id.1);
        self.checkpoints.iter().zip(&self.node_counts).any(|((id, record), node_count)| {
            node >= *node_count && is_held(id) && !record.cut_changes.iter().all(is_held)
        })
    }

    /// Yields zero and every logged horizon.
    pub fn iter_horizons(&self) -> impl Iterator<Item = Timestamp> {
        self.iter_records(|_| true).map(|record| record.horizon).chain([Timestamp(0)])
    }

    /// Returns the horizon of an add or import with `timestamp` on a replica that holds `held`.
    pub fn get_horizon_at(&self, held: &VersionVector, timestamp: Timestamp) -> Timestamp {
        let records = self.iter_records(|id| held.contains(id.0, id.1));
        let effective = records.filter(|record| record.effective_at <= timestamp);
        effective.map(|record| record.horizon).max().unwrap_or_default()
    }

    /// Whether `record` is a delete below the horizon of a checkpoint for which `is_included` holds.
    pub fn is_below_horizon(&self, record: &Record, is_included: impl Fn(EntryId) -> bool) -> bool {
        record.get_operation() == OperationKind::Delete
            && self.iter_records(is_included).any(|each| record.generation < each.horizon)
    }

    fn iter_records(
        &self,
        is_included: impl Fn(EntryId) -> bool,
    ) -> impl Iterator<Item = &CheckpointRecord> {
        self.checkpoints.iter().filter(move |(id, _)| is_included(*id)).map(|(_, record)| record)
    }
}

/// Call for each new frame, also for that of a repair.
pub fn record_checkpoints(simulation: &mut Simulation, frame: &Entries) {
    let records = frame
        .iter()
        .filter_map(|entry| Some((get_entry_id(entry), CheckpointRecord::from_entry(entry)?)));
    let tombstones = &mut simulation.observations.tombstones;
    tombstones.checkpoints.extend(records);
    tombstones.node_counts.resize(tombstones.checkpoints.len(), simulation.nodes.len());
}

/// Call for each entry that `node` appends. A disk must lower its clean time before it stores a
/// version below a delete which that time covers, because a copy of it could outlive the delete.
pub fn check_clean_time(simulation: &Simulation, node: usize, entry: Entry<'_>) {
    let Simulation { model, observations, .. } = simulation;
    let tombstones = &observations.tombstones;
    let record = model.find_record(get_entry_id(entry)).filter(|_| {
        !tombstones.checkpoints.is_empty()
            && entry.operation().has_content()
            && !is_foreign_entry(simulation, node, get_entry_id(entry))
    });
    let Some(record) = record else { return };
    let versions = model.iter_written_versions(entry.assistant(), entry.id());
    let latest_delete =
        versions.take_while(|other| other.get_rank() > record.get_rank()).find(|other| {
            other.get_operation() == OperationKind::Delete
                && !model.successors.contains(&other.get_id())
        });
    let Some(delete) = latest_delete else { return };
    let (clean_time, (origin, sequence)) =
        (simulation.nodes[node].disk.lock().image.get_clean_time(), delete.get_id());
    let is_in_cut = (tombstones.iter_records(|_| true).filter(|each| each.time <= clean_time))
        .flat_map(|each| &each.cut_changes)
        .any(|last| last.0 == origin && last.1 >= sequence);
    require!(
        "E5",
        !is_in_cut || delete.generation >= clean_time,
        "node {node} stores {record:?} below {delete:?} with the clean time {clean_time}"
    );
}

/// Returns whether `node` may remove `record` as a dropped delete, and records that drop.
pub fn check_drop(simulation: &mut Simulation, node: usize, id: EntryId) -> bool {
    let Simulation { model, observations, parameters, .. } = &*simulation;
    let record = model.find_record(id).expect("the entry was written");
    let held = &simulation.get_process(node).logged;
    if !observations.tombstones.is_below_horizon(record, |id| held.contains(id.0, id.1))
        || model.successors.contains(&id)
    {
        return false;
    }
    // An added member started with an empty disk, which may be after the delete's retention began.
    for other in (0..simulation.nodes.len()).filter(|other| !simulation.nodes[*other].was_added) {
        require!(
            "E5",
            has_arrived_before(simulation, other, id, parameters.settings.tombstone_retention)
                || may_ignore_member(simulation, node, other, record),
            "node {node} dropped {record:?} before node {other} had held it for the retention"
        );
    }
    let horizon = observations.tombstones.get_horizon_at(held, Timestamp(u64::MAX));
    for other in
        simulation.list_shard_nodes(node).filter(|other| !simulation.nodes[*other].is_departing)
    {
        let machine = &simulation.nodes[other];
        let disk = machine.disk.lock();
        let images = machine.archived_images.iter().chain([&disk.image]);
        for image in images.filter(|image| image.get_clean_time() >= horizon) {
            let version = find_revivable_version(simulation, image, record);
            require!(
                "E5",
                version.is_none(),
                "node {node} dropped {record:?}, but a disk of node {other} has {version:?}"
            );
        }
    }
    tracing::debug!("compaction: dropped a delete");
    simulation.observations.tombstones.dropped.insert(id);
    true
}

/// Returns a version that `image` stores below `delete`, unless it also stores a later delete.
fn find_revivable_version<'a>(
    simulation: &'a Simulation,
    image: &Image,
    delete: &Record,
) -> Option<&'a Record> {
    let get_names = |entry: Entry<'_>| (entry.assistant().to_owned(), entry.id().to_owned());
    let names = get_names(delete.entry.as_entry());
    let entries = image.iter_durable_logs().flat_map(|(_, bytes)| scan_entries(bytes));
    let stored = entries.filter(|entry| (entry.assistant(), entry.id()) == (&names.0, &names.1));
    let stored = Vec::from_iter(
        stored.filter_map(|entry| simulation.model.find_record(get_entry_id(entry))),
    );
    let is_later_delete = |other: &&Record| {
        other.get_operation() == OperationKind::Delete && other.generation >= image.get_clean_time()
    };
    let is_below = |other: &&Record| {
        other.get_operation().has_content() && other.get_rank() < delete.get_rank()
    };
    stored.iter().copied().find(is_below).filter(|_| !stored.iter().any(is_later_delete))
}

impl Simulation {
    /// Waits until no log of the converged cluster has one of the present tombstones.
    pub fn check_tombstones_are_dropped(&mut self) {
        let settings = &self.parameters.settings;
        let timeout = 4 * (settings.tombstone_retention + settings.compute_key_lifetime())
            + MAX_STEP_DURATION;
        let (watermark, deadline) = (
            self.get_process(self.list_nodes().as_slice()[0]).watermark.clone(),
            self.now + timeout,
        );
        for node in self.list_nodes() {
            while let Some(delete) = self.find_stored_delete(node, &watermark) {
                require!(
                    "E5",
                    self.now < deadline,
                    "node {node} still stores {delete:?} after {timeout:?}"
                );
                self.run_for(Duration::from_secs(1));
            }
        }
        self.wait_for_convergence();
        r3_convergence::check_answers(self);
        tracing::debug!("check: all tombstones are dropped");
    }

    /// The delete that stands for a lost write stays. One below a later version is no tombstone, and
    /// waits for the next purge of the erasure deadline.
    fn find_stored_delete(&self, node: usize, watermark: &VersionVector) -> Option<EntryId> {
        let image = &self.nodes[node].disk.lock().image;
        let entries = image.iter_durable_logs().flat_map(|(_, bytes)| scan_entries(bytes));
        let deletes = entries.filter(|entry| {
            entry.operation() == OperationKind::Delete
                && entry.assistant() != SYSTEM_ASSISTANT
                && holds_entry(watermark, *entry)
        });
        let is_latest = |entry: &Entry<'_>| {
            let latest = self.model.iter_versions(entry.assistant(), entry.id(), watermark).next();
            latest.is_some_and(|latest| latest.get_id() == get_entry_id(*entry))
        };
        deletes
            .filter(is_latest)
            .map(get_entry_id)
            .find(|id| !self.model.successors.contains(id) && !is_foreign_entry(self, node, *id))
    }
}
