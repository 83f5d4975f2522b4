//! Passes each request to the handler for its route.

mod setup;

use std::future::poll_fn;
use std::pin::pin;

use recallstore_api::OkResponse;
use recallstore_api::headers::Header;
use recallstore_api::message::RequestHead;
use recallstore_model::{ErrorCode, StoreError};

use super::authentication::{Authenticator, Caller};
use super::authorization::Access;
use super::body::RequestBody;
use super::execution::RequestExecutor;
use super::forwarding::{Forwarder, RoutedRequest};
use super::handlers::activity::ActivityHandler;
use super::handlers::backup::BackupHandler;
use super::handlers::cluster::ClusterHandler;
use super::handlers::keys::KeyHandler;
use super::handlers::members::MemberHandler;
use super::handlers::read::ReadHandler;
use super::handlers::status::StatusHandler;
use super::handlers::write::WriteHandler;
use super::handlers::{activity, admin, losses, shards};
use super::observation::Observation;
use super::peer_requests::PeerRequestHandler;
use super::repeats::RepeatChecker;
use super::request_runtime::RequestRuntime;
use super::response::{
    Content, Response, build_response, mark_as_json, render_error, render_small_json,
};
use super::route::{Parameters, Route, parse_route};
use super::routing_headers::RoutingHeaders;
use super::upload::Upload;
use super::{ApiResult, headers, lost_writes, repeats, response, route};
use crate::admission::request_memory::Reservation;
use crate::admission::tenant::Tenant;
use crate::metrics::RequestMetrics;
use crate::sharding::gossip;
use crate::sharding::gossip::Gossip;
use crate::sharding::transport::{PEER_PATH_PREFIX, ShardPeer};
use crate::tls::CurrentTls;

/// The facade of the HTTP API. Its handlers own all state, and none of them can reach it.
pub(crate) struct Api {
    pub(super) runtime: &'static RequestRuntime,
    pub(super) authenticator: &'static Authenticator,
    pub(super) forwarder: Forwarder,
    pub(super) tls: CurrentTls,
    pub gossip: &'static Gossip,
    metrics: &'static RequestMetrics,
    repeats: RepeatChecker,
    routing_headers: RoutingHeaders,
    reads: ReadHandler,
    writes: WriteHandler,
    keys: KeyHandler,
    members: &'static MemberHandler,
    cluster: ClusterHandler,
    status: &'static StatusHandler,
    activity: ActivityHandler,
    backups: BackupHandler,
    peer_requests: PeerRequestHandler,
    openapi_document: bytes::Bytes,
}

impl Api {
    /// Answers the calls of the other members of this shard. It never returns.
    pub async fn serve_peer_requests(&'static self) {
        self.peer_requests.serve_peer_requests().await;
    }

    /// Returns the response, and the reservation that must live until the response is sent.
    pub(super) async fn handle_request(
        &'static self,
        head: &RequestHead,
        upload: Upload,
        caller: ApiResult<Caller>,
        tenant: Tenant,
        peer: Option<ShardPeer>,
    ) -> (Response, Option<Reservation>) {
        let mut body = RequestBody::new(self.runtime, tenant, &head.headers, upload);
        body.executor.is_displaced = head.headers.is_true(Header::Displaced);
        body.executor.peer_name = peer.map(|peer| peer.name);
        let (path, _) = head.split_target();
        let is_versioned = path.starts_with("/v1/") || path == "/v1";
        let mut observation = Observation::start(self.metrics, &head.headers);
        let mut cpu_meter = body.executor.profile.create_meter();
        let result = match peer.zip(path.strip_prefix(PEER_PATH_PREFIX)) {
            Some((peer, name)) => Box::pin(self.handle_peer_call(name, peer, &mut body)).await,
            None => {
                let mut dispatch = pin!(self.dispatch_request(
                    &mut observation,
                    head,
                    caller,
                    &mut body,
                    is_versioned
                ));
                poll_fn(|context| cpu_meter.measure(|| dispatch.as_mut().poll(context))).await
            }
        };
        let result = match result {
            Err(error) if repeats::needs_attempt_lookup(&error, &head.headers) => {
                Err(Box::pin(self.repeats.verify_refusal(error, head, &mut body.executor)).await)
            }
            Err(error) if error.code == ErrorCode::WrongShard => {
                self.forwarder.report_split(error, head)
            }
            result => result,
        };
        let mut memory = None;
        let result = result.and_then(|response| {
            // A stream keeps the memory that its request has reserved.
            let byte_count = match &response.content {
                Content::Complete(bytes) => bytes.len(),
                Content::Stream(_) => body.executor.memory().byte_count(),
            };
            memory = Some(body.executor.finish_request(byte_count)?);
            Ok(response)
        });
        let mut error_code = match &result {
            Ok(response) => response.error_code,
            Err(error) => Some(error.code),
        };
        let is_forwarded = body.executor.is_forwarded();
        let mut response = result.unwrap_or_else(|error| match error.code {
            ErrorCode::InvalidToken => {
                let token = body.executor.token.encode_valid_parts();
                response::render_token_error(error, &token)
            }
            _ => render_error(error, None),
        });
        if error_code == Some(ErrorCode::BehindToken)
            && !is_forwarded
            && let Some(report) = Box::pin(lost_writes::report_lost_write(
                &self.runtime.replica,
                &body.executor.token,
            ))
            .await
        {
            (response, error_code) = (report, Some(ErrorCode::SessionWriteLost));
        }
        if response.head.status == http::StatusCode::METHOD_NOT_ALLOWED {
            response.head.headers.insert(Header::Allow, route::list_allowed_methods(path));
        }
        self.routing_headers.add_routing_headers(
            &mut response,
            &body.executor.token,
            is_versioned,
            is_forwarded,
        );
        observation.finish_profile(&mut body.executor.profile, error_code, cpu_meter);
        body.discard_remainder();
        observation.finish(error_code, &mut response);
        (response, memory)
    }

