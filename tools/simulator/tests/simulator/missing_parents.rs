//! W3: reads wait while an update has arrived without the write that it read.

use recallstore_model::ErrorCode::CatchingUp;
use recallstore_replica::Channel;
use recallstore_simulator::{Crash, Parameters, Simulation};

use crate::{SECOND, UNTIL_HEALED, build_patch, execute_operation};

/// No heartbeat had announced the origin of the parent, so it counted as lost.
#[test]
fn an_update_waits_for_a_parent_whose_origin_is_not_announced_yet() {
    let mut parameters = Parameters::for_script(&[2, 1]);
    parameters.settings.protocol.peer_timeout = 20 * SECOND;
    let mut cluster = Simulation::new(parameters);
    cluster.check_recovery();
    cluster.block_traffic(0, 2, UNTIL_HEALED);
    cluster.stall_channel([1, 2], Channel::Control, UNTIL_HEALED);
    cluster.crash_process(0, Crash::PowerLoss);
    cluster.start_process(0);
    assert!(cluster.run_until(15 * SECOND, |cluster| cluster.get_replica(0).check_ready().is_ok()));
    cluster.run_for(SECOND / 2);
    cluster.put_memory(0, "drink", "coffee").unwrap();
    cluster.run_for(SECOND / 10);
    execute_operation(&mut cluster, 1, build_patch("drink", r#"{"level":1}"#));
    cluster.run_for(SECOND / 2);
    let status = cluster.get_replica(2).get_status();
    assert!(status.peers.iter().all(|peer| peer.state.is_some()), "{:?}", status.peers);
    assert_eq!(cluster.get_text(2, "drink"), Err(CatchingUp));
    cluster.check_recovery();
    assert_eq!(cluster.get_text(2, "drink").unwrap(), "coffee");
}
