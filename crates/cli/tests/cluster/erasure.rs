//! `compact --wait` removes a deleted memory from every file of every replica.

use std::process::{Child, Command, Stdio};

use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use serde_json::json;

use crate::support::*;

const DIMENSION: usize = 64;
const TEXT: &str = "the door code is 4711";
const METADATA_VALUE: &str = "Baker Street 221b";

fn build_embedding() -> Vec<f32> {
    (0..DIMENSION).map(|index| (index * 37 % 101) as f32 / 8.0 - 6.0).collect()
}

fn list_stored_fields(replica: &ReplicaProcess) -> Vec<&'static str> {
    let vector: Vec<u8> = build_embedding().into_iter().flat_map(f32::to_le_bytes).collect();
    let mut code = vec![0; recallstore_vector::get_code_bytes(DIMENSION)];
    recallstore_vector::encode_vector(&vector, &mut code);
    let fields = [
        ("text", TEXT.as_bytes()),
        ("metadata", METADATA_VALUE.as_bytes()),
        ("vector", &vector),
        ("code", &code),
    ];
    let bytes = read_files(&replica.directory);
    let stored = fields.into_iter().filter(|field| memchr::memmem::find(&bytes, field.1).is_some());
    stored.map(|(name, _)| name).collect()
}

/// The command gets one URL and no cluster directory.
pub fn spawn_compact(cluster: &Cluster, options: &[&str]) -> Child {
    Command::new(env!("CARGO_BIN_EXE_recallstore"))
        .args(["compact", "--wait", "--url", &cluster["r1-1"].url, "--dir"])
        .arg(cluster.directory().join("absent"))
        .args(options)
        .env("RECALLSTORE_API_KEY", cluster.admin_key())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

#[track_caller]
fn assert_unconfirmed(command: Child, fragment: &str) {
    let output = command.wait_with_output().unwrap();
    let is_named = String::from_utf8_lossy(&output.stderr).contains(fragment);
    assert!(!output.status.success() && is_named, "{output:?}");
}

#[test]
fn a_confirmed_compaction_leaves_no_byte_of_a_deleted_memory() {
    let builder = configure_cluster(1, 3).with_dimension(DIMENSION).with_proxies();
    let cluster = builder.with_tuning("tail_bytes", 256 << 10).start().unwrap();
    let (first, last) = (&cluster["r1-1"], &cluster["r1-3"]);
    let memory = json!({"text": TEXT, "metadata": {"address": METADATA_VALUE}, "embedding": build_embedding()});
    first.send_json("PUT A/memories/door", memory).expect_ok();
    first.put_batch("m", 700).expect_ok();
    for replica in cluster.replicas() {
        // A restart would remove a run that is still being written.
        wait_until("the log and a finished index run have the memory", || {
            replica.get_status()["index"]["run_count"] != 0
                && list_stored_fields(replica).len() == 4
        });
    }

    last.kill();
    first.send_empty("DELETE A/memories/door").expect_ok();
    assert_unconfirmed(spawn_compact(&cluster, &["--timeout", "2"]), "r1-3: cannot connect");
    cluster.partition_network(&["r1-3"]);
    // At this rate the flush that a compaction needs cannot end.
    last.set_tuning("compaction_bytes_per_second", Some(1));
    last.start();
    let command = spawn_compact(&cluster, &["--wait-timeout", "1"]);
    assert_unconfirmed(command, "r1-3: --wait-timeout expired while it was waiting for 1 entries");

    let command = spawn_compact(&cluster, &["--wait-timeout", "60"]);
    cluster.heal_network();
    wait_until("r1-3 compacts", || last.get_status()["compaction"].is_object());
    assert_eq!(list_stored_fields(last).len(), 4);
    last.set_tuning("compaction_bytes_per_second", None);
    last.restart();
    let output = command.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(String::from_utf8_lossy(&output.stdout).matches(" confirmed").count(), 3);
    for replica in cluster.replicas() {
        assert_eq!(list_stored_fields(replica), [""; 0], "{}", replica.name);
        let trace = replica.send_empty("GET A/memories/door/trace").expect_ok();
        assert_eq!(
            (&trace["current"]["op"], &trace["history"][0]["op"]),
            (&json!("delete"), &json!("put"))
        );
    }
    assert_converged(&cluster, 700);
}
