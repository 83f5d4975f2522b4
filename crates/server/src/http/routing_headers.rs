//! The response headers from which clients choose their next replica.

use std::sync::{Arc, OnceLock};

use recallstore_api::headers::Header;
use recallstore_model::ShardId;
use recallstore_replica::Replica;

use super::response::Response;
use super::session_token::RequestToken;
use crate::admission::pools::Pools;
use crate::admission::warmup::Warmup;
use crate::sharding::ShardDirectory;

/// Invariant: `Recall-Shard` names the shard whose snapshot answered.
pub(super) struct RoutingHeaders {
    /// The value of `Recall-Shard`, by the depth of the id, which only grows.
    shard_headers: [OnceLock<String>; ShardId::MAX_DEPTH + 1],
    warmup: Warmup,
    replica: Arc<Replica>,
    shards: Arc<ShardDirectory>,
    pools: &'static Pools,
    memory_budget_bytes: u64,
}

impl RoutingHeaders {
    pub fn new(
        replica: Arc<Replica>,
        shards: Arc<ShardDirectory>,
        pools: &'static Pools,
        memory_budget_bytes: u64,
    ) -> Self {
        Self {
            shard_headers: std::array::from_fn(|_| OnceLock::new()),
            warmup: Warmup::default(),
            replica,
            shards,
            pools,
            memory_budget_bytes,
        }
    }

    /// The response to a forwarded request keeps the time and the shard of the replica that answered.
    pub fn add_routing_headers(
        &self,
        response: &mut Response,
        token: &RequestToken,
        is_versioned: bool,
        is_forwarded: bool,
    ) {
        let (is_success, headers) = (response.head.status.is_success(), &mut response.head.headers);
        if is_versioned
            && !headers.contains(Header::Time)
            && let Some(time) = self.replica.clocks().get_time()
        {
            headers.insert_integer(Header::Time, time.0);
        }
        // A successful read of several shards names none.
        if !(is_forwarded && is_success || headers.contains(Header::Shard)) {
            headers.insert(Header::Shard, self.get_shard_header(token));
        }
        if is_forwarded {
            headers.insert(Header::Forwarded, "true");
        } else if is_versioned && let Some(percent) = self.update_warmup_percent() {
            headers.insert_integer(Header::Warmup, percent.into());
        }
    }

    fn get_shard_header(&self, token: &RequestToken) -> &str {
        let shard_id = token.get_answering_shard_id().unwrap_or_else(|| self.shards.own_shard_id());
        self.shard_headers[shard_id.depth()].get_or_init(|| shard_id.to_string())
    }

    fn update_warmup_percent(&self) -> Option<u32> {
        if self.warmup.is_finished() || self.replica.check_ready().is_err() {
            return None;
        }
        self.warmup.update_percent(
            std::time::Instant::now(),
            || self.replica.get_status().counters.log_bytes > self.memory_budget_bytes,
            |time| self.pools.disk_reads.was_saturated_since(time),
        )
    }
}
