use serde_json::{Value, json};

use crate::support::*;

#[test]
fn stopped_replica_is_shown_by_status_and_fails_the_audit() {
    let cluster = build_pair().start().unwrap();
    let directory = cluster.directory();
    run_command(directory, &["add", "a", "x"]).expect_success();
    assert_eq!(run_command(directory, &["audit", "--json"]).expect_json()[1]["row_count"], 1);

    cluster["r2-1"].kill();
    assert!(run_command(directory, &["status"]).expect_success().contains("no answer"));
    let status = run_command(directory, &["status", "--json", "--replica", "r1-1"]).expect_json();
    assert_eq!(status["name"], "r1-1");
    run_command(directory, &["status", "--replica", "r2-1"]).expect_failure(3, "cannot connect");
    run_command(directory, &["audit"]).expect_failure(1, "was not audited");
}

#[test]
fn audit_fails_on_a_violation_or_on_different_digests_at_one_watermark() {
    let cluster = build_pair().start().unwrap();
    // One body serves as both the status and the audit of a mock replica.
    let start_replica = |changes: Value| {
        let mut body = cluster["r1-1"].get_status();
        let audit = json!({"ok": true, "row_count": 0, "digest": "a", "violations": []});
        for fields in [audit, changes] {
            body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        }
        start_mock_server(body, 2).0
    };
    let run_audit = |changes: Value| {
        let urls = [json!({}), changes].map(start_replica).join(",");
        let mut command = build_command(BINARY, cluster.directory(), &["audit", "--url", &urls]);
        CommandOutput::capture(command.env("RECALLSTORE_API_KEY", "key"))
    };
    run_audit(json!({"ok": false, "violations": ["orphan row"]})).expect_failure(1, "orphan row");
    run_audit(json!({"digest": "b"})).expect_failure(1, "different digests");
    run_audit(json!({"digest": "b", "watermark": {"r1-1.1": 1}})).expect_success();
}
