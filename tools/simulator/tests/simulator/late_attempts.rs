//! C5: the receipts and reports of attempts that arrive below another write.

use recallstore_model::{ErrorCode, Token};
use recallstore_replica::{EmbeddingInput, MemoryChanges};
use recallstore_simulator::{Simulation, WriteIndex};

use crate::{
    SECOND, UNTIL_HEALED, build_text_update, build_update, execute_operation, send_attempt,
};

/// The report named a later attempt of the winner, whose replica had already held the loser.
#[test]
fn the_report_of_a_late_put_waits_for_the_attempt_that_superseded_it() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    let [late, concurrent] = [("tea", 1), ("milk", 2)].map(|(text, node)| {
        let write = cluster.begin_put("drink", text);
        // This first attempt fixes the time of the key, and never arrives.
        cluster.create_attempt(write, node);
        cluster.run_for(SECOND / 20);
        cluster.create_attempt(write, node)
    });
    for receiver in [2, 3] {
        cluster.block_traffic(0, receiver, SECOND);
    }
    let winner = cluster.begin_put("drink", "coffee");
    send_attempt(&mut cluster, winner, 0).unwrap();
    assert!(cluster.execute_attempt(late, 1).unwrap().receipts[0].is_superseded);
    cluster.execute_attempt(concurrent, 2).unwrap();
    let origins = [0, 1].map(|node| cluster.get_replica(node).config().origin);
    assert!(cluster.run_until(SECOND / 2, |cluster| {
        cluster.get_replica(2).get_status().watermark.get(origins[1].incarnation).0 > 0
    }));
    send_attempt(&mut cluster, winner, 2).unwrap();
    let list_winners = |cluster: &Simulation| {
        let page = cluster.get_replica(2).list_conflicts(None, None, 100, &Token::default());
        let conflicts = page.unwrap().value.conflicts.into_iter();
        let conflicts = conflicts.filter(|each| each.lost.as_entry().origin() == origins[1]);
        Vec::from_iter(conflicts.map(|each| each.winner.as_entry().origin()))
    };
    assert_eq!(list_winners(&cluster), []);
    cluster.wait_for_convergence();
    assert_eq!(list_winners(&cluster), [origins[0]]);
    cluster.check_recovery();
}

/// Returns a put whose key precedes an erase on node 0. Then `node` imports and updates its id.
fn begin_put_before_erase_and_import(cluster: &mut Simulation, node: usize) -> WriteIndex {
    let put = cluster.begin_put("drink", "water");
    cluster.create_attempt(put, 0);
    cluster.run_for(SECOND);
    let erase = cluster.begin_erase();
    cluster.complete_write(erase, 0).unwrap();
    cluster.run_for(SECOND);
    let import = cluster.begin_import("drink", "tea");
    send_attempt(cluster, import, node).unwrap();
    execute_operation(cluster, node, build_text_update("drink", "coffee"));
    let changes =
        MemoryChanges { embedding: Some(EmbeddingInput::None), ..MemoryChanges::default() };
    execute_operation(cluster, node, build_update("drink", changes));
    let metadata = Some(r#"{"level":2,"tag":1}"#.to_owned());
    let changes = MemoryChanges { metadata, ..MemoryChanges::default() };
    execute_operation(cluster, node, build_update("drink", changes));
    put
}

#[test]
fn the_updates_that_an_erased_put_hides_are_reported() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let put = begin_put_before_erase_and_import(&mut cluster, 2);
    cluster.heal_network();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    for node in [0, 2] {
        assert!(send_attempt(&mut cluster, put, node).unwrap().receipts[0].is_superseded);
    }
    cluster.check_recovery();
}

#[test]
fn the_updates_that_a_late_put_keeps_are_reported_if_a_concurrent_erase_hides_it() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    let put = begin_put_before_erase_and_import(&mut cluster, 2);
    assert!(send_attempt(&mut cluster, put, 2).unwrap().receipts[0].is_superseded);
    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "drink"), Err(ErrorCode::NotFound));
}

#[test]
fn a_late_put_that_meets_a_later_update_in_the_commit_queue_returns_to_its_host() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    let put = cluster.begin_put("drink", "water");
    cluster.create_attempt(put, 0);
    let late = cluster.create_attempt(put, 0);
    cluster.run_for(SECOND);
    let update = cluster.begin_batch(vec![build_text_update("drink", "coffee")]);
    let update = cluster.create_attempt(update, 0);
    cluster.run_for(SECOND / 10);
    cluster.starve_worker(0, recallstore_replica::Worker::Commit, SECOND / 10);
    cluster.deliver_attempt(update, 0);
    cluster.run_for(SECOND / 100);

    cluster.execute_attempt(late, 0).unwrap_err();
    assert!(matches!(cluster.get_attempt_result(late), Some(Err(error)) if error.is_plan_outdated));
    cluster.complete_write(put, 0).unwrap();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
    cluster.check_recovery();
}
