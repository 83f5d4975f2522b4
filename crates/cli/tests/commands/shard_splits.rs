//! `shard split`, and the commands that an operator runs before and after it.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use recallstore_testkit::{Cluster, ClusterBuilder, ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::backup::{restore_cluster, run_line};
use crate::support::*;

/// After a default split, `r1-1` and `r1-3` are in the lower child.
fn configure_parent() -> ClusterBuilder {
    ClusterBuilder::new(BINARY).with_topology(1, 4).with_dimension(8)
}

/// The members of a loaded machine can be briefly unreachable, which refuses a split.
pub fn run_split(cluster: &Cluster, line: &str) -> CommandOutput {
    let mut output = None;
    wait_until("all members are ready for the split", || {
        !output
            .insert(run_line(cluster, cluster.directory(), line))
            .stderr
            .contains("s are unreachable")
    });
    output.unwrap()
}

fn list_ids(cluster: &Cluster, files: &Path) -> Vec<String> {
    let lines = run_line(cluster, files, "export").expect_success();
    let parse_id = |line: &str| line.parse::<Value>().unwrap()["id"].as_str().map(str::to_owned);
    lines.lines().filter_map(parse_id).collect()
}

fn count_secrets(replica: &ReplicaProcess) -> usize {
    let entries = fs::read_dir(replica.directory.join("data/log")).unwrap().flatten();
    let bytes =
        Vec::from_iter(entries.flat_map(|entry| fs::read(entry.path()).unwrap_or_default()));
    String::from_utf8_lossy(&bytes).matches("secret").count()
}

#[test]
fn a_split_updates_the_files_from_which_new_disks_and_members_start() {
    let cluster = configure_parent().start().unwrap();
    let run = |line: &str| run_line(&cluster, cluster.directory(), line);
    for assistant in ["ada", "zoe"] {
        run(&format!("add {assistant} text --id {assistant}")).expect_success();
    }
    run("shard split s1 --at m").expect_failure(1, "no plan for s1");
    run("cluster add r1-5 --region r1 --shard s1").expect_failure(1, "--shard is s1");
    let expected =
        json!({"parent_id": "s", "boundary": "z", "child_ids": ["s0", "s1"], "phase": "complete"});
    for _ in 0..2 {
        assert_eq!(run_split(&cluster, "shard split s --wait --json").expect_json(), expected);
    }
    run("shard split s --at m").expect_failure(1, "already has a split");
    for (name, shard, member_names) in [
        ("r1-3", json!({"id": "s0", "start": "", "end": "z"}), ["r1-1", "r1-3"]),
        ("r1-4", json!({"id": "s1", "start": "z"}), ["r1-2", "r1-4"]),
    ] {
        let config = serde_json::to_value(cluster[name].read_config()).unwrap();
        assert_eq!(config["shard"], shard);
        let members = config["members"].as_array().unwrap().iter();
        assert_eq!(Vec::from_iter(members.map(|member| &member["name"])), member_names);
    }
    let shards = run("shard list --json").expect_json()["shards"].take();
    assert_eq!([&shards[0]["phase"], &shards[1]["id"]], ["complete", "s1"]);

    // The data of the sibling has compacted ranges in place of this shard's entries.
    let [lower, upper] = ["r1-3", "r1-4"].map(|name| &cluster[name]);
    [lower, upper].iter().for_each(|replica| replica.kill());
    fs::remove_dir_all(upper.directory.join("data")).unwrap();
    fs::rename(lower.directory.join("data"), upper.directory.join("data")).unwrap();
    upper.start();
    assert!(
        !upper.wait_for_exit().success() && upper.read_output().contains("belongs to shard s0")
    );
    upper.wipe_data();
    [lower, upper].iter().for_each(|replica| replica.start());
    [lower, upper].iter().for_each(|replica| replica.wait_until_ready());
    assert_converged(&[&cluster["r1-1"], lower], 1);
    assert_converged(&[&cluster["r1-2"], upper], 1);
    run("audit --cluster").expect_success();

    run("cluster add r1-5 --region r1").expect_failure(1, "must be one of s0, s1");
    run("cluster add r1-5 --region r1 --shard s1").expect_success();
    let added = configure_parent().load_replica(&cluster, "r1-5").unwrap();
    added.start();
    added.wait_until_ready();
    assert_converged(&[upper, &added], 1);
}

#[test]
fn a_member_joins_a_child_whose_split_the_files_lack() {
    let cluster = configure_parent().start().unwrap();
    let run = |line: &str| run_line(&cluster, cluster.directory(), line);
    run("add zoe text").expect_success();
    run_split(&cluster, "shard split s --at m").expect_success();
    run("cluster add r1-5 --region r1 --shard s1").expect_success();
    let added = configure_parent().load_replica(&cluster, "r1-5").unwrap();
    added.start();
    added.wait_until_ready();
    run("shard split s --wait").expect_success();
    assert_converged(&[&cluster["r1-2"], &added], 1);
    assert_eq!(added.read_config()["shard"]["id"].as_str(), Some("s1"));
    assert_eq!(cluster["r1-4"].read_config()["members"].as_array().unwrap().len(), 3);
}

