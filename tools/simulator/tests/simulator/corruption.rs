//! S6: damage is found and repaired, and a repair endangers no write.

use recallstore_replica::{Directory, Worker};
use recallstore_simulator::{Crash, DiskFaults, Parameters, Simulation, get_count};

use crate::{SECOND, UNTIL_HEALED, put_memories};

/// The scrub skipped file headers, and read the footers of runs from the page cache.
#[test]
fn the_scrub_repairs_both_ends_of_every_file() {
    let mut cluster = Simulation::start_cluster(&[2]);
    put_memories(&mut cluster, 0, 20);
    for directory in Directory::ALL {
        for offset in [0, -1, -60] {
            cluster.flip_bit(0, directory, 0, offset);
            cluster.wait_for_convergence();
        }
    }
}

#[test]
fn the_scrub_continues_after_a_restart() {
    let mut parameters = Parameters::for_script(&[2]);
    // Each process verifies one segment, and the next is due only after a minute.
    parameters.settings.scrub_bytes_per_second = 50;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    put_memories(&mut cluster, 0, 150);
    cluster.wait_for_convergence();
    cluster.flip_bit(0, Directory::Log, 2, 100);
    for expected_count in [0, 0, 1] {
        cluster.crash_process(0, Crash::Kill);
        cluster.start_process(0);
        cluster.run_for(2 * SECOND);
        assert_eq!(get_count("found damaged data"), expected_count);
    }
}

/// The repair shared the commit's file descriptor, so its sync could take the one report of a
/// failed write-back. The commit's sync then succeeded, and lost frames were acknowledged.
#[test]
fn a_repair_does_not_hide_a_failed_sync_from_a_commit() {
    let mut cluster = Simulation::start_cluster(&[2]);
    for round in 0..3 {
        put_memories(&mut cluster, 0, 1);
        cluster.starve_worker(1, Worker::Ship, 4 * SECOND);
        let names = cluster.list_files(0, Directory::Log);
        let open_segment = names.iter().rposition(|name| name.ends_with(".log")).unwrap();
        cluster.flip_bit(0, Directory::Log, open_segment, -1);
        cluster.run_for(SECOND * 7 / 2);
        cluster.set_disk_faults(
            0,
            DiskFaults {
                next_sync_delay: SECOND,
                syncs_until_failure: Some(0),
                ..DiskFaults::default()
            },
        );
        let write = cluster.begin_put("drink", "tea");
        let attempt = cluster.create_attempt(write, 0);
        cluster.deliver_attempt(attempt, 0);
        assert!(cluster.run_until(SECOND, |_| get_count("disk: failed a sync") > round));
        cluster.wait_for_convergence();
    }
}

/// Checking a peer's bare copy needed the damaged row run, whose rebuild waited for the log repair.
#[test]
fn a_log_repair_and_a_row_rebuild_do_not_deadlock() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(0, "m0", "likes coffee").unwrap();
    put_memories(&mut cluster, 0, 15);
    cluster.wait_for_convergence();
    cluster.compact_nodes([1]);
    // The partition delays the copy until the repair has read the rows and they are damaged too.
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    for (directory, expected_count) in [(Directory::Log, 1), (Directory::Rows, 2)] {
        cluster.flip_bit(0, directory, 0, 100);
        cluster.run_for(4 * SECOND);
        assert_eq!(get_count("found damaged data"), expected_count);
    }
    assert_eq!(get_count("process: exited after an error"), 0);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "m0").unwrap(), "likes tea");
}

/// The peers kept closing their links to the stalled source, which restarted the deadlock's timeout.
#[test]
fn a_deadlock_over_a_last_copy_ends_in_a_large_cluster() {
    let mut parameters = Parameters::for_script(&[4, 4, 4]);
    parameters.settings.protocol.recent_frame_bytes = 0;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    cluster.starve_worker(0, Worker::Ship, UNTIL_HEALED);
    for index in 0..16 {
        let write = cluster.begin_put(&format!("m{index}"), "likes tea");
        let attempt = cluster.create_attempt(write, 0);
        cluster.deliver_attempt(attempt, 0);
        cluster.run_for(SECOND / 50);
    }
    // The repair waits for this member, and the others close their links at different times.
    cluster.crash_process(11, Crash::Kill);
    for node in 1..11 {
        cluster.crash_process(node, Crash::Kill);
        cluster.start_process(node);
        cluster.run_for(SECOND * 13 / 10);
    }
    for (directory, expected_count) in [(Directory::Log, 1), (Directory::Rows, 2)] {
        cluster.flip_bit(0, directory, 0, 100);
        cluster.run_for(4 * SECOND);
        assert_eq!(get_count("found damaged data"), expected_count);
    }
    cluster.check_recovery();
    assert!(get_count("stopping: a damaged log entry needs recovery at the next start") > 0);
    assert!(get_count("closing the link of a stalled source") > 0);
    assert_eq!(cluster.get_text(1, "m15").unwrap(), "likes tea");
}

/// A merged run stayed on disk after its directory sync failed, in no layout and never scrubbed.
#[test]
fn a_failed_sync_in_a_merge_leaves_no_orphaned_run() {
    for sync_count in 0..4 {
        let mut cluster = Simulation::start_cluster(&[2]);
        cluster.starve_worker(0, Worker::Merge, UNTIL_HEALED);
        put_memories(&mut cluster, 0, 70);
        cluster.run_for(SECOND);
        cluster.heal_faults();
        let faults = DiskFaults { syncs_until_failure: Some(sync_count), ..DiskFaults::default() };
        cluster.set_disk_faults(0, faults);
        let has_failed = (0..5000).any(|_| {
            cluster.run_for(SECOND / 1000);
            get_count("disk: failed a sync") > 0
        });
        assert!(has_failed, "the merges made at most {sync_count} syncs");
        // A retry of the same range would replace the orphaned file.
        cluster.starve_worker(0, Worker::Merge, UNTIL_HEALED);
        cluster.run_for(SECOND);
        for directory in [Directory::Rows, Directory::Index] {
            let names = cluster.list_files(0, directory);
            let mut starts: Vec<_> = names.iter().map(|name| name.split('-').next()).collect();
            starts.dedup();
            assert_eq!(starts.len(), names.len(), "{directory:?} has overlapping runs: {names:?}");
        }
        cluster.check_recovery();
    }
}
