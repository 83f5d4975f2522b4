//! T1 and T2: repeats are answered from the log, and abandoned attempts undo nothing.

use recallstore_model::ErrorCode::{NotAfterExceeded, PreconditionFailed, ReplicationTimeout};
use recallstore_replica::{Directory, MemoryChanges, Operation, Precondition};
use recallstore_simulator::{Simulation, WriteIndex};

use crate::{SECOND, UNTIL_HEALED, update_text_in_session};

fn update_text(cluster: &mut Simulation, node: usize, id: &str, text: &str) {
    let session = cluster.create_session();
    update_text_in_session(cluster, session, node, id, text).unwrap();
}

#[test]
fn a_hedge_that_commits_after_the_first_acknowledgement_undoes_no_update() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let put = cluster.begin_put("drink", "tea");
    let (first, hedge) = (cluster.create_attempt(put, 0), cluster.create_attempt(put, 2));
    cluster.execute_attempt(first, 0).unwrap();
    assert!(!cluster.receive_reply(first), "the hedge is in doubt");
    cluster.complete_write(put, 0).unwrap();
    update_text(&mut cluster, 0, "drink", "coffee");

    assert!(!cluster.execute_attempt(hedge, 2).unwrap().is_replay);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "drink").unwrap(), "coffee");
}

#[test]
fn a_third_attempt_does_not_replay_the_first_while_the_second_is_committed_elsewhere() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let put = cluster.begin_put("drink", "tea");
    for node in [0, 2] {
        let unanswered = cluster.create_attempt(put, node);
        cluster.execute_attempt(unanswered, node).unwrap();
    }

    let third = cluster.create_attempt(put, 1);
    assert!(!cluster.execute_attempt(third, 1).unwrap().is_replay);
    assert!(cluster.receive_reply(third));
    update_text(&mut cluster, 1, "drink", "coffee");
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "drink").unwrap(), "coffee");
}

/// Returns an update of the text with two attempts in doubt. Another session has updated the
/// metadata of the version that the first one wrote, and was acknowledged.
fn start_with_superseded_update(has_entity_tag: bool) -> (Simulation, WriteIndex) {
    let mut cluster = Simulation::start_cluster(&[2]);
    let execute_write = |cluster: &mut Simulation, write| {
        let attempt = cluster.create_attempt(write, 0);
        let response = cluster.execute_attempt(attempt, 0).unwrap();
        Precondition::Matches(vec![response.receipts[0].entity_tag])
    };
    let begin_update = |cluster: &mut Simulation, precondition, changes| {
        let session = cluster.create_session();
        cluster
            .begin_write(session, Operation::Update { id: "drink".into(), precondition, changes })
    };
    let put = cluster.begin_put("drink", "tea");
    let matches_put = execute_write(&mut cluster, put);
    let precondition = if has_entity_tag { matches_put } else { Precondition::Exists };
    let changes = MemoryChanges { text: Some("coffee".into()), ..Default::default() };
    let update = begin_update(&mut cluster, precondition, changes);
    let matches_update = execute_write(&mut cluster, update);
    let _lost = cluster.create_attempt(update, 1);
    let changes = MemoryChanges { metadata: Some(r#"{"hot":true}"#.into()), ..Default::default() };
    let other = begin_update(&mut cluster, matches_update, changes);
    cluster.complete_write(other, 0).unwrap();
    (cluster, update)
}

/// The third attempt wrote the first one's whole record again.
#[test]
fn a_third_attempt_of_an_update_keeps_the_fields_of_a_later_update() {
    let (mut cluster, update) = start_with_superseded_update(false);
    cluster.complete_write(update, 0).unwrap();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
    assert_eq!(cluster.get_metadata(0, "drink").unwrap(), r#"{"hot":true}"#);
}

#[test]
fn a_third_attempt_of_an_update_replaces_no_version_that_its_if_match_excludes() {
    let (mut cluster, update) = start_with_superseded_update(true);
    assert_eq!(cluster.complete_write(update, 0), Err(PreconditionFailed));
    assert_eq!(cluster.get_metadata(0, "drink").unwrap(), r#"{"hot":true}"#);
}

/// The stall check ran before the lookup of the key, so a stored write was reported as refused.
#[test]
fn a_repeat_that_waited_through_a_stall_gets_its_receipt() {
    let mut cluster = Simulation::start_cluster(&[2]);
    let put = cluster.begin_put("drink", "tea");
    let (first, repeat) = (cluster.create_attempt(put, 0), cluster.create_attempt(put, 0));
    cluster.execute_attempt(first, 0).unwrap();
    cluster.pause_process(0, SECOND * 3 / 2);
    assert!(cluster.execute_attempt(repeat, 0).unwrap().is_replay);
}

/// The failed lookup of the key gave `repairing`, which is a refusal.
#[test]
fn a_repeat_whose_stored_attempt_is_damaged_has_an_unknown_outcome() {
    let mut cluster = Simulation::start_cluster(&[2]);
    let put = cluster.begin_put("drink", "tea");
    let (first, repeat) = (cluster.create_attempt(put, 0), cluster.create_attempt(put, 0));
    cluster.execute_attempt(first, 0).unwrap();
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    cluster.flip_bit(0, Directory::Log, 0, -1);
    cluster.run_for(4 * SECOND);
    assert_eq!(cluster.execute_attempt(repeat, 0).err(), Some(ReplicationTimeout));
}

/// The third attempt wrote the tombstones of the first one again, without evaluating the filter.
#[test]
fn a_third_attempt_of_a_delete_by_filter_keeps_a_memory_that_no_longer_matches() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    let deletion = cluster.begin_delete_by_filter("tea");
    let (first, _lost) = (cluster.create_attempt(deletion, 0), cluster.create_attempt(deletion, 1));
    cluster.execute_attempt(first, 0).unwrap();
    cluster.put_memory(0, "drink", "coffee").unwrap();
    cluster.complete_write(deletion, 0).unwrap();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
}

#[test]
fn a_third_attempt_of_a_delete_by_filter_waits_for_a_second_copy_of_the_first() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    let deletion = cluster.begin_delete_by_filter("tea");
    let (first, _lost) = (cluster.create_attempt(deletion, 0), cluster.create_attempt(deletion, 1));
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    assert_eq!(cluster.execute_attempt(first, 0).err(), Some(ReplicationTimeout));
    assert_eq!(cluster.complete_write(deletion, 0), Err(ReplicationTimeout));
}

/// An attempt without matches drew no timestamp, so the put was stamped before the abandoned one.
#[test]
fn an_abandoned_delete_by_filter_undoes_no_put_after_a_retry_without_matches() {
    let mut cluster = Simulation::start_cluster(&[2]);
    let deletion = cluster.begin_delete_by_filter("tea");
    let abandoned = cluster.create_attempt(deletion, 0);
    cluster.complete_write(deletion, 0).unwrap();
    cluster.put_memory(0, "drink", "tea").unwrap();
    assert_eq!(cluster.execute_attempt(abandoned, 0).err(), Some(NotAfterExceeded));
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "tea");
}
