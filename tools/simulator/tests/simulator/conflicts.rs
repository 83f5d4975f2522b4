//! Writes that depend on what they or their sessions read.

use recallstore_model::ErrorCode::BehindToken;
use recallstore_replica::Worker;
use recallstore_simulator::{Crash, Simulation};

use crate::{SECOND, UNTIL_HEALED, update_text_in_session};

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

/// The token carried only a timestamp for reads, so the update inherited the generation of "tea".
#[test]
fn an_update_waits_for_the_put_that_its_session_read_in_another_region() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.put_memory(0, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[2, 3], UNTIL_HEALED);
    cluster.put_memory(0, "drink", "coffee").unwrap();
    let session = cluster.create_session();
    assert_eq!(cluster.get_text_in_session(session, 0, "drink").unwrap(), "coffee");

    assert_eq!(cluster.get_text_in_session(session, 2, "drink").unwrap(), "tea");
    assert_eq!(update_text_in_session(&mut cluster, session, 2, "drink", "milk"), Err(BehindToken));
    cluster.check_recovery();
    assert_eq!(update_text_in_session(&mut cluster, session, 2, "drink", "milk"), Ok(()));
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "milk");
}

#[test]
fn an_update_stops_waiting_for_an_unacknowledged_put_whose_only_disk_is_lost() {
    let mut cluster = Simulation::start_cluster(&[3]);
    cluster.put_memory(1, "drink", "tea").unwrap();
    cluster.wait_for_convergence();
    cluster.partition_nodes(&[0], UNTIL_HEALED);
    cluster.put_memory(0, "drink", "coffee").unwrap_err();
    let session = cluster.create_session();
    assert_eq!(cluster.get_text_in_session(session, 0, "drink").unwrap(), "coffee");
    cluster.crash_process(0, Crash::Kill);
    cluster.wipe_disk(0);
    cluster.run_for(10 * SECOND);
    assert_eq!(update_text_in_session(&mut cluster, session, 1, "drink", "milk"), Err(BehindToken));

    cluster.check_recovery();
    assert_eq!(update_text_in_session(&mut cluster, session, 1, "drink", "milk"), Ok(()));
}
