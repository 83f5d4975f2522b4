//! Compares what the members hold.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use recallstore_client::ReplicaClient;
use recallstore_client::api::{ShardDescription, StatusResponse, Watermark};
use recallstore_model::{Origin, Sequence, VersionVector};

use crate::connection::ClientArguments;
use crate::shard_selection::{fetch_shard_map, list_urls};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the last sequence of each origin that any of `statuses` reports.
pub fn merge_watermarks<'a>(
    statuses: impl IntoIterator<Item = &'a StatusResponse>,
) -> VersionVector {
    let mut merged = VersionVector::default();
    merged.extend(statuses.into_iter().flat_map(|status| status.watermark.0.clone()));
    merged
}

/// Returns the number of entries of `target` that `watermark` lacks.
pub fn count_missing_entries(target: &VersionVector, watermark: &Watermark) -> u64 {
    let held = VersionVector::from(watermark);
    let count_missing =
        |(origin, last): (Origin, Sequence)| last.0.saturating_sub(held.get(origin.incarnation).0);
    target.iter().map(count_missing).sum()
}

/// Waits until the members in `region` hold what any member of their shard holds now. Those answer
/// the requests that a replica of `region` forwards. It skips the members that do not answer.
pub async fn wait_for_region(arguments: &ClientArguments, region: &str) -> Result<()> {
    let wait_for_shard = async |shard: &ShardDescription| {
        let replicas = arguments.create_client_for(list_urls(shard))?.list_replicas();
        let statuses = join_all(replicas.iter().map(ReplicaClient::get_status)).await;
        let target = merge_watermarks(statuses.iter().flatten());
        let is_behind =
            |status: StatusResponse| count_missing_entries(&target, &status.watermark) > 0;
        for (replica, status) in replicas.iter().zip(statuses) {
            if status.is_ok_and(|status| status.region == region) {
                while replica.get_status().await.is_ok_and(is_behind) {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
        }
        anyhow::Ok(())
    };
    let shards = fetch_shard_map(arguments).await?;
    join_all(shards.iter().map(wait_for_shard)).await.into_iter().collect()
}