/// The local files omit a removed member at once, but the shard map lists it until the next gossip.
#[test]
fn commands_succeed_directly_after_a_removal() {
    let cluster = configure_parent().with_topology(1, 5).with_shard_boundaries(&["m"]);
    let cluster = cluster.start().unwrap();
    let run = |line: &str| run_line(&cluster, cluster.directory(), line);
    run("cluster remove r1-10").expect_success();
    let table = run("shard list --timeout 60").expect_success();
    assert!(table.contains("r1-8") && !table.contains("r1-10"), "{table}");
    run("cluster remove r1-9").expect_success();
    run_split(&cluster, "shard split s0 --at g --wait").expect_success();
}

#[test]
fn an_addition_to_a_child_passes_over_its_detached_sibling() {
    let cluster = configure_parent().start().unwrap();
    let run = |line: &str| run_line(&cluster, cluster.directory(), line);
    run_split(&cluster, "shard split s --at m").expect_success();
    for replica in cluster.replicas() {
        wait_until("the split is complete", || {
            let status = replica.get_status();
            status["shard_id"] != "s" && status["shard_phase"] == "complete"
        });
    }
    // The files still list all replicas under the parent, so one command starts at a sibling.
    run("cluster add r1-5 --region r1 --shard s1").expect_success();
    run("cluster add r1-6 --region r1 --shard s0").expect_success();
}

#[test]
fn backups_deletions_and_purges_cross_a_split() {
    // The limit keeps the cleanup pending during the commands that follow the activation.
    let source = configure_parent().with_tuning("compaction_bytes_per_second", 20_000);
    let (source, files) = (source.start().unwrap(), tempfile::tempdir().unwrap());
    let run = |line: &str| run_line(&source, files.path(), line);
    for assistant in ["ada", "zoe"] {
        for id in ["kept", "early", "late"] {
            run(&format!("add {assistant} secret-{id} --id {assistant}-{id}")).expect_success();
        }
    }
    source.wait_until_converged();
    run("backup create parent").expect_success();
    let export = "backup export-deletions deletions --since parent --json";
    for assistant in ["ada", "zoe"] {
        run(&format!("delete {assistant} {assistant}-early")).expect_success();
    }
    assert_eq!(run(export).expect_json()["deletion_count"], 2);
    run_split(&source, "shard split s --at m").expect_success();
    for replica in source.replicas() {
        wait_until("the split is activated", || replica.get_status()["shard_id"] != "s");
    }
    for assistant in ["ada", "zoe"] {
        run(&format!("delete {assistant} {assistant}-late")).expect_success();
    }
    assert_eq!(run("backup create children --json").expect_json()["memory_count"], 2);
    assert_eq!(run(export).expect_json()["deletion_count"], 4);
    assert_eq!(fs::read_dir(files.path().join("deletions")).unwrap().count(), 2);

    // It also waits for the cleanup, without which a replica keeps the other child's content.
    run("compact --wait").expect_success();
    source.replicas().iter().for_each(|replica| assert_eq!(count_secrets(replica), 1));
    run("shard split s --wait").expect_success();
    let upper = &source["r1-4"];
    upper.kill();
    upper.wipe_data();
    let config_path = upper.directory.join("replica.toml");
    let restore_replica =
        |backup| run(&format!("restore replica {backup} --config {}", config_path.display()));
    restore_replica("parent").expect_failure(1, "is a backup of shard s ");
    restore_replica("children/s0.backup").expect_failure(1, "is a backup of shard s0");
    restore_replica("children").expect_success();
    upper.start();
    upper.wait_until_ready();
    assert_converged(&[&source["r1-2"], upper], 1);
    drop(source);

    let pair = || build_pair().with_dimension(8);
    for (builder, options) in [
        (pair(), "parent --deletions deletions"),
        (pair().with_shard_boundaries(&["m"]), "children"),
    ] {
        let restored = restore_cluster(builder, files.path(), options);
        restored.start_replicas().unwrap();
        assert_eq!(list_ids(&restored, files.path()), ["ada-kept", "zoe-kept"], "{options}");
        run_line(&restored, files.path(), "audit").expect_success();
    }
}

