//! M1: a replica's members follow from its configuration and its log, and all replicas converge.

use recallstore_model::MemberChange;
use recallstore_replica::Replica;

use crate::Simulation;
use crate::model::holds_entry;

/// Call after each tick.
pub fn check_known_members(simulation: &mut Simulation, node: usize) {
    let known = simulation.call_replica(node, Replica::list_members);
    for other in (0..simulation.nodes.len()).filter(|other| *other != node) {
        let (machine, member) = (&simulation.nodes[node], &simulation.nodes[other].member);
        let watermark = &simulation.get_process(node).watermark;
        let (mut is_added, mut is_removed, mut may_be_removed) =
            (machine.configured_members.contains(member), false, false);
        for (change, entry) in &simulation.observations.member_changes {
            if change.name() == member.name && holds_entry(watermark, entry.as_entry()) {
                let is_readable = !machine.has_had_bit_flip
                    && !simulation.observations.compacted.contains(entry.as_entry());
                if let MemberChange::Add(_) = change {
                    is_added |= is_readable;
                } else {
                    (is_removed, may_be_removed) = (is_removed || is_readable, true);
                }
            }
        }
        if known.contains(member) {
            require!("M1", !is_removed, "node {node} holds the removal of {other}, but lists it");
            let process = simulation.get_process_mut(node);
            process
                .watermarks_at_addition
                .entry(other)
                .or_insert_with(|| process.watermark.clone());
        } else {
            require!("M1", !is_added || may_be_removed, "node {node} omits the member {other}");
        }
    }
}

pub fn check_final_members(simulation: &mut Simulation, node: usize) {
    let mut expected: Vec<_> =
        simulation.list_nodes().map(|node| simulation.nodes[node].member.clone()).collect();
    expected.sort();
    let actual = simulation.call_replica(node, Replica::list_members);
    require!("M1", actual == expected, "node {node} has the members {actual:?}, not {expected:?}");
}
