//! Records when each node first held each entry, which is all that an entry's age depends on.

mod state;

use std::time::Duration;

use self::state::Arrival;
use crate::Simulation;
use crate::model::EntryId;

pub use self::state::Arrivals;

/// Call after `Node::ever_held` has grown.
pub fn record_arrivals(simulation: &mut Simulation, node: usize) {
    let (time, running_time) = (simulation.now, simulation.get_running_time(node));
    let node = &mut simulation.nodes[node];
    node.arrivals.0.push(Arrival { ever_held: node.ever_held.clone(), time, running_time });
}

fn find_arrival(simulation: &Simulation, node: usize, id: EntryId) -> Option<&Arrival> {
    let arrivals = &simulation.nodes[node].arrivals.0;
    arrivals.get(arrivals.partition_point(|arrival| !arrival.ever_held.contains(id.0, id.1)))
}

/// Whether the processes of `node` have run for `age` since one of them held the entry.
pub fn has_age(simulation: &Simulation, node: usize, id: EntryId, age: Duration) -> bool {
    find_arrival(simulation, node, id)
        .is_some_and(|arrival| arrival.running_time + age <= simulation.get_running_time(node))
}

pub fn is_aged(simulation: &Simulation, node: usize, id: EntryId) -> bool {
    has_age(simulation, node, id, simulation.parameters.settings.history_retention)
}

/// Whether `node` first held the entry at least one history retention ago, downtime included.
pub fn has_arrived_before_retention(simulation: &Simulation, node: usize, id: EntryId) -> bool {
    has_arrived_before(simulation, node, id, simulation.parameters.settings.history_retention)
}

pub fn has_arrived_before(
    simulation: &Simulation,
    node: usize,
    id: EntryId,
    age: Duration,
) -> bool {
    find_arrival(simulation, node, id).is_some_and(|arrival| arrival.time + age <= simulation.now)
}
