//! C6: one clock orders all writes, and wrong wall clocks affect neither it nor the retention.

use std::time::Duration;

use recallstore_model::ErrorCode::{self, BehindToken, NoPeer, NotFound};
use recallstore_replica::{Directory, Worker};
use recallstore_simulator::{Corruption, Crash, DiskFaults, Parameters, RetryStyle, Simulation};

use crate::compaction::delete_memory;
use crate::{
    SECOND, UNTIL_HEALED, build_text_update, execute_operation, send_attempt,
    update_text_in_session,
};

const DAY_NANOSECONDS: i64 = 86_400_000_000_000;
const SECRET: &str = "the door code is 4711";
const IDS: [&str; 4] = ["overwritten", "updated", "deleted", "erased"];

/// Writes `IDS` in a cut-off region whose clocks are off by `offset_nanoseconds`, and heals it.
fn start_after_wrong_clocks(offset_nanoseconds: i64) -> Simulation {
    let mut parameters = Parameters::for_script(&[3, 2]);
    parameters.settings.erasure_deadline = 6 * SECOND;
    let mut cluster = Simulation::new(parameters);
    cluster.check_recovery();
    cluster.restart_region_with_clocks(3, offset_nanoseconds, UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    IDS.iter().for_each(|id| cluster.put_memory(3, id, SECRET).unwrap());
    cluster.check_recovery();
    cluster
}

#[test]
fn entries_from_wrong_clocks_are_overwritten_deleted_erased_and_purged_on_time() {
    for offset_nanoseconds in [DAY_NANOSECONDS, -DAY_NANOSECONDS] {
        let mut cluster = start_after_wrong_clocks(offset_nanoseconds);
        let [right, corrected] =
            [0, 3].map(|node| cluster.get_replica(node).clocks().get_time().unwrap().0);
        assert!(u128::from(right.abs_diff(corrected)) < SECOND.as_nanos() / 4);

        cluster.put_memory(0, IDS[0], "tea").unwrap();
        execute_operation(&mut cluster, 0, build_text_update(IDS[1], "coffee"));
        delete_memory(&mut cluster, 0, IDS[2]);
        let expected = [Ok("tea"), Ok("coffee"), Err(NotFound), Ok(SECRET)];
        assert_eq!(
            IDS.map(|id| cluster.get_text(0, id)),
            expected.map(|text| text.map(Into::into))
        );
        let erase = cluster.begin_erase();
        cluster.complete_write(erase, 0).unwrap();

        cluster.run_for(6 * SECOND);
        for node in 0..5 {
            assert_eq!(IDS.map(|id| cluster.get_text(node, id).err()), [Some(NotFound); 4]);
            assert!(!cluster.is_stored(node, SECRET), "node {node}");
        }
    }
}

/// Erases on `erasing_node` between two puts on `writing_node`, which is cut off from it.
fn assert_erase_is_ordered_by_real_time(
    cluster: &mut Simulation,
    erasing_node: usize,
    writing_node: usize,
) {
    cluster.put_memory(writing_node, "before", "tea").unwrap();
    cluster.run_for(3 * SECOND);
    let erase = cluster.begin_erase();
    cluster.complete_write(erase, erasing_node).unwrap();
    cluster.run_for(SECOND);
    cluster.put_memory(writing_node, "after", "tea").unwrap();

    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "before"), Err(NotFound));
    assert_eq!(cluster.get_text(0, "after").unwrap(), "tea");
}

#[test]
fn a_later_partition_still_orders_an_erase_and_puts_by_real_time() {
    for (erasing_node, writing_node) in [(0, 3), (3, 0)] {
        let mut cluster = start_after_wrong_clocks(DAY_NANOSECONDS);
        cluster.partition_nodes(&[3, 4], UNTIL_HEALED);
        cluster.put_memory(writing_node, IDS[0], "tea").unwrap();
        assert_erase_is_ordered_by_real_time(&mut cluster, erasing_node, writing_node);
        assert_eq!(IDS.map(|id| cluster.get_text(0, id).err()), [Some(NotFound); 4]);
    }
}

