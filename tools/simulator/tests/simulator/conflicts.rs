//! A write is planned again if a key that it read changes before its commit.

use recallstore_replica::Worker;
use recallstore_simulator::Simulation;

use crate::SECOND;

/// The assistant's erase was not among the keys that the delete had read.
#[test]
fn a_delete_by_filter_skips_a_match_that_is_erased_before_its_commit() {
    let mut cluster = Simulation::start_cluster(&[2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    let writes = [cluster.begin_erase(), cluster.begin_delete_by_filter("tea")];
    let [erase, delete] = writes.map(|write| cluster.create_attempt(write, 0));
    // The erase waits in the commit queue while the delete evaluates its filter.
    cluster.starve_worker(0, Worker::Commit, SECOND / 10);
    cluster.deliver_attempt(erase, 0);
    cluster.run_for(SECOND / 100);

    let response = cluster.execute_attempt(delete, 0).unwrap();
    assert_eq!(response.receipts.len(), 0);
    assert!(response.has_more, "expected has_more for the skipped match");
    cluster.check_recovery();
}
