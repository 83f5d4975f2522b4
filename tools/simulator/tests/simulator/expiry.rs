//! X1 to X3: expiry hides at once, and deletes only what all members agree on.

use std::time::Duration;

use recallstore_model::DateTime;
use recallstore_model::ErrorCode::{self, NotFound, PreconditionFailed};
use recallstore_replica::{MemoryChanges, MemoryInput, Operation, Precondition, Worker};
use recallstore_simulator::{Simulation, get_count};

use crate::UNTIL_HEALED;

const DELETE_EVENT: &str = "deleting an expired memory";
const AGREEMENT_EVENT: &str = "all members have agreed on an expiry date";
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

fn compute_expiry(cluster: &Simulation, delay: Duration) -> DateTime {
    DateTime(cluster.get_replica(0).clocks().get_date().0 + delay.as_micros() as i64)
}

fn put_expiring(cluster: &mut Simulation, ids: impl IntoIterator<Item = String>, delay: Duration) {
    let expires_at = Some(compute_expiry(cluster, delay));
    let memory = MemoryInput { text: "tea".into(), expires_at, ..MemoryInput::default() };
    let puts = ids.into_iter().map(|id| Operation::Put { id, memory: memory.clone() });
    let write = cluster.begin_batch(puts.collect());
    cluster.complete_write(write, 0).unwrap();
}

fn set_expiry(cluster: &mut Simulation, node: usize, delay: Duration) -> Result<(), ErrorCode> {
    let expires_at = Some(Some(compute_expiry(cluster, delay)));
    let changes = MemoryChanges { expires_at, ..MemoryChanges::default() };
    let update =
        Operation::Update { id: "drink".into(), precondition: Precondition::Exists, changes };
    let write = cluster.begin_batch(vec![update]);
    cluster.complete_write(write, node)
}

/// Returns two regions that hold the memory "drink", which expires after `delay`.
fn start_with_expiring_memory(delay: Duration) -> Simulation {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    put_expiring(&mut cluster, ["drink".into()], delay);
    cluster.run_for(Duration::from_millis(200));
    cluster
}

#[test]
fn an_extension_survives_the_expiry_in_another_region() {
    let mut cluster = start_with_expiring_memory(Duration::from_secs(5));
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    set_expiry(&mut cluster, 2, YEAR).unwrap();
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_text(0, "drink"), Err(NotFound));
    assert_eq!(set_expiry(&mut cluster, 0, YEAR), Err(PreconditionFailed));
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "tea");
}

/// The other region commits it before it receives the shorter expiry.
#[test]
fn an_extension_survives_a_concurrent_expiry_in_the_past() {
    for delay_millis in (0..1200).step_by(40) {
        let mut cluster = start_with_expiring_memory(YEAR);
        cluster.run_for(Duration::from_millis(delay_millis));
        cluster.starve_worker(2, Worker::Commit, Duration::from_millis(400));
        set_expiry(&mut cluster, 0, Duration::ZERO).unwrap();
        let expected = set_expiry(&mut cluster, 2, YEAR).map(|()| "tea".to_owned());
        cluster.check_recovery();
        let actual = cluster.get_text(0, "drink");
        assert_eq!(actual, expected.or(Err(NotFound)), "violation X2: after {delay_millis} ms");
    }
}

#[test]
fn a_put_between_the_agreement_and_the_delete_stays() {
    let mut cluster = start_with_expiring_memory(Duration::from_secs(2));
    while get_count(AGREEMENT_EVENT) == 0 {
        cluster.run_for(Duration::from_micros(50));
    }
    cluster.partition_nodes(&[0, 1], UNTIL_HEALED);
    cluster.put_memory(2, "drink", "coffee").unwrap();
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(get_count(DELETE_EVENT), 1);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
    assert!(cluster.list_conflicts(0).iter().all(|each| each.lost.as_entry().id() != "drink"));
}

#[test]
fn a_delayed_put_wins_over_the_delete_of_an_expired_memory() {
    let mut cluster = start_with_expiring_memory(Duration::from_secs(2));
    let write = cluster.begin_put("drink", "coffee");
    let _lost_attempt = cluster.create_attempt(write, 2);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(get_count(DELETE_EVENT), 1);
    cluster.complete_write(write, 2).unwrap();
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink"), Ok("coffee".into()), "violation X2: the put is lost");
}

#[test]
fn one_correct_clock_prevents_an_early_delete() {
    let mut cluster = start_with_expiring_memory(Duration::from_secs(600));
    (0..3).for_each(|node| cluster.set_clock_offset(node, 3600 * 1_000_000_000));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.get_text(0, "drink"), Err(NotFound));
    cluster.compact_nodes(cluster.list_nodes());
    (0..3).for_each(|node| cluster.set_clock_offset(node, 0));
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "tea");
}

#[test]
fn a_sweep_examines_only_the_memories_that_have_expired() {
    let mut cluster = Simulation::start_cluster(&[2]);
    for batch in 0..100 {
        put_expiring(&mut cluster, (0..5).map(|index| format!("late{batch}-{index}")), YEAR);
    }
    put_expiring(&mut cluster, (0..5).map(|index| format!("soon{index}")), Duration::from_secs(2));
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(get_count(DELETE_EVENT), 5);
    // Each member examines the row at which it waits once in each step.
    let row_count = get_count("examining an expiry row");
    assert!(row_count <= 100, "violation X3: 5 deletes took {row_count} rows");
}
