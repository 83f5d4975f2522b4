//! E5: a delete or the header of an erased memory is dropped only after its retention, when no
//! usable disk stores a version that it hides. Once the faults stop, each one is dropped.
//!
//! The model keeps every tombstone, so S1 verifies in every read that nothing returns.
//!
//! A dropped id counts as never written, and has an empty trace. The header of an erased memory is
//! retained from its erase on, and stays if a cut-off region had repeated its add after the erase
//! and then updated it. An assistant's latest erase stays. A replica on an obsolete disk links to
//! no member, answers `catching_up`, and reports the entries that only it holds.

mod state;

use recallstore_model::{CheckpointRecord, Entries, Entry, OperationKind, VersionVector};

use super::ages::has_arrived_before;
use super::e1_retention::may_ignore_member;
use super::p1_splits::is_foreign_entry;
use crate::Simulation;
use crate::disk::{Image, scan_entries};
use crate::model::{EntryId, Record, get_entry_id};

pub use self::state::Tombstones;
use self::state::find_first_erase;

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
                // A delete that was lost without a verified header hides nothing.
                && !model.dropped.contains(&other.get_id())
        });
    let Some(delete) = latest_delete else { return };
    let clean_time = simulation.nodes[node].disk.lock().image.get_clean_time();
    let is_in_cut = tombstones.is_in_cut(delete.get_id(), clean_time);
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
    if !observations.tombstones.is_below_horizon(model, record, |id| held.contains(id.0, id.1))
        || model.successors.contains(&id)
    {
        return false;
    }
    // An added member started with an empty disk, which may be after the delete's retention began.
    let erase = find_first_erase(model, record);
    for other in (0..simulation.nodes.len()).filter(|other| !simulation.nodes[*other].was_added) {
        let is_old =
            |id| has_arrived_before(simulation, other, id, parameters.settings.tombstone_retention);
        let has_old_erase = || {
            (model.iter_written_versions(record.entry.as_entry().assistant(), ""))
                .any(|erase| record.creation < erase.revision && is_old(erase.get_id()))
        };
        require!(
            "E5",
            is_old(id) && (erase.is_none() || has_old_erase())
                || may_ignore_member(simulation, node, other, record),
            "node {node} dropped {record:?} before node {other} had held it for the retention"
        );
    }
    let horizon = observations.tombstones.get_anchor(held).horizon;
    for other in
        simulation.list_shard_nodes(node).filter(|other| !simulation.nodes[*other].is_departing)
    {
        let machine = &simulation.nodes[other];
        let disk = machine.disk.lock();
        let images = machine.archived_images.iter().chain([&disk.image]);
        for image in images.filter(|image| image.get_clean_time() >= horizon) {
            let version = find_revivable_version(simulation, image, record, held);
            require!(
                "E5",
                version.is_none(),
                "node {node} dropped {record:?}, but a disk of node {other} has {version:?}"
            );
        }
    }
    match erase {
        Some(_) => tracing::debug!("compaction: dropped an erased version"),
        None => tracing::debug!("compaction: dropped a delete"),
    }
    simulation.observations.tombstones.dropped.insert(id);
    true
}

/// Returns a version that `image` stores and that only `delete` hides, unless it also stores a later
/// delete. `delete` can be an erased version, and the erases in `held` then hide versions too.
fn find_revivable_version<'a>(
    simulation: &'a Simulation,
    image: &Image,
    delete: &Record,
    held: &VersionVector,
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
        let is_hidden = if delete.get_operation().has_content() {
            let erase = simulation.model.iter_versions(&names.0, "", held).next();
            other.generation <= delete.generation
                && erase.is_none_or(|erase| other.creation >= erase.revision)
        } else {
            other.get_rank() < delete.get_rank()
        };
        other.get_operation().has_content() && is_hidden
    };
    stored.iter().copied().find(is_below).filter(|_| !stored.iter().any(is_later_delete))
}
