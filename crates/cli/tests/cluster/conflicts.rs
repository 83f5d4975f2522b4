//! Concurrent updates merge by field, and a write that loses is reported.

use recallstore_testkit::{ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::erasure::spawn_compact;
use crate::keys::create_key;
use crate::support::*;

/// Returns the origin and sequence of the update.
#[track_caller]
fn update_memory(replica: &ReplicaProcess, id: &str, mut changes: Value) -> Value {
    (changes["op"], changes["id"]) = (json!("update"), json!(id));
    let response = replica.send_json("POST A/batch", json!({"operations": [changes]})).expect_ok();
    get_entry_id(&response["receipts"][0])
}

fn get_entry_id(entry: &Value) -> Value {
    json!({"origin": entry["origin"], "sequence": entry["sequence"]})
}

#[test]
fn updates_of_different_fields_survive_and_a_lost_update_is_reported() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    let (first, second) = (&cluster["r1-1"], &cluster["r2-1"]);
    // A new replica's first periodic purge is due at once, and would write merging updates.
    cluster.wait_until_converged();
    assert!(spawn_compact(&cluster, &[]).wait_with_output().unwrap().status.success());
    for id in ["keys", "lost", "whole"] {
        let memory = json!({"text": "old", "metadata": {"kept": 0, "removed": 0}});
        first.send_json(&format!("PUT A/memories/{id}"), memory).expect_ok();
    }
    cluster.wait_until_converged();
    cluster.partition_network(&["r1"]);
    let text_update = update_memory(first, "whole", json!({"text": "new"}));
    let metadata_update = update_memory(second, "whole", json!({"metadata": {"b": 2}}));
    let key_update =
        update_memory(first, "keys", json!({"metadata_patch": {"a": 1, "removed": null}}));
    second.send_json("PATCH A/memories/keys", json!({"metadata_patch": {"b": 2}})).expect_ok();
    let loser = update_memory(first, "lost", json!({"text": "earlier"}));
    let winner = update_memory(second, "lost", json!({"text": "later"}));
    cluster.heal_network();
    assert_converged(&cluster, 3);

    for replica in cluster.replicas() {
        let listed = replica.send_empty("POST A/list").expect_ok()["memories"].take();
        assert_eq!(collect_field(&listed, "text"), json!(["old", "later", "new"]));
        let expected = json!([{"kept": 0, "a": 1, "b": 2}, {"kept": 0, "removed": 0}, {"b": 2}]);
        assert_eq!(collect_field(&listed, "metadata"), expected);
        let export = replica.send_json("POST /v1/export", json!({"assistants": ["a"]})).text;
        let lines = export.lines().skip(1).map(|line| line.parse::<Value>().unwrap());
        assert_eq!(lines.collect::<Value>(), listed);

        let [whole, keys, lost] = ["whole", "keys", "lost"]
            .map(|id| replica.send_empty(&format!("GET A/memories/{id}/trace")).expect_ok());
        assert_eq!(whole["fields"]["text"], text_update);
        assert_eq!(whole["fields"]["metadata"], metadata_update);
        assert_eq!(keys["fields"]["text"], get_entry_id(&keys["history"][1]));
        assert_eq!(keys["fields"]["metadata_keys"]["a"], key_update);
        assert_eq!(collect_field(&lost["history"], "lost_to"), json!([winner, null]));

        let conflicts = replica.send_empty("GET /v1/conflicts").expect_ok()["conflicts"].take();
        assert_eq!(collect_field(&conflicts, "id"), json!(["lost"]));
        assert_eq!(conflicts[0]["fields"], json!(["text", "embedding"]));
        assert_eq!(lost["conflicts"], conflicts);
        assert_eq!(get_entry_id(&conflicts[0]["lost"]), loser);
        assert_eq!(get_entry_id(&conflicts[0]["winner"]), winner);
        wait_until("the metric counts the conflict", || {
            replica.send_empty("GET /metrics").text.contains("\nrecallstore_conflicts_total 1\n")
        });
    }
    for (assistant, row_count) in [("a", 1), ("b", 0)] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_recallstore"));
        let output = command
            .env_clear()
            .args(["conflicts", assistant, "--dir"])
            .arg(cluster.directory())
            .output();
        let table = String::from_utf8(output.unwrap().stdout).unwrap();
        assert_eq!(table.matches("text, embedding").count(), row_count, "{table}");
        assert_eq!(table.lines().count(), 1 + row_count, "{table}");
        assert_eq!(table.matches(get_string(&winner, "origin")).count(), row_count, "{table}");
    }
}

