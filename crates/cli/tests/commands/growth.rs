//! `cluster grow`, with real processes.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use recallstore_testkit::{Cluster, ClusterBuilder, wait_until};
use serde_json::{Value, json};

use crate::cluster_up::Supervisor;
use crate::support::*;

const ASSISTANTS: [&str; 4] = ["ada", "bob", "kim", "zoe"];

fn run_line(cluster: &Cluster, line: &str) -> CommandOutput {
    run_command(cluster.directory(), &Vec::from_iter(line.split(' ')))
}

fn add_memories(cluster: &Cluster) {
    for assistant in ASSISTANTS {
        run_line(cluster, &format!("add {assistant} note --id first")).expect_success();
    }
}

fn list_entries(directory: &Path) -> BTreeSet<String> {
    let entries = directory.read_dir().unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

fn list_names(values: &Value) -> String {
    let names = values.as_array().unwrap().iter().map(|value| value["name"].as_str().unwrap());
    Vec::from_iter(BTreeSet::from_iter(names)).join(" ")
}

fn list_members(cluster: &Cluster) -> String {
    list_names(&run_line(cluster, "cluster members --json").expect_json()["members"])
}

/// Returns each shard as its id and its members.
fn describe_shards(cluster: &Cluster) -> Vec<String> {
    let listing = run_line(cluster, "shard list --json").expect_json();
    let describe_shard = |shard: &Value| {
        assert_eq!(shard["phase"], "complete", "{shard}");
        format!("{}: {}", shard["id"].as_str().unwrap(), list_names(&shard["members"]))
    };
    listing["shards"].as_array().unwrap().iter().map(describe_shard).collect()
}

#[test]
fn a_running_cluster_up_doubles_twice_and_restarts() {
    let cluster = build_pair().with_topology(1, 2).with_dimension(8).create_stopped().unwrap();
    let mut supervisor = Supervisor::start(cluster.directory());
    supervisor.wait_for_line("The cluster is ready");
    add_memories(&cluster);
    let exported = run_line(&cluster, "export").expect_success();

    let result = run_line(&cluster, "cluster grow --all --at c --json").expect_json();
    assert_eq!(
        result["splits"],
        json!([{"parent_id": "s", "boundary": "c", "child_ids": ["s0", "s1"], "phase": "complete"}])
    );
    assert_eq!(describe_shards(&cluster), ["s0: r1-1 r1-3", "s1: r1-2 r1-4"]);
    run_line(&cluster, "cluster grow --all").expect_success();
    let expected = ["s00: r1-1 r1-5", "s01: r1-3 r1-7", "s10: r1-2 r1-6", "s11: r1-4 r1-8"];
    assert_eq!(describe_shards(&cluster), expected);
    assert!(!cluster.directory().join("growth.json").exists());

    supervisor.stop();
    let mut supervisor = Supervisor::start(cluster.directory());
    supervisor.wait_for_line("The cluster is ready");
    assert_eq!(describe_shards(&cluster), expected);
    assert_eq!(run_line(&cluster, "export").expect_success(), exported);
}

#[test]
fn an_interrupted_growth_resumes_and_adds_one_replica_of_a_region_at_a_time() {
    let builder = ClusterBuilder::new(BINARY).with_topology(1, 2).with_dimension(8);
    let cluster = builder.start().unwrap();
    add_memories(&cluster);
    let prepared = run_line(&cluster, "cluster grow --all --prepare --json").expect_json();
    let config_path = cluster.directory().join("r1-3/replica.toml");
    let url = format!("http://127.0.0.1:{}", cluster["r1-2"].address.port() + 2);
    assert_eq!(
        prepared["replicas"][0],
        json!({"name": "r1-3", "region": "r1", "url": url, "shard_id": "s", "config_path": config_path})
    );
    assert_eq!(
        (list_names(&prepared["replicas"]), &prepared["splits"]),
        ("r1-3 r1-4".into(), &json!([]))
    );
    assert_eq!(list_members(&cluster), "r1-1 r1-2");
    assert_eq!(run_line(&cluster, "cluster grow --prepare --json").expect_json(), prepared);
    for (option, message) in [
        ("--shard s0", "--shard s;"),
        ("--at m", "no --at"),
        ("--base-port 9", "has --base-port"),
        ("--same-ports", "no --same-ports"),
    ] {
        run_line(&cluster, &format!("cluster grow {option}")).expect_failure(1, message);
    }

    // The replica that starts first is added first, but cannot reach the others.
    let [third, fourth] =
        ["r1-3", "r1-4"].map(|name| builder.load_replica(&cluster, name).unwrap());
    let listen_address = format!("127.0.0.1:{}", fourth.peer_address.port() + 1);
    fourth.edit_config(|config| {
        _ = config.insert("peer_listen_address".into(), listen_address.into())
    });
    for old in cluster.replicas() {
        let unused_address = (old.address.ip(), fourth.peer_address.port() + 2);
        fourth.set_peer_address(&old.name, unused_address.into());
    }
    fourth.start();
    let mut command = Supervisor::start_command(cluster.directory(), &["cluster", "grow"]);
    command.wait_for_line("added r1-4");
    run_line(&cluster, "cluster grow").expect_failure(1, "another `cluster grow` is running");
    third.start();
    drop(command);
    let mut command = Supervisor::start_command(cluster.directory(), &["cluster", "grow", "--all"]);
    command.wait_for_line("waiting for r1-4 to catch up");
    assert_eq!(list_members(&cluster), "r1-1 r1-2 r1-4");

    fourth.edit_config(|config| config.retain(|key, _| !key.starts_with("peer_")));
    fourth.restart();
    assert!(command.wait_for_exit().success());
    assert_eq!(describe_shards(&cluster), ["s0: r1-1 r1-3", "s1: r1-2 r1-4"]);
    for assistant in ASSISTANTS {
        run_line(&cluster, &format!("get {assistant} first --replica r1-4")).expect_success();
    }
}

#[test]
fn cluster_up_does_not_wait_for_prepared_replicas() {
    let cluster = build_pair().with_dimension(8).start().unwrap();
    let prepared = run_line(&cluster, "cluster grow --all --at m --prepare --json").expect_json();
    cluster.replicas().iter().for_each(|replica| replica.kill());
    let mut supervisor = Supervisor::start(cluster.directory());
    supervisor.wait_for_line("The cluster is ready");
    for replica in prepared["replicas"].as_array().unwrap() {
        let address = replica["url"].as_str().unwrap().trim_start_matches("http://");
        wait_until("a prepared replica listens", || std::net::TcpStream::connect(address).is_ok());
    }
    assert_eq!(list_members(&cluster), "r1-1 r2-1");
}

#[test]
fn an_added_member_avoids_the_ports_of_prepared_replicas() {
    let cluster = build_pair().with_dimension(8).start().unwrap();
    run_line(&cluster, "cluster grow --all --at m --prepare").expect_success();
    let output = run_line(&cluster, "cluster add extra --region r1").expect_success();
    assert!(output.contains(&format!(":{}.", cluster["r2-1"].address.port() + 6)), "{output}");
}

#[test]
fn invalid_options_write_nothing() {
    let cluster = build_pair().with_dimension(8).with_shard_boundaries(&["c"]).start().unwrap();
    for assistant in &ASSISTANTS[..3] {
        run_line(&cluster, &format!("add {assistant} note")).expect_success();
    }
    cluster.wait_until_converged();
    let write_hosts = |name: &str, text: &str| {
        let path = cluster.directory().join(name);
        fs::write(&path, text).unwrap();
        format!("--shard s0 --hosts-file {}", path.display())
    };
    let options = [
        ("--prepare".to_owned(), "pass --all or --shard"),
        ("--shard s".to_owned(), "must be one of s0, s1"),
        ("--all".to_owned(), "shard s1: it has fewer than two assistants"),
        ("--all --at b".to_owned(), "needs a single shard"),
        ("--shard s1 --at c".to_owned(), "must be after \"c\""),
        ("--shard s0 --at c".to_owned(), "and before \"c\""),
        (format!("--shard s0 --base-port {}", cluster["r2-2"].address.port()), "uses port"),
        (write_hosts("short", "r1 a\n"), "0 lines for region r2"),
        (write_hosts("long", "r1 a\nr2 b\nr3 c\n"), "has region r3"),
        // Only the second directory fails.
        (write_hosts("unspecified", "r1 a\nr2 0.0.0.0\n"), "cannot prepare r2-3"),
    ];
    let entries = list_entries(cluster.directory());
    for (options, message) in options {
        run_line(&cluster, &format!("cluster grow {options}")).expect_failure(1, message);
        assert_eq!(list_entries(cluster.directory()), entries, "{options}");
    }
}

#[test]
fn an_interrupted_preparation_is_undone_by_the_next() {
    let cluster = build_pair().with_dimension(8).start().unwrap();
    let prepare = || run_line(&cluster, "cluster grow --all --at m --prepare --json").expect_json();
    let (prepared, root) = (prepare(), cluster.directory());
    fs::rename(root.join("growth.json"), root.join("growth.draft")).unwrap();
    fs::remove_file(root.join("r2-2/replica.toml")).unwrap();
    assert_eq!(prepare(), prepared);
    assert!(root.join("r2-2/replica.toml").exists() && !root.join("growth.draft").exists());
}
