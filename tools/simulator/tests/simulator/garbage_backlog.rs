//! W5: the garbage in the log stays bounded at any speed of compaction, and garbage that must still
//! stay refuses no write.

use std::time::Duration;

use recallstore_model::ErrorCode::{self, CatchingUp, IndexBacklog};
use recallstore_replica::{Operation, Worker};
use recallstore_simulator::{Parameters, Simulation, get_count};

use crate::{SECOND, UNTIL_HEALED};

const MEMORY_COUNT: usize = 20;
const TEXT_BYTES: usize = 1000;
/// The writes of each test append over three times as much.
const MAX_LOG_BYTES: u64 = 150_000;
const WRITE_COUNT: usize = 400;

fn start_with_retention(region_sizes: &[usize], history_retention: Duration) -> Simulation {
    let mut parameters = Parameters::for_script(region_sizes);
    parameters.settings.history_retention = history_retention;
    parameters.settings.min_garbage_limit_bytes = 32 << 10;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    cluster
}

fn overwrite_memory(cluster: &mut Simulation, node: usize, index: usize) -> Result<(), ErrorCode> {
    cluster.run_for(SECOND / 20);
    cluster.put_memory(node, &format!("m{}", index % MEMORY_COUNT), &"x".repeat(TEXT_BYTES))
}

fn check_log_size(cluster: &Simulation, node: usize) {
    let log_bytes = cluster.get_replica(node).get_status().counters.log_bytes;
    assert!(log_bytes <= MAX_LOG_BYTES, "node {node} has a log of {log_bytes} bytes");
}

/// The log of a replica whose compaction lacked CPU time grew until its disk was full.
#[test]
fn starved_compaction_refuses_content_everywhere_and_takes_deletes() {
    for (region_sizes, starved) in [(&[2][..], &[0][..]), (&[2], &[1]), (&[2, 2], &[2, 3])] {
        let mut cluster = start_with_retention(region_sizes, Duration::ZERO);
        starved.iter().for_each(|node| cluster.starve_worker(*node, Worker::Compact, UNTIL_HEALED));
        let refusal =
            (0..WRITE_COUNT).find_map(|index| overwrite_memory(&mut cluster, 0, index).err());
        assert_eq!(refusal, Some(IndexBacklog));
        let delete = cluster.begin_batch(vec![Operation::Delete { id: "m0".to_owned() }]);
        cluster.complete_write(delete, 0).unwrap();
        cluster.run_for(5 * SECOND);
        for node in cluster.list_nodes() {
            check_log_size(&cluster, node);
            assert_eq!(cluster.get_text(node, "m0"), Err(ErrorCode::NotFound));
        }
        cluster.heal_faults();
        cluster.run_for(SECOND);
        overwrite_memory(&mut cluster, 0, 0).unwrap();
        cluster.check_recovery();
    }
}

#[test]
fn slow_compaction_admits_as_many_writes_as_it_can_free() {
    let mut cluster = start_with_retention(&[2], SECOND / 2);
    let (mut accepted_count, mut refused_count) = (0, 0);
    for index in 0..2 * WRITE_COUNT {
        // The compactor runs during one write in a hundred.
        let pause = if index % 100 == 0 { Duration::ZERO } else { UNTIL_HEALED };
        cluster.starve_worker(1, Worker::Compact, pause);
        match overwrite_memory(&mut cluster, 0, index) {
            Ok(()) => accepted_count += 1,
            Err(IndexBacklog) => refused_count += 1,
            Err(error) => panic!("write {index} failed with {error:?}"),
        }
        check_log_size(&cluster, 1);
    }
    assert!(accepted_count * TEXT_BYTES > MAX_LOG_BYTES as usize, "{accepted_count} accepted");
    assert!(refused_count > 0);
    cluster.check_recovery();
}

#[test]
fn one_replica_with_starved_compaction_stops_serving_instead_of_slowing_the_others() {
    let mut cluster = start_with_retention(&[2, 2], Duration::ZERO);
    cluster.starve_worker(3, Worker::Compact, UNTIL_HEALED);
    (0..WRITE_COUNT).for_each(|index| overwrite_memory(&mut cluster, 0, index).unwrap());
    check_log_size(&cluster, 3);
    assert_eq!(cluster.get_text(3, "m0"), Err(CatchingUp));
    cluster.check_recovery();
}

#[test]
fn garbage_within_the_history_retention_refuses_no_write() {
    let mut cluster = start_with_retention(&[2], UNTIL_HEALED);
    (0..2).for_each(|node| cluster.starve_worker(node, Worker::Compact, UNTIL_HEALED));
    (0..WRITE_COUNT).for_each(|index| overwrite_memory(&mut cluster, 0, index).unwrap());
    cluster.check_recovery();
}

/// Refusing writes would not lower a backlog that only ages.
#[test]
fn garbage_that_ages_after_the_writes_have_ended_refuses_no_write() {
    let mut cluster = start_with_retention(&[2], 60 * SECOND);
    (0..WRITE_COUNT).for_each(|index| overwrite_memory(&mut cluster, 0, index).unwrap());
    cluster.run_for(33 * SECOND);
    (0..2).for_each(|node| cluster.starve_worker(node, Worker::Compact, UNTIL_HEALED));
    cluster.run_for(60 * SECOND);
    (0..MEMORY_COUNT).for_each(|index| overwrite_memory(&mut cluster, 0, index).unwrap());
    cluster.check_recovery();
}

#[test]
fn both_sides_of_a_partition_take_writes_before_and_after_the_heal() {
    let mut cluster = start_with_retention(&[2, 2], SECOND);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    for index in 0..WRITE_COUNT {
        if index == WRITE_COUNT / 2 {
            cluster.heal_network();
        }
        overwrite_memory(&mut cluster, 0, 2 * index).unwrap();
        overwrite_memory(&mut cluster, 2, 2 * index + 1).unwrap();
    }
    cluster.check_recovery();
}

#[test]
fn compaction_yields_to_late_requests_until_its_backlog_requires_full_speed() {
    let mut cluster = start_with_retention(&[2], Duration::ZERO);
    (0..WRITE_COUNT / 4).for_each(|index| overwrite_memory(&mut cluster, 0, index).unwrap());
    assert_eq!(get_count("a background worker yields to requests"), 0);
    cluster.delay_requests(0);
    for index in 0..WRITE_COUNT {
        overwrite_memory(&mut cluster, 0, index).unwrap();
        check_log_size(&cluster, 0);
    }
    assert!(get_count("a background worker yields to requests") > 0);
    cluster.check_recovery();
}
