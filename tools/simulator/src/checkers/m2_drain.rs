//! M2: a replica writes its removal only after two other members hold all that it confirmed.
//!
//! Both are ready, so concurrent drains leave at least two members. One of them is known to all
//! members, so drains in a partition cannot split the cluster.

mod state;

use recallstore_model::{Incarnation, MemberChange};

use super::m1_agreement::{ExpectedMembership, derive_membership};
use crate::Simulation;
use crate::model::holds_all;

pub use self::state::Drain;

/// Call after each tick. A process counts only while it is linked, since a replica cannot know of
/// a crash, or of the loss of that disk, before the link ends.
pub fn record_holders(simulation: &mut Simulation, node: usize) {
    let incarnation = simulation.get_process(node).incarnation;
    let drain = simulation.observations.drains.remove(&incarnation);
    let process = simulation.get_process(node);
    if !process.replica.is_leaving() {
        return;
    }
    let mut drain = drain.unwrap_or_else(|| Drain {
        departed_processes: list_departed_processes(simulation),
        max_holder_count: 0,
    });
    let peers = process.links.iter().map(|link| simulation.network.get_endpoints(node, *link).1);
    let holders = peers.filter(|peer| {
        let machine = &simulation.nodes[peer.node];
        let running = machine.process.iter().find(|other| other.incarnation == peer.incarnation);
        let watermark = running.map(|other| &other.watermark);
        (watermark.or(machine.watermarks_at_exit.get(&peer.incarnation)))
            .is_some_and(|held| holds_all(held, &process.watermark_while_serving))
            && !drain.departed_processes.contains(&peer.incarnation)
            && derive_membership(simulation, node, peer.node) != ExpectedMembership::Removed
    });
    drain.max_holder_count = drain.max_holder_count.max(holders.count());
    simulation.observations.drains.insert(incarnation, drain);
}

fn list_departed_processes(simulation: &Simulation) -> Vec<Incarnation> {
    let changes = simulation.observations.member_changes.iter();
    (changes.map(|(change, entry)| (change, entry.as_entry().origin())))
        .filter(|(change, origin)| **change == MemberChange::Remove(origin.replica))
        .map(|(_, origin)| origin.incarnation)
        .collect()
}

pub fn check_change(simulation: &Simulation, node: usize, change: &MemberChange) {
    if *change != MemberChange::Remove(simulation.nodes[node].member.name) {
        return;
    }
    let process = simulation.get_process(node);
    let drain = simulation.observations.drains.get(&process.incarnation);
    let holder_count = drain.map_or(0, |drain| drain.max_holder_count);
    tracing::debug!("check: a drained member's entries have two copies");
    require!(
        "M2",
        holder_count >= 2,
        "node {node} left while {holder_count} others held {:?}",
        process.watermark_while_serving
    );
}
