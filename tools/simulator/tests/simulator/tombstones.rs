//! E5: deletes leave the store after their retention, and no returning disk revives a memory.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use recallstore_model::ErrorCode::{CatchingUp, NotFound};
use recallstore_model::ImportOutcome::{self, Created, Deleted, Erased};
use recallstore_model::{OperationKind, Token};
use recallstore_replica::{
    Directory, ExecutionMode, Operation, Readiness, Settings, Trace, Worker,
};
use recallstore_simulator::{Crash, Image, Parameters, RetryStyle, Simulation, get_count};

use crate::compaction::delete_memory;
use crate::retries::build_memory;
use crate::{
    SECOND, UNTIL_HEALED, build_text_update, execute_operation, put_memories, send_attempt,
};

const RETENTION: Duration = Duration::from_secs(4);

/// Returns a cluster that stores the memory "drink", and has a horizon.
fn start_with_horizon(region_sizes: &[usize]) -> Simulation {
    start_with_retention(region_sizes, RETENTION)
}

fn start_with_retention(region_sizes: &[usize], retention: Duration) -> Simulation {
    let mut cluster = start_without_checkpoint(region_sizes, retention);
    cluster.run_for(3 * retention);
    cluster
}

fn start_without_checkpoint(region_sizes: &[usize], retention: Duration) -> Simulation {
    let mut parameters = Parameters::for_script(region_sizes);
    parameters.settings = Settings {
        history_retention: Duration::from_secs(1),
        min_key_lifetime: Duration::from_secs(1),
        tombstone_retention: retention,
        ..parameters.settings
    };
    parameters.drops_tombstones = true;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster
}

fn import_memory(cluster: &mut Simulation, node: usize, id: &str, text: &str) -> ImportOutcome {
    let import = cluster.begin_import(id, text);
    send_attempt(cluster, import, node).unwrap().import_outcomes[0]
}

fn restart_from_image(cluster: &mut Simulation, node: usize, image: &Image, parts: &[Directory]) {
    cluster.crash_process(node, Crash::Kill);
    cluster.restore_directories(node, image, parts);
    cluster.start_process(node);
}

/// S1 compares the answer, if there is one, with the model.
fn send_checked_get(cluster: &mut Simulation, node: usize, id: &str) {
    let session = cluster.create_session();
    cluster.send_get(session, node, id);
    cluster.run_for(Duration::from_secs(1));
}

fn run_until_event(cluster: &mut Simulation, message: &str) {
    let previous_count = get_count(message);
    for _ in 0..(10 * RETENTION).as_millis() {
        cluster.run_for(Duration::from_millis(1));
        if get_count(message) > previous_count {
            return;
        }
    }
    panic!("no replica logged {message:?} within {:?}", 10 * RETENTION);
}

fn read_trace(cluster: &Simulation, node: usize, id: &str) -> Option<Trace> {
    let read_path = cluster.get_replica(node).read_path();
    read_path.trace_memory("user", id, &Token::default(), ExecutionMode::Blocking).unwrap().value
}

fn get_readiness(cluster: &Simulation, node: usize) -> Readiness {
    cluster.get_replica(node).get_status().readiness
}

fn check_no_disk_is_obsolete(cluster: &Simulation, nodes: Range<usize>) {
    for node in nodes {
        let is_obsolete = matches!(get_readiness(cluster, node), Readiness::Obsolete { .. });
        assert!(!is_obsolete, "violation E5: the current disk of node {node} is obsolete");
    }
}

/// Returns the values that `node` stores. The first is the clean time, and the last the horizon.
fn read_clean_marker(cluster: &Simulation, node: usize) -> Vec<u64> {
    let names = cluster.list_files(node, Directory::Log);
    let values = names.iter().find_map(|name| name.strip_suffix(".clean")).unwrap().split('-');
    values.map(|value| u64::from_str_radix(value, 16).unwrap()).collect()
}

