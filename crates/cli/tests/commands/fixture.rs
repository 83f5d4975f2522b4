//! Files that `scripts/generate-fixture` wrote in each released format, which later ones must read.

use std::fs;
use std::path::{Path, PathBuf};

use recallstore_model::{DISK_FORMAT_VERSION, Entries};
use recallstore_testkit::{Cluster, ClusterBuilder};
use serde_json::Value;

use crate::backup::restore_pair;
use crate::shard_splits::run_split;
use crate::support::*;

const FORMAT_VERSIONS: [u32; 4] = [1, 2, 3, 4];
const SEARCH_ARGUMENTS: [&str; 7] =
    ["search", "ada", "--text", "green tea", "--filter", r#"{"round": 2}"#, "--json"];

fn locate_fixture(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/format-{version}"))
}

fn read_text(fixture: &Path, name: &str) -> String {
    fs::read_to_string(fixture.join(name)).unwrap()
}

fn read_json(fixture: &Path, name: &str) -> Value {
    read_text(fixture, name).parse().unwrap()
}

fn check_answers(cluster: &Cluster, fixture: &Path) {
    let run_with_key = |key: &str, arguments: &[&str]| {
        let mut command = build_command(BINARY, cluster.directory(), arguments);
        CommandOutput::capture(command.args(["--replica", "r1-1"]).env("RECALLSTORE_API_KEY", key))
    };
    let response = run_with_key(&read_text(fixture, "active.key"), &SEARCH_ARGUMENTS).expect_json();
    assert_eq!(response["results"], read_json(fixture, "search.json")["results"]);
    run_with_key(&read_text(fixture, "revoked.key"), &SEARCH_ARGUMENTS)
        .expect_failure(1, "was revoked");
    assert_eq!(
        run_with_key(cluster.admin_key(), &["export"]).expect_success(),
        read_text(fixture, "export.jsonl")
    );
}

/// Returns the results of a search without the two fields that a merging update changes (E2).
fn remove_entry_ids(mut response: Value) -> Value {
    for result in response["results"].as_array_mut().unwrap() {
        result.as_object_mut().unwrap().retain(|name, _| name != "origin" && name != "sequence");
    }
    response["results"].take()
}

/// A real upgrade or restore purges by itself, which must change no memory.
fn check_answers_after_purge(cluster: &Cluster, fixture: &Path) {
    run_command(cluster.directory(), &["compact", "--wait"]).expect_success();
    let exported = run_command(cluster.directory(), &["export"]).expect_success();
    assert_eq!(exported, read_text(fixture, "export.jsonl"));
    let row_count = read_json(fixture, "audit.json")["row_count"].as_u64().unwrap();
    assert_converged(&Vec::from_iter(cluster.replicas()), row_count as usize);
    let expected = remove_entry_ids(read_json(fixture, "search.json"));
    for replica in cluster.replicas() {
        let arguments = [&SEARCH_ARGUMENTS[..], &["--replica", replica.name.as_str()]].concat();
        let response = run_command(cluster.directory(), &arguments).expect_json();
        assert_eq!(remove_entry_ids(response), expected, "{}", replica.name);
    }
}

/// Starts `r1-1` with the data directory of `fixture`, and `r2-1` with an empty one.
fn start_upgraded_pair(fixture: &Path) -> Cluster {
    start_upgraded_cluster(build_pair(), fixture)
}

fn start_upgraded_cluster(builder: ClusterBuilder, fixture: &Path) -> Cluster {
    let cluster = builder.with_dimension(16).create_stopped().unwrap();
    let cluster_id = read_text(fixture, "cluster-id");
    for replica in cluster.replicas() {
        replica.edit_config(|config| config["cluster_id"] = cluster_id.trim().into());
    }
    for subdirectory in ["data/log", "data/rows", "data/index"] {
        let target = cluster["r1-1"].directory.join(subdirectory);
        fs::create_dir_all(&target).unwrap();
        for file in fixture.join(subdirectory).read_dir().unwrap().map(Result::unwrap) {
            // The fixture's last purge is so old that another would be due, and change the watermark.
            if file.path().extension() != Some("erased".as_ref()) {
                fs::copy(file.path(), target.join(file.file_name())).unwrap();
            }
        }
    }
    cluster.start_replicas().unwrap();
    cluster
}

#[test]
fn the_data_directory_opens_without_a_repair_and_fills_an_empty_peer() {
    FORMAT_VERSIONS.into_iter().for_each(check_data_directory);
}

#[test]
fn the_data_of_the_oldest_and_the_latest_release_splits() {
    for fixture in [1, 4].map(locate_fixture) {
        let cluster = start_upgraded_cluster(build_pair().with_topology(2, 2), &fixture);
        let line = "shard split s --at b --allow-single-member-regions --wait";
        run_split(&cluster, line).expect_success();
        check_answers(&cluster, &fixture);
        run_command(cluster.directory(), &["audit"]).expect_success();
    }
}

fn check_data_directory(version: u32) {
    let fixture = &locate_fixture(version);
    let cluster = start_upgraded_pair(fixture);
    check_answers(&cluster, fixture);
    let members = run_command(cluster.directory(), &["cluster", "members", "--json"]).expect_json();
    assert_eq!(members["removed"][0], "r3-1");
    let expected = read_json(fixture, "audit.json");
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
    // The row runs of every earlier release have an older layout, and are derived again.
    assert!(output.contains(r#"another format version directory="rows""#), "{output}");
    // Older releases refuse a log in which any file with a segment's name has a newer version.
    let guard = fs::read(cluster["r1-1"].directory.join("data/log/0-0.log")).unwrap();
    assert_eq!(guard[16..20], DISK_FORMAT_VERSION.to_le_bytes());
    check_answers_after_purge(&cluster, fixture);
}

#[test]
fn a_cluster_of_the_last_release_grows() {
    let fixture = locate_fixture(4);
    let cluster = start_upgraded_pair(&fixture);
    let run_line = |line: &str| run_command(cluster.directory(), &Vec::from_iter(line.split(' ')));
    run_line("cluster grow --all --prepare").expect_success();
    let new_replicas =
        ["r1-2", "r2-2"].map(|name| build_pair().load_replica(&cluster, name).unwrap());
    new_replicas.iter().for_each(|replica| replica.start());
    run_line("cluster grow").expect_success();
    let shard_ids =
        [&cluster["r1-1"], &new_replicas[0]].map(|each| each.get_status()["shard_id"].take());
    assert_eq!(shard_ids, ["s0", "s1"]);
    check_answers(&cluster, &fixture);
}

#[test]
fn the_backup_and_its_deletions_restore_to_the_same_answers() {
    for fixture in &FORMAT_VERSIONS.map(locate_fixture) {
        let cluster = restore_pair(fixture, "backup --deletions deletions --keys keep");
        cluster.start_replicas().unwrap();
        check_answers(&cluster, fixture);
        check_answers_after_purge(&cluster, fixture);
    }
}

/// The older release refused a converted file, so a rollback returned erased data and revoked keys.
#[test]
fn exported_deletions_keep_the_format_of_their_backup() {
    for version in FORMAT_VERSIONS {
        let fixture = &locate_fixture(version);
        let cluster = start_upgraded_pair(fixture);
        let directory = cluster.directory();
        for name in ["backup", "deletions"] {
            fs::copy(fixture.join(name), directory.join(name)).unwrap();
        }
        run_command(directory, &["delete", "ada", "--all"]).expect_success();
        let arguments = ["backup", "export-deletions", "deletions", "--since", "backup"];
        CommandOutput::capture(build_command(BINARY, directory, &arguments).current_dir(directory))
            .expect_success();

        let bytes = fs::read(directory.join("deletions")).unwrap();
        let parts = Vec::from_iter(bytes.splitn(3, |byte| *byte == b'\n'));
        // The release with disk format 4 wrote backups of format 3.
        assert_eq!(parts[0], format!("recallstore deletions {}", version.min(3)).as_bytes());
        let (frames, _) = Entries::parse_frames(parts[2].to_vec().into());
        assert!(frames.iter().any(|entry| (entry.assistant(), entry.id()) == ("ada", "")));
        assert!(frames.iter().all(|entry| entry.is_format_1() == (version == 1)));
    }
}

#[test]
fn a_future_dated_memory_of_format_2_can_be_erased_and_changes_no_later_date() {
    let cluster = start_upgraded_pair(&locate_fixture(2));
    let get_memory = |path| cluster["r2-1"].build_request("GET", path).send();
    let future = get_memory("/v1/assistants/future/memories/dated").expect_ok();
    for arguments in [&["delete", "future", "--all"][..], &["add", "ada", "New", "--id", "new"]] {
        run_command(cluster.directory(), arguments).expect_success();
    }
    cluster.wait_until_converged();
    assert_eq!(get_memory("/v1/assistants/future/memories/dated").status, 404);
    let added = get_memory("/v1/assistants/ada/memories/new").expect_ok();
    assert!(added["created_at"].as_str() < future["created_at"].as_str(), "{added}");
}
