//! Corruption of the last copy of an entry, as an operator sees it.

use std::fs;
use std::os::unix::fs::FileExt;

use recallstore_testkit::{Cluster, ReplicaProcess, wait_until};
use serde_json::{Value, json};

use crate::support::*;

const MEMORY_COUNT: usize = 30;

fn run_line(cluster: &Cluster, line: &str) -> CommandOutput {
    let arguments: Vec<_> = line.split_whitespace().collect();
    let mut command = build_command(BINARY, cluster.directory(), &arguments);
    CommandOutput::capture(command.current_dir(cluster.directory()))
}

/// Starts a pair whose memories `m0` to `m29` of `ada` were written in batches of `batch_size`.
fn start_filled_pair(batch_size: usize) -> Cluster {
    // The slow scrub leaves it to each test which operation finds the corruption.
    let builder = build_pair().with_dimension(8).with_tuning("scrub_bytes_per_second", 1);
    let cluster = builder.start().unwrap();
    let build_put =
        |index| json!({"op": "put", "id": format!("m{index}"), "text": format!("note-{index:02}")});
    for operations in Vec::from_iter((0..MEMORY_COUNT).map(build_put)).chunks(batch_size) {
        let request = cluster["r1-1"].build_request("POST", "/v1/assistants/ada/batch");
        request.with_body(json!({"operations": operations})).send().expect_ok();
    }
    cluster
}

/// Flips a bit of the last occurrence of `pattern` in the log.
pub fn flip_bit(replica: &ReplicaProcess, pattern: &str) {
    let files = fs::read_dir(replica.directory.join("data/log")).unwrap();
    let occurrences = files.map(|file| file.unwrap().path()).filter_map(|path| {
        let offset = memchr::memmem::rfind(&fs::read(&path).ok()?, pattern.as_bytes())?;
        Some((path, offset as u64))
    });
    let (path, offset) = occurrences.max().unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[pattern.as_bytes()[0] ^ 1], offset).unwrap();
}

fn destroy_last_copy(cluster: &Cluster, pattern: &str) {
    cluster.replicas().iter().for_each(ReplicaProcess::kill);
    flip_bit(&cluster["r1-1"], pattern);
    cluster["r2-1"].wipe_data();
    cluster.start_replicas().unwrap();
    // The watermarks are also equal before the repair, while the salvaged entries still wait.
    wait_until("r1-1 serves reads", || cluster["r1-1"].get_status()["refusal_cause"].is_null());
    cluster.wait_until_converged();
}

fn list_missing_memories(replica: &ReplicaProcess) -> Vec<usize> {
    let is_missing = |index: &usize| {
        let path = format!("/v1/assistants/ada/memories/m{index}");
        let response = replica.build_request("GET", &path).send();
        response.status == 404 || response.expect_ok()["text"] != format!("note-{index:02}")
    };
    (0..MEMORY_COUNT).filter(is_missing).collect()
}

fn list_losses(cluster: &Cluster) -> Vec<Value> {
    run_line(cluster, "losses list --json").expect_json()["losses"].as_array().unwrap().clone()
}

fn assert_lost_entry_count(cluster: &Cluster, expected: u64) {
    for replica in cluster.replicas() {
        assert_eq!(replica.get_status()["lost_entry_count"], expected);
        let metrics = replica.build_request("GET", "/metrics").send().text;
        assert!(metrics.contains(&format!("\nrecallstore_lost_entries {expected}")), "{metrics}");
    }
}

