//! `cluster init`, `up`, `add` and `remove` with several shards.

use std::fs;
use std::path::Path;

use recallstore_server::{ServerConfig, read_shard_map};
use recallstore_testkit::{ClusterBuilder, ReplicaProcess, wait_until};

use crate::support::*;

fn run_line(directory: &Path, line: &str) -> CommandOutput {
    run_command(directory, &Vec::from_iter(line.split(' ')))
}

/// Returns one line for each shard in the map of the replica `name`.
fn describe_shards(directory: &Path, name: &str) -> Vec<String> {
    let config = ServerConfig::load(directory.join(name).join("replica.toml")).unwrap();
    let map = read_shard_map(&config).unwrap();
    assert_eq!(map.find_member(config.name).unwrap().0.to_shard(), config.get_shard());
    let lines = map.records().iter().map(|record| {
        let members =
            record.members.iter().map(|member| format!(" {}@{}", member.name, member.peer_address));
        format!("{}{}", record.to_shard(), String::from_iter(members))
    });
    lines.collect()
}

#[test]
fn replicas_alternate_between_the_shards() {
    let directory = tempfile::tempdir().unwrap();
    run_line(directory.path(), "cluster init --shards 3 --regions 1").expect_success();
    let expected = [
        r#"s00 ["", "5555") r1-1@127.0.0.1:7401 r1-4@127.0.0.1:7407"#,
        r#"s01 ["5555", "aaaa") r1-2@127.0.0.1:7403 r1-5@127.0.0.1:7409"#,
        r#"s1 ["aaaa", unbounded) r1-3@127.0.0.1:7405 r1-6@127.0.0.1:7411"#,
    ];
    for name in ["r1-1", "r1-5", "r1-6"] {
        assert_eq!(describe_shards(directory.path(), name), expected);
    }
    for (options, message) in
        [("--shards 2", "--shards 3"), ("--split-at m", "other shard boundaries")]
    {
        run_line(directory.path(), &format!("cluster up {options}")).expect_failure(1, message);
    }
}

#[test]
fn input_files_from_an_editor_on_windows_give_the_hosts_and_boundaries() {
    let directory = tempfile::tempdir().unwrap();
    let [hosts, names, cluster] =
        ["hosts", "names", "cluster"].map(|name| directory.path().join(name));
    fs::write(
        &hosts,
        "\u{feff}eu a.example\r\n# west\r\nus b.example\r\n\r\neu a.example\r\nus\tc.example",
    )
    .unwrap();
    fs::write(&names, "\u{feff}é x\r\nb\r\n\r\na\r\nb\r\n😀\r\n").unwrap();
    let (hosts, names) = (hosts.display(), names.display());
    let line =
        format!("cluster init --shards 2 --sample-names {names} --hosts-file {hosts} --same-ports");
    run_line(&cluster, &line).expect_success();
    let expected = [
        r#"s0 ["", "é x") eu-1@a.example:7401 us-1@b.example:7401"#,
        r#"s1 ["é x", unbounded) eu-2@a.example:7403 us-2@c.example:7401"#,
    ];
    assert_eq!(describe_shards(&cluster, "us-2"), expected);
}

#[test]
fn invalid_shard_options_write_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let [input, cluster] = ["input", "cluster"].map(|name| directory.path().join(name));
    for (options, content, message) in [
        ("--shards 0", "", "from 1 to 512"),
        ("--shards 513", "", "from 1 to 512"),
        ("--shards 512 --base-port 60000", "", "--base-port"),
        ("--split-at=", "", "boundary length in bytes is 0"),
        ("--split-at m --split-at m", "", "\"m\" is repeated"),
        ("--shards 3 --sample-names FILE", "a\nb\na\n", "2 distinct names"),
        ("--shards 2 --sample-names FILE", &format!("a\n{}", "b".repeat(257)), "at line 2"),
        ("--shards 2 --sample-names FILE", "a\0\n\0b\0", "UTF-8"),
        ("--hosts-file FILE", "r1 a\nr1\n", "at line 2"),
        ("--hosts-file FILE", "", "no line"),
        ("--hosts-file FILE", "EU a\nEU b\n", "region \"EU\""),
        ("--shards 2 --hosts-file FILE", "r1 a\nr1 b\nr2 c\n", "1 lines for region r2"),
    ] {
        fs::write(&input, content).unwrap();
        let options = options.replace("FILE", input.to_str().unwrap());
        run_line(&cluster, &format!("cluster init {options}")).expect_failure(1, message);
        assert!(!cluster.exists(), "{options}");
    }
}