    /// Answers `POST /peer/NAME`, which needs no API key.
    async fn handle_peer_call(
        &'static self,
        name: &str,
        peer: ShardPeer,
        body: &mut RequestBody,
    ) -> ApiResult {
        if name == activity::CALL_NAME {
            return Ok(render_small_json(&self.activity.get_activity()));
        }
        if name == gossip::CALL_NAME {
            let response = self.gossip.handle_call(peer, &body.receive_bytes().await?).await?;
            return Ok(build_response(response));
        }
        let message = format!("{} has called the unknown path {PEER_PATH_PREFIX}{name}", peer.name);
        Err(StoreError::new(ErrorCode::NotFound, message))
    }

    async fn dispatch_request(
        &'static self,
        observation: &mut Observation<'_>,
        head: &RequestHead,
        caller: ApiResult<Caller>,
        body: &mut RequestBody,
        is_versioned: bool,
    ) -> ApiResult {
        let headers = &head.headers;
        let caller = match caller {
            Err(error) if is_versioned => return Err(error),
            result => result,
        };
        let parsed = parse_request(observation, head, &caller, &mut body.executor);
        if let Ok(caller) = &caller {
            if let Ok((route, parameters)) = &parsed
                && let Some(destination) = self.forwarder.find_destination(route, parameters)
            {
                let request =
                    RoutedRequest { forwarder: &self.forwarder, head, caller, body, observation };
                if let Some(response) = Box::pin(request.route_request(destination)).await? {
                    return Ok(response);
                }
            }
            if is_versioned {
                self.authenticator.check_rate_limit(caller)?;
            }
        }
        let (route, parameters) = parsed?;
        if !route.has_body() {
            body.check_empty().await?;
        }
        let replica = &*self.runtime.replica;
        let render_ok = || render_small_json(&OkResponse { ok: true });
        match route {
            Route::Read(route) => {
                self.reads.handle_read(route, caller?, headers, parameters, body).await
            }
            Route::Write { assistant, route } => {
                self.writes
                    .handle_write(assistant, route, head, &parameters, body, observation)
                    .await
            }
            // Boxed, so that the futures of all other requests stay small.
            Route::Keys(route) => {
                Box::pin(self.keys.handle_keys(route, caller?, headers, &parameters, body)).await
            }
            Route::Log(origin) => {
                admin::handle_log(replica, origin, &parameters, &mut body.executor).await
            }
            Route::Status => Ok(self.status.handle_status()),
            Route::Activity => Ok(render_small_json(&self.activity.get_activity())),
            Route::ClusterActivity => {
                Ok(render_small_json(&Box::pin(self.activity.collect_activity()).await))
            }
            Route::Shards => Ok(shards::render_shards(&self.forwarder.shards, &caller?)),
            Route::Split(id) => Box::pin(shards::split_shard(replica, id, body)).await,
            Route::Audit => admin::handle_audit(replica, &mut body.executor).await,
            Route::Rebuild => {
                replica.start_rebuild();
                Ok(render_ok())
            }
            Route::Compact => {
                replica.start_compaction();
                Ok(render_ok())
            }
            Route::Cluster(route) => Box::pin(self.cluster.handle_cluster(route, body)).await,
            Route::Backup(route) => Box::pin(self.backups.handle_backup(route, body)).await,
            Route::ListLosses => Box::pin(losses::list_losses(replica, body)).await,
            Route::AcceptLosses => Box::pin(losses::accept_losses(replica, body)).await,
            Route::Members(route) => Box::pin(self.members.handle_members(route, body)).await,
            Route::Metrics => Ok(self.status.handle_metrics()),
            Route::Console(file) => Ok(file.to_response()),
            Route::OpenApi => Ok(mark_as_json(build_response(self.openapi_document.clone()))),
            Route::Health => Ok(render_ok()),
            Route::Readiness => replica.probe_readiness().map(|()| render_ok()),
        }
    }
}

/// Parses the target of the request, checks the caller's access, and charges `executor` to it.
fn parse_request(
    observation: &mut Observation<'_>,
    head: &RequestHead,
    caller: &ApiResult<Caller>,
    executor: &mut RequestExecutor,
) -> ApiResult<(Route, Parameters)> {
    let (path, query) = head.split_target();
    let route = parse_route(head.method.as_str(), path, query)?;
    observation.set_route(&route);
    observation.label_profile(&mut executor.profile);
    match route.get_required_access() {
        Access::Public => {}
        access => caller.as_ref().map_err(Clone::clone)?.check_access(&access)?,
    }
    if let Access::Assistant(_, name) = route.get_required_access() {
        executor.set_assistant(name);
    }
    if let Ok(Caller::Key(key)) = caller {
        executor.key = Some(key.clone());
    }
    let parameters = Parameters::parse(query, route.list_parameter_names())?;
    // An invalid value is refused whichever shard the request belongs to.
    headers::parse_direct(&head.headers)?;
    Ok((route, parameters))
}
