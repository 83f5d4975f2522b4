//! Requests about one particular replica. They are sent once and never fail over.

use std::sync::Arc;

use bytes::Bytes;
use http::{Method, StatusCode};
use recallstore_api::{
    AuditResponse, ClusterAuditRequest, ClusterAuditResponse, ClusterResponse, LogResponse,
    MembersResponse, OkResponse, OpenBackupRequest, OpenBackupResponse, ShardsResponse,
    SplitRequest, SplitResponse, StatusResponse,
};
use recallstore_model::{Origin, Sequence};
use serde::de::DeserializeOwned;

use crate::call::dispatch_request;
use crate::cluster::{Cluster, RoutingHeaders};
use crate::endpoint::Endpoint;
use crate::error::parse_body;
use crate::members::MEMBERS_PATH;
use crate::request::Request;
use crate::shards::{SHARDS_PATH, build_split_request};
use crate::{Client, Error, Failure, ShardId};

const CLUSTER_AUDIT_PATH: &str = "/v1/cluster/audit";

#[derive(Clone)]
pub struct ReplicaClient {
    cluster: Arc<Cluster>,
    endpoint: Arc<Endpoint>,
}

impl Client {
    /// Returns the status of the first replica that answers.
    pub async fn get_status(&self) -> Result<StatusResponse, Error> {
        let body: Bytes = dispatch_request(self, &Request::for_status()).await?;
        parse_body(StatusCode::OK, &body).map_err(Error::Unavailable)
    }

    /// Returns a handle for each URL, in the order given to [`Self::new`].
    pub fn list_replicas(&self) -> Vec<ReplicaClient> {
        let endpoints = self.cluster.configured.endpoints.iter().cloned();
        endpoints.map(|endpoint| ReplicaClient::new(Arc::clone(&self.cluster), endpoint)).collect()
    }
}

impl ReplicaClient {
    pub(crate) fn new(cluster: Arc<Cluster>, endpoint: Arc<Endpoint>) -> Self {
        Self { cluster, endpoint }
    }

    pub fn url(&self) -> &str {
        &self.endpoint.pool.url
    }

    pub async fn get_status(&self) -> Result<StatusResponse, Error> {
        self.send_with_timeout(Request::for_status()).await
    }

    /// Succeeds if the process serves HTTP, whether or not it is ready. It needs no valid key.
    pub async fn check_health(&self) -> Result<(), Error> {
        let request = Request::new(Method::GET, "/healthz".to_owned())?;
        self.send_with_timeout::<OkResponse>(request).await.map(drop)
    }

    /// Returns the members and the removals that this replica knows of.
    pub async fn list_members(&self) -> Result<MembersResponse, Error> {
        self.send_with_timeout(Request::new(Method::GET, MEMBERS_PATH.to_owned())?).await
    }

    /// Returns this replica's shard map.
    pub async fn list_shards(&self) -> Result<ShardsResponse, Error> {
        self.send_with_timeout(Request::new(Method::GET, SHARDS_PATH.to_owned())?).await
    }

    /// Returns the phase that the split of `shard_id` has reached on this member of it.
    pub async fn get_split(&self, shard_id: ShardId) -> Result<SplitResponse, Error> {
        let request = SplitRequest { id: shard_id, dry_run: true, ..SplitRequest::default() };
        self.send_with_timeout(build_split_request(&request)?).await
    }

    /// Cross-checks the rows, the index and the log. It reads all data, so it has no timeout.
    pub async fn run_audit(&self) -> Result<AuditResponse, Error> {
        let request = Request::new(Method::POST, "/v1/audit".to_owned())?;
        self.send_request(request).await.map_err(Error::from_definite_failure)
    }

    /// Starts a throttled comparison of all members, unless this replica is coordinating one.
    pub async fn start_cluster_audit(
        &self,
        options: &ClusterAuditRequest,
    ) -> Result<ClusterAuditResponse, Error> {
        let request = Request::new(Method::POST, CLUSTER_AUDIT_PATH.to_owned())?;
        self.send_with_timeout(request.with_body(options)?).await
    }

