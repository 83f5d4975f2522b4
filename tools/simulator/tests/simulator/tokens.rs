//! S3 and C2: a token omits older writes, and is released from lost ones, without a wrong answer.

use recallstore_model::ErrorCode::{BehindToken, CatchingUp, NotFound, SessionWriteLost};
use recallstore_model::TokenKey;
use recallstore_replica::{Directory, Operation, Worker};
use recallstore_simulator::MemberRequest::{Add, Force, RemoveUnreachable};
use recallstore_simulator::{Crash, Simulation, get_count};

use crate::compaction::start_without_history;
use crate::membership::{add_node, execute_request, put_in_session};
use crate::{SECOND, UNTIL_HEALED, execute_operation, update_text_in_session};

fn restart_node(cluster: &mut Simulation, node: usize) {
    cluster.crash_process(node, Crash::Kill);
    cluster.start_process(node);
    cluster.wait_for_convergence();
    cluster.run_for(SECOND);
}

/// Returns a session that wrote "first" on a finished origin, so that its next write omits that.
fn start_session(cluster: &mut Simulation) -> usize {
    cluster.put_memory(0, "food", "rice").unwrap();
    cluster.wait_for_convergence();
    let session = cluster.create_session();
    put_in_session(cluster, session, 1, "first");
    restart_node(cluster, 1);
    session
}

/// Restarts `nodes`, cut off from the others, with every entry except that of "first".
fn restart_without_first_write(cluster: &mut Simulation, nodes: &[usize]) {
    let second_entry_offset = 230;
    cluster.partition_nodes(nodes, UNTIL_HEALED);
    for &node in nodes {
        cluster.flip_bit(node, Directory::Log, 0, second_entry_offset);
        cluster.crash_process(node, Crash::PowerLoss);
    }
    nodes.iter().for_each(|node| cluster.start_process(*node));
    cluster.run_for(3 * SECOND);
}

#[test]
fn a_token_does_not_grow_with_restarts_and_is_served_by_cut_off_replicas() {
    // Only a replica of a pair serves reads without any peer, which could supply the write.
    check_token_after_restarts(&[1, 1], 0, &[0]);
    check_token_after_restarts(&[1, 2, 1], 2, &[0, 3]);
}

fn check_token_after_restarts(region_sizes: &[usize], reader: usize, cut_off_nodes: &[usize]) {
    let mut cluster = Simulation::start_cluster(region_sizes);
    let session = start_session(&mut cluster);
    // The size of a random incarnation's varint varies, so it does not count.
    let count_bytes = |cluster: &Simulation| {
        let mut token = cluster.get_token(session).clone();
        assert!(token.reads().len() <= 1 && token.observations().is_empty());
        token.retain_reads(|_| false);
        let varint_bytes = token.writes()[0].0.0.ilog2() as usize / 7 + 1;
        token.encode(&TokenKey([0; 32])).len() * 3 / 4 - varint_bytes
    };
    let expected_bytes = count_bytes(&cluster);
    for _ in 0..5 {
        put_in_session(&mut cluster, session, 1, "later");
        restart_node(&mut cluster, 1);
    }
    assert_eq!(cluster.get_text_in_session(session, reader, "first").unwrap(), "tea");
    assert_eq!(count_bytes(&cluster), expected_bytes);

    cut_off_nodes.iter().for_each(|node| cluster.crash_process(*node, Crash::PowerLoss));
    cluster.partition_nodes(cut_off_nodes, UNTIL_HEALED);
    cut_off_nodes.iter().for_each(|node| cluster.start_process(*node));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_text_in_session(session, 0, "first").unwrap(), "tea");
}

/// A cut-off replica lost a write that the token omitted, kept the newest one, and served the session.
#[test]
fn a_replica_that_lost_an_omitted_write_does_not_serve_the_session() {
    let mut cluster = Simulation::start_cluster(&[1, 2]);
    let session = start_session(&mut cluster);
    put_in_session(&mut cluster, session, 2, "second");
    cluster.wait_for_convergence();
    restart_without_first_write(&mut cluster, &[0]);
    assert_eq!(cluster.get_text_in_session(session, 0, "first"), Err(CatchingUp));

    cluster.check_recovery();
    assert_eq!(cluster.get_text_in_session(session, 0, "first").unwrap(), "tea");
}

