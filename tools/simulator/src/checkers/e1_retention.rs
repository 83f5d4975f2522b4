//! E1: compaction removes only what is dead, replicated and old enough.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use recallstore_model::{Entry, OperationKind, Skip, Timestamp, VersionVector};

use crate::Simulation;
use crate::host::compute_wall_time;
use crate::model::{EntryId, Record, get_entry_id, holds_entry, list_entry_ids};

/// What any replica has compacted. Other checkers accept such an entry in its smaller form.
#[derive(Default)]
pub struct CompactedEntries {
    pub bare: BTreeSet<EntryId>,
    pub removed: BTreeSet<EntryId>,
    /// For each dependency, the members that the first replica to name it had to wait for.
    awaited_members: BTreeMap<EntryId, Vec<usize>>,
}

impl CompactedEntries {
    pub fn contains(&self, entry: Entry<'_>) -> bool {
        self.bare.contains(&get_entry_id(entry)) || self.is_removed(entry)
    }

    /// Whether `held` lacks an entry that another depended on before `node` counted as a member.
    pub fn lacks_earlier_dependency(&self, node: usize, held: &VersionVector) -> bool {
        (self.awaited_members.iter())
            .any(|(id, awaited)| !awaited.contains(&node) && !held.contains(id.0, id.1))
    }

    pub fn is_removed(&self, entry: Entry<'_>) -> bool {
        self.removed.contains(&get_entry_id(entry))
    }
}

/// Whether `entry` is a written entry, or a form that a checked rewrite has given to one.
pub fn is_known_form(simulation: &Simulation, entry: Entry<'_>) -> bool {
    let (compacted, id) = (&simulation.observations.compacted, get_entry_id(entry));
    let Some(written) = simulation.model.find_entry(id) else { return false };
    if let Some(skip) = Skip::from_entry(entry) {
        let is_covered = |id| {
            let mut inherited = get_record(simulation, id).entry.as_entry().iter_dependencies();
            compacted.removed.contains(&id)
                && depends_on_superseder(simulation, &skip, id)
                && inherited.all(|(origin, sequence)| skip.dependencies.contains(origin, sequence))
        };
        entry.ends_frame() == written.ends_frame() && list_entry_ids(entry).all(is_covered)
    } else if entry.is_bare() {
        compacted.bare.contains(&id) && entry == written.to_bare_entry().as_entry()
    } else {
        entry == written
    }
}

/// Call for each entry of a rewritten segment. The first replica to shrink an entry needs a reason.
pub fn check_rewritten_entry(simulation: &mut Simulation, node: usize, entry: Entry<'_>) {
    for id in list_entry_ids(entry) {
        let written = simulation.model.find_entry(id);
        let is_reserved =
            written.is_some_and(|written| written.assistant() == recallstore_model::KEY_ASSISTANT);
        require!(
            "E1",
            !is_reserved || written == Some(entry),
            "node {node} compacted the member change {id:?}"
        );
        let compacted = &mut simulation.observations.compacted;
        if entry.is_skip() && compacted.removed.insert(id) {
            tracing::debug!("compaction: removed an entry");
            require!(
                "E1",
                may_remove_entry(simulation, node, id),
                "node {node} removed {id:?} with {entry:?}"
            );
        } else if entry.is_bare() && compacted.bare.insert(id) {
            tracing::debug!("compaction: made an entry bare");
            require!(
                "E1",
                may_remove_content(simulation, node, id),
                "node {node} removed the content of {entry:?}"
            );
        }
    }
    require!("E1", is_known_form(simulation, entry), "node {node} rewrote {entry:?} wrongly");
    record_awaited_members(simulation, node, entry);
}

pub fn record_awaited_members(simulation: &mut Simulation, node: usize, entry: Entry<'_>) {
    for id in entry.iter_dependencies() {
        if !simulation.observations.compacted.awaited_members.contains_key(&id) {
            let record = get_record(simulation, id);
            let awaited = (0..simulation.nodes.len())
                .filter(|&other| !may_ignore_member(simulation, node, other, record))
                .collect();
            simulation.observations.compacted.awaited_members.insert(id, awaited);
        }
    }
}

