//! Requests for the shard map, and for splits.

use std::sync::Arc;

use bytes::Bytes;
use http::{Method, StatusCode};
use recallstore_api::{ShardsResponse, SplitRequest, SplitResponse};
use tokio::time::Instant;

use crate::call::dispatch_request;
use crate::error::parse_body;
use crate::replica_set::ReplicaSet;
use crate::request::Request;
use crate::shard_router::RoutingKey;
use crate::{Client, Error, WriteOptions};

pub(crate) const SHARDS_PATH: &str = "/v1/shards";

pub(crate) fn build_split_request(request: &SplitRequest) -> Result<Request, Error> {
    Request::new(Method::POST, format!("{SHARDS_PATH}/{}/split", request.id))?.with_body(request)
}

impl Client {
    /// Returns the shards that overlap the API key's scope, as one configured replica knows them.
    pub async fn list_shards(&self) -> Result<ShardsResponse, Error> {
        let mut request = Request::new(Method::GET, SHARDS_PATH.to_owned())?;
        // The requests of many clients spread over the nearest region.
        request.assistant_hash = fastrand::u32(..) as usize;
        let body: Bytes = dispatch_request(self, &request).await?;
        parse_body(StatusCode::OK, &body).map_err(Error::Unavailable)
    }

    /// Proposes the split of a shard. A repeat returns the plan that is in force.
    pub async fn split_shard(&self, request: &SplitRequest) -> Result<SplitResponse, Error> {
        let request = build_split_request(request)?.into_write(WriteOptions::default())?;
        self.send_member_request(request).await
    }

    /// Returns the replicas of the shard of `key`, or `None` if the request must be forwarded. No
    /// request waits for the map: this starts a due reload in the background.
    pub(crate) fn find_route(&self, key: &RoutingKey) -> Option<Arc<ReplicaSet>> {
        let router = self.cluster.router.as_ref().filter(|_| !matches!(key, RoutingKey::None))?;
        let route = router.find_replicas(key);
        if router.try_start_reload(Instant::now(), self.cluster.options.timeout) {
            tokio::spawn(self.clone().reload_shard_map());
        }
        route
    }

    async fn reload_shard_map(self) {
        let response = self.list_shards().await.ok();
        let router = self.cluster.router.as_ref().expect("only a router starts a reload");
        router.finish_reload(response.as_ref().map(|response| &response.shards[..]));
    }
}
