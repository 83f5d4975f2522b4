//! M2: a replica writes its removal only after two others have held all that it confirmed.

use recallstore_model::MemberChange;

use crate::Simulation;
use crate::model::holds_all;

pub fn check_change(simulation: &Simulation, node: usize, change: &MemberChange) {
    let machine = &simulation.nodes[node];
    if *change != MemberChange::Remove(machine.member.name) {
        return;
    }
    let confirmed = &simulation.get_process(node).watermark_while_serving;
    let others = simulation.nodes.iter().filter(|other| other.member != machine.member);
    let holder_count = others.filter(|other| holds_all(&other.ever_held, confirmed)).count();
    tracing::debug!("check: a drained member's entries have two copies");
    require!(
        "M2",
        holder_count >= 2,
        "node {node} left while {holder_count} others held {confirmed:?}"
    );
}
