//! S7: after compaction, a repair restores the previous version of a memory or none.

use recallstore_model::{ErrorCode, Incarnation, Sequence};
use recallstore_replica::Worker;
use recallstore_simulator::{Crash, LastCopyFault, Simulation, WriteIndex};

use crate::compaction::start_without_history;
use crate::losses::{WIPE_AND_RESTART, get_latest_entry};
use crate::{
    SECOND, UNTIL_HEALED, build_patch, build_text_update, execute_operation, put_memories,
    send_attempt,
};

const CORRUPT_IN_PLACE: LastCopyFault =
    LastCopyFault { wipes_others: false, restarts: false, ..WIPE_AND_RESTART };

/// Puts the previous version into a closed segment. Returns an older put whose first attempt is lost.
fn start_with_previous_version() -> (Simulation, WriteIndex) {
    let mut cluster = start_without_history(&[2]);
    let older = cluster.begin_put("drink", "older version");
    cluster.create_attempt(older, 0);
    cluster.run_for(SECOND / 10);
    cluster.put_memory(0, "drink", "previous version").unwrap();
    put_memories(&mut cluster, 0, 60);
    cluster.compact_nodes([0, 1]);
    (cluster, older)
}

/// Returns the entry of the current version, once it has passed the retention.
fn put_current_version(cluster: &mut Simulation) -> (Incarnation, Sequence) {
    cluster.put_memory(0, "drink", "current version").unwrap();
    cluster.run_for(2 * SECOND);
    get_latest_entry(cluster)
}

/// Makes the purge of `nodes` find the loss of entry `id`, after it has rewritten the earlier segments.
fn lose_entry_during_purge(cluster: &mut Simulation, nodes: &[usize], id: (Incarnation, Sequence)) {
    cluster.list_nodes().for_each(|node| cluster.starve_worker(node, Worker::Scrub, SECOND));
    cluster.run_for(SECOND / 10);
    cluster.corrupt_all_copies(0, id, CORRUPT_IN_PLACE);
    nodes.iter().for_each(|node| cluster.start_compaction(*node));
    cluster.run_for(10 * SECOND);
    cluster.check_recovery();
}

/// The scan for garbage read only flushed rows, so it kept no header of the previous version.
#[test]
fn a_repair_restores_no_older_version_that_was_unflushed_during_a_compaction() {
    let (mut cluster, older) = start_with_previous_version();
    let id = put_current_version(&mut cluster);
    for node in [0, 1] {
        cluster.starve_worker(node, Worker::Flush, SECOND / 2);
        cluster.start_compaction(node);
    }
    cluster.run_for(SECOND / 4);
    assert!(cluster.is_stored(0, "previous version"));
    send_attempt(&mut cluster, older, 0).unwrap();
    cluster.run_for(SECOND);
    assert!(cluster.is_stored(0, "older version") && !cluster.is_stored(0, "previous version"));
    cluster.destroy_entry(0, id, CORRUPT_IN_PLACE);
    assert_eq!(cluster.get_text(0, "drink"), Err(ErrorCode::NotFound));
}

/// The purge removed the previous version before it reached the segment of the older one.
#[test]
fn a_repair_during_a_purge_restores_no_older_version() {
    let (mut cluster, older) = start_with_previous_version();
    send_attempt(&mut cluster, older, 0).unwrap();
    let id = put_current_version(&mut cluster);
    lose_entry_during_purge(&mut cluster, &[0, 1], id);
    assert_eq!(cluster.get_text(0, "drink"), Err(ErrorCode::NotFound));
}

#[test]
fn a_purge_removes_the_header_of_a_previous_version_that_precedes_an_older_one() {
    let (mut cluster, older) = start_with_previous_version();
    send_attempt(&mut cluster, older, 0).unwrap();
    put_current_version(&mut cluster);
    cluster.check_full_compaction();
}