#[test]
fn only_the_corrupt_entry_is_lost_and_it_is_reported_until_it_is_accepted() {
    for (batch_size, is_flushed) in [(1, false), (8, false), (8, true)] {
        let cluster = start_filled_pair(batch_size);
        if is_flushed {
            run_line(&cluster, "compact --wait").expect_success();
        }
        destroy_last_copy(&cluster, "note-10");
        for replica in cluster.replicas() {
            assert_eq!(list_missing_memories(replica), [10]);
        }
        cluster["r2-1"].restart();
        cluster.wait_until_connected();
        assert_lost_entry_count(&cluster, 1);
        assert!(run_line(&cluster, "status").expect_success().contains("1 entries lost"));
        for line in ["audit", "audit --cluster"] {
            run_line(&cluster, line).expect_failure(1, r#"the put of "m10" in assistant "ada""#);
        }
        let [loss] = &list_losses(&cluster)[..] else { panic!("expected one loss") };
        assert_eq!((&loss["first_sequence"], &loss["memory_id"]), (&json!(11), &json!("m10")));

        let id = loss["id"].as_str().unwrap();
        run_line(&cluster, &format!("losses accept {id}0")).expect_failure(1, "is not known");
        run_line(&cluster, &format!("losses accept {id}")).expect_success();
        assert_lost_entry_count(&cluster, 0);
        run_line(&cluster, "audit").expect_success();
    }
}

#[test]
fn backups_audits_and_compactions_work_after_corruption_on_every_replica() {
    let cluster = start_filled_pair(1);
    for line in ["compact --wait", "backup create intact", "delete ada m10"] {
        run_line(&cluster, line).expect_success();
    }
    cluster.replicas().iter().for_each(|replica| flip_bit(replica, "note-10"));
    let summary = run_line(&cluster, "backup create first --json").expect_json();
    assert_eq!((&summary["memory_count"], &summary["losses"]), (&json!(29), &json!([])));
    for line in ["compact --wait", "audit"] {
        run_line(&cluster, line).expect_success();
    }

    cluster.replicas().iter().for_each(|replica| flip_bit(replica, "note-20"));
    run_line(&cluster, "delete ada m21").expect_success();
    for line in ["backup create second", "compact --wait"] {
        let output = run_line(&cluster, line);
        assert!(output.stderr.contains(r#"the put of "m20" in assistant "ada""#), "{output:?}");
        output.expect_success();
    }
    run_line(&cluster, "audit").expect_failure(1, r#""m20""#);
    // The delete that stands for the lost put must not hide the backup's copy.
    let export = run_line(&cluster, "backup export-deletions deletions --since intact --json");
    assert_eq!(export.expect_json()["deletion_count"], 2);

    for line in ["delete ada m20", "audit"] {
        run_line(&cluster, line).expect_success();
    }
    assert_lost_entry_count(&cluster, 1);
    run_line(&cluster, "losses accept --all").expect_success();
    assert_lost_entry_count(&cluster, 0);
}

#[test]
fn a_lost_delete_is_written_again_if_it_has_a_row_and_is_reported_otherwise() {
    for is_flushed in [true, false] {
        let cluster = start_filled_pair(8);
        run_line(&cluster, "delete ada m10 --replica r1-1").expect_success();
        if is_flushed {
            run_line(&cluster, "compact --wait").expect_success();
        } else {
            // The first periodic compaction may have flushed the delete.
            cluster["r1-1"].kill();
            for directory in ["data/rows", "data/index"] {
                fs::remove_dir_all(cluster["r1-1"].directory.join(directory)).unwrap();
            }
        }
        // An entry stores its replica, assistant and id one after another.
        destroy_last_copy(&cluster, "r1-1adam10");
        let losses = list_losses(&cluster);
        if is_flushed {
            assert_eq!((list_missing_memories(&cluster["r2-1"]), losses.len()), (vec![10], 0));
        } else {
            assert_eq!(
                (&losses[0]["op"], &losses[0]["memory_id"]),
                (&json!("delete"), &json!("m10"))
            );
            let request = cluster["r2-1"].build_request("GET", "/v1/assistants/ada/memories/m10");
            assert_eq!(request.send_once().status, 503);
        }
    }
}

#[test]
fn a_lost_revocation_is_written_again() {
    let cluster = start_filled_pair(MEMORY_COUNT);
    let created =
        run_line(&cluster, "keys create --role read --assistant ada --json").expect_json();
    let [id, key] = ["id", "key"].map(|name| created[name].as_str().unwrap());
    for line in [&format!("keys revoke {id}"), "compact --wait"] {
        run_line(&cluster, line).expect_success();
    }
    cluster.replicas().iter().for_each(|replica| flip_bit(replica, "/revoked"));
    wait_until("the audit passes", || run_line(&cluster, "audit").stderr.is_empty());
    cluster["r2-1"].restart();
    cluster.wait_until_converged();
    for replica in ["r1-1", "r2-1"] {
        let arguments = ["list", "ada", "--replica", replica];
        let mut command = build_command(BINARY, cluster.directory(), &arguments);
        CommandOutput::capture(command.env("RECALLSTORE_API_KEY", key))
            .expect_failure(1, "was revoked");
    }
    let output = cluster["r1-1"].read_output() + &cluster["r2-1"].read_output();
    assert!(output.contains("writing a deletion again"));
    assert_lost_entry_count(&cluster, 0);
}

#[test]
fn a_lost_key_is_written_again_from_the_key_table() {
    let cluster = start_filled_pair(MEMORY_COUNT);
    let key = run_line(&cluster, "keys create --role read --assistant ada --name lost-key")
        .expect_success();
    run_line(&cluster, "compact --wait").expect_success();
    cluster.replicas().iter().for_each(|replica| flip_bit(replica, "lost-key"));
    wait_until("the audit passes", || run_line(&cluster, "audit").stderr.is_empty());
    assert_lost_entry_count(&cluster, 0);
    cluster["r2-1"].restart();
    cluster.wait_until_converged();
    let arguments = ["list", "ada", "--replica", "r2-1"];
    let mut command = build_command(BINARY, cluster.directory(), &arguments);
    CommandOutput::capture(command.env("RECALLSTORE_API_KEY", key)).expect_success();
}

#[test]
fn a_memory_that_was_purged_for_a_lost_entry_without_a_row_is_reported_and_absent() {
    let cluster = start_filled_pair(MEMORY_COUNT);
    let replica = &cluster["r1-1"];
    let request = replica.build_request("PUT", "/v1/assistants/ada/memories/m10");
    request.with_body(json!({"text": "replacement"})).send().expect_ok();
    run_line(&cluster, "compact --wait").expect_success();
    replica.kill();
    fs::remove_dir_all(replica.directory.join("data/rows")).unwrap();
    destroy_last_copy(&cluster, "replacement");
    wait_until("the purged version is declared lost", || list_losses(&cluster).len() == 2);
    let purged = &list_losses(&cluster)[0];
    assert_eq!((&purged["first_sequence"], &purged["memory_id"]), (&json!(11), &json!("m10")));
    cluster.wait_until_converged();
    run_line(&cluster, "losses accept --all").expect_success();
    cluster.wait_until_converged();
    run_line(&cluster, "audit").expect_success();
    assert_eq!(list_missing_memories(&cluster["r2-1"]), [10]);
}

/// The erase was written again one nanosecond later.
#[test]
fn a_lost_erase_is_written_again_with_its_own_timestamp() {
    let cluster = start_filled_pair(8);
    let replica = &cluster["r1-1"];
    let status = replica.build_request("GET", "/v1/status").send();
    let time = status.get_header("recall-time").unwrap();
    // An erase is refused if it has the time of a held put, so the put arrives second.
    for (replica, method, path, body) in [
        (replica, "POST", "/v1/assistants/ada/erase", json!({"assistant": "ada"})),
        (&cluster["r2-1"], "PUT", "/v1/assistants/ada/memories/m0", json!({"text": "note-00"})),
    ] {
        let key = format!("recallstore-v2.{time}.{method}");
        let request = replica.build_request(method, path).with_header("idempotency-key", &key);
        request.with_body(body).send().expect_ok();
    }
    run_line(&cluster, "compact --wait").expect_success();
    destroy_last_copy(&cluster, "r1-1ada");
    assert!(replica.read_output().contains("writing a deletion again"));
    assert_eq!(list_missing_memories(&cluster["r2-1"]), Vec::from_iter(1..MEMORY_COUNT));
}

fn restore_second_replica(cluster: &Cluster) {
    cluster["r2-1"].wipe_data();
    run_line(cluster, "restore replica full --config r2-1/replica.toml").expect_success();
    cluster["r2-1"].start();
    cluster.wait_until_converged();
}

#[test]
fn a_restored_replica_returns_a_lost_entry_to_all_members_and_ends_its_report() {
    for is_verified in [false, true] {
        let cluster = start_filled_pair(8);
        for line in ["backup create full", "compact --wait"] {
            run_line(&cluster, line).expect_success();
        }
        if !is_verified {
            cluster["r1-1"].kill();
            fs::remove_dir_all(cluster["r1-1"].directory.join("data/rows")).unwrap();
        }
        destroy_last_copy(&cluster, "note-10");
        assert_eq!(list_missing_memories(&cluster["r1-1"]), [10]);
        assert_eq!(list_losses(&cluster)[0]["verified"], is_verified);

        restore_second_replica(&cluster);
        wait_until("the report ends", || list_losses(&cluster).is_empty());
        cluster.wait_until_converged();
        assert!(cluster.replicas().iter().all(|replica| list_missing_memories(replica).is_empty()));
        assert_lost_entry_count(&cluster, 0);
        run_line(&cluster, "audit --cluster").expect_success();
    }
}

#[test]
fn a_restored_replica_undoes_no_write_that_followed_the_loss() {
    let cluster = start_filled_pair(8);
    let lost_writes =
        ["add ada lost-0 --id m0", "add ada lost-1 --id m1", "update ada m2 --text lost-2"];
    for line in lost_writes.into_iter().chain(["backup create full"]) {
        run_line(&cluster, &format!("{line} --replica r1-1")).expect_success();
    }
    // With a small tail, the next start writes the rows and keeps the previous versions.
    cluster["r1-1"].edit_config(|config| {
        config["tuning"].as_table_mut().unwrap().insert("tail_bytes".into(), 1024.into());
    });
    cluster["r1-1"].restart();
    cluster.wait_until_converged();
    cluster.replicas().iter().for_each(ReplicaProcess::kill);
    flip_bit(&cluster["r1-1"], "lost-0");
    flip_bit(&cluster["r1-1"], "lost-1");
    destroy_last_copy(&cluster, "lost-2");
    assert_eq!((list_losses(&cluster).len(), list_missing_memories(&cluster["r1-1"])), (3, vec![]));
    for line in ["delete ada m0", "update ada m1 --text later"] {
        run_line(&cluster, line).expect_success();
    }

    restore_second_replica(&cluster);
    wait_until("two entries are recovered", || list_losses(&cluster).len() == 1);
    cluster.wait_until_converged();
    for (id, expected) in [("m0", Value::Null), ("m1", json!("later")), ("m2", json!("lost-2"))] {
        let path = format!("/v1/assistants/ada/memories/{id}");
        assert_eq!(cluster["r1-1"].build_request("GET", &path).send().json["text"], expected);
    }
}

#[test]
fn a_backup_that_ends_within_a_loss_leaves_the_rest_reported() {
    let cluster = start_filled_pair(1);
    for line in ["backup create full", "add ada unsaved --id m30 --replica r1-1"] {
        run_line(&cluster, line).expect_success();
    }
    cluster.replicas().iter().for_each(ReplicaProcess::kill);
    for directory in ["data/rows", "data/index"] {
        fs::remove_dir_all(cluster["r1-1"].directory.join(directory)).unwrap();
    }
    flip_bit(&cluster["r1-1"], "note-29");
    destroy_last_copy(&cluster, "unsaved");
    wait_until("the loss is declared", || !list_losses(&cluster).is_empty());

    restore_second_replica(&cluster);
    wait_until("one entry is recovered", || list_losses(&cluster)[0]["first_sequence"] == 31);
    cluster.wait_until_converged();
    assert!(list_missing_memories(&cluster["r1-1"]).is_empty());
    assert_lost_entry_count(&cluster, 1);
    let id = list_losses(&cluster)[0]["id"].as_str().unwrap().to_owned();
    run_line(&cluster, &format!("losses accept {id}")).expect_success();
    assert_lost_entry_count(&cluster, 0);
}

/// A token named only the last write on each origin, so the session got 404.
#[test]
fn a_lost_write_that_precedes_another_is_reported_once_and_only_to_its_session() {
    // The second pattern makes the corrupt entry name another assistant.
    for pattern in ["bob's lost", "boblost"] {
        let cluster = start_filled_pair(MEMORY_COUNT);
        let replica = &cluster["r1-1"];
        let build_request = |method: &str, assistant: &str, id: &str, token: &Value| {
            (replica.build_request(method, &format!("/v1/assistants/{assistant}/memories/{id}")))
                .with_header("recall-token", token.as_str().unwrap_or_default())
        };
        let put_memory = |assistant: &str, id: &str, token: &Value| {
            let request = build_request("PUT", assistant, id, token);
            let body = json!({"text": format!("{assistant}'s {id}")});
            request.with_body(body).send().expect_ok()["token"].take()
        };
        let earlier_session = put_memory("bob", "earlier", &Value::Null);
        let (mut session, mut other_session) = (Value::Null, Value::Null);
        for id in ["first", "lost", "last"] {
            session = put_memory("bob", id, &session);
            other_session = put_memory("eve", id, &other_session);
        }
        let later_session = put_memory("bob", "later", &Value::Null);
        destroy_last_copy(&cluster, pattern);

        let response = build_request("GET", "bob", "lost", &session).send();
        assert_eq!(response.json["error"]["code"], "session_write_lost", "{}", response.text);
        for token in [&response.json["token"], &earlier_session, &other_session, &later_session] {
            assert_eq!(build_request("GET", "bob", "lost", token).send().status, 404);
        }
    }
}
