//! The HTTP API. A request normally runs from its socket to its response on one thread.

mod admin;
mod authentication;
mod authorization;
mod backup;
mod blocking_pool;
mod body;
mod cluster;
mod connection;
mod console;
mod cursor;
mod execution;
mod headers;
mod keys;
mod members;
mod observation;
mod openapi;
mod read;
mod request_id;
mod response;
mod route;
mod write;

use std::sync::Arc;
use std::time::Duration;

use http::Request;
use http::request::Parts;
use hyper::body::Incoming;
use recallstore_api::OkResponse;
use recallstore_model::limits::MAX_BODY_BYTES;
use recallstore_model::{StoreError, TokenKey};
use recallstore_replica::Replica;
use tokio::sync::Semaphore;

pub(crate) use connection::serve_clients;

use self::authentication::Caller;
use self::authorization::Access;
use self::backup::OpenBackups;
use self::blocking_pool::{AssistantShares, BlockingPool};
use self::body::RequestBody;
use self::cluster::OverviewCache;
use self::observation::Observation;
use self::response::{Response, render_error, render_small_json};
use self::route::{Parameters, Route};
use crate::ServerConfig;
use crate::cluster_audit::ClusterAuditor;
use crate::host::ProcessHost;
use crate::metrics::RequestMetrics;
use crate::resources::Resources;
use crate::tls::CurrentTls;

const REQUEST_QUEUE_LENGTH: usize = 1024;

type ApiResult<T = Response> = Result<T, StoreError>;

pub(crate) struct Api {
    metrics: RequestMetrics,
    memory_budget_bytes: u64,
    overview_cache: OverviewCache,
    auditor: ClusterAuditor,
    replica: Arc<Replica>,
    host: Arc<ProcessHost>,
    region: String,
    admin_key_hash: blake3::Hash,
    token_key: TokenKey,
    backups: OpenBackups,
    tls: CurrentTls,
    connection_timeout: Duration,
    /// Disk reads, long searches, and the parsing and rendering of large bodies.
    request_pool: BlockingPool,
    assistant_shares: AssistantShares,
    /// Scans of an unbounded number of assistants.
    scan_pool: BlockingPool,
    audit_pool: BlockingPool,
    /// One permit for each byte of a large request body that may be in memory.
    body_permits: Semaphore,
    openapi_response: Response,
}

impl Api {
    /// The value lives as long as the process, so requests share it without a reference count.
    pub fn new(
        config: &ServerConfig,
        resources: &Resources,
        replica: Arc<Replica>,
        host: Arc<ProcessHost>,
        tls: CurrentTls,
    ) -> anyhow::Result<&'static Self> {
        let body_bytes = (resources.memory_budget_bytes as usize / 8).max(4 * MAX_BODY_BYTES);
        let affordable_thread_count = (resources.memory_budget_bytes / (8 << 20)) as usize;
        // More threads than cores, because most of them wait for the disk.
        let thread_count = (4 * resources.core_count).min(affordable_thread_count).clamp(8, 128);
        Ok(Box::leak(Box::new(Self {
            metrics: RequestMetrics::default(),
            memory_budget_bytes: resources.memory_budget_bytes,
            overview_cache: OverviewCache::default(),
            auditor: ClusterAuditor::new(replica.clone(), host.clone()),
            replica,
            host,
            region: config.get_own_member()?.region.clone(),
            admin_key_hash: config.parse_admin_key_hash()?,
            token_key: config.read_token_key()?,
            backups: OpenBackups::default(),
            tls,
            connection_timeout: connection::get_timeout(&config.tuning),
            request_pool: BlockingPool::new("requests", thread_count, REQUEST_QUEUE_LENGTH)?,
            assistant_shares: AssistantShares::new(thread_count, REQUEST_QUEUE_LENGTH),
            scan_pool: BlockingPool::new("wide scans", (resources.core_count / 4).clamp(1, 8), 64)?,
            audit_pool: BlockingPool::new("audits", 1, 8)?,
            body_permits: Semaphore::new(body_bytes),
            openapi_response: openapi::render_document(config.dimension),
        })))
    }

    async fn handle_request(&'static self, request: Request<Incoming>) -> Response {
        let (head, body) = request.into_parts();
        let mut body = RequestBody::new(self, body);
        let path = head.uri.path();
        let is_versioned = path.starts_with("/v1/") || path == "/v1";
        let mut observation = Observation::start(&self.metrics, &head.headers);
        let result = self.dispatch_request(&mut observation, &head, &mut body, is_versioned).await;
        let error_code = result.as_ref().err().map(|error| error.code);
        let mut response = result.unwrap_or_else(|error| render_error(error, None));
        if response.status() == http::StatusCode::METHOD_NOT_ALLOWED {
            response.headers_mut().insert(http::header::ALLOW, route::list_allowed_methods(path));
        }
        if is_versioned {
            response.headers_mut().insert(headers::TIME, self.replica.get_time().0.into());
        }
        body.discard_remainder();
        observation.finish(error_code, &mut response);
        response
    }

    async fn dispatch_request(
        &'static self,
        observation: &mut Observation<'_>,
        head: &Parts,
        body: &mut RequestBody,
        is_versioned: bool,
    ) -> ApiResult {
        let headers = &head.headers;
        let caller = match self.authenticate_caller(headers) {
            Err(error) if is_versioned => return Err(error),
            result => result,
        };
        let query = head.uri.query().unwrap_or_default();
        let route = Route::parse(head.method.as_str(), head.uri.path(), query)?;
        observation.set_route(&route);
        match route.get_required_access() {
            Access::Public => {}
            access => caller.as_ref().map_err(Clone::clone)?.check_access(&access)?,
        }
        if let Ok(Caller::Key(key)) = &caller {
            body.key = Some(key.clone());
        }
        let parameters = Parameters::parse(query, route.list_parameter_names())?;
        if !route.has_body() {
            body.check_empty().await?;
        }
        let render_ok = || render_small_json(&OkResponse { ok: true });
        match route {
            Route::Read(route) => self.handle_read(route, caller?, headers, parameters, body).await,
            Route::Write { assistant, route } => {
                self.handle_write(assistant, route, headers, &parameters, body).await
            }
            // Boxed, so that the futures of all other requests stay small.
            Route::Keys(route) => {
                Box::pin(self.handle_keys(route, caller?, headers, &parameters, body)).await
            }
            Route::Log(origin) => self.handle_log(origin, &parameters).await,
            Route::Status => Ok(self.handle_status()),
            Route::Audit => self.handle_audit().await,
            Route::Rebuild => {
                self.replica.start_rebuild();
                Ok(render_ok())
            }
            Route::Compact => {
                self.replica.start_compaction();
                Ok(render_ok())
            }
            Route::Cluster(route) => Box::pin(self.handle_cluster(route, body)).await,
            Route::Backup(route) => Box::pin(self.handle_backup(route, body)).await,
            Route::Members(route) => Box::pin(self.handle_members(route, body)).await,
            Route::Metrics => Ok(self.handle_metrics()),
            Route::Console(file) => Ok(file.to_response()),
            Route::OpenApi => Ok(self.openapi_response.clone()),
            Route::Health => Ok(render_ok()),
            Route::Readiness => self.replica.check_ready().map(|()| render_ok()),
        }
    }
}
