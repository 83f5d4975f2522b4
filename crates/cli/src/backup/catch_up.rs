//! Waits until the source of a backup holds what its peers held at the start of the command.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use recallstore_client::ReplicaClient;
use recallstore_client::api::{PeerState, PeerStatus, ReplicaState, StatusResponse, Watermark};
use recallstore_model::{ReplicaName, VersionVector};
use tokio::time::{Duration, Instant, sleep};

use super::download::fetch_status;
use crate::connection::ClientArguments;
use crate::output::print_diagnostic;
use crate::watermarks::count_missing_entries;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A shorter wait is ordinary under load, and is not reported.
const REPORT_DELAY: Duration = Duration::from_secs(2);

/// The first watermark that this command has learned of each peer.
#[derive(Default)]
pub struct PeerWatermarks(BTreeMap<ReplicaName, VersionVector>);

impl PeerWatermarks {
    /// Queries the peers that `source` reaches, at their own URLs.
    pub async fn fetch_from_peers(arguments: &ClientArguments, source: &StatusResponse) -> Self {
        let fetch_peer = async |peer: &PeerStatus| {
            let client = arguments.create_client_for(vec![peer.url.clone()]).ok()?;
            let status = fetch_status(&client.list_replicas()[0]).await?;
            Some((status.name, VersionVector::from(&status.watermark)))
        };
        let results = join_all(iter_reached_peers(source).map(fetch_peer)).await;
        Self(results.into_iter().flatten().collect())
    }

    /// Adds the peers whose URLs this command cannot reach, as through a tunnel to `source`.
    async fn fetch_through_source(&mut self, source: &ReplicaClient) {
        let Ok(overview) = source.get_cluster_overview().await else { return };
        for member in overview.members {
            if let Some(report) = member.report {
                self.0.entry(member.name).or_insert_with(|| VersionVector::from(&report.watermark));
            }
        }
    }

    /// Counts the entries of `peer` that `held` lacks. Without its watermark, only its lag is known.
    fn count_missing(&self, peer: &PeerStatus, held: &Watermark) -> u64 {
        let target = self.0.get(&peer.name);
        target.map_or(peer.entries_ahead, |target| count_missing_entries(target, held))
    }

    /// Ends early if `source` stops being ready, and stops waiting for a peer that `source` no
    /// longer reaches. Fails if no missing entry arrives within `timeout`.
    pub async fn wait_for_entries(
        &mut self,
        source: &ReplicaClient,
        timeout: Duration,
    ) -> Result<()> {
        let mut report_at = Some(Instant::now() + REPORT_DELAY);
        let (mut previous_count, mut progressed_at) = (u64::MAX, Instant::now());
        while let Some(status) = fetch_status(source).await
            && status.state == ReplicaState::Ready
        {
            if iter_reached_peers(&status).any(|peer| !self.0.contains_key(&peer.name)) {
                self.fetch_through_source(source).await;
            }
            let counts =
                iter_reached_peers(&status).map(|peer| self.count_missing(peer, &status.watermark));
            let Some(missing_count @ 1..) = counts.max() else { break };
            let (name, now) = (status.name, Instant::now());
            if missing_count < previous_count {
                (previous_count, progressed_at) = (missing_count, now);
            }
            ensure!(
                now < progressed_at + timeout,
                "{name} lacks {missing_count} entries of a peer, and none arrived within --timeout; \
                 use another replica, or pass --allow-stale"
            );
            if report_at.take_if(|time| now >= *time).is_some() {
                print_diagnostic(&format!(
                    "{name} is waiting for {missing_count} entries of a peer"
                ));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Names each reached peer of `source` that had entries which `held` lacks.
    pub fn warn_about_lag(&self, source: &StatusResponse, held: &Watermark) {
        for peer in iter_reached_peers(source) {
            let missing_count = self.count_missing(peer, held);
            if missing_count > 0 {
                print_diagnostic(&format!(
                    "warning: {} lacks {missing_count} entries that {} holds, so writes may be missing",
                    source.name, peer.name
                ));
            }
        }
    }
}

fn iter_reached_peers(status: &StatusResponse) -> impl Iterator<Item = &PeerStatus> {
    status.peers.iter().filter(|peer| peer.state != PeerState::Unreachable)
}