/// While a skipped entry is a winner, the version that it replaced would come back to life.
pub fn check_skipped_winners(simulation: &mut Simulation, node: usize, is_serving: bool) {
    let mut winners = std::mem::take(&mut simulation.get_process_mut(node).skipped_winners);
    let watermark = &simulation.get_process(node).watermark;
    winners.retain(|id| {
        simulation
            .model
            .iter_greater_versions(get_record(simulation, *id), watermark)
            .next()
            .is_none()
    });
    require!("E1", !is_serving || winners.is_empty(), "node {node} serves without {winners:?}");
    simulation.get_process_mut(node).skipped_winners = winners;
}

fn depends_on_superseder(simulation: &Simulation, skip: &Skip, id: EntryId) -> bool {
    let (record, written) = (get_record(simulation, id), &simulation.observations.written);
    simulation.model.iter_greater_versions(record, written).any(|greater| {
        let (origin, sequence) = get_entry_id(greater.entry.as_entry());
        allows_removal(greater, record) && skip.dependencies.contains(origin, sequence)
    })
}

/// The latest delete of an id stays, because a restore applies it to older backups.
pub fn allows_removal(greater: &Record, record: &Record) -> bool {
    let is_delete = |record: &Record| record.entry.as_entry().operation() == OperationKind::Delete;
    is_delete(greater) || !is_delete(record)
}

fn may_remove_entry(simulation: &Simulation, node: usize, id: EntryId) -> bool {
    let (record, held) = (get_record(simulation, id), &simulation.get_process(node).logged);
    let retention = simulation.parameters.settings.history_retention;
    is_older(simulation, record, retention)
        && simulation.model.iter_greater_versions(record, held).any(|greater| {
            allows_removal(greater, record)
                && is_older(simulation, greater, retention)
                && (0..simulation.nodes.len()).all(|other| {
                    holds_entry(&simulation.nodes[other].ever_held, greater.entry.as_entry())
                        || may_ignore_member(simulation, node, other, greater)
                })
        })
}

/// Whether `node` holds the removal of `other`, or held `record` before it learned of `other`.
fn may_ignore_member(simulation: &Simulation, node: usize, other: usize, record: &Record) -> bool {
    let process = simulation.get_process(node);
    // A new member's configuration omits those whose removal was acknowledged.
    let may_be_unknown = simulation.nodes[other].was_added
        || !simulation.nodes[node].configured_members.contains(&simulation.nodes[other].member)
            && super::holds_removal(simulation, &simulation.observations.written, other);
    super::holds_removal(simulation, &process.logged, other)
        || may_be_unknown
            && (process.watermarks_at_addition.get(&other))
                .is_none_or(|held| holds_entry(held, record.entry.as_entry()))
}

fn may_remove_content(simulation: &Simulation, node: usize, id: EntryId) -> bool {
    let (record, process) = (get_record(simulation, id), simulation.get_process(node));
    let settings = &simulation.parameters.settings;
    let retention = settings.history_retention.min(settings.erasure_deadline / 3);
    let is_due =
        |record| process.compaction_request.is_some() || is_older(simulation, record, retention);
    is_due(record)
        && (simulation.model.iter_superseders(record, &process.logged))
            .any(|superseder| is_due(superseder) && count_holders(simulation, superseder) >= 2)
}

fn get_record(simulation: &Simulation, id: EntryId) -> &Record {
    simulation
        .model
        .find_record(id)
        .unwrap_or_else(|| panic!("violation E1: {id:?} was never written"))
}

fn count_holders(simulation: &Simulation, record: &Record) -> usize {
    simulation
        .nodes
        .iter()
        .filter(|node| holds_entry(&node.ever_held, record.entry.as_entry()))
        .count()
}

/// Measures the age with the fastest clock that any node has had.
fn is_older(simulation: &Simulation, record: &Record, age: Duration) -> bool {
    let time = compute_wall_time(simulation.now, simulation.max_clock_offset_nanoseconds);
    record.entry.as_entry().timestamp() <= Timestamp(time.0 - age.as_nanos() as u64)
}
