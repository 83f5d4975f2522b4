//! M1 to M3: additions and removals while members are cut off, down or out of date.

use recallstore_model::ErrorCode::{
    self, BehindToken, CatchingUp, NotFound, PreconditionFailed, ReplicationTimeout,
};
use recallstore_replica::Worker;
use recallstore_simulator::MemberRequest::{self, Add, Drain, Force, RemoveUnreachable};
use recallstore_simulator::{Crash, Simulation};

use crate::{SECOND, UNTIL_HEALED, put_memories};

fn execute_request(
    cluster: &mut Simulation,
    request: MemberRequest,
    node: usize,
    coordinator: usize,
) -> Result<(), ErrorCode> {
    let result = cluster.send_member_request(request, node, coordinator);
    assert!(cluster.run_until(20 * SECOND, |_| result.lock().is_some()));
    result.lock().unwrap()
}

fn add_node(cluster: &mut Simulation, coordinator: usize, region: &str) -> usize {
    let node = cluster.create_node(coordinator, region);
    execute_request(cluster, Add, node, coordinator).unwrap();
    cluster.start_process(node);
    node
}

fn drain_node(cluster: &mut Simulation, node: usize, coordinator: usize) {
    assert_eq!(execute_request(cluster, Drain, node, coordinator), Err(ReplicationTimeout));
    cluster.run_for(SECOND);
    execute_request(cluster, Drain, node, coordinator).unwrap();
    assert_eq!(cluster.get_text(node, "drink"), Err(CatchingUp));
    cluster.retire_node(node);
}

fn put_in_session(cluster: &mut Simulation, session: usize, node: usize, id: &str) {
    let write = cluster.begin_put_in_session(session, id, "tea");
    cluster.complete_write(write, node).unwrap();
}

#[test]
fn changes_on_both_sides_of_a_partition_converge() {
    let mut cluster = Simulation::start_cluster(&[3, 2]);
    put_memories(&mut cluster, 0, 5);
    cluster.partition_nodes(&[3, 4], UNTIL_HEALED);
    let (first, second) = (add_node(&mut cluster, 0, "c"), add_node(&mut cluster, 3, "b"));
    cluster.partition_nodes(&[3, 4, second], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    drain_node(&mut cluster, 2, 0);
    drain_node(&mut cluster, 3, 4);
    cluster.put_memory(second, "drink", "tea").unwrap();
    cluster.check_recovery();
    assert_eq!(cluster.get_text(first, "drink").unwrap(), "tea");
}

#[test]
fn an_empty_disk_rejoins_after_all_its_configured_peers_were_replaced() {
    let mut cluster = Simulation::start_cluster(&[3]);
    cluster.put_memory(1, "drink", "tea").unwrap();
    for replaced in [1, 2] {
        add_node(&mut cluster, 0, "a");
        cluster.wait_for_convergence();
        drain_node(&mut cluster, replaced, 0);
    }
    cluster.crash_process(0, Crash::Kill);
    cluster.wipe_disk(0);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "tea");
}

#[test]
fn a_drain_is_refused_while_too_few_others_hold_the_entries() {
    let mut cluster = Simulation::start_cluster(&[3]);
    cluster.starve_worker(2, Worker::Commit, 10 * SECOND);
    cluster.put_memory(0, "drink", "tea").unwrap();
    assert_eq!(execute_request(&mut cluster, Drain, 0, 1), Err(PreconditionFailed));
    assert_eq!(cluster.put_memory(0, "drink", "coffee"), Ok(()));
    cluster.check_recovery();
    drain_node(&mut cluster, 0, 1);
    assert_eq!(execute_request(&mut cluster, Drain, 1, 2), Err(PreconditionFailed));
    cluster.check_recovery();
}

#[test]
fn a_drain_keeps_entries_in_two_regions() {
    let mut cluster = Simulation::start_cluster(&[1, 2, 1]);
    cluster.partition_nodes(&[3], UNTIL_HEALED);
    cluster.put_memory(0, "drink", "tea").unwrap();
    assert_eq!(execute_request(&mut cluster, Drain, 0, 1), Err(PreconditionFailed));
    cluster.check_recovery();
    drain_node(&mut cluster, 0, 1);
}

#[test]
fn concurrent_drains_leave_two_members() {
    let mut cluster = Simulation::start_cluster(&[1, 1, 1]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    for node in 0..3 {
        cluster.send_member_request(Drain, node, (node + 1) % 3);
    }
    cluster.run_for(10 * SECOND);
    assert!((0..3).filter(|node| cluster.put_memory(*node, "drink", "tea").is_ok()).count() >= 2);
}

#[test]
fn the_dead_half_of_a_pair_can_be_replaced_under_a_new_name() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(1, "drink", "tea").unwrap();
    assert_eq!(execute_request(&mut cluster, Force, 1, 0), Err(PreconditionFailed));
    cluster.retire_node(1);
    cluster.run_for(3 * SECOND);
    let node = cluster.create_node(0, "a");
    assert_eq!(execute_request(&mut cluster, Add, node, 0), Err(ReplicationTimeout));
    cluster.start_process(node);
    cluster.run_for(2 * SECOND);
    execute_request(&mut cluster, RemoveUnreachable, 1, 0).unwrap();
    cluster.check_recovery();
    assert_eq!(cluster.get_text(node, "drink").unwrap(), "tea");
    cluster.check_full_compaction();
}

#[test]
fn a_session_continues_without_the_writes_that_were_lost_with_a_region() {
    let mut cluster = Simulation::start_cluster(&[3, 2]);
    let session = cluster.create_session();
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    put_in_session(&mut cluster, session, 3, "kept");
    cluster.run_for(SECOND);
    cluster.partition_nodes(&[2], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    for node in [3, 4] {
        put_in_session(&mut cluster, session, node, "lost");
    }
    for node in [3, 4] {
        cluster.retire_node(node);
        assert_eq!(
            execute_request(&mut cluster, RemoveUnreachable, node, 0),
            Err(PreconditionFailed)
        );
        execute_request(&mut cluster, Force, node, 0).unwrap();
    }
    // The unreachable member 2 may hold any of the writes, and does hold one.
    for _ in 0..3 {
        assert_eq!(cluster.get_text_in_session(session, 0, "kept"), Err(BehindToken));
        cluster.run_for(10 * SECOND);
    }

    cluster.heal_network();
    for _ in 0..2 {
        cluster.run_for(2 * SECOND);
        _ = cluster.get_text_in_session(session, 0, "kept");
    }
    assert_eq!(cluster.get_text_in_session(session, 0, "kept").unwrap(), "tea");
    // The returned token no longer names the lost writes.
    assert_eq!(cluster.get_text_in_session(session, 1, "lost"), Err(NotFound));

    [3, 4].into_iter().for_each(|node| cluster.start_retired_node(node));
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.put_memory(3, "drink", "tea"), Err(CatchingUp));
    assert_eq!(cluster.get_text(0, "lost"), Err(NotFound));
}