/// Its peers were a minority of all members, so they did not correct its clock.
#[test]
fn one_wrong_clock_in_a_cut_off_region_affects_no_order() {
    for restarted_nodes in [3..4, 3..5] {
        for offset_nanoseconds in [DAY_NANOSECONDS, -DAY_NANOSECONDS] {
            let mut cluster = Simulation::start_cluster(&[3, 2]);
            cluster.check_recovery();
            cluster.partition_nodes(&[3, 4], UNTIL_HEALED);
            restarted_nodes.clone().for_each(|node| cluster.crash_process(node, Crash::Kill));
            cluster.set_clock_offset(3, offset_nanoseconds);
            cluster.run_for(5 * SECOND);
            restarted_nodes.clone().for_each(|node| cluster.start_process(node));
            if restarted_nodes.len() == 1 {
                assert_erase_is_ordered_by_real_time(&mut cluster, 3, 0);
            } else {
                cluster.run_for(3 * SECOND);
                assert_eq!(erase_assistant(&mut cluster, 3), Err(NoPeer));
                assert_erase_is_ordered_by_real_time(&mut cluster, 0, 3);
            }
        }
    }
}

fn erase_assistant(cluster: &mut Simulation, node: usize) -> Result<(), ErrorCode> {
    let erase = cluster.begin_erase();
    cluster.complete_write(erase, node)
}

