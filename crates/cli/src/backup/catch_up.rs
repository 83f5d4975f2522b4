//! Waits until the source of a backup holds what its peers held at the start of the command.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use recallstore_client::ReplicaClient;
use recallstore_client::api::{PeerState, PeerStatus, ReplicaState, StatusResponse, Watermark};
use tokio::time::{Duration, Instant, sleep};

use super::download::fetch_status;
use crate::connection::ClientArguments;
use crate::output::print_diagnostic;
use crate::watermarks::{count_missing_entries, merge_watermarks};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter wait is ordinary under load, and is not reported.
const REPORT_DELAY: Duration = Duration::from_secs(2);

/// Ends early if `source` stops being ready, and stops waiting for a peer that `source` no longer
/// reaches. Fails if no missing entry arrives within `--timeout`.
pub async fn wait_for_peer_entries(
    arguments: &ClientArguments,
    source: &ReplicaClient,
    peers: &[StatusResponse],
) -> Result<()> {
    let mut report_at = Some(Instant::now() + REPORT_DELAY);
    let (mut previous_count, mut progressed_at) = (u64::MAX, Instant::now());
    while let Some(status) = fetch_status(source).await {
        let is_reached = |peer: &&StatusResponse| {
            iter_reached_peers(&status).any(|reached| reached.name == peer.name)
        };
        let target = merge_watermarks(peers.iter().filter(is_reached));
        let missing_count = count_missing_entries(&target, &status.watermark);
        if missing_count == 0 || status.state != ReplicaState::Ready {
            break;
        }
        let (name, now) = (status.name, Instant::now());
        if missing_count < previous_count {
            (previous_count, progressed_at) = (missing_count, now);
        }
        ensure!(
            now < progressed_at + arguments.timeout(),
            "{name} lacks {missing_count} entries of its peers, and none arrived within --timeout; \
             use another replica, or pass --allow-stale"
        );
        if report_at.take_if(|time| now >= *time).is_some() {
            print_diagnostic(&format!(
                "{name} is waiting for {missing_count} entries from its peers"
            ));
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns the statuses of the peers that `source` reaches, and that answer this command.
pub async fn fetch_peer_statuses(
    arguments: &ClientArguments,
    source: &StatusResponse,
) -> Vec<StatusResponse> {
    let fetch_peer = async |peer: &PeerStatus| {
        let replicas = arguments.create_client_for(vec![peer.url.clone()]).ok()?.list_replicas();
        fetch_status(&replicas[0]).await.filter(|status| status.name == peer.name)
    };
    join_all(iter_reached_peers(source).map(fetch_peer)).await.into_iter().flatten().collect()
}

fn iter_reached_peers(status: &StatusResponse) -> impl Iterator<Item = &PeerStatus> {
    status.peers.iter().filter(|peer| peer.state != PeerState::Unreachable)
}

/// Names each reached peer of `source` that held entries which `watermark` lacks. For a peer that
/// is not in `peers`, only the lag in `source` is known.
pub fn warn_about_lag(source: &StatusResponse, peers: &[StatusResponse], watermark: &Watermark) {
    for peer in iter_reached_peers(source) {
        let missing_count = match peers.iter().find(|status| status.name == peer.name) {
            Some(status) => count_missing_entries(&merge_watermarks([status]), watermark),
            None => peer.entries_ahead,
        };
        if missing_count > 0 {
            print_diagnostic(&format!(
                "warning: {} lacks {missing_count} entries that {} holds, so writes may be missing",
                source.name, peer.name
            ));
        }
    }
}
