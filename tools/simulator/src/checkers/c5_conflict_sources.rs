//! C5: the list and the counter have every conflict that a trace reports.

use std::collections::BTreeSet;
use std::time::Duration;

use recallstore_model::{SYSTEM_ASSISTANT, Token, Version};
use recallstore_replica::{Conflict, ExecutionMode, Replica};

use crate::Simulation;

/// Several steps of the worker, on a slow disk.
const COUNTER_TIMEOUT: Duration = Duration::from_secs(60);

/// Call when the cluster has converged.
pub fn check_list_and_counter(simulation: &mut Simulation, node: usize) {
    let entries = simulation.model.iter_records().map(|record| record.entry.as_entry());
    let memories = entries
        .filter(|entry| !entry.id().is_empty() && entry.assistant() != SYSTEM_ASSISTANT)
        .map(|entry| (entry.assistant().to_owned(), entry.id().to_owned()));
    let memories = BTreeSet::from_iter(memories);
    let Some(listed) = simulation.call_replica(node, list_version_pairs) else { return };
    for (assistant, id) in memories {
        let response = simulation.call_replica(node, |replica| {
            replica.read_path().trace_memory(
                &assistant,
                &id,
                &Token::default(),
                ExecutionMode::Blocking,
            )
        });
        let trace = response.ok().and_then(|response| response.value);
        // A truncated trace derives its conflicts from a part of the history.
        for conflict in
            trace.filter(|trace| !trace.is_truncated).iter().flat_map(|it| &it.conflicts)
        {
            let is_listed = listed.contains(&get_version_pair(conflict));
            require!("C5", is_listed, "node {node} traces {conflict:?}, but does not list it");
        }
    }
    // A counter starts at zero with its process, and a repair can change the past.
    if !simulation.get_process(node).watermark_at_start.is_empty()
        || simulation.nodes.iter().any(|node| node.has_had_bit_flip)
    {
        return;
    }
    let lost_count = BTreeSet::from_iter(listed.iter().map(|(lost, _)| lost)).len() as u64;
    let get_count = |this: &Simulation| this.get_replica(node).get_conflict_count();
    let is_counted = simulation.run_until(COUNTER_TIMEOUT, |this| get_count(this) >= lost_count);
    let count = get_count(simulation);
    require!("C5", is_counted, "node {node} lists {lost_count} lost writes, but counts {count}");
}

/// Returns `None` if the replica refuses reads.
fn list_version_pairs(replica: &Replica) -> Option<BTreeSet<(Version, Version)>> {
    let (mut pairs, mut cursor) = (BTreeSet::new(), None);
    loop {
        let page = replica.list_conflicts(None, cursor, 100, &Token::default()).ok()?.value;
        pairs.extend(page.conflicts.iter().map(get_version_pair));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Some(pairs);
        }
    }
}

fn get_version_pair(conflict: &Conflict) -> (Version, Version) {
    (conflict.lost.as_entry().version(), conflict.winner.as_entry().version())
}
