//! Splits of a shard. The boundary "m" separates the assistants `LOWER` and `UPPER`, and by default
//! the nodes with even numbers form the lower child.

use std::time::Duration;

use recallstore_model::{ErrorCode, ShardId, SplitPhase, SplitRequest};
use recallstore_replica::{Directory, Readiness, Worker};
use recallstore_simulator::{
    Corruption, Crash, Image, MemberRequest, Parameters, RetryStyle, Simulation,
};

use crate::losses::WIPE_AND_RESTART;
use crate::{SECOND, UNTIL_HEALED, put_memories};

const LOWER: &str = "alice";
const UPPER: &str = "zoe";

fn start_cluster(region_sizes: &[usize]) -> Simulation {
    let mut parameters = Parameters::for_script(region_sizes);
    parameters.has_splits = true;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    for assistant in [LOWER, UPPER] {
        put_text(&mut cluster, 0, assistant, &format!("first text of {assistant}")).unwrap();
    }
    cluster
}

fn start_split_cluster(region_sizes: &[usize]) -> Simulation {
    let mut cluster = start_cluster(region_sizes);
    cluster.propose_split(0, "m").unwrap();
    cluster.wait_for_convergence();
    cluster
}

fn put_text(
    cluster: &mut Simulation,
    node: usize,
    assistant: &'static str,
    text: &str,
) -> Result<(), ErrorCode> {
    cluster.set_assistant(assistant);
    cluster.put_memory(node, "m", text)
}

fn get_text(
    cluster: &mut Simulation,
    node: usize,
    assistant: &'static str,
) -> Result<String, ErrorCode> {
    cluster.set_assistant(assistant);
    cluster.get_text(node, "m")
}

fn get_phase(cluster: &Simulation, node: usize) -> Option<SplitPhase> {
    cluster.get_replica(node).get_split_phase(ShardId::ROOT)
}

/// Stops within a millisecond after `node` has entered `phase` of the first split.
fn run_until_phase(cluster: &mut Simulation, node: usize, phase: SplitPhase) {
    let deadline = cluster.get_time() + 10 * SECOND;
    while get_phase(cluster, node) < Some(phase) {
        assert!(cluster.get_time() < deadline, "node {node} did not enter {phase:?}");
        cluster.run_for(Duration::from_millis(1));
    }
}

fn request_split(
    cluster: &mut Simulation,
    parent_id: &str,
    request: &SplitRequest,
) -> Result<(), ErrorCode> {
    let result = cluster.send_split_request(0, parent_id.parse().unwrap(), request);
    assert!(cluster.run_until(5 * SECOND, |_| result.lock().is_some()));
    result.lock().unwrap()
}

fn build_request(boundary: &str) -> SplitRequest {
    SplitRequest { boundary: Some(boundary.to_owned()), ..SplitRequest::default() }
}

fn change_member(
    cluster: &mut Simulation,
    request: MemberRequest,
    node: usize,
    coordinator: usize,
) -> Result<(), ErrorCode> {
    let result = cluster.send_member_request(request, node, coordinator);
    assert!(cluster.run_until(10 * SECOND, |_| result.lock().is_some()));
    result.lock().unwrap()
}

#[test]
fn each_child_serves_and_stores_only_its_own_assistants() {
    let mut cluster = start_split_cluster(&[4, 4]);
    for node in 0..8 {
        let [own, other] = if node % 2 == 0 { [LOWER, UPPER] } else { [UPPER, LOWER] };
        assert_eq!(get_text(&mut cluster, node, own), Ok(format!("first text of {own}")));
        assert_eq!(get_text(&mut cluster, node, other), Err(ErrorCode::WrongShard));
        assert_eq!(put_text(&mut cluster, node, other, "text"), Err(ErrorCode::WrongShard));
        assert!(!cluster.is_stored(node, &format!("first text of {other}")));
    }
    cluster.check_recovery();
}

