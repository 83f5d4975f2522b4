//! The operations commands, import and export on a cluster with several shards.

use std::fs;

use recallstore_testkit::{Cluster, ReplicaProcess};
use serde_json::{Value, json};

use crate::losses::flip_bit;
use crate::support::*;

/// One name in each of the shards `s00`, `s01` and `s1`.
const ASSISTANTS: [&str; 3] = ["ada", "kim", "zoe"];

fn run_line(cluster: &Cluster, line: &str) -> CommandOutput {
    let arguments: Vec<_> = line.split_whitespace().collect();
    let mut command = build_command(BINARY, cluster.directory(), &arguments);
    CommandOutput::capture(command.current_dir(cluster.directory()))
}

/// Each assistant has the memories `m0` to `m3`, whose texts are `note-ASSISTANT-NUMBER`.
fn start_filled_shards() -> Cluster {
    let builder = build_pair().with_dimension(8).with_shard_boundaries(&["h", "p"]);
    let cluster = builder.with_tuning("scrub_bytes_per_second", 1).start().unwrap();
    for (assistant, replica) in ASSISTANTS.iter().zip(cluster.replicas()) {
        for number in 0..4 {
            let path = format!("/v1/assistants/{assistant}/memories/m{number}");
            let body = json!({"text": format!("note-{assistant}-{number}")});
            replica.build_request("PUT", &path).with_body(body).send().expect_ok();
        }
    }
    cluster
}

fn list_field(objects: &Value, field: &str) -> Value {
    objects.as_array().unwrap().iter().map(|object| object[field].clone()).collect()
}

fn has_text_in_log(replica: &ReplicaProcess, text: &str) -> bool {
    let files = fs::read_dir(replica.directory.join("data/log")).unwrap();
    let mut contents = files.filter_map(|file| fs::read(file.unwrap().path()).ok());
    contents.any(|bytes| memchr::memmem::find(&bytes, text.as_bytes()).is_some())
}

#[test]
fn list_continues_after_an_empty_page_of_assistants() {
    let cluster = build_pair().with_shard_boundaries(&["h", "p"]).start().unwrap();
    let send_write = |method: &str, assistant: &str, body: Value| {
        let path = format!("/v1/assistants/{assistant}/memories/m");
        let request = cluster["r1-1"].build_request(method, &path).with_body(body);
        request.send().expect_ok()["token"].as_str().unwrap().to_owned()
    };
    let mut token = send_write("PUT", "p", json!({"text": "note"}));
    // The parts of the empty first shard fill the header, so the last shard gets a placeholder.
    while token.len() < 7000 {
        token = format!("{token},{}", send_write("DELETE", "ada", json!({})));
    }
    let page = run_line(&cluster, &format!("list --json --token {token}")).expect_json();
    assert_eq!([&page["assistants"], &page["next_cursor"]], [&json!(["p"]), &Value::Null]);
}

#[test]
fn shard_list_reports_unreachable_members_and_shards() {
    let cluster = start_filled_shards();
    for name in ["r2-2", "r1-3", "r2-3"] {
        cluster[name].kill();
    }
    let shards = &run_line(&cluster, "shard list --json").expect_json()["shards"];
    assert_eq!(list_field(shards, "id"), json!(["s00", "s01", "s1"]));
    assert_eq!(list_field(shards, "start"), json!(["", "h", "p"]));
    assert_eq!(list_field(shards, "end"), json!(["h", "p", null]));
    assert_eq!(list_field(shards, "phase"), json!(["complete", "complete", null]));
    assert!(shards[1]["log_bytes"].as_u64() > Some(0) && shards[2]["log_bytes"].is_null());
    assert_eq!(list_field(&shards[0]["members"], "state"), json!(["ready", "ready"]));
    let expected =
        json!({"name": "r2-2", "region": "r2", "url": cluster["r2-2"].url, "state": "unreachable"});
    assert_eq!(shards[1]["members"][1], expected);
    assert!(run_line(&cluster, "shard list").expect_success().contains("r1-3 (unreachable)"));

    for line in ["losses list", "cluster members"] {
        run_line(&cluster, line).expect_failure(3, "shard s1: cannot connect");
    }
    run_line(&cluster, "audit --cluster --member-timeout 1")
        .expect_failure(1, "1 shards gave no report");
    run_line(&cluster, "compact --wait --timeout 1 --wait-timeout 1")
        .expect_failure(1, "shard s1: cannot connect");
}