#[test]
fn a_purge_that_a_detach_interrupts_covers_both_children() {
    let cluster = configure_parent().with_topology(2, 2).with_proxies().start().unwrap();
    let run = |line: &str| run_line(&cluster, cluster.directory(), line);
    for assistant in ["ada", "zoe"] {
        run(&format!("add {assistant} secret --id m")).expect_success();
        run(&format!("delete {assistant} m")).expect_success();
    }
    // The delay stretches the phases, so the purge starts with the members of the parent.
    cluster.set_delay("r1", "r2", Duration::from_millis(150));
    run_split(&cluster, "shard split s --at m --allow-single-member-regions").expect_success();
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        // The other child never receives the last of these writes.
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                run("add zoe text");
            }
        });
        let output = run("compact --wait --wait-timeout 60 --json");
        is_finished.store(true, Ordering::Relaxed);
        assert_eq!(output.expect_json().as_array().unwrap().len(), 4);
    });
    cluster.replicas().iter().for_each(|replica| assert_eq!(count_secrets(replica), 0));
}

#[test]
fn a_disk_from_before_a_split_hands_its_writes_over_to_both_children() {
    let cluster = configure_parent().start().unwrap();
    let run = |line: &str| run_line(&cluster, cluster.directory(), line);
    let (holders, others) = cluster.replicas().split_at(2);
    run("add zoe text --id deleted").expect_success();
    cluster.wait_until_converged();
    others.iter().for_each(ReplicaProcess::kill);
    let url = format!("--url {}", holders[0].url);
    for line in ["add ada text --id lower", "add zoe secret --id upper", "delete zoe deleted"] {
        run(&format!("{line} {url}")).expect_success();
    }
    holders.iter().for_each(ReplicaProcess::kill);
    let [data, snapshot] = ["data", "snapshot"].map(|name| holders[0].directory.join(name));
    fs::rename(&data, &snapshot).unwrap();
    holders[1].wipe_data();
    cluster.start_replicas().unwrap();
    run_split(&cluster, "shard split s --at m --wait").expect_success();
    run("backup create current").expect_success();

    holders[0].kill();
    holders[0].wipe_data();
    fs::rename(&snapshot, &data).unwrap();
    holders[0].start();
    wait_until("the refusal", || holders[0].read_output().contains("older than a split"));
    run(&format!("backup create old --allow-stale {url}")).expect_success();
    for replica in holders {
        replica.kill();
        replica.wipe_data();
    }
    let restore = |replica: &ReplicaProcess, old_path: &str| {
        let config = replica.directory.join("replica.toml");
        run(&format!(
            "restore replica current --config {} --hand-over {old_path}",
            config.display()
        ))
    };
    restore(&holders[0], "current/s1.backup").expect_failure(1, "no writes for shard s0");
    for replica in holders {
        restore(replica, "old").expect_success();
        replica.start();
    }
    for (restored, other) in holders.iter().zip(others) {
        restored.wait_until_ready();
        assert_converged(&[restored, other], 1);
    }
    assert_eq!(list_ids(&cluster, cluster.directory()), ["lower", "upper"]);
    assert_eq!(count_secrets(&holders[0]), 0);
    run("audit --cluster").expect_success();
}

/// The old disk belongs to `s00` in the shard map, but also holds the only copy of a write of `s01`.
#[test]
fn a_disk_from_before_a_split_hands_its_writes_over_in_a_cluster_with_several_shards() {
    let cluster = configure_parent().with_shard_boundaries(&["zz"]).start().unwrap();
    let run = |line: &str| run_line(&cluster, cluster.directory(), line);
    let [holders, others] =
        [["r1-1", "r1-3"], ["r1-5", "r1-7"]].map(|names| names.map(|name| &cluster[name]));
    others.iter().for_each(|replica| replica.kill());
    let url = format!("--url {}", holders[0].url);
    run(&format!("add ada text --id lower {url}")).expect_success();
    run(&format!("add zoe text --id upper {url}")).expect_success();
    holders.iter().for_each(|replica| replica.kill());
    let [data, snapshot] = ["data", "snapshot"].map(|name| holders[0].directory.join(name));
    fs::rename(&data, &snapshot).unwrap();
    holders[1].wipe_data();
    holders.iter().chain(&others).for_each(|replica| replica.start());
    holders.iter().chain(&others).for_each(|replica| replica.wait_until_ready());
    run_split(&cluster, "shard split s0 --at m --wait").expect_success();
    run("backup create current").expect_success();

    holders[0].kill();
    holders[0].wipe_data();
    fs::rename(&snapshot, &data).unwrap();
    holders[0].start();
    wait_until("the refusal", || holders[0].read_output().contains("older than a split"));
    run(&format!("backup create old --allow-stale {url}")).expect_success();
    for replica in holders {
        replica.kill();
        replica.wipe_data();
        let config = replica.directory.join("replica.toml");
        run(&format!("restore replica current --config {} --hand-over old", config.display()))
            .expect_success();
        replica.start();
    }
    for (restored, other) in holders.into_iter().zip(others) {
        restored.wait_until_ready();
        assert_converged(&[restored, other], 1);
    }
    assert_eq!(list_ids(&cluster, cluster.directory()), ["lower", "upper"]);
}
