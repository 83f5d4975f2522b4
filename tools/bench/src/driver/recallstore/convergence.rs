//! Waits for states of all replicas, of which there can be hundreds.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::future::{join_all, try_join_all};
use recallstore_client::ReplicaClient;
use recallstore_client::api::{ReplicaState, StatusResponse};

/// Loading runs into backpressure by design, so it waits much longer than a timed request.
pub(super) const LOAD_TIMEOUT: Duration = Duration::from_mins(10);

/// The interval grows with the wait, so that many generators do not slow a lagging replica down.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the status of each of `replicas`, which need not have started yet.
pub async fn wait_until_ready(
    replicas: impl IntoIterator<Item = ReplicaClient>,
) -> Result<Vec<StatusResponse>> {
    let replicas = Vec::from_iter(replicas);
    let is_ready = |status: &StatusResponse| status.state == ReplicaState::Ready;
    try_join_all(replicas.iter().map(|replica| poll_status(replica, "is not ready", is_ready)))
        .await
}

/// Waits until each member has published all that any member of its shard holds now.
pub(super) async fn wait_for_all_shards(shards: Vec<Vec<ReplicaClient>>) -> Result<()> {
    try_join_all(shards.iter().map(|members| wait_for_shard(members))).await.map(drop)
}

async fn wait_for_shard(members: &[ReplicaClient]) -> Result<()> {
    let results = join_all(members.iter().map(ReplicaClient::get_status)).await;
    let (mut running, mut positions) = (Vec::new(), Vec::new());
    for (member, result) in members.iter().zip(results) {
        match result {
            Ok(status) => {
                positions.extend(status.durable.0);
                running.push(member);
            }
            // A stopped or paused replica catches up before it answers again.
            Err(error) => eprintln!("warning: not waiting for {}: {error}", member.url()),
        }
    }
    let has_all = |status: &StatusResponse| {
        positions.iter().all(|(origin, last)| status.watermark.get(*origin) >= Some(*last))
    };
    let waits = running.into_iter().map(|member| poll_status(member, "still lags", has_all));
    try_join_all(waits).await.map(drop)
}

/// Returns the first status that `is_expected` accepts. `problem` describes any other.
async fn poll_status(
    replica: &ReplicaClient,
    problem: &str,
    is_expected: impl Fn(&StatusResponse) -> bool,
) -> Result<StatusResponse> {
    let start = Instant::now();
    loop {
        match replica.get_status().await {
            Ok(status) if is_expected(&status) => return Ok(status),
            Err(error) if !error.is_retryable() => bail!("{}: {error}", replica.url()),
            Ok(_) if start.elapsed() >= LOAD_TIMEOUT => {
                bail!("{} {problem} after {LOAD_TIMEOUT:?}", replica.url())
            }
            Err(error) if start.elapsed() >= LOAD_TIMEOUT => return Err(error.into()),
            _ => {}
        }
        tokio::time::sleep((start.elapsed() / 20).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
            .await;
    }
}
