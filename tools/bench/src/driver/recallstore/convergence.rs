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

/// Waits until each member that answers has published all that any such member of its shard holds
/// now. A stopped or paused replica catches up before it answers again.
pub(super) async fn wait_for_running_members(shards: Vec<Vec<ReplicaClient>>) -> Result<()> {
    try_join_all(shards.into_iter().map(|members| async move {
        let results = join_all(members.iter().map(ReplicaClient::get_status)).await;
        let (mut running, mut statuses) = (Vec::new(), Vec::new());
        for (member, result) in members.into_iter().zip(results) {
            match result {
                Ok(status) => {
                    running.push(member);
                    statuses.push(status);
                }
                Err(error) => eprintln!("warning: not waiting for {}: {error}", member.url()),
            }
        }
        wait_for_durable_entries(&running, &statuses).await
    }))
    .await
    .map(drop)
}

/// Waits until every member is ready, and has published all that any member of its shard holds
/// then. A member behind a partition still answers searches, so none may be skipped before a probe.
pub(super) async fn wait_for_all_members(shards: Vec<Vec<ReplicaClient>>) -> Result<()> {
    try_join_all(shards.iter().map(|members| async move {
        wait_for_durable_entries(members, &wait_until_ready(members.iter().cloned()).await?).await
    }))
    .await
    .map(drop)
}

/// Waits until each of `members` has published every entry that is durable in one of `statuses`.
async fn wait_for_durable_entries(
    members: &[ReplicaClient],
    statuses: &[StatusResponse],
) -> Result<()> {
    let has_all = |status: &StatusResponse| {
        let mut positions = statuses.iter().flat_map(|each| &each.durable.0);
        positions.all(|(origin, last)| status.watermark.get(*origin) >= Some(*last))
    };
    let waits = members.iter().map(|member| poll_status(member, "still lags", has_all));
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