#[test]
fn an_id_can_be_imported_again_once_its_tombstone_is_dropped() {
    let mut cluster = start_with_horizon(&[2, 1]);
    delete_memory(&mut cluster, 0, "drink");
    cluster.run_for(RETENTION);
    assert_eq!(import_memory(&mut cluster, 1, "drink", "water"), Deleted);
    cluster.check_tombstones_are_dropped();
    assert_eq!(import_memory(&mut cluster, 1, "drink", "coffee"), Created);
    cluster.check_recovery();
    assert!(cluster.get_text(2, "drink").unwrap().ends_with("coffee"));
}

#[test]
fn a_tombstone_stays_for_a_retention_that_is_longer_than_the_checkpoints_take() {
    let mut cluster = start_with_retention(&[2], 15 * RETENTION);
    delete_memory(&mut cluster, 0, "drink");
    for _ in 0..15 {
        cluster.run_for(RETENTION);
        cluster.compact_nodes(0..2);
    }
    cluster.check_tombstones_are_dropped();
}

#[test]
fn an_import_stays_live_on_a_replica_that_still_stores_the_tombstone() {
    let mut cluster = start_with_horizon(&[2, 1]);
    cluster.starve_worker(2, Worker::Merge, 10 * RETENTION);
    delete_memory(&mut cluster, 0, "drink");
    cluster.run_for(6 * RETENTION);
    assert_eq!(import_memory(&mut cluster, 0, "drink", "coffee"), Created);
    cluster.run_for(Duration::from_secs(1));
    send_checked_get(&mut cluster, 2, "drink");
    assert!(cluster.get_text(2, "drink").unwrap().ends_with("coffee"));
    cluster.check_recovery();
}

#[test]
fn a_delete_that_the_writer_has_dropped_is_not_reported_as_lost() {
    let mut cluster = start_with_horizon(&[2, 1]);
    delete_memory(&mut cluster, 1, "drink");
    // No checkpoint passes the delete until every member has purged the put.
    cluster.run_for(2 * RETENTION);
    cluster.starve_worker(2, Worker::Compact, 10 * RETENTION);
    cluster.run_for(6 * RETENTION);
    assert!(read_trace(&cluster, 0, "drink").is_none());
    cluster.put_memory(0, "drink", "coffee").unwrap();
    cluster.run_for(Duration::from_millis(500));
    let trace = read_trace(&cluster, 2, "drink").unwrap();
    assert!(trace.history.iter().any(|each| each.as_entry().operation() == OperationKind::Delete));
    assert_eq!(trace.conflicts, []);
}

