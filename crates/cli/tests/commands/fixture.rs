//! Files that `scripts/generate-fixture` wrote in format 1, which every later version must read.

use std::fs;
use std::path::Path;

use recallstore_model::DISK_FORMAT_VERSION;
use recallstore_testkit::Cluster;
use serde_json::Value;

use crate::backup::restore_pair;
use crate::support::*;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");

fn read_text(name: &str) -> String {
    fs::read_to_string(Path::new(FIXTURE).join(name)).unwrap()
}

fn read_json(name: &str) -> Value {
    read_text(name).parse().unwrap()
}

fn check_answers(cluster: &Cluster) {
    let run_with_key = |key: &str, arguments: &[&str]| {
        let mut command = build_command(BINARY, cluster.directory(), arguments);
        CommandOutput::capture(command.args(["--replica", "r1-1"]).env("RECALLSTORE_API_KEY", key))
    };
    let search = ["search", "ada", "green tea", "--filter", r#"{"round": 2}"#, "--json"];
    let response = run_with_key(&read_text("active.key"), &search).expect_json();
    assert_eq!(response["results"], read_json("search.json")["results"]);
    run_with_key(&read_text("revoked.key"), &search).expect_failure(1, "was revoked");
    assert_eq!(
        run_with_key(cluster.admin_key(), &["export"]).expect_success(),
        read_text("export.jsonl")
    );
}

#[test]
fn the_data_directory_opens_without_a_repair_and_fills_an_empty_peer() {
    let cluster = build_pair().with_dimension(16).create_stopped().unwrap();
    let cluster_id = read_text("cluster-id");
    for replica in cluster.replicas() {
        replica.edit_config(|config| config["cluster_id"] = cluster_id.trim().into());
    }
    for subdirectory in ["data/log", "data/rows", "data/index"] {
        let target = cluster["r1-1"].directory.join(subdirectory);
        fs::create_dir_all(&target).unwrap();
        for file in Path::new(FIXTURE).join(subdirectory).read_dir().unwrap().map(Result::unwrap) {
            fs::copy(file.path(), target.join(file.file_name())).unwrap();
        }
    }
    cluster.start_replicas().unwrap();

    check_answers(&cluster);
    let members = run_command(cluster.directory(), &["cluster", "members", "--json"]).expect_json();
    assert_eq!(members["removed"][0], "r3-1");
    let expected = read_json("audit.json");
    for replica in cluster.replicas() {
        let audit = replica.build_request("POST", "/v1/audit").send().expect_ok();
        for field in ["ok", "digest", "watermark", "row_count"] {
            assert_eq!(audit[field], expected[field], "{field}");
        }
    }
    let output = cluster["r1-1"].read_output();
    for message in ["unusable run", "truncating", "damaged", "corrupt"] {
        assert!(!output.contains(message), "{output}");
    }
    assert!(output.contains("discarding a run of another format version"), "{output}");
    // Release 0.1.0 refuses a log in which any file with a segment's name has another version.
    let guard = fs::read(cluster["r1-1"].directory.join("data/log/0-0.log")).unwrap();
    assert_eq!(guard[16..20], DISK_FORMAT_VERSION.to_le_bytes());
}

#[test]
fn the_backup_and_its_deletions_restore_to_the_same_answers() {
    let cluster = restore_pair(Path::new(FIXTURE), "backup --deletions deletions --keys keep");
    cluster.start_replicas().unwrap();
    check_answers(&cluster);
}
