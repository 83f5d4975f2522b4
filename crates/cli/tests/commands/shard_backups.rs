//! Backups and restores of a cluster with three shards, of which `s01` stays empty.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use recallstore_testkit::{Cluster, ClusterBuilder};
use serde_json::{Value, json};

use crate::backup::{restore_cluster, run_line};
use crate::support::*;

fn configure_shards() -> ClusterBuilder {
    build_pair().with_dimension(8).with_shard_boundaries(&["f", "m"])
}

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

fn list_memories(cluster: &Cluster) -> Value {
    cluster.wait_until_converged();
    let request = cluster["r2-2"].build_request("POST", "/v1/list");
    request.with_body(json!({"assistants": "all"})).send().expect_ok()["memories"].take()
}

#[test]
fn a_restore_has_every_shard_and_every_files_revocations() {
    let (source, files) = (configure_shards().start().unwrap(), tempfile::tempdir().unwrap());
    let run_on_source = |line: &str| run_line(&source, files.path(), line);
    for assistant in ["ada", "zoe"] {
        for id in ["kept", "deleted"] {
            run_on_source(&format!("add {assistant} text --id {id}")).expect_success();
        }
    }
    let keys = [(); 3].map(|()| run_on_source("keys create --role read --json").expect_json());
    let revoke_key = |index: usize| {
        run_on_source(&format!("keys revoke {}", keys[index]["id"].as_str().unwrap()))
            .expect_success();
    };
    let all_memories = list_memories(&source);
    // One replica does not limit the backup to its shard.
    let summary = run_on_source("backup create full --replica r2-3 --json").expect_json();
    assert_eq!(summary["memory_count"], 4);
    assert!(summary["shards"][2]["origin"].as_str().unwrap().starts_with("r2-3."));
    assert_eq!(run_on_source("backup verify full --json").expect_json(), summary);
    let full = files.path().join("full");
    assert_eq!(list_names(&full), ["s00.backup", "s01.backup", "s1.backup"]);
    assert_eq!(full.metadata().unwrap().permissions().mode() & 0o777, 0o700);

    // Only one shard of this backup is copied after the revocation.
    revoke_key(0);
    run_on_source("backup create mixed").expect_success();
    for name in ["s00.backup", "s1.backup"] {
        fs::copy(full.join(name), files.path().join("mixed").join(name)).unwrap();
    }
    let export = "backup export-deletions deletions --since full --json";
    run_on_source("delete ada deleted").expect_success();
    assert_eq!(run_on_source(export).expect_json()["deletion_count"], 1 + 3);
    run_on_source("delete zoe deleted").expect_success();
    revoke_key(1);
    let kept_memories = list_memories(&source);
    assert_eq!(run_on_source(export).expect_json()["deletion_count"], 2 + 2 * 3);
    drop(source);

    for (options, memories, key_statuses) in [
        ("full --keys keep --deletions deletions", &kept_memories, [401, 401, 200]),
        ("mixed --keys keep", &all_memories, [401, 200, 200]),
        ("full --keys revoke", &all_memories, [401, 401, 401]),
    ] {
        let restored = restore_cluster(configure_shards(), files.path(), options);
        // Shard `s1` runs alone, so it cannot learn a revocation from another.
        restored.select_replicas("s1").into_iter().for_each(|replica| replica.start());
        restored["r2-3"].wait_until_ready();
        let get_status = |key: &Value| {
            let authorization = format!("Bearer {}", key["key"].as_str().unwrap());
            let request = restored["r2-3"].build_request("GET", "/v1/assistants/zoe/memories/kept");
            request.with_header("authorization", &authorization).send().status
        };
        assert_eq!(keys.each_ref().map(get_status), key_statuses, "{options}");
        for shard_id in ["s00", "s01"] {
            restored.select_replicas(shard_id).into_iter().for_each(|replica| replica.start());
        }
        assert_eq!(list_memories(&restored), *memories, "{options}");
        run_line(&restored, files.path(), "add gus text").expect_success();
    }
}

#[test]
fn nothing_accepts_a_part_of_a_backup_for_the_whole() {
    let (cluster, files) = (configure_shards().start().unwrap(), tempfile::tempdir().unwrap());
    let run = |line: &str| run_line(&cluster, files.path(), line);
    run("add zoe text --id kept").expect_success();
    for line in [
        "backup create full",
        "backup create partial",
        "backup export-deletions deletions --since full",
    ] {
        run(line).expect_success();
    }
    fs::remove_file(files.path().join("partial/s01.backup")).unwrap();
    fs::remove_file(files.path().join("deletions/s00.deletions")).unwrap();
    let config_path = cluster["r2-3"].directory.join("replica.toml");
    let restore_replica =
        |backup| format!("restore replica {backup} --config {}", config_path.display());
    cluster["r2-3"].kill();
    cluster["r2-3"].wipe_data();
    for (line, message) in [
        ("backup create full", "already exists"),
        ("backup verify partial", "s1 [\"m\", unbounded) does not directly follow s00"),
        ("backup export-deletions new --since full/s00.backup", "no whole backup"),
        ("backup export-deletions full/s1.backup --since full", "needs a directory"),
        ("restore cluster partial --dir new", "no whole backup"),
        ("restore cluster full/s1.backup --dir new", "no whole backup"),
        ("restore cluster deletions --dir new", "no whole backup"),
        ("restore cluster full --deletions deletions --dir new", "lacks deletions of shard s00"),
        ("restore cluster full --shards 2 --dir new", "omit --shards"),
        (&restore_replica("full/s00.backup"), "is a backup of shard s00"),
    ] {
        run(line).expect_failure(1, message);
    }
    assert!(run("backup verify full/s1.backup").stderr.contains("has only shard s1"));

    run(&restore_replica("full")).expect_success();
    cluster["r2-3"].start();
    cluster.wait_until_converged();
    assert_converged(&cluster.select_replicas("s1"), 1);

    // The export still covers the other shards.
    cluster.select_replicas("s00").into_iter().for_each(|replica| replica.kill());
    run("backup create new").expect_failure(3, "shard s00");
    run("delete zoe kept").expect_success();
    let read_deletions = || fs::read(files.path().join("deletions/s1.deletions")).unwrap();
    let previous_bytes = read_deletions().len();
    run("backup export-deletions deletions --since full").expect_failure(3, "shard s00");
    assert!(read_deletions().len() > previous_bytes + 50);
    assert_eq!(list_names(files.path()), ["deletions", "full", "partial"]);
}
