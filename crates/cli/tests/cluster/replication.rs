//! Replication with full disks and slow links, and sessions whose writes were lost.

use recallstore_client::{Client, ClientOptions, ErrorCode, SessionToken};
use recallstore_testkit::wait_until;
use serde_json::json;

use crate::keys::{create_key, revoke_key};
use crate::support::*;

/// More than any disk has, so that the disk counts as full.
const HUGE_RESERVE_BYTES: u64 = 1 << 60;

#[test]
fn a_replica_that_cannot_apply_its_peers_entries_stops_answering() {
    let cluster = configure_cluster(1, 3).start().unwrap();
    let (current, full) = (&cluster["r1-1"], &cluster["r1-3"]);
    let key = create_key(current, json!({"role": "read"}));
    current.put_text("m", "old");
    cluster.wait_until_converged();
    full.set_tuning("reserved_disk_bytes", Some(HUGE_RESERVE_BYTES));
    full.restart();
    cluster.wait_until_connected();
    assert_eq!(full.get_text("m").unwrap(), "old");

    current.put_text("m", "new");
    wait_until("the full replica fails /readyz", || !full.is_ready());
    for request in [
        key.build_route(full, "GET /v1/status"),
        full.build_route("GET A/memories/m"),
        full.build_route("POST A/list"),
        full.build_route("POST A/search").with_body(json!({"text": "old"})),
        full.build_route("POST /v1/backups").with_body(json!({})),
    ] {
        assert_error(&request.send_once(), 503, "catching_up", "could not apply their entries");
    }
    current.put_text("m", "newer");
}

#[test]
fn removals_and_reads_work_when_all_disks_are_full() {
    let cluster = start_pair();
    let (origin, peer) = (&cluster["r1-1"], &cluster["r1-2"]);
    let key = create_key(origin, json!({"role": "read"}));
    origin.put_batch("m", 3).expect_ok();
    for replica in [peer, origin] {
        replica.set_tuning("reserved_disk_bytes", Some(HUGE_RESERVE_BYTES));
        replica.restart();
        cluster.wait_until_connected();
    }
    assert_error(&origin.build_put("new", "note").send(), 503, "disk_full", "");
    origin.send_empty("DELETE A/memories/m-0").expect_ok();
    origin.send_json("POST A/delete", json!({"filter": {"index": 1}})).expect_ok();
    assert_converged(&cluster, 1);
    origin.build_erase("a").send().expect_ok();
    revoke_key(origin, &key);
    assert_error(&key.build_route(peer, "POST A/list").send(), 401, "unauthorized", "revoked");
    assert_converged(&cluster, 0);
}

#[test]
fn a_backlog_of_large_batches_crosses_a_slow_link_once() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    cluster.partition_network(&["r1"]);
    let operations = vec![json!({"op": "add", "text": "x".repeat(60_000), "embedding": null}); 30];
    for replica in &cluster.replicas()[..2] {
        wait_until_unreachable(replica, 2);
        replica.send_json("POST A/batch", json!({"operations": operations})).expect_ok();
    }
    let backlog_bytes = cluster["r1-1"].get_status()["counters"]["log_bytes"].as_u64().unwrap();
    cluster.limit_bandwidth("r1", "r2", 1_250_000);
    cluster.heal_network();
    cluster.wait_until_converged();
    let count_sent_bytes =
        |name| cluster[name].get_status()["counters"]["sent_frame_bytes"].as_u64().unwrap();
    // Each frame is sent once within r1, and once to r2.
    assert_eq!(count_sent_bytes("r1-1") + count_sent_bytes("r1-2"), 2 * backlog_bytes);
}

#[test]
fn a_session_is_told_once_that_its_write_was_lost() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    let (origin, second_copy, survivor) = (&cluster["r1-1"], &cluster["r1-2"], &cluster["r2-1"]);
    origin.put_text("kept", "note");
    cluster.wait_until_converged();
    cluster.partition_network(&["r1"]);
    [origin, second_copy].into_iter().for_each(|replica| wait_until_unreachable(replica, 2));
    let receipt = origin.put_text("lost", "note");
    let token = get_string(&receipt, "token");
    let send_read = |token: &str| {
        survivor.build_route("GET A/memories/kept").with_header("recall-token", token).send()
    };
    origin.wipe_data();
    second_copy.kill();
    origin.start();
    cluster.heal_network();
    origin.wait_until_ready();
    assert_error(&send_read(token), 503, "behind_token", "");

    second_copy.wipe_data();
    second_copy.start();
    cluster.wait_until_connected();
    let response = send_read(token);
    assert_error(&response, 410, "session_write_lost", "sequence 2");
    send_read(get_string(&response.json, "token")).expect_ok();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new([&survivor.url], cluster.admin_key(), ClientOptions::default());
        let session = client.unwrap().resume_session(SessionToken::import(token).unwrap());
        let error = session.get_memory("a", "kept").await.unwrap_err();
        assert_eq!(error.refusal_code(), Some(ErrorCode::SessionWriteLost));
        assert!(session.get_memory("a", "kept").await.unwrap().is_some());
    });
}

#[test]
fn a_replica_ignores_sighup() {
    let cluster = start_pair();
    cluster["r1-1"].send_hangup();
    cluster["r1-1"].put_text("m", "note");
    assert!(cluster["r1-1"].terminate().success());
}
