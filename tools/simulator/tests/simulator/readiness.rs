//! R4: whom a starting replica must hear from, and what it must fetch, before it serves.

use recallstore_model::ErrorCode::{CatchingUp, NoPeer};
use recallstore_model::KeyId;
use recallstore_replica::{Directory, Worker};
use recallstore_simulator::{Crash, LastCopyFault, Parameters, Simulation};

use crate::losses::{WIPE_AND_RESTART, get_latest_entry};
use crate::{SECOND, UNTIL_HEALED, build_patch, execute_operation, put_memories};

#[test]
fn a_new_cluster_waits_for_all_members() {
    let mut cluster = Simulation::new(Parameters::for_script(&[3]));
    cluster.crash_process(2, Crash::Kill);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.put_memory(0, "drink", "tea"), Err(CatchingUp));

    cluster.start_process(2);
    cluster.run_for(SECOND);
    assert_eq!(cluster.put_memory(0, "drink", "tea"), Ok(()));
}

#[test]
fn an_old_disk_catches_up_from_one_ready_peer() {
    let mut cluster = Simulation::start_cluster(&[5]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    let backup = cluster.copy_disk(0);
    cluster.put_memory(1, "drink", "coffee").unwrap();
    [0, 2, 3, 4].into_iter().for_each(|node| cluster.crash_process(node, Crash::Kill));
    cluster.restore_directories(0, &backup, &Directory::ALL);
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    cluster.start_process(0);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_text(0, "drink"), Err(CatchingUp));
    assert_eq!(cluster.put_memory(1, "food", "rice"), Err(NoPeer));

    cluster.heal_network();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
    assert_eq!(cluster.put_memory(1, "food", "rice"), Ok(()));
}

/// The empty replica copied its one peer, and the two then counted as a majority.
#[test]
fn a_cut_off_region_resumes_with_a_majority_of_non_empty_disks() {
    let mut cluster = Simulation::start_cluster(&[3, 1]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[3], UNTIL_HEALED);
    (0..3).for_each(|node| cluster.crash_process(node, Crash::PowerLoss));
    cluster.wipe_disk(1);
    (0..2).for_each(|node| cluster.start_process(node));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_text(0, "drink"), Err(CatchingUp));
    assert_eq!(cluster.get_text(1, "drink"), Err(CatchingUp));

    cluster.start_process(2);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_text(1, "drink").unwrap(), "tea");
    assert_eq!(cluster.put_memory(0, "food", "rice"), Ok(()));
}

/// After a restart, the disk that had only copied its one peer counted as non-empty.
#[test]
fn a_partly_filled_disk_is_no_part_of_a_majority_after_a_restart() {
    let mut cluster = Simulation::start_cluster(&[3, 1]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[3], UNTIL_HEALED);
    cluster.crash_process(0, Crash::Kill);
    cluster.put_memory(1, "drink", "coffee").unwrap();
    (1..3).for_each(|node| cluster.crash_process(node, Crash::PowerLoss));
    cluster.wipe_disk(1);
    (0..2).for_each(|node| cluster.start_process(node));
    cluster.run_for(2 * SECOND);
    cluster.crash_process(1, Crash::PowerLoss);
    cluster.start_process(1);
    assert!(!cluster.get_replica(1).get_status().watermark.is_empty());
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_text(0, "drink"), Err(CatchingUp));
    assert_eq!(cluster.get_text(1, "drink"), Err(CatchingUp));

    // Once it has caught up, the disk counts again, also if it commits nothing further.
    cluster.start_process(2);
    cluster.run_for(2 * SECOND);
    (0..3).for_each(|node| cluster.crash_process(node, Crash::PowerLoss));
    (0..2).for_each(|node| cluster.start_process(node));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_text(1, "drink").unwrap(), "coffee");
}

/// After the pause, the commit thread confirmed a write before the tick thread noticed the pause.
#[test]
fn a_replica_that_resumes_from_a_long_pause_is_no_second_copy() {
    let mut cluster = Simulation::start_cluster(&[2]);
    for _ in 0..50 {
        cluster.pause_process(1, 3 * SECOND);
        let write = cluster.begin_put("drink", "tea");
        let attempt = cluster.create_attempt(write, 0);
        cluster.deliver_attempt(attempt, 0);
        cluster.run_for(SECOND / 10);
        cluster.pause_process(0, 3 * SECOND - SECOND / 10);
        cluster.wait_for_convergence();
    }
}

/// The target stayed what the peer had held at first contact, when that was empty too.
#[test]
fn a_peer_that_becomes_ready_raises_the_target() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.put_memory(2, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    for node in 0..2 {
        cluster.crash_process(node, Crash::Kill);
        cluster.wipe_disk(node);
    }
    (0..2).for_each(|node| cluster.start_process(node));
    cluster.run_for(3 * SECOND);
    cluster.starve_worker(0, Worker::Commit, UNTIL_HEALED);
    cluster.heal_network();
    for node in 2..4 {
        cluster.block_traffic(0, node, UNTIL_HEALED);
        cluster.block_traffic(node, 0, UNTIL_HEALED);
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_text(1, "drink").unwrap(), "tea");
    assert_eq!(cluster.get_text(0, "drink"), Err(CatchingUp));
    cluster.check_recovery();
}

