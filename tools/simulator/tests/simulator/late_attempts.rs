//! C5: the receipts and reports of attempts that arrive below another write.

use recallstore_model::Token;
use recallstore_simulator::Simulation;

use crate::{SECOND, send_attempt};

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
