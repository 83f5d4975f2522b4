//! The fixed seeds, and scripted scenarios. Every checker also watches every scenario.

mod backpressure;
mod compaction;
mod conflicts;
mod damage;
mod readiness;
mod retries;
mod seeds;

use std::time::Duration;

use recallstore_simulator::Simulation;

const SECOND: Duration = Duration::from_secs(1);
const UNTIL_HEALED: Duration = Duration::from_secs(3600);

fn put_memories(cluster: &mut Simulation, node: usize, count: usize) {
    for index in 0..count {
        cluster.put_memory(node, &format!("m{index}"), "likes tea").unwrap();
    }
}