#[test]
fn commands_cover_all_shards_through_one_replica_or_say_that_they_do_not() {
    let cluster = start_filled_shards();
    for command in ["status", "audit", "compact"] {
        let output = run_line(&cluster, &format!("{command} --replica r1-1"));
        output.expect_failure(0, "no replica of the shards whose ids start with s01, s1");
        for (options, replica_count) in
            [("", 6), ("--replica r1-1 --all-shards", 6), ("--shard s1", 2)]
        {
            let output = run_line(&cluster, &format!("{command} --json {options}"));
            assert_eq!(output.stderr, "");
            assert_eq!(output.expect_json().as_array().unwrap().len(), replica_count);
        }
    }
    run_line(&cluster, "status --shard s0").expect_failure(1, "must be one of s00, s01, s1");
    let members = run_line(&cluster, "cluster members --json --replica r2-3").expect_json();
    assert_eq!(members["members"].as_array().unwrap().len(), 6);

    let audit = run_line(&cluster, "audit --cluster --json --replica r2-2").expect_json();
    assert_eq!((&audit["state"], &audit["memory_count"]), (&json!("passed"), &json!(12)));
    assert_eq!(audit["shards"]["s1"]["memory_count"], 4);

    run_line(&cluster, "delete zoe m0 --replica r1-3").expect_success();
    assert!(has_text_in_log(&cluster["r2-3"], "note-zoe-0"));
    let outcomes = run_line(&cluster, "compact --wait --json --replica r1-1").expect_json();
    assert_eq!(list_field(&outcomes, "result"), json!(vec!["confirmed"; 6]));
    assert!(cluster.replicas().iter().all(|replica| !has_text_in_log(replica, "note-zoe-0")));
}

#[test]
fn losses_are_listed_and_accepted_in_their_own_shards() {
    let cluster = start_filled_shards();
    cluster.wait_until_converged();
    cluster.replicas().iter().for_each(ReplicaProcess::kill);
    for (number, text) in [(2, "note-kim-1"), (3, "note-zoe-1")] {
        flip_bit(&cluster[format!("r1-{number}").as_str()], text);
        cluster[format!("r2-{number}").as_str()].wipe_data();
    }
    cluster.start_replicas().unwrap();
    cluster.wait_until_converged();
    let list_losses =
        || run_line(&cluster, "losses list --json --replica r1-1").expect_json()["losses"].take();
    let losses = list_losses();
    assert_eq!(list_field(&losses, "shard_id"), json!(["s01", "s1"]));
    run_line(&cluster, "audit --cluster --replica r1-1")
        .expect_failure(1, "2 losses are not accepted");

    let id = losses[1]["id"].as_str().unwrap();
    run_line(&cluster, &format!("losses accept {id} mistyped"))
        .expect_failure(1, "\"mistyped\" is not known");
    assert_eq!(list_losses(), losses);
    for _ in 0..2 {
        run_line(&cluster, &format!("losses accept {id} --replica r1-1")).expect_success();
        assert_eq!(list_field(&list_losses(), "shard_id"), json!(["s01"]));
    }
    run_line(&cluster, "losses accept --all --replica r1-1").expect_success();
    assert_eq!(list_losses(), json!([]));
}

#[test]
fn an_import_reaches_all_shards_and_an_export_returns_it_in_order() {
    let cluster = build_pair().with_shard_boundaries(&["h", "p"]).start().unwrap();
    for (round, options) in ["", "--replica r2-2"].into_iter().enumerate() {
        let build_line = |letter| json!({"assistant": format!("{letter}{round}"), "text": "tea"});
        let lines = Vec::from_iter(('a'..='z').rev().map(|letter| build_line(letter).to_string()));
        fs::write(cluster.directory().join("input"), lines.join("\n")).unwrap();
        let result = run_line(&cluster, &format!("import input --json {options}")).expect_json();
        assert_eq!(result["imported_count"], 26);
        let token = result["token"].as_str().unwrap();
        assert!([".s00", ".s01", ".s1"].iter().all(|suffix| token.contains(suffix)), "{token}");

        let exported = run_line(&cluster, &format!("export {options}")).expect_success();
        let records = exported.lines().map(|line| line.parse::<Value>().unwrap());
        let actual = Vec::from_iter(records.map(|mut record| record["assistant"].take()));
        let expected =
            ('a'..='z').flat_map(|letter| (0..=round).map(move |each| format!("{letter}{each}")));
        assert_eq!(actual, Vec::from_iter(expected));
    }
}
