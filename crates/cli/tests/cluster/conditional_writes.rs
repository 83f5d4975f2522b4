//! Two clients in two regions made 200 acknowledged increments with `If-Match`, and the counter ended
//! at 107, because each replica compared the ETag only with its own state.

use std::time::Duration;

use recallstore_testkit::ReplicaProcess;
use serde_json::{Value, json};

use crate::support::*;

fn read_counter(replica: &ReplicaProcess, assistant: &str) -> (u64, Value) {
    let memory =
        replica.send_empty(&format!("GET /v1/assistants/{assistant}/memories/n")).expect_ok();
    (memory["metadata"]["n"].as_u64().unwrap(), memory["etag"].clone())
}

fn create_counter(replica: &ReplicaProcess, assistant: &str) {
    let route = format!("PUT /v1/assistants/{assistant}/memories/n");
    replica.send_json(&route, json!({"text": "counter", "metadata": {"n": 0}})).expect_ok();
}

/// Returns whether the increment was acknowledged. It sends no token.
fn try_increment(replica: &ReplicaProcess, assistant: &str, uses_batch: bool) -> bool {
    let (value, etag) = read_counter(replica, assistant);
    let metadata = json!({"n": value + 1});
    let request = if uses_batch {
        let update = json!({"op": "update", "id": "n", "if_match": etag, "metadata": metadata});
        let request = replica.build_route(&format!("POST /v1/assistants/{assistant}/batch"));
        request.with_body(json!({"operations": [update]}))
    } else {
        let request = replica.build_route(&format!("PATCH /v1/assistants/{assistant}/memories/n"));
        request
            .with_header("if-match", etag.as_str().unwrap())
            .with_body(json!({"metadata": metadata}))
    };
    let response = request.send();
    let is_refused = response.status == 412 || response.json["error"]["code"] == "behind_token";
    assert!(response.status == 200 || is_refused, "{}", response.text);
    !is_refused
}

#[test]
fn concurrent_increments_in_two_regions_all_count() {
    let cluster =
        configure_cluster(2, 1).with_shard_boundaries(&["m"]).with_proxies().start().unwrap();
    cluster.set_delay("r1", "r2", Duration::from_millis(5));
    create_counter(&cluster["r1-1"], "a");
    cluster.wait_until_converged();
    // The replicas with even numbers belong to the other shard.
    std::thread::scope(|scope| {
        for (index, replica) in cluster.replicas().iter().enumerate() {
            scope.spawn(move || {
                for _ in 0..15 {
                    while !try_increment(replica, "a", index % 3 == 0) {}
                }
            });
        }
    });
    cluster.wait_until_converged();
    for replica in cluster.replicas() {
        assert_eq!(read_counter(replica, "a").0, 60, "{}", replica.name);
    }
    let conflicts = cluster["r1-1"].send_empty("GET /v1/conflicts?assistant=a").expect_ok();
    assert_eq!(conflicts["conflicts"], json!([]));
}

#[test]
fn a_client_of_one_replica_needs_no_token_although_other_members_are_behind() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    cluster.set_delay("r1", "r2", Duration::from_millis(20));
    // Entries that r1-2 relays, in either direction, arrive after r1-1's requests and responses.
    cluster.set_delay("r1-2", "r2", Duration::from_millis(60));
    let replica = &cluster["r1-1"];
    for assistant in ["a", "b", "c", "d", "e", "f"] {
        create_counter(replica, assistant);
        for expected in 1..=2 {
            assert!(try_increment(replica, assistant, false));
            assert_eq!(read_counter(replica, assistant).0, expected);
        }
        let memory = replica.send_empty(&format!("GET /v1/assistants/{assistant}/memories/n"));
        assert!(get_string(&memory.expect_ok(), "origin").starts_with("r1-1."));
    }
}

#[test]
fn both_sides_of_a_partition_take_conditional_writes() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    create_counter(&cluster["r1-1"], "a");
    cluster.wait_until_converged();
    // The replicas have not noticed the partition when the writes arrive.
    cluster.partition_network(&["r1"]);
    for name in ["r1-1", "r2-1"] {
        assert!(try_increment(&cluster[name], "a", false), "{name}");
    }
    cluster.heal_network();
    cluster.wait_until_converged();
    let conflicts = cluster["r1-1"].send_empty("GET /v1/conflicts?assistant=a").expect_ok();
    assert_eq!(collect_field(&conflicts["conflicts"], "id"), json!(["n"]));
}
