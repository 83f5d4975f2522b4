//! P1: each assistant has one shard, and a split changes no answer and loses no write. I1 to I5 are
//! the invariants in `crates/replica/src/control/split.rs` from which that follows.
//!
//! Origins, sequences, vector ids and ETags stay the same, and no replica keeps another shard's
//! assistant after a split is complete. Writes wait for up to about 0.4 s while the members of a
//! child reconnect. A write that the activation overtakes gets `no_peer`, and a token from a child
//! gets `behind_token` on a replica that lacks the activation.

mod state;

use recallstore_model::{
    Entries, Entry, ErrorCode, SYSTEM_ASSISTANT, Shard, ShardId, ShardRange, SplitPhase,
    SplitRecord, StoreError, Token, VersionVector,
};
use recallstore_replica::{Readiness, Status, WriteResponse};

use self::state::select_child;
use super::Read;
use crate::Simulation;
use crate::disk::scan_entries;
use crate::model::{EntryId, get_entry_id, get_last_entry, holds_entry, list_entry_ids};
use crate::process::Node;

pub use self::state::Splits;

/// Returns the shard that `node` must serve if it holds `held`. Returns `None` if corruption may
/// hide an activation from it.
fn derive_served_shard(
    simulation: &Simulation,
    node: usize,
    held: &VersionVector,
) -> Option<Shard> {
    let (machine, stored) = (&simulation.nodes[node], simulation.get_stored_shard(node));
    let mut activations = simulation.observations.splits.records.iter().filter(|(record, id)| {
        record.is_activation && record.plan.parent.id == stored.id && held.contains(id.0, id.1)
    });
    let Some((record, id)) = activations.next() else { return Some(stored) };
    let is_hidden = machine.has_had_bit_flip
        && simulation.get_process(node).replica.members().has_hidden_member_changes()
        || simulation.observations.losses.abandoned.contains(id);
    (!is_hidden).then(|| select_child(&record.plan, &machine.member))
}

/// Whether the entry `id` is outside the stored shard of `node`, which may then keep it in any form.
pub fn is_foreign_entry(simulation: &Simulation, node: usize, id: EntryId) -> bool {
    simulation.observations.splits.has_plan()
        && simulation.model.find_entry(id).is_some_and(|entry| {
            let state = simulation.get_process(node).replica.load_shard_state();
            !state.stored().owns_assistant(entry.assistant())
        })
}

/// Whether `other` has left the stored shard of `node` with another child.
pub fn is_detached_node(simulation: &Simulation, node: usize, other: usize) -> bool {
    simulation.observations.splits.has_plan()
        && !simulation.nodes[other].shard.id.is_related_to(simulation.get_stored_shard(node).id)
}

/// I1: at most one plan of a shard is activated.
pub fn observe_record(simulation: &mut Simulation, node: usize, entry: Entry<'_>) {
    let Some(record) = SplitRecord::from_entry(entry) else { return };
    let (splits, plan) = (&mut simulation.observations.splits, &record.plan);
    if record.is_activation {
        let first = splits.activations.entry(plan.parent.id).or_insert_with(|| plan.clone());
        require!("I1", first == plan, "node {node} activated {plan:?} after {first:?}");
        for machine in &mut simulation.nodes {
            machine.shard = splits.locate_member(&machine.member);
        }
    } else if !plan.parent.id.is_root() {
        tracing::debug!("split: proposed for a child");
    }
    let is_competitor = |(other, _): &(SplitRecord, _)| {
        other.plan.parent.id == plan.parent.id && other.plan != *plan
    };
    if splits.records.iter().any(is_competitor) {
        tracing::debug!("split: plans compete");
    }
    splits.records.push((record, get_entry_id(entry)));
}

/// I2: a replica commits no write for its sibling's range after the activation.
pub fn check_commit(simulation: &mut Simulation, node: usize, frame: &Entries) {
    let last = get_last_entry(frame);
    let Some(served) =
        derive_served_shard(simulation, node, &simulation.get_process(node).watermark)
    else {
        return;
    };
    let is_served = frame.iter().all(|entry| served.owns_assistant(entry.assistant()));
    require!("I2", is_served, "node {node} serves {served}, but committed {frame:?}");
    simulation.observations.splits.served_at_commit.insert(get_entry_id(last), served.id);
}

/// I3: whether the copy on `holder` counts when `node` acknowledges `frame`. A write from before the
/// activation may have any second copy, because the cut includes it.
pub fn is_valid_holder(
    simulation: &Simulation,
    node: usize,
    holder: usize,
    frame: &Entries,
) -> bool {
    let last = get_last_entry(frame);
    let served_id = simulation.observations.splits.served_at_commit.get(&get_entry_id(last));
    last.incarnation() != simulation.get_process(node).incarnation
        || served_id.is_none_or(|id| id.is_related_to(simulation.nodes[holder].shard.id))
}

