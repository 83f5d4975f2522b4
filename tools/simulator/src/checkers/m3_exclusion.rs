//! M3: a removed replica that reaches a member gets no link, and stops serving.
//!
//! That also holds after later restarts. A new disk copies from a replica that knows of its own
//! removal only if no other member holds that removal.

use std::time::Duration;

use crate::Simulation;

/// Exceeds the contact timeout, after which a replica may serve without all its peers.
const OBSERVATION_DURATION: Duration = Duration::from_millis(1500);

/// Starts each removed node on the disk that it had.
pub fn check_removed_nodes(simulation: &mut Simulation) {
    for node in 0..simulation.nodes.len() {
        if !simulation.nodes[node].is_retired {
            continue;
        }
        simulation.start_retired_node(node);
        simulation.run_for(OBSERVATION_DURATION);
        if simulation.is_responsive(node) {
            let known = simulation.call_replica(node, |replica| replica.members().list_members());
            let knows_member = simulation
                .list_nodes()
                .any(|other| known.contains(&simulation.nodes[other].member));
            let is_serving = simulation.get_replica(node).check_ready().is_ok();
            let links = &simulation.get_process(node).links;
            tracing::debug!("check: a removed member stays excluded");
            require!("M3", links.is_empty(), "the removed node {node} has the links {links:?}");
            require!("M3", !(is_serving && knows_member), "the removed node {node} serves");
        }
        simulation.retire_node(node);
    }
}