/// The older members had heard from all members that they knew, and so trusted any token.
/// This token is older than the addition, so no trace of the membership in it could tell.
#[test]
fn members_that_forgot_an_addition_do_not_serve_without_an_omitted_write() {
    let mut cluster = Simulation::start_cluster(&[2]);
    let session = start_session(&mut cluster);
    put_in_session(&mut cluster, session, 0, "second");
    let old_disks = [0, 1].map(|node| cluster.copy_disk(node));
    add_node(&mut cluster, 0, "b");
    cluster.wait_for_convergence();
    for (node, old_disk) in old_disks.iter().enumerate() {
        cluster.crash_process(node, Crash::Kill);
        cluster.restore_directories(node, old_disk, &Directory::ALL);
    }
    restart_without_first_write(&mut cluster, &[0, 1]);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_replica(0).members().list_members().len(), 2);
    assert_eq!(cluster.get_text_in_session(session, 0, "first"), Err(CatchingUp));

    cluster.check_recovery();
    assert_eq!(cluster.get_text_in_session(session, 0, "first").unwrap(), "tea");
}

/// The E1 checker requires a skip to keep the dependencies of the entries that it replaces.
#[test]
fn compaction_keeps_the_dependency_on_an_omitted_write() {
    let mut cluster = start_without_history(&[2]);
    let session = start_session(&mut cluster);
    put_in_session(&mut cluster, session, 0, "second");
    cluster.put_memory(0, "second", "coffee").unwrap();
    cluster.wait_for_convergence();
    cluster.check_full_compaction();
    assert_eq!(get_count("token: an entry depends on omitted writes"), 1);
    assert_eq!(get_count("compaction: removed an entry"), 1);
}

/// One forced removal let the members take a write of any origin for lost.
#[test]
fn members_that_forgot_an_addition_do_not_take_its_writes_for_lost() {
    let mut cluster = Simulation::start_cluster(&[3]);
    cluster.retire_node(2);
    cluster.run_for(3 * SECOND);
    execute_request(&mut cluster, Force, 2, 0).unwrap();
    let old_disks = [0, 1].map(|node| cluster.copy_disk(node));
    let added = add_node(&mut cluster, 0, "b");
    cluster.wait_for_convergence();
    let sessions = [0, added].map(|node| {
        let session = cluster.create_session();
        put_in_session(&mut cluster, session, node, "drink");
        session
    });
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[added], UNTIL_HEALED);
    for (node, old_disk) in old_disks.iter().enumerate() {
        cluster.crash_process(node, Crash::Kill);
        cluster.restore_directories(node, old_disk, &Directory::ALL);
        cluster.start_process(node);
    }
    for session in sessions.repeat(3) {
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.get_text_in_session(session, 0, "drink"), Err(BehindToken));
    }
    cluster.check_recovery();
}

#[test]
fn a_write_that_an_unknown_member_may_hold_is_lost_only_after_a_forced_removal() {
    let mut cluster = Simulation::start_cluster(&[2, 1]);
    let (unknown, session) = (cluster.create_node(2, "b"), cluster.create_session());
    cluster.partition_nodes(&[2, unknown], UNTIL_HEALED);
    cluster.start_process(unknown);
    _ = execute_request(&mut cluster, Add, unknown, 2);
    cluster.run_for(3 * SECOND);
    put_in_session(&mut cluster, session, 2, "drink");
    cluster.retire_node(2);
    for (request, answers) in
        [(RemoveUnreachable, [BehindToken; 2]), (Force, [SessionWriteLost, NotFound])]
    {
        execute_request(&mut cluster, request, 2, 0).unwrap();
        for expected in answers {
            cluster.run_for(SECOND);
            assert_eq!(cluster.get_text_in_session(session, 0, "drink"), Err(expected));
        }
    }
}

#[test]
fn a_session_is_told_once_that_its_write_was_lost_with_both_disks() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let session = cluster.create_session();
    put_in_session(&mut cluster, session, 2, "kept");
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    put_in_session(&mut cluster, session, 2, "lost");
    cluster.replace_disk(2);
    cluster.crash_process(3, Crash::Kill);
    cluster.heal_network();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_text_in_session(session, 0, "kept"), Err(BehindToken));

    cluster.replace_disk(3);
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_text_in_session(session, 0, "kept"), Err(SessionWriteLost));
    assert_eq!(cluster.get_token(session).writes().len(), 1);
    assert_eq!(cluster.get_text_in_session(session, 3, "kept").unwrap(), "tea");
}

