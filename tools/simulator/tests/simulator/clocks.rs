//! C6: a region with wrong clocks drags nobody along, and its entries are not privileged.

use recallstore_model::ErrorCode::NotFound;
use recallstore_simulator::{Parameters, Simulation};

use crate::compaction::delete_memory;
use crate::{SECOND, UNTIL_HEALED, build_text_update, execute_operation, send_attempt};

const DAY_NANOSECONDS: i64 = 86_400_000_000_000;
const SECRET: &str = "the door code is 4711";
const IDS: [&str; 4] = ["overwritten", "updated", "deleted", "erased"];

/// Writes `IDS` in a cut-off region whose clocks are off by `offset_nanoseconds`, and heals it.
fn start_after_wrong_clocks(offset_nanoseconds: i64) -> Simulation {
    let mut parameters = Parameters::for_script(&[3, 2]);
    parameters.settings.erasure_deadline = 6 * SECOND;
    let mut cluster = Simulation::new(parameters);
    cluster.check_recovery();
    cluster.restart_region_with_clocks(3, offset_nanoseconds, UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    IDS.iter().for_each(|id| cluster.put_memory(3, id, SECRET).unwrap());
    cluster.check_recovery();
    cluster
}

#[test]
fn entries_from_wrong_clocks_are_overwritten_deleted_erased_and_purged_on_time() {
    for offset_nanoseconds in [DAY_NANOSECONDS, -DAY_NANOSECONDS] {
        let mut cluster = start_after_wrong_clocks(offset_nanoseconds);
        let [right, corrected] = [0, 3].map(|node| cluster.get_replica(node).get_time().unwrap().0);
        assert!(u128::from(right.abs_diff(corrected)) < SECOND.as_nanos() / 4);

        cluster.put_memory(0, IDS[0], "tea").unwrap();
        execute_operation(&mut cluster, 0, build_text_update(IDS[1], "coffee"));
        delete_memory(&mut cluster, 0, IDS[2]);
        let expected = [Ok("tea"), Ok("coffee"), Err(NotFound), Ok(SECRET)];
        assert_eq!(
            IDS.map(|id| cluster.get_text(0, id)),
            expected.map(|text| text.map(Into::into))
        );
        let erase = cluster.begin_erase();
        cluster.complete_write(erase, 0).unwrap();

        cluster.run_for(6 * SECOND);
        for node in 0..5 {
            assert_eq!(IDS.map(|id| cluster.get_text(node, id).err()), [Some(NotFound); 4]);
            assert!(!cluster.is_stored(node, SECRET), "node {node}");
        }
    }
}

#[test]
fn a_later_partition_still_orders_an_erase_and_puts_by_real_time() {
    let mut cluster = start_after_wrong_clocks(DAY_NANOSECONDS);
    cluster.partition_nodes(&[3, 4], UNTIL_HEALED);
    cluster.put_memory(3, "before", "tea").unwrap();
    cluster.run_for(3 * SECOND);
    let erase = cluster.begin_erase();
    cluster.complete_write(erase, 0).unwrap();
    cluster.run_for(3 * SECOND);
    cluster.put_memory(3, "after", "tea").unwrap();

    cluster.check_recovery();
    assert_eq!(cluster.get_text(0, "before"), Err(NotFound));
    assert_eq!(cluster.get_text(0, "after").unwrap(), "tea");
}

/// The retry was acknowledged below the session's own put, which it took for a later write.
#[test]
fn a_retry_with_a_time_from_a_slow_clock_does_not_lose_to_its_own_session() {
    let mut cluster = Simulation::start_cluster(&[2, 2]);
    cluster.check_recovery();
    cluster.restart_region_with_clocks(2, -60_000_000_000, UNTIL_HEALED);
    cluster.run_for(3 * SECOND);
    let session = cluster.create_session();
    let first_put = cluster.begin_put_in_session(session, "drink", "tea");
    cluster.complete_write(first_put, 0).unwrap();

    let second_put = cluster.begin_put_in_session(session, "drink", "coffee");
    let _lost = cluster.create_attempt(second_put, 2);
    send_attempt(&mut cluster, second_put, 0).unwrap();
    assert_eq!(cluster.get_text(0, "drink").unwrap(), "coffee");
}
