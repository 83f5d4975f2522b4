//! Fetches the map of a member that has answered `wrong_shard`, instead of waiting for gossip.
//!
//! The `shards` of that answer cannot replace a record, because they lack the peer addresses, and
//! show a scoped key only some of the boundaries.

use std::time::Duration;

use anyhow::Result;
use recallstore_model::{Member, ShardId, ShardRecord};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::message::{CALL_NAME, Call};
use crate::sharding::ShardDirectory;
use crate::sharding::transport::ShardTransport;

const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Lets all requests that notice one split share one call.
#[derive(Default)]
pub(crate) struct MapFetcher(Mutex<()>);

impl MapFetcher {
    /// Merges the map of `member`, and returns whether shard `shard_id` has been split.
    pub async fn discover_split(
        &self,
        shards: &ShardDirectory,
        transport: &ShardTransport,
        member: &Member,
        shard_id: ShardId,
    ) -> bool {
        let is_split = || shards.borrow_view().map.find_by_id(shard_id).is_none();
        let fetch_map = async {
            let _guard = self.0.lock().await;
            if is_split() {
                return Ok(());
            }
            let call = postcard::to_stdvec(&Call::FetchMap(shards.borrow_view().map_digest))?;
            let response = transport.call_member(member, CALL_NAME, call.into()).await?;
            shards.merge_records(&postcard::from_bytes::<Vec<ShardRecord>>(&response)?)
        };
        if let Ok(Result::<()>::Err(error)) = timeout(FETCH_TIMEOUT, fetch_map).await {
            tracing::debug!("cannot fetch the shard map of {}: {error:#}", member.name);
        }
        is_split()
    }
}
