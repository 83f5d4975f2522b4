//! The derived index: rebuilds, and backpressure when it falls behind.

use recallstore_testkit::wait_until;

use crate::support::*;

#[test]
fn answers_and_vector_ids_are_unchanged_during_and_after_rebuilds() {
    let cluster = configure_cluster(1, 2).with_tuning("tail_bytes", 1 << 20).start().unwrap();
    let replica = &cluster["r1-1"];
    for prefix in ["a", "b", "a"] {
        replica.put_batch(prefix, 700).expect_ok();
        wait_until("the tail is flushed", || replica.get_status()["index"]["unflushed_bytes"] == 0);
    }
    replica.send_empty("DELETE A/memories/b-3").expect_ok();
    let expected = run_searches(replica);
    let check_until_rebuilt = || {
        wait_until("the rebuild ends", || {
            let is_rebuilt = replica.get_status()["rebuild"].is_null();
            assert_eq!(run_searches(replica), expected);
            is_rebuilt
        });
    };
    replica.send_empty("POST /v1/index/rebuild").expect_ok();
    check_until_rebuilt();

    // At one byte a second the rebuild cannot end, so the searches certainly run during it.
    replica.kill();
    std::fs::remove_dir_all(replica.directory.join("data/index")).unwrap();
    replica.set_tuning("compaction_bytes_per_second", Some(1));
    replica.start();
    replica.wait_until_ready();
    assert_eq!(run_searches(replica), expected);
    assert!(replica.get_status()["rebuild"].is_object());

    replica.set_tuning("compaction_bytes_per_second", None);
    replica.restart();
    replica.wait_until_ready();
    check_until_rebuilt();
    assert_converged(&cluster, 1399);
}

#[test]
fn the_compaction_limit_does_not_delay_the_recovery_of_rows() {
    let cluster = configure_cluster(1, 2).with_tuning("tail_bytes", 1 << 20).start().unwrap();
    let replica = &cluster["r1-1"];
    replica.put_batch("a", 700).expect_ok();
    wait_until("the tail is flushed", || replica.get_status()["index"]["unflushed_bytes"] == 0);
    replica.kill();
    std::fs::remove_dir_all(replica.directory.join("data/rows")).unwrap();
    replica.set_tuning("compaction_bytes_per_second", Some(1));
    replica.start();
    replica.wait_until_ready();
    assert!(replica.read_output().contains("deriving missing rows"));
    assert_converged(&cluster, 700);
}

#[test]
fn starved_compaction_refuses_writes_and_leaves_no_orphans() {
    let builder = configure_cluster(1, 2).with_tuning("tail_bytes", 256 << 10);
    let cluster = builder.create_stopped().unwrap();
    let replica = &cluster["r1-1"];
    replica.set_tuning("compaction_bytes_per_second", Some(1));
    cluster.replicas().iter().for_each(|replica| replica.start());
    cluster.wait_until_connected();

    let mut responses = (0..1000).map(|index| (index, replica.put_batch(&format!("b{index}"), 20)));
    let (batch_count, refusal) = responses.find(|(_, response)| response.status != 200).unwrap();
    assert_error(&refusal, 429, "index_backlog", "");
    assert_eq!(replica.get_text(&format!("b{batch_count}-0")), None);
    assert_converged(&cluster, 20 * batch_count);

    replica.set_tuning("compaction_bytes_per_second", None);
    replica.restart();
    replica.wait_until_ready();
    wait_until("writes are accepted", || replica.put_batch("after", 1).status == 200);
    assert_converged(&cluster, 20 * batch_count + 1);
}

#[test]
fn writes_are_refused_below_the_reserved_disk_space() {
    let cluster =
        configure_cluster(1, 2).with_tuning("reserved_disk_bytes", 1 << 60).start().unwrap();
    assert_error(&cluster["r1-1"].put_batch("m", 1), 503, "disk_full", "");
    assert_converged(&cluster, 0);
}

#[test]
fn a_replica_that_cannot_catch_up_on_a_full_disk_logs_the_cause_once() {
    let cluster = configure_cluster(1, 2).start().unwrap();
    cluster["r1-1"].put_batch("m", 1).expect_ok();
    let replica = &cluster["r1-2"];
    replica.kill();
    replica.wipe_data();
    replica.set_tuning("reserved_disk_bytes", Some(1 << 60));
    replica.start();
    let count_warnings = || replica.read_output().matches("the disk is full").count();
    wait_until("the cause is logged", || count_warnings() > 0);
    assert!(!replica.is_ready());
    replica.terminate();
    assert_eq!(count_warnings(), 1);
}