#[test]
fn a_partition_of_any_length_keeps_the_tombstones_and_every_disk() {
    let mut cluster = start_with_horizon(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    delete_memory(&mut cluster, 0, "drink");
    execute_operation(&mut cluster, 2, build_text_update("drink", "coffee"));
    cluster.put_memory(2, "food", "rice").unwrap();
    cluster.run_for(10 * RETENTION);
    assert_eq!(import_memory(&mut cluster, 0, "drink", "water"), Deleted);
    cluster.check_recovery();
    cluster.check_tombstones_are_dropped();
    assert_eq!(cluster.get_text(2, "drink"), Err(NotFound));
    assert!(cluster.get_text(0, "food").is_ok());
}

#[test]
fn a_snapshot_within_the_retention_rejoins() {
    let mut cluster = start_with_horizon(&[3]);
    let snapshot = cluster.copy_disk(2);
    delete_memory(&mut cluster, 0, "drink");
    cluster.run_for(RETENTION / 2);
    restart_from_image(&mut cluster, 2, &snapshot, &Directory::ALL);
    cluster.check_recovery();
    cluster.check_tombstones_are_dropped();
    assert_eq!(cluster.get_text(2, "drink"), Err(NotFound));
}

/// Only the snapshot has the update, which the members then store below a verified delete.
#[test]
fn a_snapshot_with_an_update_below_an_old_delete_lowers_the_clean_time() {
    let mut cluster = start_with_retention(&[3], 5 * RETENTION);
    cluster.partition_nodes(&[2], UNTIL_HEALED);
    let update = cluster.begin_batch(vec![build_text_update("drink", "coffee")]);
    send_attempt(&mut cluster, update, 2).unwrap_err();
    let snapshot = cluster.copy_disk(2);
    cluster.replace_disk(2);
    cluster.check_recovery();
    delete_memory(&mut cluster, 0, "drink");
    cluster.run_for(RETENTION / 2);
    cluster.compact_nodes(0..3);
    for _ in 0..2 {
        run_until_event(&mut cluster, "logging a checkpoint");
    }
    cluster.run_for(RETENTION / 4);
    restart_from_image(&mut cluster, 2, &snapshot, &Directory::ALL);
    assert!(cluster.run_until(RETENTION, |cluster| cluster.is_stored(0, "coffee")));
    cluster.check_recovery();
    cluster.check_tombstones_are_dropped();
    assert_eq!(cluster.get_text(2, "drink"), Err(NotFound));
}

#[test]
fn an_obsolete_disk_is_refused_and_reports_the_entries_that_only_it_holds() {
    let mut cluster = start_with_horizon(&[3]);
    cluster.partition_nodes(&[2], UNTIL_HEALED);
    cluster.put_memory(2, "food", "rice").unwrap_err();
    let snapshot = cluster.copy_disk(2);
    cluster.replace_disk(2);
    cluster.check_recovery();
    delete_memory(&mut cluster, 0, "drink");
    cluster.check_tombstones_are_dropped();
    restart_from_image(&mut cluster, 2, &snapshot, &Directory::ALL);
    cluster.run_for(RETENTION);
    send_checked_get(&mut cluster, 2, "drink");
    let readiness = get_readiness(&cluster, 2);
    assert!(
        matches!(readiness, Readiness::Obsolete { unreplicated_entry_count: 1.. }),
        "{readiness:?}"
    );
    assert!(get_count("this old disk holds entries that the members lack") > 0);
    cluster.replace_disk(2);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "drink"), Err(NotFound));
}

#[test]
fn a_majority_of_obsolete_disks_does_not_serve_without_the_other_members() {
    check_obsolete_majority(start_with_horizon(&[3, 2]));
}

#[test]
fn a_majority_of_disks_from_before_the_first_checkpoint_does_not_serve_either() {
    let mut cluster = start_without_checkpoint(&[3, 2], 5 * RETENTION);
    cluster.run_for(3 * SECOND);
    assert_eq!(get_count("logging a checkpoint"), 0);
    check_obsolete_majority(cluster);
}

