//! Serves the framed protocol to other replicas: the requests that they forward, and their own calls.

use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::Api;
use super::framed::serve_frames;
use crate::peer::PeerStream;
use crate::runtime::connection_table::ConnectionTable;
use crate::runtime::event_loops::EventLoops;

const INTRODUCTION_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves the `streams` whose TLS handshake has selected the framed protocol. `shutdown` has the same meaning as
/// for `serve_clients`.
pub(crate) async fn serve_peers(
    api: &'static Api,
    loops: &'static EventLoops,
    mut streams: mpsc::Receiver<PeerStream>,
    max_connection_count: usize,
    shutdown: &watch::Sender<()>,
) {
    let connections = ConnectionTable::new(max_connection_count);
    while let Some(mut stream) = streams.recv().await {
        let (slot, shutdown) = (connections.acquire_slot().await, shutdown.subscribe());
        loops.spawn_task(async move {
            let exchange =
                api.forwarder.router.transport.handshaker.exchange_introductions(&mut stream);
            // The dialer runs the same checks, and logs their failure.
            let result = slot.run_until_evicted(timeout(INTRODUCTION_TIMEOUT, exchange)).await;
            if let Some(Ok(Ok(peer))) = result {
                serve_frames(api, loops, stream, slot, Some(peer), shutdown).await;
            }
        });
    }
}