#[test]
fn a_write_that_waits_for_a_commit_on_some_member_is_not_lost() {
    let mut cluster = Simulation::start_cluster(&[1, 1, 2]);
    let session = cluster.create_session();
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    cluster.starve_worker(1, Worker::Commit, UNTIL_HEALED);
    put_in_session(&mut cluster, session, 2, "drink");
    cluster.run_for(SECOND);
    [2, 3].into_iter().for_each(|node| cluster.replace_disk(node));
    cluster.heal_network();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_text_in_session(session, 0, "drink"), Err(BehindToken));
    cluster.check_recovery();
}

#[test]
fn a_write_on_a_process_that_the_replica_has_not_met_is_not_lost() {
    let mut cluster = Simulation::start_cluster(&[1, 2]);
    let session = cluster.create_session();
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    cluster.crash_process(1, Crash::Kill);
    cluster.start_process(1);
    cluster.run_for(SECOND * 5 / 4);
    put_in_session(&mut cluster, session, 1, "drink");
    assert!(
        cluster
            .get_replica(0)
            .session_losses()
            .start_loss_check(cluster.get_token(session))
            .is_some()
    );
    assert_eq!(cluster.get_text_in_session(session, 0, "drink"), Err(BehindToken));
    cluster.check_recovery();
}

#[test]
fn a_released_session_still_needs_the_writes_that_its_lost_write_depended_on() {
    let mut cluster = Simulation::start_cluster(&[1, 1, 2]);
    cluster.put_memory(0, "food", "rice").unwrap();
    let old_disk = cluster.copy_disk(0);
    let session = start_session(&mut cluster);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    put_in_session(&mut cluster, session, 2, "lost");
    assert_eq!(get_count("token: an entry depends on omitted writes"), 1);
    cluster.run_for(3 * SECOND);
    for node in [2, 3] {
        cluster.retire_node(node);
        execute_request(&mut cluster, Force, node, 0).unwrap();
    }
    for expected in [SessionWriteLost, NotFound] {
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_text_in_session(session, 0, "lost"), Err(expected));
    }

    cluster.crash_process(0, Crash::Kill);
    cluster.restore_directories(0, &old_disk, &Directory::ALL);
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    cluster.start_process(0);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_text_in_session(session, 0, "first"), Err(BehindToken));
}

#[test]
fn an_update_waits_for_a_read_version_whose_holders_are_stopped() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let session = cluster.create_session();
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.crash_process(2, Crash::Kill);
    cluster.start_process(2);
    cluster.run_for(3 * SECOND);
    cluster.put_memory(2, "drink", "coffee").unwrap();
    assert_eq!(cluster.get_text_in_session(session, 2, "drink").unwrap(), "coffee");
    [2, 3].into_iter().for_each(|node| cluster.crash_process(node, Crash::Kill));
    cluster.run_for(20 * SECOND);
    assert_eq!(update_text_in_session(&mut cluster, session, 0, "drink", "milk"), Err(BehindToken));
}

/// The version's old timestamp passed for proof that every member had announced its origin.
#[test]
fn an_update_waits_for_a_read_late_attempt_whose_origin_is_not_announced_yet() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let session = cluster.create_session();
    cluster.put_memory(0, "drink", "tea").unwrap();
    let write = cluster.begin_put("drink", "coffee");
    cluster.create_attempt(write, 2);
    cluster.run_for(12 * SECOND);
    // Node 0 keeps its link to the previous process of node 2 until the peer timeout.
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.crash_process(2, Crash::PowerLoss);
    cluster.start_process(2);
    assert!(cluster.run_until(2 * SECOND, |cluster| cluster.get_replica(2).check_ready().is_ok()));
    cluster.complete_write(write, 2).unwrap();
    assert_eq!(cluster.get_text_in_session(session, 2, "drink").unwrap(), "coffee");
    assert!(cluster.get_replica(0).get_status().peers.iter().all(|peer| peer.state.is_some()));
    assert_eq!(update_text_in_session(&mut cluster, session, 0, "drink", "milk"), Err(BehindToken));
    cluster.check_recovery();
}