#[test]
fn a_region_that_follows_a_fast_clock_refuses_erases_until_the_others_follow_it() {
    let mut cluster = Simulation::start_cluster(&[2, 2, 2]);
    cluster.check_recovery();
    cluster.restart_region_with_clocks(0, DAY_NANOSECONDS, UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    assert_eq!([0, 2].map(|node| erase_assistant(&mut cluster, node)), [Err(NoPeer), Ok(())]);
    cluster.heal_network();
    cluster.partition_nodes(&[4, 5], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    assert_eq!([0, 2].map(|node| erase_assistant(&mut cluster, node)), [Err(NoPeer); 2]);
    cluster.heal_network();
    cluster.partition_nodes(&[5], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    assert_eq!([0, 2, 4].map(|node| erase_assistant(&mut cluster, node)), [Ok(()); 3]);
    cluster.check_recovery();
}

#[test]
fn a_region_whose_wall_clocks_went_back_reports_that_until_the_heal() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let list_flags = |cluster: &Simulation| {
        [0, 2, 3].map(|node| cluster.get_replica(node).clocks().is_clock_behind())
    };
    cluster.check_recovery();
    cluster.restart_region_with_clocks(2, -DAY_NANOSECONDS, UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    assert_eq!(list_flags(&cluster), [false, true, true]);
    cluster.check_recovery();
    assert_eq!(list_flags(&cluster), [false; 3]);
}

#[test]
fn a_session_that_leaves_a_region_with_fast_clocks_supersedes_its_own_write() {
    for style in [RetryStyle::OpaqueKey, RetryStyle::TimestampedKey] {
        let mut cluster = Simulation::start_cluster(&[2, 2]);
        cluster.check_recovery();
        cluster.restart_region_with_clocks(2, DAY_NANOSECONDS, UNTIL_HEALED);
        cluster.run_for(3 * SECOND);
        let session = cluster.create_session();
        for (node, text) in [(2, "tea"), (0, "coffee")] {
            let put = cluster.begin_put_in_session(session, "drink", text);
            cluster.set_retry_style(put, style);
            cluster.complete_write(put, node).unwrap();
        }
        cluster.check_recovery();
        assert_eq!(cluster.get_text(2, "drink").unwrap(), "coffee");
    }
}

/// The update was acknowledged, and lost to the delete that its session had already seen.
#[test]
fn an_update_waits_for_a_tombstone_that_its_session_has_read() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    delete_memory(&mut cluster, 0, "drink");
    let session = cluster.create_session();
    assert_eq!(cluster.get_text_in_session(session, 0, "drink"), Err(NotFound));
    assert_eq!(
        update_text_in_session(&mut cluster, session, 2, "drink", "coffee"),
        Err(BehindToken)
    );
}

/// Versions that were committed while the retry was queued counted as future-dated, and refused it.
#[test]
fn a_retry_that_is_queued_behind_a_later_write_gets_its_receipt() {
    let mut cluster = Simulation::start_cluster(&[3]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    let update = cluster.begin_batch(vec![build_text_update("drink", "milk")]);
    let (_lost, retry) = (cluster.create_attempt(update, 0), cluster.create_attempt(update, 0));
    cluster.starve_worker(0, Worker::Commit, SECOND * 9 / 10);
    cluster.run_for(SECOND * 7 / 10);
    execute_operation(&mut cluster, 1, build_text_update("drink", "coffee"));
    cluster.execute_attempt(retry, 0).unwrap();
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
}

/// Runs both nodes for 5 s. A start on a later `day` by the wall clocks begins with a periodic purge.
fn restart_with_purge(cluster: &mut Simulation, day: i64) {
    (0..2).for_each(|node| cluster.crash_process(node, Crash::Kill));
    cluster.run_for(30 * SECOND);
    for node in 0..2 {
        cluster.set_clock_offset(node, day * DAY_NANOSECONDS);
        cluster.start_process(node);
    }
    cluster.run_for(5 * SECOND);
}

#[test]
fn the_retention_counts_in_running_time_across_restarts_and_clock_jumps() {
    let mut parameters = Parameters::for_script(&[2]);
    parameters.settings.history_retention = 20 * SECOND;
    parameters.settings.erasure_deadline = 60 * SECOND;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    cluster.put_memory(0, "code", SECRET).unwrap();
    delete_memory(&mut cluster, 0, "code");
    for day in 1..=8 {
        restart_with_purge(&mut cluster, day);
        assert!(day > 4 || cluster.is_stored(0, SECRET), "purged after {day} starts");
    }
    assert!(!cluster.is_stored(0, SECRET), "violation E2: restarts reset the ages");
}

/// A clock file without `ages` meant lost ages, so every entry counted as old as the disk.
#[test]
fn a_crash_before_the_first_ages_file_does_not_shorten_the_retention() {
    let mut parameters = Parameters::for_script(&[2]);
    parameters.settings.history_retention = 20 * SECOND;
    parameters.settings.erasure_deadline = 60 * SECOND;
    let mut cluster = Simulation::new(parameters);
    cluster.starve_worker(0, Worker::Checkpoint, 25 * SECOND);
    cluster.run_for(23 * SECOND);
    cluster.put_memory(0, "code", SECRET).unwrap();
    delete_memory(&mut cluster, 0, "code");
    cluster.run_for(SECOND);
    cluster.set_disk_faults(0, DiskFaults { next_sync_delay: SECOND, ..DiskFaults::default() });
    let has_file = |cluster: &Simulation, suffix| {
        cluster.list_files(0, Directory::Log).iter().any(|name| name.ends_with(suffix))
    };
    assert!(cluster.run_until(5 * SECOND, |cluster| has_file(cluster, ".clock")));
    assert!(!has_file(&cluster, "ages"));
    for day in 1..=8 {
        restart_with_purge(&mut cluster, day);
        assert!(day > 3 || cluster.is_stored(0, SECRET), "purged after {day} starts");
    }
    assert!(!cluster.is_stored(0, SECRET));
}

/// Runs for over one retention. A purge is due every 15 s, and takes what is 20 s old at most.
fn start_with_retention(history_retention: Duration) -> Simulation {
    let mut parameters = Parameters::for_script(&[2]);
    parameters.settings.history_retention = history_retention;
    parameters.settings.erasure_deadline = 60 * SECOND;
    let mut cluster = Simulation::new(parameters);
    cluster.run_for(25 * SECOND);
    cluster
}

fn store_deleted_secret(cluster: &mut Simulation) {
    cluster.put_memory(0, "code", SECRET).unwrap();
    delete_memory(cluster, 0, "code");
}

fn restart_without_ages(cluster: &mut Simulation, corruption: Corruption) {
    let names = cluster.list_files(0, Directory::Log);
    let indexes =
        Vec::from_iter((0..names.len()).filter(|&index| names[index].starts_with("ages")));
    assert!(indexes.len() >= 2, "{names:?}");
    for index in indexes.into_iter().take(2) {
        cluster.corrupt_file(0, Directory::Log, index, -1, corruption);
    }
    // The page cache would hide the corruption.
    cluster.crash_process(0, Crash::PowerLoss);
    cluster.start_process(0);
}

/// Every entry counted as old as the disk, so a purge removed content early.
#[test]
fn the_retention_outlasts_the_loss_of_both_ages_files() {
    let mut cluster = start_with_retention(20 * SECOND);
    // The purge of the first round lets the second loss start the ages again too.
    for corruption in [Corruption::BitFlip, Corruption::ReadError] {
        store_deleted_secret(&mut cluster);
        restart_without_ages(&mut cluster, corruption);
        cluster.run_for(19 * SECOND);
        assert!(cluster.is_stored(0, SECRET));
        cluster.run_for(3 * SECOND);
        assert!(!cluster.is_stored(0, SECRET), "violation E2: the purge did not wait for the ages");
    }
}

#[test]
fn the_erasure_deadline_outlasts_a_loss_of_the_ages_at_every_start() {
    for history_retention in [8 * SECOND, 20 * SECOND] {
        let mut cluster = start_with_retention(history_retention);
        store_deleted_secret(&mut cluster);
        for _ in 0..12 {
            cluster.run_for(5 * SECOND);
            restart_without_ages(&mut cluster, Corruption::BitFlip);
        }
        assert!(!cluster.is_stored(0, SECRET), "violation E2: losses of the ages postpone purges");
    }
}

/// A known issue: the deadline of the older entries then takes precedence.
#[test]
#[should_panic(expected = "violation E1: node 0 removed the content")]
fn the_retention_outlasts_repeated_losses_of_the_ages() {
    let mut cluster = start_with_retention(20 * SECOND);
    for _ in 0..2 {
        store_deleted_secret(&mut cluster);
        restart_without_ages(&mut cluster, Corruption::BitFlip);
        cluster.run_for(15 * SECOND);
    }
}

/// Each process records more running time in its clock file, which needs no space.
#[test]
fn restarts_before_the_first_ages_file_do_not_shorten_the_retention() {
    let mut parameters = Parameters::for_script(&[2]);
    parameters.settings.history_retention = 20 * SECOND;
    parameters.settings.erasure_deadline = 60 * SECOND;
    let mut cluster = Simulation::new(parameters);
    let list_names = |cluster: &Simulation, suffix| {
        let names = cluster.list_files(0, Directory::Log).into_iter();
        Vec::from_iter(names.filter(|name| name.ends_with(suffix)))
    };
    for round in 0..3 {
        cluster.starve_worker(0, Worker::Checkpoint, 12 * SECOND);
        // A purge would take the delayed sync.
        cluster.starve_worker(0, Worker::Compact, UNTIL_HEALED);
        cluster.run_for(10 * SECOND);
        if round == 2 {
            store_deleted_secret(&mut cluster);
        }
        cluster.run_for(SECOND);
        let previous = list_names(&cluster, ".clock");
        cluster.set_disk_faults(0, DiskFaults { next_sync_delay: SECOND, ..DiskFaults::default() });
        assert!(cluster.run_until(5 * SECOND, |this| list_names(this, ".clock") != previous));
        assert!(list_names(&cluster, "ages").is_empty());
        cluster.crash_process(0, Crash::Kill);
        cluster.start_process(0);
    }
    cluster.run_for(19 * SECOND);
    assert!(cluster.is_stored(0, SECRET));
    cluster.run_for(3 * SECOND);
    assert!(!cluster.is_stored(0, SECRET));
}

/// The retry was acknowledged below the session's own put, which it took for a later write.
#[test]
fn a_retry_with_a_time_from_a_slow_clock_does_not_lose_to_its_own_session() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.check_recovery();
    cluster.restart_region_with_clocks(2, -60_000_000_000, UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    let session = cluster.create_session();
    let first_put = cluster.begin_put_in_session(session, "drink", "tea");
    cluster.complete_write(first_put, 0).unwrap();

    let second_put = cluster.begin_put_in_session(session, "drink", "coffee");
    let _lost = cluster.create_attempt(second_put, 2);
    send_attempt(&mut cluster, second_put, 0).unwrap();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
}
