//! A repeated request takes effect once, and no request moves a clock.

use std::time::{SystemTime, UNIX_EPOCH};

use recallstore_testkit::{ReplicaProcess, Request, Response};
use serde_json::json;

use crate::support::*;

const SECOND: u64 = 1_000_000_000;

fn get_time(replica: &ReplicaProcess) -> u64 {
    replica.send_empty("GET /v1/status").get_header("recall-time").unwrap().parse().unwrap()
}

fn format_key(time: u64) -> String {
    format!("recallstore-v2.{time}.nonce")
}

fn send_with_key(request: Request, key: &str) -> Response {
    request.with_header("idempotency-key", key).send()
}

fn build_write(replica: &ReplicaProcess, assistant: &str, operation: &str, text: &str) -> Request {
    let path = format!("/v1/assistants/{assistant}/memories");
    match operation {
        "add" => replica.build_request("POST", &path).with_body(json!({"text": text})),
        "put" => replica.build_request("PUT", &(path + "/m")).with_body(json!({"text": text})),
        "delete" => replica.build_request("DELETE", &(path + "/m")),
        "erase" => replica.build_erase(assistant),
        _ => unreachable!("unknown operation {operation}"),
    }
}

#[test]
fn repeat_on_a_replica_without_the_first_attempt_undoes_no_later_write() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    let (first, other) = (&cluster["r1-1"], &cluster["r2-1"]);
    cluster.partition_network(&["r1"]);
    for (assistant, repeated, later) in [
        ("put-put", "put", "put"),
        ("put-delete", "put", "delete"),
        ("put-erase", "put", "erase"),
        ("delete-put", "delete", "put"),
        ("erase-put", "erase", "put"),
        ("erase-add", "erase", "add"),
        ("add-erase", "add", "erase"),
        ("opaque", "add", "erase"),
    ] {
        let key =
            if assistant == "opaque" { "key".to_owned() } else { format_key(get_time(first)) };
        let send_attempt = |replica| {
            send_with_key(build_write(replica, assistant, repeated, "repeated"), &key).expect_ok()
        };
        let receipt = send_attempt(first);
        build_write(first, assistant, later, "later").send().expect_ok();
        // The attempts of an opaque key have different dates, which the ETag covers.
        let has_same_tag = send_attempt(other)["etag"] == receipt["etag"];
        assert_eq!(has_same_tag, assistant != "opaque", "{assistant}");
    }
    cluster.heal_network();
    assert_converged(&cluster, 4);
    let page = other.send_json("POST /v1/list", json!({"assistants": "all"})).expect_ok();
    let expected = json!(["delete-put", "erase-add", "erase-put", "put-put"]);
    assert_eq!(collect_field(&page["memories"], "assistant"), expected);
    assert_eq!(collect_field(&page["memories"], "text"), json!(vec!["later"; 4]));
}

#[test]
fn first_attempt_below_a_held_version_is_refused_with_an_acceptable_timestamp() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let outdated_key = format_key(get_time(replica));
    replica.put_text("m", "held");
    let first_attempt = replica.build_put("m", "new").with_header("recall-first-attempt", "true");
    let refusal = send_with_key(first_attempt, &outdated_key);
    assert_error(&refusal, 409, "invalid_timestamp", "");
    let key = format_key(get_string(&refusal.json["error"], "timestamp").parse().unwrap());
    send_with_key(replica.build_put("m", "new"), &key).expect_ok();
    assert_eq!(replica.get_text("m").as_deref(), Some("new"));
}

#[test]
fn key_that_is_not_later_than_its_token_is_refused_unless_an_attempt_is_stored() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let time = get_time(replica);
    let receipt = send_with_key(replica.build_put("m", "held"), &format_key(time)).expect_ok();
    let send_in_session = |request: Request, key: &str| {
        send_with_key(request.with_header("recall-token", get_string(&receipt, "token")), key)
    };
    let refusal = send_in_session(replica.build_erase("a"), &(format_key(time) + "2"));
    assert_error(&refusal, 409, "invalid_timestamp", "Recall-Token");
    let repeat = send_in_session(replica.build_put("m", "held"), &format_key(time)).expect_ok();
    assert_eq!(repeat["replayed"], true);
}

#[test]
fn timestamped_key_in_quotes_is_the_same_key() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let send_put = |key: &str| send_with_key(replica.build_put("m", "note"), key);
    let key = format_key(get_time(replica));
    send_put(&format!("\"{key}\"")).expect_ok();
    assert_eq!(send_put(&key).expect_ok()["replayed"], true);
    assert_error(&send_put("\"recallstore-v2.now.1\""), 400, "invalid_request", "TIME");
}

#[test]
fn future_times_in_requests_move_no_clock_and_no_other_write() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    for _ in 0..20 {
        let now = get_time(replica);
        for time in [now + 60 * SECOND, u64::MAX] {
            let response = send_with_key(replica.build_put("m", "refused"), &format_key(time));
            assert_error(&response, 409, "invalid_timestamp", "");
        }
        let after = (now + 10 * SECOND).to_string();
        let request = replica.build_put("m", "ahead").with_header("recall-after", &after);
        send_with_key(request, &format_key(now + SECOND * 2 / 5)).expect_ok();
    }
    cluster.wait_until_converged();
    let get_wall_time = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64;
    for replica in cluster.replicas() {
        build_write(replica, "b", "put", "note").send().expect_ok();
        let trace = replica.send_empty("GET /v1/assistants/b/memories/m/trace").expect_ok();
        let timestamp: u64 = get_string(&trace["current"], "timestamp").parse().unwrap();
        assert!(timestamp.max(get_time(replica)) <= get_wall_time() + SECOND / 5);
        assert!(replica.get_status()["clock_offset_seconds"].as_f64().unwrap().abs() < 0.2);
        assert!(
            replica.send_empty("GET /metrics").text.contains("\nrecallstore_clock_offset_seconds ")
        );
    }
    replica.build_erase("a").send().expect_ok();
    assert_eq!(replica.get_text("m"), None);
}