    /// Returns the reports that this replica collects from all members of its shard.
    pub async fn get_cluster_overview(&self) -> Result<ClusterResponse, Error> {
        self.send_with_timeout(Request::new(Method::GET, "/v1/cluster".to_owned())?).await
    }

    /// Returns the running or the latest audit that this replica coordinated.
    pub async fn get_cluster_audit(&self) -> Result<ClusterAuditResponse, Error> {
        self.send_with_timeout(Request::new(Method::GET, CLUSTER_AUDIT_PATH.to_owned())?).await
    }

    pub async fn cancel_cluster_audit(&self) -> Result<ClusterAuditResponse, Error> {
        let request = Request::new(Method::POST, format!("{CLUSTER_AUDIT_PATH}/cancel"))?;
        self.send_with_timeout(request).await
    }

    /// Starts an online rebuild of the index. The status shows its progress.
    pub async fn start_rebuild(&self) -> Result<(), Error> {
        let request = Request::new(Method::POST, "/v1/index/rebuild".to_owned())?;
        self.send_with_timeout::<OkResponse>(request).await.map(drop)
    }

    /// Starts erasing the content of all versions that are dead on this replica. The status shows
    /// a compaction until that is done. A restart, which changes the origin, discards the request.
    pub async fn start_compaction(&self) -> Result<(), Error> {
        let request = Request::new(Method::POST, "/v1/compact".to_owned())?;
        self.send_with_timeout::<OkResponse>(request).await.map(drop)
    }

    pub async fn read_log(
        &self,
        origin: Origin,
        from: Sequence,
        limit: usize,
    ) -> Result<LogResponse<'static>, Error> {
        let path = format!("/v1/log/{origin}?from={from}&limit={limit}");
        self.send_with_timeout(Request::new(Method::GET, path)?).await
    }

    /// Pins the replica's log until `close_backup`, or until 120 s pass without a read of a page.
    pub async fn open_backup(
        &self,
        options: &OpenBackupRequest,
    ) -> Result<OpenBackupResponse, Error> {
        let request = Request::new(Method::POST, "/v1/backups".to_owned())?;
        self.send_with_timeout(request.with_body(options)?).await
    }

    pub async fn read_backup_page(&self, id: u32, index: usize) -> Result<Bytes, Error> {
        let request = Request::new(Method::GET, format!("/v1/backups/{id}/pages/{index}"))?;
        self.apply_timeout(self.fetch_body(request)).await
    }

    pub async fn close_backup(&self, id: u32) -> Result<(), Error> {
        let request = Request::new(Method::POST, format!("/v1/backups/{id}/close"))?;
        self.send_with_timeout::<OkResponse>(request).await.map(drop)
    }

    async fn send_with_timeout<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.apply_timeout(self.send_request(request)).await
    }

    async fn apply_timeout<T>(
        &self,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Error> {
        let timeout = self.cluster.options.timeout;
        let result = tokio::time::timeout(timeout, call).await;
        result.unwrap_or(Err(Failure::Timeout(timeout))).map_err(Error::from_definite_failure)
    }

    async fn send_request<T: DeserializeOwned>(&self, request: Request) -> Result<T, Failure> {
        parse_body(StatusCode::OK, &self.fetch_body(request).await?)
    }

    async fn fetch_body(&self, request: Request) -> Result<Bytes, Failure> {
        // Audits and backup pages are long, and no administrative request affects the routing.
        let request = request.mark_long_if(true);
        let connection = self.endpoint.acquire_connection(request.class).await?;
        let routing = RoutingHeaders::default();
        let attempt =
            self.cluster.send_attempt(&self.endpoint, connection, &request, None, routing);
        attempt.await.map_err(|failed| failed.failure)
    }
}