/// Node 1 counted node 0 toward its majority, and then was the ready peer that node 0 needed.
#[test]
fn an_obsolete_disk_is_no_majority_with_a_snapshot_that_lacks_the_horizon() {
    let mut cluster = start_without_checkpoint(&[2, 1], 5 * RETENTION);
    let old_snapshot = cluster.copy_disk(0);
    let mut recent_snapshot = cluster.copy_disk(1);
    delete_memory(&mut cluster, 0, "drink");
    while get_count("proposing a horizon") == 0 {
        recent_snapshot = cluster.copy_disk(1);
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(SECOND);
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    restart_from_image(&mut cluster, 0, &old_snapshot, &Directory::ALL);
    restart_from_image(&mut cluster, 1, &recent_snapshot, &Directory::ALL);
    cluster.run_for(5 * SECOND);
    let result = cluster.put_memory(0, "seat", "aisle");
    cluster.heal_network();
    cluster.run_for(RETENTION);
    assert!(matches!(get_readiness(&cluster, 0), Readiness::Obsolete { .. }));
    assert_eq!(result, Err(CatchingUp));
}

fn check_obsolete_majority(mut cluster: Simulation) {
    let snapshots = [0, 1].map(|node| cluster.copy_disk(node));
    delete_memory(&mut cluster, 0, "drink");
    cluster.check_tombstones_are_dropped();
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    for (node, snapshot) in snapshots.iter().enumerate() {
        restart_from_image(&mut cluster, node, snapshot, &Directory::ALL);
    }
    cluster.run_for(5 * RETENTION);
    assert_ne!(get_readiness(&cluster, 0), Readiness::Ready);
    cluster.heal_network();
    cluster.run_for(RETENTION);
    for node in [0, 1] {
        assert!(matches!(get_readiness(&cluster, node), Readiness::Obsolete { .. }));
    }
}

#[test]
fn old_rows_and_an_old_index_revive_nothing() {
    for directory in [Directory::Rows, Directory::Index] {
        let mut cluster = start_with_horizon(&[2]);
        cluster.compact_nodes(0..2);
        let snapshot = cluster.copy_disk(1);
        delete_memory(&mut cluster, 0, "drink");
        cluster.check_tombstones_are_dropped();
        restart_from_image(&mut cluster, 1, &snapshot, &[directory]);
        cluster.wait_for_convergence();
        // The scrub would soon replace a run that names a removed entry.
        send_checked_get(&mut cluster, 1, "drink");
        cluster.check_recovery();
        assert_eq!(cluster.get_text(1, "drink"), Err(NotFound));
    }
}

/// The first run keeps the row of the put, because the disk has no space for a merge of all runs.
#[test]
fn a_delete_stays_until_a_merge_has_joined_it_with_the_versions_below_it() {
    let mut cluster = start_with_horizon(&[2]);
    put_memories(&mut cluster, 0, 400);
    cluster.compact_nodes(0..2);
    cluster.fill_disk(1, 15_000);
    delete_memory(&mut cluster, 0, "drink");
    for _ in 0..(10 * RETENTION).as_secs() / 2 {
        cluster.fill_disk(1, 15_000);
        cluster.start_compaction(1);
        cluster.run_for(Duration::from_secs(1));
        send_checked_get(&mut cluster, 1, "drink");
    }
    assert!(read_trace(&cluster, 0, "drink").is_none());
    assert!(read_trace(&cluster, 1, "drink").is_some());
    cluster.check_recovery();
    cluster.check_tombstones_are_dropped();
}

/// Partitions the regions while a checkpoint is in transit, so that nodes 0 and 1 have a later horizon
/// than nodes 2 and 3.
fn start_with_different_horizons() -> Simulation {
    let mut cluster = start_with_horizon(&[2, 2]);
    // The record takes 30 ms to reach the other region.
    run_until_event(&mut cluster, "logging a checkpoint");
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.run_for(RETENTION);
    cluster
}

/// Heals the partition, and asserts that two creations of one id had different horizons.
fn heal_different_horizons(cluster: &mut Simulation) {
    assert!(get_count("check: creations with different horizons merge") > 0);
    cluster.heal_network();
    cluster.run_for(Duration::from_millis(800));
}

#[test]
fn a_repeated_import_with_another_horizon_undoes_no_update() {
    for (first_node, repeating_node) in [(0, 2), (2, 0)] {
        let mut cluster = start_with_different_horizons();
        assert_eq!(import_memory(&mut cluster, first_node, "food", "rice"), Created);
        execute_operation(&mut cluster, first_node, build_text_update("food", "bread"));
        assert_eq!(import_memory(&mut cluster, repeating_node, "food", "rice"), Created);
        heal_different_horizons(&mut cluster);
        assert!(cluster.get_text(repeating_node, "food").unwrap().ends_with("bread"));
        cluster.check_recovery();
        cluster.check_tombstones_are_dropped();
        assert!(cluster.get_text(first_node, "food").unwrap().ends_with("bread"));
    }
}

#[test]
fn a_repeated_add_with_another_horizon_undoes_no_update_or_erase() {
    for (first_node, repeating_node, is_erased) in
        [(2, 0, true), (2, 0, false), (0, 2, true), (0, 2, false)]
    {
        let mut cluster = start_with_different_horizons();
        let add = cluster.begin_batch(vec![Operation::Add { memory: build_memory("rice") }]);
        cluster.set_retry_style(add, RetryStyle::OpaqueKey);
        let id = send_attempt(&mut cluster, add, first_node).unwrap().receipts.remove(0).id;
        execute_operation(&mut cluster, first_node, build_text_update(&id, "bread"));
        if is_erased {
            erase_assistant(&mut cluster, first_node);
        }
        send_attempt(&mut cluster, add, repeating_node).unwrap();
        heal_different_horizons(&mut cluster);
        let expected = if is_erased { Err(NotFound) } else { Ok(true) };
        assert_eq!(
            cluster.get_text(repeating_node, &id).map(|text| text.ends_with("bread")),
            expected
        );
        cluster.check_tombstones_are_dropped();
        cluster.replace_disk(1);
        cluster.check_recovery();
        assert_eq!(cluster.get_text(1, &id).map(|text| text.ends_with("bread")), expected);
    }
}

/// A known issue: the snapshots lack two checkpoints, so their anchor does not overlap the current one.
#[test]
#[should_panic(expected = "does not merge with")]
fn an_import_on_old_snapshots_merges_with_its_repeat() {
    let mut cluster = start_with_retention(&[2, 2], 10 * RETENTION);
    let snapshots = [0, 1].map(|node| cluster.copy_disk(node));
    cluster.run_for(7 * RETENTION);
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    for (node, snapshot) in snapshots.iter().enumerate() {
        restart_from_image(&mut cluster, node, snapshot, &Directory::ALL);
    }
    cluster.run_for(RETENTION);
    assert_eq!(import_memory(&mut cluster, 0, "food", "rice"), Created);
    execute_operation(&mut cluster, 0, build_text_update("food", "bread"));
    assert_eq!(import_memory(&mut cluster, 2, "food", "rice"), Created);
    cluster.check_recovery();
    assert!(cluster.get_text(2, "food").unwrap().ends_with("bread"));
}

#[test]
fn the_repeats_of_an_add_below_a_put_stay_ordered_across_checkpoints() {
    let mut cluster = start_with_horizon(&[2, 1]);
    let add = cluster.begin_batch(vec![Operation::Add { memory: build_memory("rice") }]);
    cluster.set_retry_style(add, RetryStyle::OpaqueKey);
    let id = send_attempt(&mut cluster, add, 0).unwrap().receipts.remove(0).id;
    for _ in 0..10 {
        cluster.put_memory(0, &id, "bread").unwrap();
        run_until_event(&mut cluster, "logging a checkpoint");
        // A replica that stores an earlier attempt returns its receipt, and writes nothing.
        cluster.compact_nodes(0..3);
        send_attempt(&mut cluster, add, 0).unwrap();
    }
    cluster.check_recovery();
    assert!(cluster.get_text(2, &id).unwrap().ends_with("bread"));
}

#[test]
fn an_old_disk_that_links_during_a_checkpoint_makes_no_current_disk_obsolete() {
    // Only the first checkpoints whose horizon passes the snapshot's clean time have this effect.
    for skipped_checkpoint_count in 0..8 {
        let mut cluster = start_with_horizon(&[1, 2]);
        let first_snapshot = cluster.copy_disk(2);
        cluster.run_for(RETENTION * 3 / 4);
        restart_from_image(&mut cluster, 2, &first_snapshot, &Directory::ALL);
        run_until_event(&mut cluster, "lowering the clean time to that of a peer");
        cluster.run_for(Duration::from_millis(200));
        // This snapshot equals the disk of a member that has just lowered its clean time.
        let second_snapshot = cluster.copy_disk(2);
        for _ in 0..=skipped_checkpoint_count {
            run_until_event(&mut cluster, "logging a checkpoint");
        }
        // The record takes 30 ms to reach the other region.
        cluster.partition_nodes(&[0], RETENTION / 4);
        restart_from_image(&mut cluster, 2, &second_snapshot, &Directory::ALL);
        cluster.run_for(RETENTION);
        check_no_disk_is_obsolete(&cluster, 0..2);
    }
}

#[test]
fn a_snapshot_that_starts_during_a_vote_on_the_horizon_makes_no_current_disk_obsolete() {
    const OUTCOMES: [&str; 3] = [
        "aborting a proposed horizon",
        "deferring the link to a disk below a proposed horizon",
        "refusing an obsolete peer",
    ];
    let mut outcomes = BTreeSet::new();
    for (delay_ms, restarts_peer) in
        [(0, false), (200, false), (200, true), (400, true), (700, false)]
    {
        let mut cluster = start_with_horizon(&[2, 3]);
        let (snapshot, snapshot_time) = (cluster.copy_disk(4), read_clean_marker(&cluster, 4)[0]);
        // The next proposal is then the first one that would make the snapshot obsolete.
        let is_next = |cluster: &Simulation| read_clean_marker(cluster, 0)[6] >= snapshot_time;
        assert!(cluster.run_until(10 * RETENTION, is_next));
        run_until_event(&mut cluster, "proposing a horizon");
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
        if restarts_peer {
            cluster.crash_process(3, Crash::Kill);
            cluster.start_process(3);
        }
        restart_from_image(&mut cluster, 4, &snapshot, &Directory::ALL);
        cluster.run_for(RETENTION);
        cluster.put_memory(2, "food", "rice").unwrap();
        cluster.heal_network();
        cluster.run_for(RETENTION);
        check_no_disk_is_obsolete(&cluster, 0..4);
        if matches!(get_readiness(&cluster, 4), Readiness::Obsolete { .. }) {
            cluster.replace_disk(4);
        }
        cluster.check_recovery();
        delete_memory(&mut cluster, 0, "drink");
        cluster.check_tombstones_are_dropped();
        outcomes.extend(OUTCOMES.into_iter().filter(|message| get_count(message) > 0));
    }
    assert_eq!(outcomes, OUTCOMES.into());
}

fn erase_assistant(cluster: &mut Simulation, node: usize) {
    let erase = cluster.begin_erase();
    cluster.complete_write(erase, node).unwrap();
}

#[test]
fn the_header_of_an_erased_memory_is_dropped_and_an_import_stays_refused() {
    let mut cluster = start_with_horizon(&[2, 1]);
    erase_assistant(&mut cluster, 0);
    cluster.run_for(RETENTION);
    assert!(read_trace(&cluster, 1, "drink").is_some());
    cluster.check_tombstones_are_dropped();
    assert!(read_trace(&cluster, 1, "drink").is_none());
    assert_eq!(import_memory(&mut cluster, 1, "drink", "water"), Erased);
    cluster.replace_disk(2);
    cluster.check_recovery();
    assert_eq!(import_memory(&mut cluster, 2, "drink", "water"), Erased);
    cluster.put_memory(2, "drink", "coffee").unwrap();
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
}

/// Compaction keeps only some erases, and the latest one never expires here.
#[test]
fn the_headers_of_an_assistant_that_is_erased_regularly_are_dropped() {
    let mut cluster = start_with_horizon(&[2]);
    for _ in 0..20 {
        erase_assistant(&mut cluster, 0);
        cluster.run_for(RETENTION / 2);
    }
    assert!((0..2).all(|node| read_trace(&cluster, node, "drink").is_none()));
    cluster.check_full_compaction();
}

/// Returns the id of a memory whose add was repeated by a region that lacked it and its erase.
fn repeat_erased_add(cluster: &mut Simulation) -> String {
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let add = cluster.begin_batch(vec![Operation::Add { memory: build_memory("rice") }]);
    cluster.set_retry_style(add, RetryStyle::OpaqueKey);
    send_attempt(cluster, add, 0).unwrap();
    erase_assistant(cluster, 0);
    send_attempt(cluster, add, 2).unwrap().receipts.remove(0).id
}

#[test]
fn an_erased_header_stays_while_a_disk_stores_the_repeat_of_its_add() {
    let mut cluster = start_with_horizon(&[2, 2]);
    let id = repeat_erased_add(&mut cluster);
    cluster.starve_worker(3, Worker::Compact, 10 * RETENTION);
    cluster.heal_network();
    cluster.run_for(9 * RETENTION);
    assert!(get_count("found a stored version that only an erased one hides") > 0);
    assert!(read_trace(&cluster, 0, &id).is_some());
    cluster.run_for(10 * RETENTION);
    assert!((0..4).all(|node| read_trace(&cluster, node, &id).is_none()));
    cluster.replace_disk(1);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(1, &id), Err(NotFound));
}

