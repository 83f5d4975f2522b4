//! Metrics, request ids, log lines and the overview of all members.

use std::process::Command;

use recallstore_testkit::{ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::support::*;

fn fetch_metrics(replica: &ReplicaProcess) -> String {
    replica.build_route("GET /metrics").without_header("authorization").send().text
}

#[track_caller]
fn get_metric(replica: &ReplicaProcess, series: &str) -> f64 {
    let (metrics, prefix) = (fetch_metrics(replica), format!("recallstore_{series} "));
    let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
    value.unwrap_or_else(|| panic!("{metrics} lacks {series}")).parse().unwrap()
}

#[test]
fn requests_are_counted_and_failures_are_logged_by_id_without_user_text() {
    let cluster = start_pair();
    let replica = &cluster["r1-1"];
    let build_put = |body: Value| {
        replica.build_route("PUT /v1/assistants/secret-name/memories/secret-id").with_body(body)
    };
    let send_with_id = |body, id| build_put(body).with_header("x-request-id", id).send();
    let success = send_with_id(json!({"text": "secret text"}), "successful-1");
    assert_eq!(success.get_header("x-request-id"), Some("successful-1"));
    assert_eq!(send_with_id(json!("secret text"), "failed-1").status, 400);
    let failure = send_with_id(json!({"secret": 1}), "secret \" level=forged");
    let generated_id = failure.get_header("x-request-id").unwrap();
    assert!(generated_id.len() == 16 && u64::from_str_radix(generated_id, 16).is_ok());

    for (series, expected) in [
        (r#"requests_total{operation="put",outcome="ok"}"#, 1.0),
        (r#"requests_total{operation="put",outcome="client_error"}"#, 2.0),
        (r#"request_errors_total{code="invalid_request",outcome="client_error"}"#, 2.0),
        (r#"request_errors_total{code="replication_timeout",outcome="unknown"}"#, 0.0),
        (r#"request_duration_seconds_count{operation="put"}"#, 1.0),
        ("applied_entries", 1.0),
    ] {
        assert_eq!(get_metric(replica, series), expected, "{series}");
    }
    let output = replica.read_output();
    let find_line = |id| output.lines().find(|line| line.contains(id));
    for id in ["failed-1", generated_id] {
        assert!(find_line(id).unwrap().contains(r#"code="invalid_request""#), "{output}");
    }
    assert!(find_line("successful-1").is_none_or(|line| line.contains("was slow")), "{output}");
    assert!(!output.contains("secret") && !fetch_metrics(replica).contains("secret"), "{output}");
}

#[test]
fn a_partition_and_its_heal_show_in_the_metrics_and_the_overview() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    let replica = &cluster["r1-1"];
    let wait_for_entry_counts = |expected: Value| {
        wait_until(&format!("the members report {expected} entries"), || {
            let members = replica.send_empty("GET /v1/cluster").expect_ok()["members"].take();
            collect_field(&collect_field(&members, "report"), "entry_count") == expected
        });
    };
    replica.put_batch("before", 3).expect_ok();
    wait_for_entry_counts(json!([3, 3, 3, 3]));
    wait_until("r2 confirms the entries", || get_metric(replica, "single_region_entries") == 0.0);

    cluster.partition_network(&["r1"]);
    wait_until_unreachable(replica, 2);
    cluster["r1-2"].put_batch("during", 5).expect_ok();
    // The entries must still count after their origin has ended.
    cluster["r1-2"].restart();
    cluster["r1-2"].wait_until_ready();
    wait_for_entry_counts(json!([8, 8, null, null]));
    assert_eq!(get_metric(replica, "single_region_entries"), 5.0);
    assert_eq!(get_metric(replica, r#"peer_reachable{peer="r2-1",peer_region="r2"}"#), 0.0);
    let put = replica.build_put("m", "text").with_header("recall-durability", "region");
    assert_error(&put.send_once(), 503, "no_peer", "");
    assert_eq!(
        get_metric(replica, r#"request_errors_total{code="no_peer",outcome="refused"}"#),
        1.0
    );

    cluster.heal_network();
    wait_for_entry_counts(json!([8, 8, 8, 8]));
    wait_until("r2 confirms the entries", || get_metric(replica, "single_region_entries") == 0.0);
}

#[test]
fn a_fatal_error_is_a_json_line_in_the_json_format() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_recallstore"));
    command.args(["serve", "--log-format", "json", "--config", "absent.toml"]);
    let output = command.env_clear().current_dir(&directory).output().unwrap();
    let line: Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!((output.status.code(), get_string(&line, "level")), (Some(1), "ERROR"));
    assert!(get_string(&line, "message").contains("cannot read absent.toml"));
}
