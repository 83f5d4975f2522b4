//! The promises under crashes, pauses, lost disks and partitions.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use recallstore_testkit::wait_until;
use serde_json::json;

use crate::support::*;

#[test]
fn acknowledged_writes_survive_sigkill_of_their_origin_and_the_loss_of_its_disk() {
    let cluster = configure_cluster(1, 3).start().unwrap();
    let (origin, acknowledged_count) = (&cluster["r1-1"], AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for index in 0.. {
                let request = origin.build_put(&format!("m{index}"), "note");
                let Ok(response) = request.try_send_with_retries() else { break };
                response.expect_ok();
                acknowledged_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        wait_until("100 writes are acknowledged", || {
            acknowledged_count.load(Ordering::Relaxed) >= 100 || writer.is_finished()
        });
        origin.wipe_data();
    });
    origin.start();
    cluster.wait_until_converged();
    let acknowledged_count = acknowledged_count.into_inner();
    assert!((0..acknowledged_count).all(|index| origin.get_text(&format!("m{index}")).is_some()));
    let unknown_count = origin.get_text(&format!("m{acknowledged_count}")).iter().count();
    assert_converged(&cluster, acknowledged_count + unknown_count);
}

#[test]
fn acknowledged_writes_survive_sigkill_of_every_replica() {
    let cluster = configure_cluster(1, 2).with_tuning("tail_bytes", 1 << 20).start().unwrap();
    cluster["r1-1"].put_batch("flushed", 700).expect_ok();
    cluster["r1-2"].put_text("last", "note");
    cluster.replicas().iter().for_each(|replica| replica.kill());
    cluster.replicas().iter().for_each(|replica| replica.start());
    assert_converged(&cluster, 701);
}

#[test]
fn partitioned_region_acknowledges_writes_and_converges_after_the_heal() {
    let cluster = configure_cluster(3, 2).with_proxies().start().unwrap();
    let (inside, outside) = (&cluster["r1-1"], &cluster["r2-1"]);
    cluster.set_delay("r1", "r3", Duration::from_millis(40));
    inside.put_text("shared", "original");
    cluster.wait_until_converged();

    cluster.partition_network(&["r1"]);
    inside.build_batch("early", 50).send_once().expect_ok();
    wait_until_unreachable(inside, 4);
    inside.build_batch("late", 50).send_once().expect_ok();
    outside.build_batch("outside", 50).send_once().expect_ok();
    inside.send_empty("DELETE A/memories/shared").expect_ok();
    outside.build_put("shared", "later update").with_header("if-match", "*").send().expect_ok();
    let page = inside.send_empty("POST A/list").expect_ok();
    assert_eq!(page["unreached_replicas"], json!(["r2-1", "r2-2", "r3-1", "r3-2"]));

    let bytes_before_heal = cluster.count_delivered_bytes("r1", "r2");
    cluster.heal_network();
    assert_converged(&cluster, 150);
    assert!(cluster.count_delivered_bytes("r1", "r2") > bytes_before_heal);
    let trace = outside.send_empty("GET A/memories/shared/trace").expect_ok();
    assert_eq!(trace["current"]["op"], "delete");
    assert_eq!(collect_field(&trace["history"], "text"), json!(["later update", "original"]));
}

#[test]
fn lone_replica_refuses_writes_and_keeps_nothing_of_them() {
    let cluster = configure_cluster(1, 3).with_proxies().start().unwrap();
    let replica = &cluster["r1-1"];
    replica.put_text("acknowledged", "note");
    cluster.partition_network(&["r1-1"]);
    wait_until_unreachable(replica, 2);
    let durable = replica.get_status()["durable"].take();
    assert_error(&replica.build_put("refused", "note").send_once(), 503, "no_peer", "");
    assert_error(&replica.build_erase("a").send_once(), 503, "no_peer", "");
    assert_eq!(replica.get_status()["durable"], durable);
    let response = replica.build_route("GET A/memories/acknowledged").send_once();
    assert_eq!(response.expect_ok()["text"], "note");

    cluster.heal_network();
    replica.restart();
    assert_converged(&cluster, 1);
    assert_eq!(replica.get_status()["durable"], durable);
    assert_eq!(replica.send_empty("GET A/memories/refused/trace").status, 404);
}