/// Region b has restarted and lacks a write, which region a reports but does not ship.
fn start_blocked_catch_up() -> Simulation {
    let mut parameters = Parameters::for_script(&[2, 2]);
    parameters.settings.protocol.recent_frame_bytes = 0;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    (2..4).for_each(|node| cluster.crash_process(node, Crash::Kill));
    cluster.put_memory(0, "drink", "coffee").unwrap();
    (0..2).for_each(|node| cluster.starve_worker(node, Worker::Ship, UNTIL_HEALED));
    (2..4).for_each(|node| cluster.start_process(node));
    cluster.run_for(2 * SECOND);
    cluster
}

/// The target was stored in the link, so the replica was ready as soon as that closed.
#[test]
fn a_target_outlasts_its_link_until_the_region_counts_as_cut_off() {
    let mut cluster = start_blocked_catch_up();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.run_for(11 * SECOND);
    assert_eq!(cluster.get_text(2, "drink"), Err(CatchingUp));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.put_memory(2, "food", "rice"), Ok(()));
    cluster.check_recovery();
}

/// The replica served its old state until the replay after the heal had reached the write.
#[test]
fn an_interrupted_catch_up_refuses_reads_again_after_the_heal() {
    let mut cluster = start_blocked_catch_up();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.run_for(14 * SECOND);
    assert_eq!(cluster.get_text(2, "drink").unwrap(), "tea");
    cluster.heal_network();
    cluster.run_for(SECOND / 2);
    assert_eq!(cluster.get_text(2, "drink"), Err(CatchingUp));
    assert!(cluster.get_replica(2).probe_readiness().is_err());
    assert!(cluster.get_replica(2).keys().find_key(KeyId { number: 0, checksum: 0 }).is_err());
    assert_eq!(cluster.put_memory(2, "food", "rice"), Ok(()));
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "drink").unwrap(), "coffee");
}

#[test]
fn links_that_keep_failing_do_not_prolong_a_catch_up() {
    let mut cluster = start_blocked_catch_up();
    for _ in 0..5 {
        cluster.partition_nodes(&[2, 3], 3 * SECOND);
        cluster.run_for(4 * SECOND);
    }
    assert_eq!(cluster.put_memory(2, "food", "rice"), Ok(()));
    cluster.check_recovery();
}

/// A lost parent was awaited again whenever a member was unreachable.
#[test]
fn an_update_waits_for_its_parent_only_until_all_members_have_lacked_it() {
    let mut cluster = Simulation::start_cluster(&[3]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    put_memories(&mut cluster, 0, 200);
    cluster.put_memory(0, "drink", "coffee").unwrap();
    execute_operation(&mut cluster, 1, build_patch("drink", r#"{"level":1}"#));
    let updater = cluster.get_replica(1).config().origin.incarnation;
    let get_sequence =
        |cluster: &Simulation, node| cluster.get_replica(node).get_status().watermark.get(updater);
    // Both origins then share one link, on which the shorter backlog ends first.
    cluster.heal_network();
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    // The steps of `run_until` grow long enough for both backlogs to arrive in one.
    assert!((0..5000).any(|_| {
        cluster.run_for(SECOND / 1000);
        get_sequence(&cluster, 2) == get_sequence(&cluster, 1)
    }));
    let complete_watermark = cluster.get_replica(1).get_status().watermark;
    for node in 0..2 {
        cluster.crash_process(node, Crash::PowerLoss);
        cluster.wipe_disk(node);
    }
    cluster.run_for(3 * SECOND);
    assert_ne!(cluster.get_replica(2).get_status().watermark, complete_watermark);
    assert_eq!(cluster.get_text(2, "drink"), Err(CatchingUp));
    (0..2).for_each(|node| cluster.start_process(node));
    cluster.run_for(10 * SECOND);
    cluster.crash_process(0, Crash::Kill);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_text(2, "drink").unwrap(), "coffee");
}

/// Nodes 1 and 2 wait for an entry that is corrupt on node 0, which is ready and repairs nothing.
fn start_catch_up_from_corrupt_source() -> Simulation {
    let mut parameters = Parameters::for_script(&[3]);
    parameters.settings.protocol.recent_frame_bytes = 0;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.starve_worker(0, Worker::Repair, UNTIL_HEALED);
    let fault = LastCopyFault { restarts: false, ..WIPE_AND_RESTART };
    cluster.corrupt_all_copies(0, get_latest_entry(&cluster), fault);
    assert!(cluster.run_until(5 * SECOND, is_connected_to_source));
    cluster
}

fn is_connected_to_source(cluster: &Simulation) -> bool {
    cluster.get_replica(1).get_status().peers[0].state.is_some()
}

/// The checker read the links after the tick, which had closed the last one.
#[test]
fn a_replica_may_become_ready_in_the_tick_that_closes_its_last_link() {
    let step = SECOND / 200;
    let mut cluster = start_catch_up_from_corrupt_source();
    let stall_step_count = (1..2000).find(|_| {
        cluster.run_for(step);
        !is_connected_to_source(&cluster)
    });
    let stall_step_count = stall_step_count.expect("node 1 closes the link of its stalled source");

    // Without node 2 the entry is unobtainable, so the next tick makes node 1 ready.
    for step_count in stall_step_count - 4..stall_step_count {
        let mut cluster = start_catch_up_from_corrupt_source();
        cluster.run_for(step * step_count);
        cluster.crash_process(2, Crash::Kill);
        cluster.run_for(SECOND);
    }
}
