//! Entries travel in batches, except where a request waits for them.

use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_model::Sequence;
use recallstore_replica::{Durability, ProtocolSettings, Worker};
use recallstore_simulator::{Parameters, RetryStyle, Simulation};

use crate::{SECOND, UNTIL_HEALED};

const MILLISECOND: Duration = Duration::from_millis(1);
/// The delay between regions in each direction.
const REGION_DELAY: Duration = Duration::from_millis(30);
/// Covers a few simulated commits and wake-ups, and is well below the batch interval.
const PROCESSING_TIME: Duration = Duration::from_millis(15);
/// It divides no period of the protocol, so consecutive writes meet every phase.
const WRITE_GAP: Duration = Duration::from_millis(7);

/// Uses the default window, because a small one would force a commit for every frame.
fn start_with_default_protocol(region_sizes: &[usize]) -> Simulation {
    let mut parameters = Parameters::for_script(region_sizes);
    parameters.settings.protocol = ProtocolSettings::default();
    parameters.settings.memtable_bytes = 1 << 20;
    parameters.settings.backlog_commit_bytes = 1 << 20;
    let mut cluster = Simulation::new(parameters);
    cluster.wait_for_convergence();
    cluster.run_for(3 * SECOND);
    cluster
}

/// Returns the longest time from a commit on node 0 to its acknowledgement, among `write_count` puts.
fn measure_max_latency(
    cluster: &mut Simulation,
    write_count: usize,
    durability: Durability,
) -> Duration {
    let measure_latency = |index| {
        cluster.run_for(WRITE_GAP);
        let write = cluster.begin_put(&format!("m{index}"), "tea");
        cluster.set_durability(write, durability);
        cluster.set_retry_style(write, RetryStyle::OpaqueKey);
        let attempt = cluster.create_attempt(write, 0);
        cluster.deliver_attempt(attempt, 0);
        let initial_count = cluster.get_commit_count(0);
        while cluster.get_commit_count(0) == initial_count {
            cluster.run_for(MILLISECOND);
        }
        let start = cluster.get_time();
        while cluster.get_attempt_result(attempt).is_none() {
            cluster.run_for(MILLISECOND);
        }
        assert!(cluster.get_attempt_result(attempt).is_some_and(Result::is_ok));
        cluster.receive_reply(attempt);
        cluster.get_time() - start
    };
    (0..write_count).map(measure_latency).max().unwrap()
}

fn count_entries(cluster: &Simulation, node: usize) -> u64 {
    let watermark = cluster.get_replica(node).get_status().watermark;
    watermark.iter().map(|(_, Sequence(last))| last).sum()
}

#[test]
fn only_one_peer_commits_each_write_by_itself() {
    let mut cluster = start_with_default_protocol(&[4, 2]);
    let start = cluster.get_time();
    assert!(measure_max_latency(&mut cluster, 200, Durability::Replica) < PROCESSING_TIME);
    cluster.wait_for_convergence();
    let batch_count = (cluster.get_time() - start).as_millis() as usize / 50 + 2;
    let commit_counts = Vec::from_iter((1..6).map(|node| cluster.get_commit_count(node)));
    assert_eq!(commit_counts[0], 200);
    assert!(commit_counts[1..].iter().all(|count| *count <= batch_count), "{commit_counts:?}");
    assert!(batch_count < 70);
}

#[test]
fn a_second_copy_in_another_region_does_not_wait_for_a_batch() {
    for (region_sizes, durability) in
        [(&[1, 1, 1][..], Durability::Replica), (&[2, 2], Durability::Region)]
    {
        let mut cluster = start_with_default_protocol(region_sizes);
        let latency = measure_max_latency(&mut cluster, 30, durability);
        assert!(latency < 2 * REGION_DELAY + PROCESSING_TIME, "{region_sizes:?}: {latency:?}");
    }
}

#[test]
fn another_peer_takes_over_from_a_silent_or_hung_second_copy() {
    for is_paused in [true, false] {
        let mut cluster = start_with_default_protocol(&[3]);
        if is_paused {
            cluster.pause_process(1, 20 * SECOND);
        } else {
            cluster.starve_worker(1, Worker::Commit, UNTIL_HEALED);
        }
        assert!(measure_max_latency(&mut cluster, 1, Durability::Replica) < 100 * MILLISECOND);
        assert!(measure_max_latency(&mut cluster, 500, Durability::Replica) < PROCESSING_TIME);
        cluster.check_recovery();
    }
}

