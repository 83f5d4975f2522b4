//! The busiest assistants and the slowest requests.

use std::process::Command;

use recallstore_client::api::SearchRequest;
use recallstore_client::{Client, ClientOptions, SessionToken};
use recallstore_testkit::{DEFAULT_TIMEOUT, wait_until};
use serde_json::{Value, json};

use crate::support::*;

fn find_entry(activity: &Value, list: &str, assistant: &str) -> Value {
    let mut entries = activity[list].as_array().unwrap().iter();
    entries.find(|entry| entry["assistant"] == assistant).cloned().unwrap_or_default()
}

#[test]
fn top_counts_each_request_of_all_shards_once_and_names_a_silent_member() {
    let cluster = configure_cluster(1, 2).with_shard_boundaries(&["m"]).start().unwrap();
    // The first shard forwards these requests.
    let (forwarder, other) = (&cluster["r1-1"], &cluster["r1-2"]);
    wait_until("a request is forwarded", || {
        forwarder.send_empty("POST /v1/assistants/warmup/count").status == 200
    });
    for _ in 0..30 {
        forwarder.send_empty("POST /v1/assistants/zoe/count").expect_ok();
    }
    for replica in [forwarder, other] {
        replica.send_json("POST /v1/count", json!({"assistants": ["ada"]})).expect_ok();
    }
    let run_top = || {
        let mut command = Command::new(env!("CARGO_BIN_EXE_recallstore"));
        command.args(["top", "--json", "--replica=r1-1", "--dir"]).arg(cluster.directory());
        serde_json::from_slice::<Value>(&command.output().unwrap().stdout).unwrap()
    };
    let mut activity = Value::Null;
    wait_until("all members answer", || {
        activity = run_top();
        activity["unreached_replicas"] == json!([])
    });
    let [zoe, ada] = ["zoe", "ada"].map(|name| find_entry(&activity, "assistants", name));
    assert_eq!([&zoe["request_count"], &ada["request_count"]], [30, 2], "{activity}");
    assert!(zoe["cpu_seconds"].as_f64() > Some(0.0));
    let local = forwarder.send_empty("GET /v1/activity").expect_ok();
    assert_eq!(find_entry(&local, "assistants", "zoe")["request_count"], 0);
    assert!(!forwarder.send_empty("GET /metrics").text.contains("zoe"));

    other.pause();
    wait_until("only the paused member is unreached", || {
        run_top()["unreached_replicas"] == json!(["r1-2"])
    });
    other.resume();
}

#[test]
fn a_slow_request_has_its_id_and_the_phase_in_which_it_waited() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    cluster.partition_network(&["r1"]);
    let receipt = cluster["r1-1"].send_json("POST /v1/assistants/a/memories", json!({"text": ""}));
    let request = cluster["r2-1"].build_route("POST /v1/assistants/waiting/count");
    let token = receipt.expect_ok()["token"].as_str().unwrap().to_owned();
    let request = request.with_header("recall-token", &token).with_header("x-request-id", "slow-1");
    assert_eq!(request.send_once().status, 503);

    let activity = cluster["r2-1"].send_empty("GET /v1/activity").expect_ok();
    let slow = find_entry(&activity, "slow_requests", "waiting");
    let labels = ["request_id", "replica", "outcome"].map(|name| &slow[name]);
    assert_eq!(labels, ["slow-1", "r2-1", "refused"], "{activity}");
    assert!(slow["phases"]["token_wait"].as_f64() > Some(0.4), "{slow}");
    let phase_sum: f64 = slow["phases"].as_object().unwrap().values().flat_map(Value::as_f64).sum();
    assert!((phase_sum - slow["duration_seconds"].as_f64().unwrap()).abs() < 1e-6);
    assert!(find_entry(&activity, "assistants", "waiting")["cpu_seconds"].as_f64() < Some(0.1));
}

#[tokio::test]
async fn an_error_of_the_rust_client_has_the_id_in_the_replicas_log() {
    let cluster = start_pair();
    let options = ClientOptions { timeout: DEFAULT_TIMEOUT, ..ClientOptions::default() };
    let client = Client::new([&cluster["r1-1"].url], cluster.admin_key(), options).unwrap();
    let session = client.resume_session(SessionToken::default());
    let mut ids = Vec::new();
    for session in [&session, &session.with_request_id("own-1").unwrap()] {
        let error = session.search_memories("a", &SearchRequest::default()).await.unwrap_err();
        ids.push(error.request_id().unwrap().to_owned());
    }
    assert_eq!(ids[1], "own-1");
    assert!(ids.iter().all(|id| cluster["r1-1"].read_output().contains(id)));
    assert!(session.with_request_id("two words").is_err());
}