#[test]
fn a_child_splits_again_at_its_default_boundary() {
    let mut cluster = start_split_cluster(&[8]);
    let request = SplitRequest::default();
    assert_eq!(request_split(&mut cluster, "s0", &request), Err(ErrorCode::PreconditionFailed));
    put_text(&mut cluster, 0, "bob", "first text of bob").unwrap();
    request_split(&mut cluster, "s0", &request).unwrap();
    cluster.wait_for_convergence();
    let shards = [0, 2, 1].map(|node| cluster.get_stored_shard(node).to_string());
    assert_eq!(shards, [r#"s00 ["", "b")"#, r#"s01 ["b", "m")"#, r#"s1 ["m", unbounded)"#]);
    // Its configuration still has `s`, and all eight members.
    cluster.replace_disk(6);
    cluster.wait_for_convergence();
    assert_eq!(get_text(&mut cluster, 6, "bob").unwrap(), "first text of bob");
    cluster.check_recovery();
}

#[test]
fn invalid_requests_are_refused_and_a_repeat_has_no_effect() {
    let mut cluster = start_cluster(&[2, 2]);
    let valid = SplitRequest { allows_single_member_regions: true, ..build_request("m") };
    let with_upper = |names: &[&str]| SplitRequest {
        upper_members: Some(names.iter().map(|name| name.parse().unwrap()).collect()),
        ..valid.clone()
    };
    for (parent_id, request, expected) in [
        ("s1", valid.clone(), ErrorCode::NotFound),
        ("s", build_request(""), ErrorCode::InvalidRequest),
        ("s", with_upper(&["a1", "c9"]), ErrorCode::InvalidRequest),
        ("s", with_upper(&["a1"]), ErrorCode::PreconditionFailed),
        ("s", build_request("m"), ErrorCode::PreconditionFailed),
    ] {
        assert_eq!(request_split(&mut cluster, parent_id, &request), Err(expected), "{request:?}");
    }
    cluster.crash_process(3, Crash::Kill);
    cluster.run_for(SECOND);
    assert_eq!(request_split(&mut cluster, "s", &valid), Err(ErrorCode::PreconditionFailed));
    cluster.start_process(3);
    cluster.wait_for_convergence();
    assert_eq!(get_phase(&cluster, 0), None);
    for _ in 0..2 {
        request_split(&mut cluster, "s", &valid).unwrap();
        cluster.wait_for_convergence();
    }
    let other = build_request("n");
    assert_eq!(request_split(&mut cluster, "s", &other), Err(ErrorCode::PreconditionFailed));
    assert_eq!(request_split(&mut cluster, "s0", &other), Err(ErrorCode::InvalidRequest));
    assert_eq!(cluster.get_stored_shard(0).to_string(), r#"s0 ["", "m")"#);
}

#[test]
fn a_cut_off_region_takes_writes_in_every_phase_also_after_a_restart() {
    for phase in [SplitPhase::Proposed, SplitPhase::Activated, SplitPhase::Detached] {
        let mut cluster = start_cluster(&[4, 4]);
        cluster.send_split_request(0, ShardId::ROOT, &build_request("m"));
        run_until_phase(&mut cluster, 0, phase);
        cluster.partition_nodes(&[0, 1, 2, 3], UNTIL_HEALED);
        for restarts in [false, true] {
            for node in (0..8).filter(|_| restarts) {
                cluster.crash_process(node, Crash::PowerLoss);
                cluster.start_process(node);
            }
            cluster.run_for(3 * SECOND);
            for (node, assistant) in [(0, LOWER), (1, UPPER), (4, LOWER), (5, UPPER)] {
                let result = put_text(&mut cluster, node, assistant, "written in a partition");
                assert_eq!(result, Ok(()), "node {node} in {phase:?}");
            }
        }
        assert!(phase == SplitPhase::Detached || get_phase(&cluster, 0) == Some(phase));
        cluster.check_recovery();
    }
}

#[test]
fn writes_wait_for_the_links_that_a_detach_closes() {
    let mut cluster = start_cluster(&[2, 2, 2, 2]);
    let request = SplitRequest { allows_single_member_regions: true, ..build_request("m") };
    cluster.send_split_request(0, ShardId::ROOT, &request);
    run_until_phase(&mut cluster, 0, SplitPhase::Detached);
    assert!(cluster.get_replica(0).list_links().is_empty());
    assert!(cluster.get_replica(0).members().find_reconnecting_peer().is_some());
    put_text(&mut cluster, 0, LOWER, "written without a link").unwrap();
    cluster.check_recovery();
    assert_eq!(cluster.get_replica(0).members().find_reconnecting_peer(), None);
}

/// The others cannot pass the barrier without the new disk, which links to none of them.
#[test]
fn an_empty_disk_passes_on_a_detach_whose_only_other_witness_has_died() {
    let mut cluster = start_cluster(&[4]);
    cluster.send_split_request(0, ShardId::ROOT, &build_request("m"));
    (1..4).for_each(|node| run_until_phase(&mut cluster, node, SplitPhase::Activated));
    (1..4).for_each(|node| cluster.starve_worker(node, Worker::Commit, UNTIL_HEALED));
    run_until_phase(&mut cluster, 0, SplitPhase::Detached);
    cluster.partition_nodes(&[0, 2], UNTIL_HEALED);
    [1, 3].into_iter().for_each(|node| cluster.crash_process(node, Crash::Kill));
    cluster.replace_disk(2);
    run_until_phase(&mut cluster, 2, SplitPhase::Detached);
    cluster.crash_process(0, Crash::Kill);
    assert!(cluster.get_replica(2).get_status().watermark.is_empty());
    cluster.heal_network();
    [1, 3].into_iter().for_each(|node| cluster.start_process(node));
    assert_eq!(get_phase(&cluster, 1), Some(SplitPhase::Activated));
    run_until_phase(&mut cluster, 1, SplitPhase::Detached);
    cluster.check_recovery();
}

/// Returns a cluster in which the crash of node 3 keeps the others in the phase `activated`.
fn start_activated_cluster() -> Simulation {
    let mut cluster = start_cluster(&[6]);
    cluster.send_split_request(0, ShardId::ROOT, &build_request("m"));
    run_until_phase(&mut cluster, 0, SplitPhase::Activated);
    cluster.crash_process(3, Crash::Kill);
    cluster.run_for(SECOND);
    assert_eq!(get_phase(&cluster, 0), Some(SplitPhase::Activated));
    cluster
}

#[test]
fn only_the_own_child_holds_second_copies_and_prevents_isolation() {
    let mut cluster = start_activated_cluster();
    assert!(cluster.get_replica(0).get_status().is_safe_to_wipe);
    assert!(!cluster.get_replica(1).get_status().is_safe_to_wipe);
    cluster.partition_nodes(&[2, 4], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    assert_eq!(put_text(&mut cluster, 0, LOWER, "text"), Err(ErrorCode::NoPeer));
    put_text(&mut cluster, 2, LOWER, "text").unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(get_text(&mut cluster, 0, LOWER), Err(ErrorCode::NoPeer));
    cluster.check_recovery();
}

#[test]
fn after_the_activation_a_replica_changes_only_the_members_of_its_own_child() {
    let mut cluster = start_activated_cluster();
    let drain = change_member(&mut cluster, MemberRequest::Drain, 2, 0);
    assert_eq!(drain, Err(ErrorCode::PreconditionFailed));
    cluster.retire_node(3);
    let added = cluster.create_node(1, "a");
    cluster.start_process(added);
    for (request, node) in [(MemberRequest::RemoveUnreachable, 3), (MemberRequest::Add, added)] {
        assert_eq!(change_member(&mut cluster, request, node, 0), Err(ErrorCode::WrongShard));
        assert_eq!(change_member(&mut cluster, request, node, 1), Ok(()));
    }
    cluster.wait_for_convergence();
    assert_eq!(get_text(&mut cluster, added, UPPER).unwrap(), "first text of zoe");
    cluster.check_recovery();
}

#[test]
fn a_proposal_waits_until_an_addition_fills_its_child() {
    let mut cluster = start_cluster(&[4]);
    cluster.starve_worker(3, Worker::Commit, UNTIL_HEALED);
    cluster.propose_split(0, "m").unwrap();
    cluster.retire_node(3);
    cluster.run_for(3 * SECOND);
    change_member(&mut cluster, MemberRequest::RemoveUnreachable, 3, 0).unwrap();
    cluster.run_for(3 * SECOND);
    assert_eq!(get_phase(&cluster, 0), Some(SplitPhase::Proposed));
    let added = cluster.create_node_in_shard(0, "a", "s1".parse().unwrap());
    cluster.start_process(added);
    change_member(&mut cluster, MemberRequest::Add, added, 0).unwrap();
    cluster.wait_for_convergence();
    assert_eq!(get_text(&mut cluster, added, UPPER).unwrap(), "first text of zoe");
    cluster.check_recovery();
}

/// The write's token has to name the parent, or the upper child would never wait for it.
#[test]
fn a_write_for_the_sibling_that_is_acknowledged_after_the_activation_keeps_its_token() {
    let mut cluster = start_cluster(&[4, 4]);
    cluster.send_split_request(4, ShardId::ROOT, &build_request("m"));
    run_until_phase(&mut cluster, 0, SplitPhase::Proposed);
    cluster.set_assistant(UPPER);
    let session = cluster.create_session();
    let mut attempts = Vec::new();
    while get_phase(&cluster, 0) == Some(SplitPhase::Proposed) {
        let write = cluster.begin_put_in_session(session, &format!("m{}", attempts.len()), "text");
        cluster.set_durability(write, recallstore_replica::Durability::Region);
        attempts.push(cluster.create_attempt(write, 0));
        cluster.deliver_attempt(attempts[attempts.len() - 1], 0);
        cluster.run_for(Duration::from_millis(10));
    }
    attempts.retain(|attempt| cluster.get_attempt_result(*attempt).is_none());
    cluster.run_for(SECOND);
    let results = attempts.iter().filter_map(|attempt| cluster.get_attempt_result(*attempt));
    let mut shard_ids = Vec::from_iter(results.flatten().map(|response| response.token.shard_id));
    shard_ids.dedup();
    assert_eq!(shard_ids, [ShardId::ROOT]);
    cluster.check_recovery();
}

/// The token counts the eight members of the parent, and its child has only four.
#[test]
fn a_token_from_before_the_split_still_learns_of_a_lost_write() {
    let mut cluster = start_cluster(&[4, 4]);
    cluster.set_assistant(LOWER);
    let session = cluster.create_session();
    let write = cluster.begin_put_in_session(session, "early", "text");
    cluster.complete_write(write, 0).unwrap();
    cluster.propose_split(0, "m").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[0, 2], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    let write = cluster.begin_put_in_session(session, "lost", "text");
    cluster.complete_write(write, 0).unwrap();
    [0, 2].into_iter().for_each(|node| cluster.crash_process(node, Crash::Kill));
    [0, 2].into_iter().for_each(|node| cluster.replace_disk(node));
    cluster.heal_faults();
    cluster.wait_for_convergence();
    let result = cluster.get_text_in_session(session, 4, "lost");
    assert!(result == Err(ErrorCode::SessionWriteLost), "violation S3: the read got {result:?}");
}

#[test]
fn a_region_that_took_writes_on_snapshots_from_before_the_split_stops_and_keeps_them() {
    let mut cluster = start_cluster(&[4, 4]);
    cluster.wait_for_convergence();
    let snapshots = [0, 1, 2, 3].map(|node| cluster.copy_disk(node));
    cluster.propose_split(0, "m").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[0, 1, 2, 3], UNTIL_HEALED);
    (0..4).for_each(|node| cluster.crash_process(node, Crash::Kill));
    for (node, snapshot) in snapshots.iter().enumerate() {
        cluster.restore_directories(node, snapshot, &Directory::ALL);
        cluster.start_process(node);
    }
    cluster.run_for(3 * SECOND);
    put_text(&mut cluster, 0, UPPER, "written on a snapshot").unwrap();
    cluster.run_for(SECOND);
    // No process then remembers that it has served.
    for node in 0..4 {
        cluster.crash_process(node, Crash::PowerLoss);
    }
    cluster.heal_faults();
    for _ in 0..2 {
        cluster.run_for(15 * SECOND);
        for node in 0..4 {
            assert_eq!(cluster.get_replica(node).get_status().readiness, Readiness::MissedSplit);
            assert!(cluster.is_stored(node, "written on a snapshot"));
        }
        cluster.crash_process(0, Crash::PowerLoss);
        cluster.start_process(0);
    }
}

/// Returns a split cluster in which node 0 has the activation only in a salvage file, and node 2
/// has an empty disk.
fn start_with_salvaged_activation() -> Simulation {
    let mut cluster = start_cluster(&[4]);
    // Any member can write the activation, so each origin loses an earlier entry.
    let ids = [0, 1, 2, 3].map(|node| {
        cluster.set_assistant(LOWER);
        cluster.put_memory(node, &format!("m{node}"), "tea").unwrap();
        let (replica, status) = (cluster.get_replica(node), cluster.get_replica(node).get_status());
        let origin = replica.config().origin.incarnation;
        (origin, status.watermark.get(origin))
    });
    cluster.propose_split(0, "m").unwrap();
    cluster.wait_for_convergence();
    cluster.focus_on_shard(0);
    ids.into_iter().for_each(|id| cluster.corrupt_all_copies(0, id, WIPE_AND_RESTART));
    cluster.crash_process(0, Crash::Kill);
    cluster.restore_directories(0, &Image::default(), &[Directory::Rows, Directory::Index]);
    cluster.start_process(0);
    cluster
}

/// The replica took the sibling's members for its own, and waited for their answers.
#[test]
fn a_loss_does_not_wait_for_the_sibling_if_the_activation_is_salvaged() {
    let mut cluster = start_with_salvaged_activation();
    cluster.check_recovery();
    assert_eq!(cluster.get_replica(2).get_status().lost_entry_count, 4);
}

/// The configuration of node 2 still has `s`, and only a member of the sibling could correct that.
#[test]
fn a_salvaged_activation_tells_an_empty_disk_its_shard() {
    let mut cluster = start_with_salvaged_activation();
    [1, 3].into_iter().for_each(|node| cluster.crash_process(node, Crash::Kill));
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_replica(2).get_status().lost_entry_count, 4);
}

/// The simulated operator took the lost activation for a finished one, and added no member.
#[test]
fn the_operator_fills_a_child_whose_activation_was_lost() {
    let mut cluster = start_cluster(&[4]);
    cluster.send_split_request(0, ShardId::ROOT, &build_request("m"));
    let find_activated = |cluster: &Simulation| {
        (0..4).find(|node| get_phase(cluster, *node) == Some(SplitPhase::Activated))
    };
    while find_activated(&cluster).is_none() {
        cluster.run_for(Duration::from_micros(1));
    }
    let writer = find_activated(&cluster).unwrap();
    (0..4).for_each(|node| cluster.crash_process(node, Crash::PowerLoss));
    cluster.replace_disk(writer);
    let (dead, coordinator) = (writer ^ 1, writer ^ 2);
    (0..4).for_each(|node| cluster.start_process(node));
    cluster.starve_worker(dead, Worker::Commit, UNTIL_HEALED);
    assert!(
        cluster.run_until(15 * SECOND, |cluster| cluster
            .get_replica(coordinator)
            .check_ready()
            .is_ok())
    );
    cluster.retire_node(dead);
    assert_eq!(get_phase(&cluster, coordinator), Some(SplitPhase::Proposed));
    cluster.repeat_until_acknowledged(MemberRequest::Force, dead);
    cluster.supervise_splits();
    cluster.check_recovery();
}

/// A flush had ended within the last segment to clean, and only further writes caused the next one.
#[test]
fn a_cleanup_ends_wherever_the_last_write_falls() {
    for (earlier_count, write_count) in (40..56).flat_map(|count| [(count, 3), (count, 6)]) {
        let mut parameters = Parameters::for_script(&[4]);
        (parameters.has_splits, parameters.settings.segment_bytes) = (true, 1500);
        let mut cluster = Simulation::new(parameters);
        cluster.wait_for_convergence();
        put_memories(&mut cluster, 0, earlier_count);
        cluster.propose_split(0, "m").unwrap();
        run_until_phase(&mut cluster, 0, SplitPhase::Detached);
        cluster.run_for(Duration::from_millis(1));
        cluster.starve_worker(0, Worker::Compact, 2 * SECOND);
        cluster.set_assistant(LOWER);
        put_memories(&mut cluster, 0, write_count);
        run_until_phase(&mut cluster, 0, SplitPhase::Complete);
    }
}

/// A power loss kept the cleanup's progress and undid the removal of a segment. The start then used
/// that segment instead of its unreadable rewrite.
#[test]
fn a_segment_that_returns_after_a_power_loss_is_cleaned_again() {
    for seed in 0..30 {
        let mut parameters = Parameters::for_script(&[4]);
        (parameters.has_splits, parameters.seed) = (true, seed);
        let mut cluster = Simulation::new(parameters);
        cluster.wait_for_convergence();
        put_memories(&mut cluster, 0, 30);
        cluster.propose_split(0, "m").unwrap();
        let has_progress = |name: &String| name.ends_with(".cleaned");
        while !cluster.list_files(0, Directory::Log).iter().any(has_progress) {
            cluster.run_for(Duration::from_micros(50));
        }
        cluster.crash_process(0, Crash::PowerLoss);
        // Only the name of a rewritten segment has four numbers.
        let is_rewrite = |name: &String| name.ends_with(".log") && name.matches('-').count() == 3;
        if let Some(index) = cluster.list_files(0, Directory::Log).iter().position(is_rewrite) {
            cluster.corrupt_file(0, Directory::Log, index, -1, Corruption::ReadError);
        }
        cluster.start_process(0);
        cluster.check_recovery();
    }
}

#[test]
fn an_index_from_before_the_split_is_cleaned_again() {
    let mut cluster = start_cluster(&[4]);
    crate::put_memories(&mut cluster, 0, 40);
    cluster.wait_for_convergence();
    let snapshot = cluster.copy_disk(0);
    cluster.propose_split(0, "m").unwrap();
    cluster.wait_for_convergence();
    cluster.crash_process(0, Crash::Kill);
    cluster.restore_directories(0, &snapshot, &[Directory::Index]);
    cluster.start_process(0);
    assert_eq!(get_phase(&cluster, 0), Some(SplitPhase::Detached));
    cluster.check_recovery();
}

#[test]
fn a_single_snapshot_from_before_the_split_catches_up_in_its_child() {
    let mut cluster = start_cluster(&[4]);
    let snapshot = cluster.copy_disk(1);
    cluster.propose_split(0, "m").unwrap();
    cluster.wait_for_convergence();
    put_text(&mut cluster, 3, UPPER, "second text").unwrap();
    cluster.crash_process(1, Crash::Kill);
    cluster.restore_directories(1, &snapshot, &Directory::ALL);
    cluster.check_recovery();
    assert_eq!(get_text(&mut cluster, 1, UPPER).unwrap(), "second text");
    assert!(!cluster.is_stored(1, "first text of alice"));
}

/// The write follows the activation, so it is not in the cut, and the sibling's copy does not count.
#[test]
fn an_unacknowledged_write_that_only_the_sibling_received_is_lost_with_its_origin() {
    let mut cluster = start_cluster(&[6]);
    cluster.send_split_request(0, ShardId::ROOT, &build_request("m"));
    (0..6).for_each(|node| run_until_phase(&mut cluster, node, SplitPhase::Activated));
    // Nodes 0 and 1 receive no further report, and so keep their link while the others detach.
    for (sender, receiver) in (2..6).flat_map(|sender| [(sender, 0), (sender, 1)]) {
        cluster.block_traffic(sender, receiver, UNTIL_HEALED);
    }
    [2, 4].into_iter().for_each(|node| run_until_phase(&mut cluster, node, SplitPhase::Detached));
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    cluster.set_assistant(LOWER);
    let write = cluster.begin_put("late", "text without a second copy");
    cluster.set_retry_style(write, RetryStyle::OpaqueKey);
    let attempt = cluster.create_attempt(write, 0);
    cluster.deliver_attempt(attempt, 0);
    cluster.run_for(SECOND / 5);
    assert!(cluster.is_stored(1, "text without a second copy"));
    assert!(!cluster.get_attempt_result(attempt).is_some_and(Result::is_ok));
    cluster.retire_node(0);
    cluster.repeat_until_acknowledged(MemberRequest::RemoveUnreachable, 0);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "late"), Err(ErrorCode::NotFound));
}
