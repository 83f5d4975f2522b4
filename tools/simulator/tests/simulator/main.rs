//! The fixed seeds, and scripted scenarios. Every checker also watches every scenario.

mod backpressure;
mod compaction;
mod conflicts;
mod damage;
mod digests;
mod membership;
mod merges;
mod readiness;
mod retries;
mod seeds;
mod slow_links;
mod staleness;
mod tokens;

use std::time::Duration;

use recallstore_model::ErrorCode;
use recallstore_replica::{MemoryChanges, Operation, Precondition};
use recallstore_simulator::Simulation;

const SECOND: Duration = Duration::from_secs(1);
const UNTIL_HEALED: Duration = Duration::from_secs(3600);

fn put_memories(cluster: &mut Simulation, node: usize, count: usize) {
    for index in 0..count {
        cluster.put_memory(node, &format!("m{index}"), "likes tea").unwrap();
    }
}

fn update_text_in_session(
    cluster: &mut Simulation,
    session: usize,
    node: usize,
    id: &str,
    text: &str,
) -> Result<(), ErrorCode> {
    let changes = MemoryChanges { text: Some(text.to_owned()), ..MemoryChanges::default() };
    let update =
        Operation::Update { id: id.to_owned(), precondition: Precondition::Exists, changes };
    let write = cluster.begin_write(session, update);
    cluster.complete_write(write, node)
}
