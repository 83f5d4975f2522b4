//! Waits until a change of the keys or the members has reached the peers.

use std::time::Duration;

use recallstore_model::{Incarnation, ReplicaName, Sequence};
use recallstore_replica::{Receipt, Replica};
use tokio::time::{Instant, sleep};

/// How long an acknowledged change waits for the remaining connected peers and shards. It is below
/// the delay after which the bundled clients hedge a long request.
pub(crate) const PROPAGATION_TIMEOUT: Duration = Duration::from_millis(800);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Waits until all connected peers hold `entries`, or until `deadline`. Returns the peers that
/// still lack one of them.
pub(crate) async fn wait_for_peers(
    replica: &Replica,
    entries: &[(Incarnation, Sequence)],
    deadline: Instant,
) -> Vec<ReplicaName> {
    loop {
        let (names, are_connected): (_, Vec<bool>) =
            replica.keys().list_pending_peers(entries).into_iter().unzip();
        if !are_connected.contains(&true) || Instant::now() >= deadline {
            return names;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits until all replicas hold the entry of `receipt`, and returns those that still lack it.
/// Whoever uses a key or a member has no token of the session that changed it.
pub(crate) async fn wait_for_receipt(replica: &Replica, receipt: &Receipt) -> Vec<ReplicaName> {
    let entry = (receipt.origin.incarnation, receipt.sequence);
    wait_for_peers(replica, &[entry], Instant::now() + PROPAGATION_TIMEOUT).await
}
