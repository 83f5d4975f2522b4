//! Commands that are repeated after a failure.

use recallstore_testkit::{Cluster, wait_until};
use serde_json::Value;

use crate::relay::run_through_relay;
use crate::support::*;

const FILTER: &str = r#"{"n": 1}"#;

fn run_on(cluster: &Cluster, replica: &str, arguments: &[&str]) -> CommandOutput {
    run_command(cluster.directory(), &[arguments, &["--json", "--replica", replica]].concat())
}

#[test]
fn second_call_with_the_printed_key_undoes_no_later_write() {
    let cluster = build_pair().with_topology(2, 2).with_proxies().start().unwrap();
    cluster.partition_network(&["r1"]);
    let commands: [&[&str]; 3] = [
        &["add", "a", "repeated", "--id", "m"],
        &["delete", "b", "--all"],
        &["delete", "c", "--filter", FILTER],
    ];
    for arguments in commands {
        let is_read = |requests: &str, _| !requests.contains("idempotency-key");
        let output = run_through_relay(&cluster, &[arguments, &["--json"]].concat(), is_read);
        let report: Value = output.stdout.parse().unwrap();
        let key = report["idempotency_key"].as_str().unwrap();
        output.expect_failure(4, &format!("--idempotency-key {key}"));
        let later = ["add", arguments[1], "later", "--id", "m", "--metadata", FILTER];
        run_on(&cluster, "r2-1", &later).expect_success();
        run_on(&cluster, "r2-1", &[arguments, &["--idempotency-key", key]].concat())
            .expect_success();
    }
    let key = run_command(cluster.directory(), &["idempotency-key"]).expect_success();
    run_on(&cluster, "r2-1", &["add", "d", "later", "--id", "m"]).expect_success();
    run_on(&cluster, "r1-1", &["delete", "d", "m", "--idempotency-key", key.trim()])
        .expect_success();

    cluster.heal_network();
    cluster.wait_until_converged();
    for assistant in ["a", "b", "c", "d"] {
        assert_eq!(
            run_on(&cluster, "r1-1", &["get", assistant, "m"]).expect_json()["text"],
            "later"
        );
    }
}

#[test]
fn an_update_with_the_printed_token_is_not_undone_by_the_unknown_put() {
    let cluster = build_pair().with_topology(2, 2).with_proxies().start().unwrap();
    run_on(&cluster, "r2-1", &["add", "a", "first", "--id", "m"]).expect_success();
    cluster.wait_until_converged();
    cluster.partition_network(&["r1"]);
    let is_read = |requests: &str, _| !requests.contains("idempotency-key");
    let output = run_through_relay(&cluster, &["add", "a", "put", "--id", "m", "--json"], is_read);
    let report: Value = output.stdout.parse().unwrap();
    let token = report["token"].as_str().unwrap();
    let update = ["update", "a", "m", "--metadata-patch", FILTER, "--token", token];
    run_on(&cluster, "r2-1", &[&update[..], &["--timeout", "4"]].concat())
        .expect_failure(3, "a put with an unknown outcome");

    cluster.heal_network();
    run_on(&cluster, "r2-1", &update).expect_success();
    let memory = run_on(&cluster, "r2-1", &["get", "a", "m"]).expect_json();
    assert!(memory["text"] == "put" && memory["metadata"]["n"] == 1, "{memory}");
}

#[test]
fn a_superseded_write_prints_a_warning() {
    let cluster = build_pair().start().unwrap();
    let key = run_command(cluster.directory(), &["idempotency-key"]).expect_success();
    run_on(&cluster, "r1-1", &["add", "a", "later", "--id", "m"]).expect_success();
    let late = ["add", "a", "earlier", "--id", "m", "--idempotency-key", key.trim()];
    let output = run_on(&cluster, "r1-1", &late);
    assert!(output.stderr.contains("had already superseded"), "{output:?}");
    assert_eq!(output.expect_json()["superseded"], true);
}

#[test]
fn delete_by_filter_needs_a_second_copy_and_names_the_members_that_it_does_not_cover() {
    let cluster = build_pair().with_topology(1, 3).with_proxies().start().unwrap();
    run_on(&cluster, "r1-1", &["add", "a", "x", "--id", "m", "--metadata", FILTER])
        .expect_success();
    cluster.wait_until_converged();
    cluster.partition_network(&["r1-1"]);
    // A delete by filter would notice the partition while it waits for the members.
    let request = cluster["r1-1"].build_request("DELETE", "/v1/assistants/a/memories/m");
    assert_eq!(request.send().status, 504);
    let delete = ["delete", "a", "--filter", FILTER];
    let output = run_on(&cluster, "r1-1", &[&delete[..], &["--timeout", "3"]].concat());
    assert!(matches!(output.exit_code, Some(3 | 4)), "{output:?}");

    cluster["r1-3"].kill();
    cluster.heal_network();
    wait_until("the delete is acknowledged", || {
        let output = run_on(&cluster, "r1-1", &delete);
        output.exit_code == Some(0) && output.stderr.contains("does not cover r1-3,")
    });
    cluster["r1-1"].wipe_data();
    run_on(&cluster, "r1-2", &["get", "a", "m"]).expect_failure(1, "has no memory");
}