#[test]
fn an_add_after_the_drop_of_its_erased_attempt_is_live_on_a_replica_that_stores_that() {
    let mut cluster = start_with_horizon(&[2, 1]);
    let add = cluster.begin_batch(vec![Operation::Add { memory: build_memory("rice") }]);
    cluster.set_retry_style(add, RetryStyle::OpaqueKey);
    let id = send_attempt(&mut cluster, add, 0).unwrap().receipts.remove(0).id;
    erase_assistant(&mut cluster, 0);
    cluster.run_for(RETENTION);
    cluster.starve_worker(2, Worker::Compact, 10 * RETENTION);
    cluster.run_for(6 * RETENTION);
    assert!(read_trace(&cluster, 0, &id).is_none());
    assert!(read_trace(&cluster, 2, &id).is_some());
    send_attempt(&mut cluster, add, 0).unwrap();
    cluster.run_for(SECOND);
    assert!(cluster.get_text(2, &id).is_ok());
    cluster.check_recovery();
}

#[test]
fn an_update_of_a_repeated_erased_add_stays_hidden_and_blocks_no_other_drop() {
    let mut cluster = start_with_horizon(&[2, 2]);
    let id = repeat_erased_add(&mut cluster);
    execute_operation(&mut cluster, 2, build_text_update(&id, "noodles"));
    cluster.check_recovery();
    cluster.check_tombstones_are_dropped();
    assert!(read_trace(&cluster, 0, "drink").is_none());
    cluster.replace_disk(1);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(1, &id), Err(NotFound));
}