/// I3: when the first replica detaches from `parent_id`, two members of its child have held each
/// acknowledged write.
fn check_copies(simulation: &Simulation, parent_id: ShardId) {
    let children = simulation.observations.splits.activations[&parent_id].to_children();
    for (assistant, response) in iter_acknowledged_writes(simulation) {
        let child = children.iter().find(|child| child.range.contains(assistant));
        let Some((child, receipt)) = child.zip(response.receipts.last()) else { continue };
        let holders = simulation.nodes.iter().filter(|machine| {
            machine.shard.id.is_related_to(child.id)
                && machine.ever_held.contains(receipt.origin.incarnation, receipt.sequence)
        });
        let holder_count = holders.count();
        require!("I3", holder_count >= 2, "{receipt:?} has {holder_count} copies in {child}");
    }
}

pub fn iter_acknowledged_writes(
    simulation: &Simulation,
) -> impl Iterator<Item = (&str, &WriteResponse)> {
    simulation.clients.writes.iter().flat_map(|write| {
        let responses =
            write.attempts.iter().filter_map(|each| each.result.as_ref()?.as_ref().ok());
        responses.map(|response| (&*write.input.assistant, response))
    })
}

/// I4: a cleanup's compacted range never reaches a replica that stores its entry's assistant. Call
/// for each entry that `node` writes or recovers.
pub fn check_stored_entry(simulation: &mut Simulation, node: usize, entry: Entry<'_>) {
    if !entry.is_compacted_range() || !simulation.observations.splits.has_plan() {
        return;
    }
    for id in list_entry_ids(entry) {
        if is_foreign_entry(simulation, node, id) {
            simulation.observations.splits.cleaned.insert(id);
        } else if simulation.observations.splits.cleaned.contains(&id) {
            let is_dead = simulation.observations.compacted.removed.contains(&id);
            require!("I4", is_dead, "node {node} stores {id:?} as a sibling's {entry:?}");
        }
    }
}

pub fn check_recovered_log(simulation: &mut Simulation, node: usize) {
    if simulation.observations.splits.cleaned.is_empty() {
        return;
    }
    let disk = simulation.nodes[node].disk.clone();
    let image = disk.lock().image.clone();
    for entry in image.iter_durable_logs().flat_map(|(_, bytes)| scan_entries(bytes)) {
        check_stored_entry(simulation, node, entry);
    }
}

/// Records the writes of the part that a response carries.
pub fn observe_token(simulation: &mut Simulation, token: &Token) {
    let writes = simulation.observations.splits.token_writes.entry(token.shard_id).or_default();
    writes.extend(token.writes().iter().copied());
}

/// The token of an acknowledged write must be a part that the write's own shard merges.
pub fn check_write_token(simulation: &Simulation, assistant: &str, token: &Token) {
    let (id, splits) = (token.shard_id, &simulation.observations.splits);
    let is_owner = splits.get_range(id).contains(assistant);
    require!("I5", is_owner, "a write of {assistant:?} returned a token part of {id}");
}

/// A replica answers only for the shard that it serves at the response's watermark.
pub fn check_answer(simulation: &Simulation, read: &Read, id: ShardId, held: &VersionVector) {
    let Read { node, query, .. } = read;
    let range = simulation.observations.splits.get_range(id);
    require!("P1", query.is_within(&range), "node {node} of shard {id} answered {query:?}");
    let derived = derive_served_shard(simulation, *node, held);
    // A read can end after a detach that followed its snapshot.
    let is_current = derived.as_ref().is_none_or(|served| served.id == id)
        || id.is_ancestor_of(simulation.get_stored_shard(*node).id)
        || read.stored_id_at_arrival != simulation.get_stored_shard(*node).id;
    require!("P1", is_current, "node {node} answered for {id} at {held:?}, not for {derived:?}");
}

/// A replica refuses with `wrong_shard` only what is outside its served shard.
pub fn check_refusal(
    simulation: &Simulation,
    node: usize,
    error: &StoreError,
    is_within: impl FnOnce(&ShardRange) -> bool,
) {
    if error.code == ErrorCode::WrongShard {
        let served = derive_served_shard(simulation, node, &simulation.get_process(node).logged);
        let is_served = served.as_ref().is_some_and(|served| is_within(&served.range));
        require!("P1", !is_served, "node {node} serves {served:?}, but answered: {error}");
    }
}