#[test]
fn a_write_reaches_every_replica_within_three_batch_intervals() {
    let mut cluster = start_with_default_protocol(&[3, 3, 3]);
    let (mut acknowledged_at, max_delay) = (Vec::new(), 150 * MILLISECOND + REGION_DELAY);
    for _ in 0..150 {
        measure_max_latency(&mut cluster, 1, Durability::Replica);
        acknowledged_at.push(cluster.get_time());
        let due_count =
            acknowledged_at.partition_point(|time| *time + max_delay <= cluster.get_time());
        assert!((0..9).all(|node| count_entries(&cluster, node) >= due_count as u64));
    }
}

#[test]
fn a_reader_that_waits_for_its_token_gets_the_entry_without_a_batch() {
    let mut cluster = start_with_default_protocol(&[3, 2]);
    let session = cluster.create_session();
    // One of the two remote readers is behind a relay.
    for (reader, delay) in [(2, Duration::ZERO), (3, 2 * REGION_DELAY), (4, 2 * REGION_DELAY)] {
        for index in 0..20 {
            measure_max_latency(&mut cluster, 1, Durability::Replica);
            let write = cluster.begin_put_in_session(session, "drink", &index.to_string());
            cluster.complete_write(write, 0).unwrap();
            cluster.send_get(session, reader, "drink");
            cluster.run_for(delay + PROCESSING_TIME);
            assert_eq!(count_entries(&cluster, reader), count_entries(&cluster, 0));
        }
    }
}

#[test]
fn an_idle_replica_ticks_four_times_a_second_and_resumes_at_once() {
    let mut cluster = start_with_default_protocol(&[2, 2]);
    let initial_count = cluster.get_tick_count(0);
    cluster.run_for(10 * SECOND);
    assert!((39..=41).contains(&(cluster.get_tick_count(0) - initial_count)));
    assert!(measure_max_latency(&mut cluster, 1, Durability::Replica) < PROCESSING_TIME);
    cluster.run_for(REGION_DELAY + 50 * MILLISECOND + PROCESSING_TIME);
    assert!((0..4).all(|node| count_entries(&cluster, node) == 1));
}

/// Sends `write_count` writes, at 70 a second to each of the `node_count` nodes. Returns the times
/// from each write's commit to its arrival on all nodes, in ascending order.
fn run_steady_traffic(
    cluster: &mut Simulation,
    node_count: usize,
    write_count: usize,
) -> Vec<Duration> {
    let (mut rng, mut delays, mut sent_count) = (fastrand::Rng::with_seed(1), Vec::new(), 0);
    let mut commit_times = BTreeMap::new();
    while delays.len() < write_count {
        for node in 0..node_count {
            if sent_count < write_count && rng.u32(..1000) < 70 {
                let write = cluster.begin_put(&format!("m{sent_count}"), "tea");
                cluster.set_retry_style(write, RetryStyle::OpaqueKey);
                let attempt = cluster.create_attempt(write, 0);
                cluster.deliver_attempt(attempt, node);
                sent_count += 1;
            }
        }
        cluster.run_for(MILLISECOND);
        let watermarks = Vec::from_iter(
            (0..node_count).map(|node| cluster.get_replica(node).get_status().watermark),
        );
        for (node, watermark) in watermarks.iter().enumerate() {
            let origin = cluster.get_replica(node).config().origin.incarnation;
            let (times, arrived_count): &mut (Vec<_>, usize) =
                commit_times.entry(node).or_default();
            times.resize(watermark.get(origin).0 as usize, cluster.get_time());
            let last = watermarks.iter().map(|each| each.get(origin).0 as usize).min().unwrap();
            delays
                .extend(times[*arrived_count..last].iter().map(|time| cluster.get_time() - *time));
            *arrived_count = last;
        }
    }
    delays.sort();
    delays
}

#[test]
fn under_steady_traffic_batches_need_no_commits_and_arrive_within_three_intervals() {
    let mut cluster = start_with_default_protocol(&[3, 3, 3]);
    let delays = run_steady_traffic(&mut cluster, 9, 1500);
    let commit_count: usize = (0..9).map(|node| cluster.get_commit_count(node)).sum();
    assert!(delays[delays.len() * 99 / 100] <= 150 * MILLISECOND + REGION_DELAY);
    // Each write has two commits, a few of which are shared. A commit at each tick would add 5%.
    assert!(commit_count < 2 * delays.len(), "{commit_count} commits");
}
