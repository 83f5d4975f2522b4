//! S6: damage is found and repaired, and a repair endangers no write.

use recallstore_replica::{Directory, Worker};
use recallstore_simulator::{DiskFaults, Simulation, get_count};

use crate::{SECOND, put_memories};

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

/// The repair shared the commit's file descriptor, so its sync could take the one report of a
/// failed write-back. The commit's sync then succeeded, and lost frames were acknowledged.
#[test]
fn a_repair_does_not_hide_a_failed_sync_from_a_commit() {
    let mut cluster = Simulation::start_cluster(&[2]);
    for round in 0..3 {
        put_memories(&mut cluster, 0, 1);
        cluster.starve_worker(1, Worker::Ship, 4 * SECOND);
        cluster.flip_bit(0, Directory::Log, round, -1);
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
        assert!(cluster.run_until(SECOND, |_| get_count("disk: failed a sync") > round as u64));
        cluster.wait_for_convergence();
    }
}