/// Only the greatest update kept its header, so the memory returned without the patch.
#[test]
fn a_repair_restores_no_subset_of_concurrent_updates() {
    let mut cluster = start_without_history(&[2, 2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    execute_operation(&mut cluster, 0, build_patch("drink", r#"{"level":1}"#));
    put_memories(&mut cluster, 0, 60);
    cluster.compact_nodes([0]);
    execute_operation(&mut cluster, 2, build_text_update("drink", "milk"));
    cluster.heal_faults();
    cluster.wait_for_convergence();
    let id = put_current_version(&mut cluster);
    (1..4).for_each(|node| cluster.starve_worker(node, Worker::Compact, UNTIL_HEALED));
    lose_entry_during_purge(&mut cluster, &[0], id);
    // That the memory can be absent although the peers have both updates is a known issue.
    match cluster.get_text(0, "drink") {
        Ok(text) => {
            assert_eq!(text, "milk");
            assert_eq!(cluster.get_metadata(0, "drink").unwrap(), r#"{"level":1}"#);
        }
        Err(code) => assert_eq!(code, ErrorCode::NotFound),
    }
}

/// A known issue: a skip does not name its memory, so nothing shows that a version lay in between.
#[test]
#[should_panic(expected = "violation S7")]
fn a_repair_restores_no_older_version_that_arrived_after_a_compaction() {
    let (mut cluster, older) = start_with_previous_version();
    let id = put_current_version(&mut cluster);
    cluster.compact_nodes([0, 1]);
    send_attempt(&mut cluster, older, 0).unwrap();
    cluster.wait_for_convergence();
    cluster.destroy_entry(0, id, CORRUPT_IN_PLACE);
}

/// Compaction kept only the header of the version directly below the current one.
#[test]
fn a_repair_of_two_lost_versions_restores_no_older_version() {
    let (mut cluster, older) = start_with_previous_version();
    send_attempt(&mut cluster, older, 0).unwrap();
    let put_id = put_current_version(&mut cluster);
    let last_id = put_current_version(&mut cluster);
    cluster.list_nodes().for_each(|node| cluster.starve_worker(node, Worker::Scrub, SECOND));
    cluster.run_for(SECOND / 10);
    cluster.corrupt_all_copies(0, put_id, CORRUPT_IN_PLACE);
    lose_entry_during_purge(&mut cluster, &[0, 1], last_id);
    assert_eq!(cluster.get_text(0, "drink"), Err(ErrorCode::NotFound));
}

/// The previous version counted as lost, because the peer had only its compacted range.
#[test]
fn a_repair_restores_no_older_version_if_the_previous_one_is_corrupt_and_a_peer_has_removed_it() {
    let mut cluster = start_without_history(&[2]);
    cluster.starve_worker(0, Worker::Compact, UNTIL_HEALED);
    cluster.put_memory(0, "drink", "older version").unwrap();
    cluster.put_memory(0, "seat", "window").unwrap();
    let ids = [put_current_version(&mut cluster), put_current_version(&mut cluster)];
    cluster.compact_nodes([1]);
    cluster.list_nodes().for_each(|node| cluster.starve_worker(node, Worker::Scrub, SECOND));
    cluster.run_for(SECOND / 10);
    cluster.starve_worker(1, Worker::Repair, 5 * SECOND);
    ids.into_iter().for_each(|id| cluster.corrupt_all_copies(0, id, CORRUPT_IN_PLACE));
    cluster.run_for(10 * SECOND);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink"), Err(ErrorCode::NotFound));
}

/// A known issue: the repair takes a session's dependency on the lost entry for that of a compacted
/// range, which could hide a version in between.
#[test]
#[should_panic(expected = "the repair has dropped the previous version")]
fn a_repair_restores_the_previous_version_although_a_session_depends_on_the_lost_one() {
    for has_dependency in [false, true] {
        let mut cluster = Simulation::start_cluster(&[2]);
        cluster.put_memory(0, "drink", "previous version").unwrap();
        let session = cluster.create_session();
        let write = cluster.begin_put_in_session(session, "drink", "current version");
        cluster.complete_write(write, 0).unwrap();
        let id = get_latest_entry(&cluster);
        put_memories(&mut cluster, 0, 30);
        cluster.crash_process(0, Crash::Kill);
        cluster.start_process(0);
        cluster.wait_for_convergence();
        cluster.run_for(SECOND);
        let session = if has_dependency { session } else { cluster.create_session() };
        let write = cluster.begin_put_in_session(session, "seat", "aisle");
        cluster.complete_write(write, 1).unwrap();
        cluster.wait_for_convergence();
        cluster.starve_worker(1, Worker::Repair, 10 * SECOND);
        cluster.corrupt_all_copies(0, id, CORRUPT_IN_PLACE);
        cluster.run_for(8 * SECOND);
        let text = cluster.get_text(0, "drink");
        assert!(!has_dependency || text.is_ok(), "the repair has dropped the previous version");
        assert_eq!(text.unwrap(), "previous version");
    }
}