/// Call after each step of a worker.
pub fn observe_phase(simulation: &mut Simulation, node: usize) {
    if !simulation.observations.splits.has_plan() {
        return;
    }
    let process = simulation.get_process(node);
    let stored_id = simulation.get_stored_shard(node).id;
    let mut parent_ids = std::iter::once(stored_id).chain(stored_id.parent());
    let phase = parent_ids.find_map(|id| Some((id, process.replica.get_split_phase(id)?)));
    let Some((parent_id, new_phase)) =
        phase.filter(|_| phase != simulation.nodes[node].split_phase)
    else {
        return;
    };
    simulation.nodes[node].split_phase = phase;
    let final_id = simulation.nodes[node].shard.id;
    let is_own = stored_id == final_id || stored_id.is_ancestor_of(final_id);
    require!("P1", is_own, "node {node} belongs to {final_id}, but stores {stored_id}");
    let finished_ids = &mut simulation.observations.splits.finished_ids;
    if new_phase >= SplitPhase::Detached && finished_ids.insert(parent_id) {
        check_copies(simulation, parent_id);
    }
    simulation.aim_faults_at_phase(node, new_phase);
}

/// Call after each tick. A split stops no replica whose disk is current, and removes none.
pub fn check_service(simulation: &Simulation, node: usize) {
    if !simulation.observations.splits.has_plan() || !simulation.get_replica(node).is_leaving() {
        return;
    }
    let (machine, readiness) =
        (&simulation.nodes[node], simulation.get_replica(node).get_status().readiness);
    let has_cause = match readiness {
        // R3 requires that this ends.
        Readiness::MissedSplit => machine.has_older_log || machine.has_had_bit_flip,
        _ => machine.is_departing,
    };
    require!("P1", has_cause, "node {node} {readiness}");
}

/// Returns why `node` has not finished all splits.
pub fn find_unfinished_split(
    simulation: &Simulation,
    node: usize,
    status: &Status,
) -> Option<String> {
    let (expected_id, phase) = (simulation.nodes[node].shard.id, status.shard_phase);
    ((status.shard_id, phase) != (expected_id, SplitPhase::Complete))
        .then(|| format!("is {phase:?} in shard {}, and belongs to {expected_id}", status.shard_id))
}

/// Whether a member of `shard` wrote the frame `id` after the activation that separates it from
/// `holder`, and was removed before a staying member of `shard` held it. The cut need not have that
/// frame. W1 checks that it was not acknowledged.
fn is_lost_with_origin(simulation: &Simulation, shard: &Shard, id: EntryId, holder: &Node) -> bool {
    let served_id = simulation.observations.splits.served_at_commit.get(&id);
    let origin_name = simulation.model.find_entry(id).map(|entry| entry.origin().replica);
    let mut members =
        simulation.nodes.iter().filter(|machine| machine.shard.id.is_related_to(shard.id));
    served_id.is_some_and(|served_id| !served_id.is_related_to(holder.shard.id))
        && members
            .clone()
            .any(|machine| machine.is_retired && Some(machine.member.name) == origin_name)
        && members.all(|machine| machine.is_retired || !machine.ever_held.contains(id.0, id.1))
}

/// Checks a converged replica against what the other shards and all tokens know.
pub fn check_final_state(simulation: &Simulation, node: usize) {
    let (shard, watermark) =
        (&simulation.nodes[node].shard, &simulation.get_process(node).watermark);
    for (id, writes) in &simulation.observations.splits.token_writes {
        for (origin, sequence) in writes.iter().filter(|_| id.is_ancestor_of(shard.id)) {
            let is_held = watermark.contains(origin, sequence);
            require!("I5", is_held, "node {node} lacks {origin}:{sequence} of a part of {id}");
        }
    }
    for entry in simulation.model.iter_records().map(|record| record.entry.as_entry()) {
        let is_own =
            entry.assistant() != SYSTEM_ASSISTANT && shard.range.contains(entry.assistant());
        if shard.id.is_root() || !is_own || holds_entry(watermark, entry) {
            continue;
        }
        // An old disk can bring an unacknowledged write back after the cut.
        let frame_id =
            get_entry_id(get_last_entry(simulation.model.get_frame(get_entry_id(entry))));
        let survives = |machine: &Node| {
            let process = machine.process.as_ref().filter(|_| !machine.is_retired);
            process.is_some_and(|process| holds_entry(&process.watermark, entry))
                && !is_lost_with_origin(simulation, shard, frame_id, machine)
        };
        let was_destroyed =
            simulation.nodes.iter().any(|machine| machine.destroyed_frames.contains(&frame_id));
        let is_in_sibling = !was_destroyed && simulation.nodes.iter().any(survives);
        require!("I2", !is_in_sibling, "only another shard than {shard} holds {entry:?}");
    }
    for (name, bytes) in simulation.nodes[node].disk.lock().image.iter_durable_logs() {
        let foreign = scan_entries(bytes)
            .find(|entry| !entry.is_compacted_range() && !shard.owns_assistant(entry.assistant()));
        require!("P1", foreign.is_none(), "node {node} of {shard} keeps {foreign:?} in {name}");
    }
}
