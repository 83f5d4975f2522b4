//! A replica serves only its own shard, from only that shard's data.

use std::fs;

use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use serde_json::json;

use crate::support::*;

/// `r1-1` and `r1-3` have the names below `m`, and `r1-2` and `r1-4` have the others.
fn start_two_shards() -> Cluster {
    configure_cluster(1, 2).with_shard_boundaries(&["m"]).start().unwrap()
}

#[track_caller]
fn assert_start_refused(replica: &ReplicaProcess, message: &str) {
    let earlier_bytes = replica.read_output().len();
    replica.start();
    assert!(!replica.wait_for_exit().success());
    let output = &replica.read_output()[earlier_bytes..];
    assert!(output.contains(message), "{output}");
}

#[test]
fn a_direct_request_for_another_shard_is_refused_and_writes_nothing() {
    let cluster = start_two_shards();
    let replica = &cluster["r1-2"];
    cluster["r1-1"].put_text("m", "text");
    for (route, body) in [
        ("GET A/memories/m", None),
        ("GET A/memories/m/trace", None),
        ("GET /v1/conflicts?assistant=a", None),
        ("PUT A/memories/m", Some(json!({"text": "other"}))),
        ("POST A/erase", Some(json!({"assistant": "a"}))),
        ("POST A/search", Some(json!({"text": "text"}))),
        ("POST A/list", Some(json!({}))),
        ("POST /v1/search", Some(json!({"text": "text", "assistants": ["a"]}))),
    ] {
        let request = replica.build_route(route).with_header("recall-direct", "true");
        let request = body.into_iter().fold(request, |request, body| request.with_body(body));
        assert_error(&request.send_once(), 421, "wrong_shard", "");
    }
    let status = replica.get_status();
    assert_eq!([&status["shard_id"], &status["shard_phase"]], ["s1", "complete"]);
    assert_eq!(status["counters"]["log_bytes"], 0);
    let metrics = replica.send_empty("GET /metrics").text;
    assert!(metrics.contains(r#"recallstore_shard_info{shard="s1"} 1"#), "{metrics}");
}

#[test]
fn the_data_of_another_shard_is_refused_and_kept() {
    let cluster = start_two_shards();
    let (owner, other) = (&cluster["r1-1"], &cluster["r1-2"]);
    owner.put_text("m", "text");
    owner.kill();
    other.wipe_data();
    let [owner_data, other_data] = [owner, other].map(|replica| replica.directory.join("data"));
    fs::rename(&owner_data, &other_data).unwrap();
    let content = read_files(&other_data);
    assert_start_refused(other, r#"the log belongs to shard s0 ["", "m")"#);
    assert!(read_files(&other_data) == content);
    fs::rename(&other_data, &owner_data).unwrap();
    owner.start();
    owner.wait_until_ready();
    assert_eq!(owner.get_text("m").unwrap(), "text");
}

#[test]
fn one_copy_of_the_stored_shard_suffices_and_restores_the_other() {
    let cluster = start_two_shards();
    let replica = &cluster["r1-1"];
    replica.put_text("m", "text");
    let paths = ["shard", "shard-copy"].map(|name| replica.directory.join("data/log").join(name));
    let original = fs::read(&paths[0]).unwrap();
    for path in &paths {
        replica.kill();
        fs::write(path, &original[..original.len() - 1]).unwrap();
        replica.start();
        replica.wait_until_ready();
        assert_eq!(replica.get_text("m").unwrap(), "text");
        assert_eq!(fs::read(path).unwrap(), original);
    }
    replica.kill();
    paths.iter().for_each(|path| fs::write(path, "").unwrap());
    assert_start_refused(replica, "copy them from another member");
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_start_refused(replica, "but this replica is in shard s0");
    fs::copy(cluster["r1-3"].directory.join("data/log/shard"), &paths[0]).unwrap();
    replica.start();
    replica.wait_until_ready();
    assert_eq!(replica.get_text("m").unwrap(), "text");
}

#[test]
fn members_of_different_shards_never_link() {
    let cluster = start_two_shards();
    let (replica, other) = (&cluster["r1-1"], &cluster["r1-2"]);
    // A replica admits an unknown peer of its own shard that has entries.
    replica.put_text("m", "text");
    let foreign_member = other.read_config()["members"][0].clone();
    replica.edit_config(|config| config["members"].as_array_mut().unwrap().push(foreign_member));
    replica.restart();
    wait_until("r1-2 refuses the link", || other.read_output().contains("peer r1-1 has shard s0"));
    assert_eq!(collect_field(&other.get_status()["peers"], "name"), json!(["r1-4"]));
}