#[test]
fn unconfirmed_write_is_unknown_and_its_retry_is_never_refused() {
    let cluster = configure_cluster(1, 2).with_proxies().start().unwrap();
    let send_attempt =
        || cluster["r1-1"].build_put("m", "note").with_header("idempotency-key", "k").send_once();
    cluster.partition_network(&["r1-1"]);
    assert_error(&send_attempt(), 504, "replication_timeout", "");
    wait_until_unreachable(&cluster["r1-1"], 1);
    assert_error(&send_attempt(), 504, "replication_timeout", "");
    cluster.heal_network();
    assert_converged(&cluster, 1);
    assert_eq!(send_attempt().expect_ok()["replayed"], true);
}

#[test]
fn token_gives_the_sessions_write_or_a_retryable_refusal() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    cluster.partition_network(&["r1"]);
    let receipts = [cluster["r1-1"].put_text("m", "note"), cluster["r2-1"].put_text("n", "note")];
    let tokens = receipts.each_ref().map(|receipt| get_string(receipt, "token")).join(", ");
    let send_read = || {
        cluster["r2-1"]
            .build_route("GET A/memories/m")
            .with_header("recall-token", &tokens)
            .send_once()
    };
    assert_error(&send_read(), 503, "behind_token", "");
    cluster["r2-1"].build_put("o", "note").with_header("recall-token", &tokens).send().expect_ok();
    cluster.heal_network();
    wait_until("the read is answered", || send_read().status != 503);
    assert_eq!(send_read().expect_ok()["text"], "note");
}

#[test]
fn region_durability_needs_another_region() {
    let cluster = configure_cluster(2, 2).with_proxies().start().unwrap();
    let build_put =
        |id| cluster["r1-1"].build_put(id, "note").with_header("recall-durability", "region");
    build_put("acknowledged").send().expect_ok();
    cluster.partition_links("r1", "r2");
    wait_until_unreachable(&cluster["r1-1"], 2);
    assert_error(&build_put("refused").send_once(), 503, "no_peer", "");
    cluster["r1-1"].kill();
    cluster["r1-2"].kill();
    assert_converged(&cluster, 1);
}

#[test]
fn paused_replica_catches_up_before_it_answers() {
    let cluster = configure_cluster(1, 3).start().unwrap();
    cluster["r1-3"].pause();
    wait_until_unreachable(&cluster["r1-1"], 1);
    cluster["r1-1"].put_text("m", "note");
    cluster["r1-3"].resume();
    wait_until("the read is answered", || {
        let response = cluster["r1-3"].send_empty("GET A/memories/m");
        response.status != 503 && response.expect_ok()["text"] == "note"
    });
    assert_converged(&cluster, 1);
}

#[test]
fn replica_that_is_catching_up_answers_only_health_and_status() {
    let cluster = configure_cluster(1, 2).create_stopped().unwrap();
    let replica = &cluster["r1-1"];
    replica.start();
    wait_until("r1-1 listens", || replica.build_route("GET /healthz").try_send().is_ok());
    replica.send_empty("GET /healthz").expect_ok();
    assert_eq!(replica.get_status()["state"], "catching_up");
    for route in ["GET /readyz", "GET A/memories/m", "POST A/list", "DELETE A/memories/m"] {
        assert_error(&replica.build_route(route).send_once(), 503, "catching_up", "");
    }
    assert!(replica.terminate().success());
}

#[test]
fn replica_that_refuses_requests_names_the_cause_in_its_status_errors_and_log() {
    let cluster = configure_cluster(1, 3).start().unwrap();
    let replica = &cluster["r1-1"];
    assert!(replica.get_status()["refusal_cause"].is_null());
    replica.put_text("m", "note");
    cluster.replicas().iter().for_each(|each| each.kill());
    replica.start();
    let cause = "is catching up, and needs a connection to all members";
    wait_until("the log has the cause", || replica.read_output().contains(cause));
    wait_until("the replica listens", || replica.build_route("GET /healthz").try_send().is_ok());
    wait_until("the status has the cause", || {
        replica.get_status()["refusal_cause"].as_str().unwrap().contains(cause)
    });
    assert_error(
        &replica.build_route("GET /readyz").send_once(),
        503,
        "catching_up",
        "catching up",
    );
    cluster["r1-2"].start();
    wait_until("the cause has ended", || replica.get_status()["refusal_cause"].is_null());
    assert_eq!(replica.get_text("m").unwrap(), "note");
}