/// The partition stops the checkpoints, so the first index run covers the log before the drop.
#[test]
fn a_dropped_id_leaves_an_index_run_that_covers_the_whole_log() {
    let mut drop_count = 0;
    for checkpoint_count in 3..8 {
        let mut cluster = start_with_horizon(&[2, 1]);
        delete_memory(&mut cluster, 0, "drink");
        (0..checkpoint_count).for_each(|_| run_until_event(&mut cluster, "logging a checkpoint"));
        cluster.run_for(Duration::from_millis(200));
        let has_tombstone = read_trace(&cluster, 0, "drink").is_some();
        cluster.partition_nodes(&[2], UNTIL_HEALED);
        cluster.run_for(4 * RETENTION);
        if has_tombstone && read_trace(&cluster, 0, "drink").is_none() {
            drop_count += 1;
            assert!(!cluster.is_stored(0, "drink"), "after {checkpoint_count} checkpoints");
        }
    }
    assert!(drop_count > 0);
}

/// A disk takes the clean time of an old one that it links to, because it can get its versions.
/// A known issue: the snapshot has the clean time of the old disk.
#[test]
#[should_panic(expected = "violation E5: the current disk of node 1 is obsolete")]
fn a_snapshot_from_just_after_an_old_disk_returned_rejoins_within_the_retention() {
    let mut cluster = start_with_retention(&[3], 10 * RETENTION);
    let old_snapshot = cluster.copy_disk(2);
    cluster.run_for(8 * RETENTION);
    restart_from_image(&mut cluster, 2, &old_snapshot, &Directory::ALL);
    run_until_event(&mut cluster, "lowering the clean time to that of a peer");
    cluster.run_for(Duration::from_millis(300));
    let young_snapshot = cluster.copy_disk(1);
    cluster.run_for(8 * RETENTION);
    restart_from_image(&mut cluster, 1, &young_snapshot, &Directory::ALL);
    cluster.run_for(RETENTION);
    check_no_disk_is_obsolete(&cluster, 0..3);
}