#[test]
fn a_late_update_is_superseded_and_names_a_removed_key_only_to_an_admin() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let read_key = create_key(replica, json!({"role": "read", "assistant": "a"}));
    replica
        .send_json("PUT A/memories/m", json!({"text": "t", "metadata": {"gone": 0}}))
        .expect_ok();
    let status = replica.send_empty("GET /v1/status");
    let key = format!("recallstore-v2.{}.n", status.get_header("recall-time").unwrap());
    let winner = update_memory(replica, "m", json!({"metadata_patch": {"both": 2, "gone": null}}));

    let patch = json!({"metadata_patch": {"both": 1, "gone": 1, "own": 1}});
    for is_replayed in [Value::Null, json!(true)] {
        let request = replica.build_route("PATCH A/memories/m").with_body(patch.clone());
        let receipt = request.with_header("idempotency-key", &key).send().expect_ok();
        assert_eq!([&receipt["superseded"], &receipt["replayed"]], [&json!(true), &is_replayed]);
    }
    let trace = read_key.build_route(replica, "GET A/memories/m/trace").send().expect_ok();
    assert_eq!(trace["current"]["metadata"], json!({"both": 2, "own": 1}));
    assert_eq!(trace["current"]["lost_to"], winner);
    assert_eq!(trace["conflicts"][0]["metadata_keys"], json!([null, "both"]));
    let conflicts = replica.send_empty("GET /v1/conflicts").expect_ok()["conflicts"].take();
    assert_eq!(collect_field(&conflicts, "metadata_keys"), json!([["both", "gone"]]));
}

#[test]
fn simultaneous_updates_on_a_healthy_cluster_both_survive() {
    const PAIR_COUNT: usize = 30;
    let cluster = start_pair();
    cluster["r1-1"].put_batch("m", PAIR_COUNT).expect_ok();
    for id in (0..PAIR_COUNT).map(|index| format!("m-{index}")) {
        std::thread::scope(|scope| {
            scope.spawn(|| update_memory(&cluster["r1-1"], &id, json!({"text": "new"})));
            scope.spawn(|| update_memory(&cluster["r1-2"], &id, json!({"metadata": {"b": 2}})));
        });
    }
    assert_converged(&cluster, PAIR_COUNT);
    let query =
        json!({"text": "new", "k": 100, "min_score": 0.99, "filter": {"b": 2, "$text": "new"}});
    let response = cluster["r1-2"].send_json("POST A/search", query).expect_ok();
    assert_eq!(response["results"].as_array().unwrap().len(), PAIR_COUNT);
}

#[test]
fn put_of_only_text_never_drops_a_client_embedding() {
    let cluster = configure_cluster(1, 2).with_dimension(2).start().unwrap();
    let replica = &cluster["r1-1"];
    replica.send_json("PUT A/memories/m", json!({"text": "old", "embedding": [1, 0]})).expect_ok();
    let batch = json!({"operations": [{"op": "put", "id": "m", "text": "new"}]});
    for request in [
        replica.build_put("m", "new"),
        replica.build_put("m", "new").with_header("if-match", "*"),
        replica.build_route("POST A/batch").with_body(batch),
    ] {
        assert_error(&request.send(), 422, "embedding_mismatch", "client embedding");
    }
    let response = replica.send_json("POST A/search", json!({"embedding": [1, 0]})).expect_ok();
    assert_eq!(collect_field(&response["results"], "text"), json!(["old"]));
}
