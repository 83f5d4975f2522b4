//! M1: a replica's members follow from its configuration and its log, and all replicas converge.
//!
//! "All members" in the other promises means those that the replica knows. While replicas disagree
//! on them, tokens omit no further writes, and no further entries are removed. A new member starts
//! with every member whose removal is not acknowledged, so it can complete that removal.
//!
//! If all older members lose an addition while the new member is cut off, and their configuration
//! files lack it too, nothing names that member until it reaches them. Removing such a holder
//! without a drain has the same effect. Before they declare an entry lost, they give it 1 s from
//! their start to connect. They give it 30 s if they hold one of its entries, have a corrupt key or
//! membership entry, or know no other member.

use recallstore_model::{MemberChange, VersionVector};

use crate::Simulation;
use crate::model::{get_entry_id, holds_entry};

/// What the configuration and the log of one replica say about another node.
#[derive(PartialEq)]
pub enum ExpectedMembership {
    Member,
    Removed,
    /// A greeting can add it, or its change may be unreadable or lost.
    Undetermined,
}

pub fn derive_membership(simulation: &Simulation, node: usize, other: usize) -> ExpectedMembership {
    let (machine, member) = (&simulation.nodes[node], &simulation.nodes[other].member);
    let process = simulation.get_process(node);
    // It stays listed until the log has the activation. `check_final_members` requires its absence.
    let is_detached = super::is_detached_node(simulation, node, other);
    let (mut is_added, mut may_be_removed) = (machine.configured_members.contains(member), false);
    for (change, entry) in &simulation.observations.member_changes {
        let entry = entry.as_entry();
        if change.name() != member.name || !holds_entry(&process.watermark, entry) {
            continue;
        }
        // Only a start reads changes from the disk. W4 bounds how long a replica may report damage.
        let may_be_hidden = machine.has_had_bit_flip
            && holds_entry(&process.watermark_at_start, entry)
            && process.replica.members().has_hidden_member_changes();
        let is_lost = simulation.observations.losses.abandoned.contains(&get_entry_id(entry));
        let is_readable = !may_be_hidden && !is_lost;
        match change {
            MemberChange::Add(_) => is_added |= is_readable,
            _ if is_readable => return ExpectedMembership::Removed,
            _ => may_be_removed = true,
        }
    }
    if is_added && !may_be_removed && !is_detached {
        ExpectedMembership::Member
    } else {
        ExpectedMembership::Undetermined
    }
}

/// Call after each tick.
pub fn check_known_members(simulation: &mut Simulation, node: usize) {
    let known = simulation.call_replica(node, |replica| replica.members().list_members());
    for other in (0..simulation.nodes.len()).filter(|other| *other != node) {
        let expected = derive_membership(simulation, node, other);
        if known.contains(&simulation.nodes[other].member) {
            let is_removed = expected == ExpectedMembership::Removed;
            require!("M1", !is_removed, "node {node} holds the removal of {other}, but lists it");
            let machine = &mut simulation.nodes[node];
            machine
                .held_at_addition
                .entry(other)
                .or_insert_with(|| machine.held_since_wipe.clone());
        } else {
            simulation.nodes[node].held_at_addition.remove(&other);
            let is_member = expected == ExpectedMembership::Member;
            require!("M1", !is_member, "node {node} omits the member {other}");
        }
    }
}

pub fn check_final_members(simulation: &mut Simulation, node: usize) {
    let mut expected: Vec<_> =
        simulation.list_nodes().map(|node| simulation.nodes[node].member.clone()).collect();
    expected.sort();
    let actual = simulation.call_replica(node, |replica| replica.members().list_members());
    require!("M1", actual == expected, "node {node} has the members {actual:?}, not {expected:?}");
}

/// Whether `held` contains a removal of `node`.
pub(super) fn holds_removal(simulation: &Simulation, held: &VersionVector, node: usize) -> bool {
    simulation.observations.member_changes.iter().any(|(change, entry)| {
        change.name() == simulation.nodes[node].member.name
            && !matches!(change, MemberChange::Add(_))
            && holds_entry(held, entry.as_entry())
    })
}