/// The checker required a wait for an old disk that no replica could know of yet.
#[test]
fn an_update_does_not_wait_for_a_read_version_that_all_members_report_as_missing() {
    let mut cluster = Simulation::start_cluster(&[3]);
    let session = cluster.create_session();
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2], UNTIL_HEALED);
    let write = cluster.begin_put("drink", "coffee");
    let attempt = cluster.create_attempt(write, 2);
    cluster.deliver_attempt(attempt, 2);
    cluster.run_for(SECOND / 5);
    assert_eq!(cluster.get_text_in_session(session, 2, "drink").unwrap(), "coffee");
    let backup = cluster.copy_disk(2);
    cluster.crash_process(2, Crash::Kill);
    cluster.wipe_disk(2);
    cluster.heal_faults();
    cluster.wait_for_convergence();
    cluster.run_for(11 * SECOND);
    cluster.crash_process(2, Crash::PowerLoss);
    cluster.restore_directories(2, &backup, &Directory::ALL);
    assert_eq!(update_text_in_session(&mut cluster, session, 0, "drink", "milk"), Ok(()));
    cluster.check_recovery();
}

/// A token omitted every version that all members had held.
#[test]
fn an_update_on_reverted_disks_waits_for_the_newest_version_that_its_session_read() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let session = cluster.create_session();
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.put_memory(1, "food", "rice").unwrap();
    cluster.wait_for_convergence();
    let snapshots = [2, 3].map(|node| (node, cluster.copy_disk(node)));
    cluster.put_memory(0, "drink", "coffee").unwrap();
    cluster.run_for(2 * SECOND);
    for id in ["food", "drink", "food"] {
        cluster.get_text_in_session(session, 0, id).unwrap();
    }
    assert_eq!(cluster.get_token(session).reads().len(), 1);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    for (node, snapshot) in &snapshots {
        cluster.crash_process(*node, Crash::Kill);
        cluster.restore_directories(*node, snapshot, &Directory::ALL);
    }
    (2..4).for_each(|node| cluster.start_process(node));
    cluster.run_for(12 * SECOND);
    assert_eq!(update_text_in_session(&mut cluster, session, 2, "drink", "milk"), Err(BehindToken));
    cluster.check_recovery();
    assert_eq!(update_text_in_session(&mut cluster, session, 2, "drink", "milk"), Ok(()));
}

/// A token omitted a delete that all members had held, so the update succeeded and then lost.
#[test]
fn an_update_on_reverted_disks_waits_for_a_delete_that_its_session_read() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let session = cluster.create_session();
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    let snapshots = [2, 3].map(|node| (node, cluster.copy_disk(node)));
    execute_operation(&mut cluster, 0, Operation::Delete { id: "drink".to_owned() });
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_text_in_session(session, 0, "drink"), Err(NotFound));
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    for (node, snapshot) in &snapshots {
        cluster.crash_process(*node, Crash::Kill);
        cluster.restore_directories(*node, snapshot, &Directory::ALL);
    }
    (2..4).for_each(|node| cluster.start_process(node));
    cluster.run_for(12 * SECOND);
    assert_eq!(update_text_in_session(&mut cluster, session, 2, "drink", "milk"), Err(BehindToken));
}

/// A token kept only the reads of its 24 most recent origins.
#[test]
fn an_update_waits_for_reads_from_more_origins_than_a_token_lists() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.put_memory(0, "drink", "water").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let session = cluster.create_session();
    for index in 0..52 {
        let id = if index == 0 { "drink" } else { "food" };
        cluster.put_memory(0, id, "tea").unwrap();
        cluster.get_text_in_session(session, 1, id).unwrap();
        cluster.crash_process(0, Crash::Kill);
        cluster.start_process(0);
        cluster.run_for(3 * SECOND);
    }
    assert!(cluster.get_token(session).reads().len() <= 48);
    assert_eq!(update_text_in_session(&mut cluster, session, 2, "drink", "milk"), Err(BehindToken));

    cluster.check_recovery();
    cluster.run_for(11 * SECOND);
    update_text_in_session(&mut cluster, session, 2, "drink", "milk").unwrap();
    assert_eq!(cluster.get_token(session).omitted_reads_time.0, 0);
}
