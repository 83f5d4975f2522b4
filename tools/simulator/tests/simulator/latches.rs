//! A write whose plan is outdated is planned again behind a latch.

use recallstore_model::ErrorCode;
use recallstore_replica::Worker;
use recallstore_simulator::{RetryStyle, Simulation, get_count};

use crate::{SECOND, build_patch, send_attempt};

/// Lets `write_count` patches of `id` be planned on one snapshot of node 0, and returns a function
/// that lists their results so far.
fn queue_patches(
    cluster: &mut Simulation,
    id: &str,
    write_count: usize,
) -> impl Fn(&Simulation) -> Vec<Result<(), ErrorCode>> + use<> {
    cluster.starve_worker(0, Worker::Commit, SECOND / 10);
    let attempts = Vec::from_iter((0..write_count).map(|index| {
        let patch = format!(r#"{{"{}":{index}}}"#, ["color", "level", "tag"][index % 3]);
        let write = cluster.begin_batch(vec![build_patch(id, &patch)]);
        cluster.set_retry_style(write, RetryStyle::OpaqueKey);
        let attempt = cluster.create_attempt(write, 0);
        cluster.deliver_attempt(attempt, 0);
        attempt
    }));
    move |cluster| {
        let results = attempts.iter().filter_map(|attempt| cluster.get_attempt_result(*attempt));
        results.map(|result| result.as_ref().map(drop).map_err(|error| error.code)).collect()
    }
}

#[test]
fn each_of_many_concurrent_updates_of_one_memory_is_planned_at_most_twice() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    let list_results = queue_patches(&mut cluster, "drink", 8);
    cluster.run_for(SECOND);
    assert_eq!(list_results(&cluster), [Ok(()); 8]);
    assert_eq!(get_count("planning a write again after a conflict"), 7);
    assert_eq!(cluster.get_metadata(1, "drink").unwrap().matches(':').count(), 3);
}

#[test]
fn a_hung_plan_delays_only_its_own_memory_and_then_refuses_its_write() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.starve_worker(0, Worker::Plan, 10 * SECOND);
    let list_results = queue_patches(&mut cluster, "drink", 2);
    cluster.run_for(SECOND / 4);
    for node in [0, 1] {
        cluster.put_memory(node, &format!("food{node}"), "rice").unwrap();
    }
    assert_eq!(list_results(&cluster), [Ok(())]);

    // Its second copy waits for the end of the latch, which precedes its own timeout.
    let write = cluster.begin_batch(vec![build_patch("drink", r#"{"tag":1}"#)]);
    send_attempt(&mut cluster, write, 1).unwrap();
    assert!(get_count("a peer's entry waits behind a latch") > 0);
    let results = list_results(&cluster);
    assert!(results.contains(&Ok(())) && results.contains(&Err(ErrorCode::Overloaded)));
}
