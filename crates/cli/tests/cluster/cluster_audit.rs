//! The comparison of all members: no false alarm under load, and no missed difference.

use std::fs;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::support::*;

fn run_audit(coordinator: &ReplicaProcess, options: Value) -> Value {
    coordinator.send_json("POST /v1/cluster/audit", options).expect_ok();
    wait_for_report(coordinator)
}

fn wait_for_report(coordinator: &ReplicaProcess) -> Value {
    let get_report = || coordinator.send_empty("GET /v1/cluster/audit").expect_ok();
    wait_until("the audit ends", || get_report()["state"] != "running");
    get_report()
}

/// Returns the exit code, and standard output followed by standard error.
fn run_audit_command(cluster: &Cluster, options: &[&str]) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_recallstore"));
    command.env_clear().args(["audit", "--cluster", "--dir"]).arg(cluster.directory());
    let Output { status, stdout, stderr } = command.args(options).output().unwrap();
    (status.code().unwrap(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

/// Replaces the last content bytes of a log entry and corrects its checksum, as a bug would.
fn alter_entry(replica: &ReplicaProcess, suffix: &str, replacement: &str) {
    for file in fs::read_dir(replica.directory.join("data/log")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        let Some(offset) = memchr::memmem::find(&bytes, suffix.as_bytes()) else { continue };
        let content_end = offset + suffix.len();
        let compute_checksum = |covered: &[u8]| crc32fast::hash(covered).to_le_bytes();
        // The entry's extension follows its content, in words.
        let ends = (content_end..=bytes.len().min(content_end + 128)).step_by(8);
        let (start, end) = (ends.flat_map(|end| (4..offset).rev().map(move |start| (start, end))))
            .find(|&(start, end)| bytes[start - 4..start] == compute_checksum(&bytes[start..end]))
            .unwrap();
        bytes[offset..content_end].copy_from_slice(replacement.as_bytes());
        let checksum = compute_checksum(&bytes[start..end]);
        bytes[start - 4..start].copy_from_slice(&checksum);
        return fs::write(path, bytes).unwrap();
    }
    panic!("no log entry ends with {suffix:?}");
}

fn send_conflicting_write(replica: &ReplicaProcess, index: usize) {
    let assistant = format!("a{}", index % 7);
    let memory = format!("/v1/assistants/{assistant}/memories/m{}", index % 5);
    match index % 23 {
        0 => replica.build_erase(&assistant).send(),
        1 => replica.send_empty("POST /v1/compact"),
        2..6 => replica.send_empty(&format!("DELETE {memory}")),
        _ => replica.send_json(&format!("PUT {memory}"), json!({"text": format!("note {index}")})),
    };
}

#[test]
fn audits_pass_during_conflicting_writes_erases_and_compactions() {
    let builder = configure_cluster(2, 2).with_proxies().with_dimension(8);
    let cluster = builder.with_tuning("history_retention_seconds", 0).start().unwrap();
    cluster.set_delay("r1", "r2", Duration::from_millis(20));
    cluster["r2-1"].put_batch("m", 100).expect_ok();
    cluster.wait_until_converged();
    let run_audits = || {
        for coordinator in cluster.replicas() {
            let report = run_audit(coordinator, json!({}));
            assert_eq!(report["state"], "passed", "{report}");
            assert!(report["memory_count"].as_u64() >= Some(100), "{report}");
        }
    };
    std::thread::scope(|scope| {
        let audits = scope.spawn(run_audits);
        let replicas = cluster.replicas().iter().cycle().take_while(|_| !audits.is_finished());
        replicas.zip(0..).for_each(|(replica, index)| send_conflicting_write(replica, index));
    });

    cluster.wait_until_converged();
    let row_count = cluster["r1-1"].send_empty("POST /v1/audit").expect_ok()["row_count"].take();
    assert!(row_count.as_u64() > Some(100), "no concurrent write succeeded");
    assert_eq!(run_audit(&cluster["r1-1"], json!({}))["memory_count"], row_count);
}

#[test]
fn planted_differences_are_named_while_writes_continue() {
    let cluster = configure_cluster(1, 3).start().unwrap();
    let (coordinator, altered) = (&cluster["r1-1"], &cluster["r1-3"]);
    for index in 0..20 {
        let body = json!({"text": "note", "metadata": {"tag": format!("original {index}")}});
        coordinator.send_json(&format!("PUT /v1/assistants/a{index}/memories/m"), body).expect_ok();
    }
    cluster.wait_until_converged();
    // An erasure flushes the index, which then keeps the original metadata.
    altered.send_empty("POST /v1/compact").expect_ok();
    wait_until("the erasure ends", || altered.get_status()["compaction"].is_null());
    let (exit_code, output) = run_audit_command(&cluster, &[]);
    assert!(exit_code == 0 && output.contains("passed: 0 of 20 assistants differ"), "{output}");

    altered.kill();
    alter_entry(altered, r#"original 7"}"#, r#"modified 7"}"#);
    altered.start();
    let report = std::thread::scope(|scope| {
        let audit = scope.spawn(|| run_audit(coordinator, json!({})));
        for index in (6..9).cycle().take_while(|_| !audit.is_finished()) {
            let route = format!("POST /v1/assistants/a{index}/memories");
            cluster["r1-2"].send_json(&route, json!({"text": "new"}));
        }
        audit.join().unwrap()
    });
    assert_eq!(report["state"], "failed");
    assert_eq!(collect_field(&report["findings"], "assistant"), json!(["a7"]));
    let finding = &report["findings"][0];
    let expected_groups = json!([["r1-1", "r1-2"], ["r1-3"]]);
    assert_eq!(collect_field(&finding["groups"], "replicas"), expected_groups);
    assert_eq!(finding["index_mismatches"], json!(["r1-3"]));

    // After a rebuild the replica is consistent in itself, so only a comparison can find the fault.
    altered.send_empty("POST /v1/index/rebuild").expect_ok();
    wait_until("the local audit passes", || {
        altered.send_empty("POST /v1/audit").json["ok"] == true
    });
    let (exit_code, output) = run_audit_command(&cluster, &["--replica", "r1-3"]);
    assert!(exit_code == 1 && output.contains("failed: 1 of 20 assistants differ"), "{output}");
    assert_eq!(output.lines().filter(|line| line.starts_with("a7 ")).count(), 2, "{output}");
    let metrics = altered.send_empty("GET /metrics").text;
    assert!(metrics.contains("\nrecallstore_cluster_audit_findings 1"), "{metrics}");
}

#[test]
fn audit_is_throttled_can_be_cancelled_and_never_passes_without_a_member() {
    let cluster = start_pair();
    let coordinator = &cluster["r1-1"];
    coordinator.put_batch("m", 700).expect_ok();
    assert_error(&coordinator.send_empty("GET /v1/cluster/audit"), 404, "not_found", "no cluster");
    let start_audit = |options| coordinator.send_json("POST /v1/cluster/audit", options);
    let refusal = start_audit(json!({"bytes_per_second": 0}));
    assert_error(&refusal, 400, "invalid_request", "bytes_per_second is 0");

    // This rate needs more than 20 minutes.
    start_audit(json!({"bytes_per_second": 1024})).expect_ok();
    let (exit_code, output) = run_audit_command(&cluster, &["--detach"]);
    assert!(exit_code == 0 && output.contains("audit is at"), "{output}");
    let (exit_code, output) = run_audit_command(&cluster, &["--cancel"]);
    assert!(exit_code == 0 && output.contains("was cancelled"), "{output}");
    assert_eq!(run_audit_command(&cluster, &["--latest"]).0, 1);

    let (start, embedding_bytes) = (Instant::now(), 700 * 384 * 4);
    let report = run_audit(coordinator, json!({"bytes_per_second": embedding_bytes}));
    assert_eq!((&report["state"], &report["memory_count"]), (&json!("passed"), &json!(700)));
    assert!(start.elapsed() >= Duration::from_secs(1));

    cluster["r1-2"].kill();
    let (exit_code, output) = run_audit_command(&cluster, &["--member-timeout", "1"]);
    assert!(exit_code == 1 && output.contains("r1-2 was skipped: it is unreachable"), "{output}");
    assert!(output.contains("is incomplete"), "{output}");
}