#[test]
fn a_replica_does_not_start_with_a_map_that_contradicts_its_configuration() {
    let cluster = build_pair().with_shard_boundaries(&["m"]).create_stopped().unwrap();
    let (replica, other) = (&cluster["r1-1"], &cluster["r1-2"]);
    let [config_path, map_path] =
        ["replica.toml", "replica.shards"].map(|name| replica.directory.join(name));
    let expect_refusal = |path: &Path, content: String, message: &str| {
        let original = fs::read(path).unwrap();
        fs::write(path, content).unwrap();
        let arguments = ["serve", "--config", config_path.to_str().unwrap()];
        run_command(cluster.directory(), &arguments).expect_failure(1, message);
        assert!(!replica.directory.join("data").exists());
        fs::write(path, original).unwrap();
    };
    let [config, map] = [&config_path, &map_path].map(|path| fs::read_to_string(path).unwrap());
    expect_refusal(&map_path, String::new(), "copy it from another replica");
    expect_refusal(&map_path, map.replace("r2-2", "r2-3"), "fails its checksum");
    expect_refusal(&config_path, config.replace("\"m\"", "\"n\""), "has s0 [\"\", \"m\")");
    let mut config = replica.read_config();
    config["shard"] = other.read_config()["shard"].clone();
    expect_refusal(&config_path, config.to_string(), "has r1-1 in s0");
    config.remove("shard");
    expect_refusal(&config_path, config.to_string(), "[shard] is s [");
    // A child of the mapped shard is valid, but this one exceeds its range.
    let mut config = replica.read_config();
    (config["shard"]["id"], config["shard"]["end"]) = ("s00".into(), "n".into());
    expect_refusal(&config_path, config.to_string(), "[shard] is s00 [");
}

#[test]
fn members_are_added_to_and_removed_from_one_shard() {
    let builder = ClusterBuilder::new(BINARY).with_topology(1, 2).with_shard_boundaries(&["m"]);
    let cluster = builder.start().unwrap();
    let run_line = |line: &str| run_line(cluster.directory(), line);
    run_line("cluster add r1-5 --region r1").expect_failure(1, "must be one of s0, s1");
    run_line("cluster add r1-1 --region r1 --shard s1").expect_failure(1, "in shard s0");
    run_line("cluster add r1-5 --region r1 --shard s1 --replica r1-1")
        .expect_failure(1, "shard s1");
    run_line("cluster add r1-5 --region r1 --shard s1").expect_success();
    let added = builder.load_replica(&cluster, "r1-5").unwrap();
    added.start();
    added.wait_until_ready();
    let list_peers = |replica: &ReplicaProcess| {
        let status = replica.get_status();
        let peers =
            status["peers"].as_array().unwrap().iter().filter(|peer| peer["state"] == "ready");
        Vec::from_iter(peers.map(|peer| peer["name"].as_str().unwrap().to_owned()))
    };
    wait_until("r1-5 has joined", || list_peers(&cluster["r1-4"]) == ["r1-2", "r1-5"]);
    run_line("cluster remove r1-2").expect_success();
    assert_eq!(list_peers(&cluster["r1-1"]), ["r1-3"]);
    wait_until("the map of r1-4 has both changes", || {
        let shard = &describe_shards(cluster.directory(), "r1-4")[1];
        shard.contains("r1-5") && !shard.contains("r1-2")
    });
    run_line("cluster add r1-2 --region r1 --shard s0").expect_failure(1, "r1-2");
}
