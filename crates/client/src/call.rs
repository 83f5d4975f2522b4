//! The steps of one call: fetching the time, and choosing the shard and the token's parts.

use std::sync::Arc;

use bytes::Bytes;
use recallstore_model::ErrorCode;
use tokio::time::{Instant, timeout_at};

use crate::body::FromBody;
use crate::dispatch::dispatch_to_replicas;
use crate::replica_set::ReplicaSet;
use crate::request::Request;
use crate::{Client, Error, Failure};

/// After this many `wrong_shard` refusals, a call lets the configured URLs forward its request.
const MAX_REDIRECT_COUNT: u32 = 2;

/// Runs `request` to its end and returns the body of its first successful response.
pub(crate) async fn dispatch_request<B: FromBody>(
    client: &Client,
    request: &Request,
) -> Result<B, Error> {
    dispatch_in_call(client, request, Instant::now()).await
}

/// Like [`dispatch_request`], within the timeout of a call that began at `started_at`.
pub(crate) async fn dispatch_in_call<B: FromBody>(
    client: &Client,
    request: &Request,
    started_at: Instant,
) -> Result<B, Error> {
    let (cluster, requires_new_sample) = (&client.cluster, request.requires_new_time_sample);
    cluster.budgets.record_request(Instant::now());
    if request.attempts.is_some() && cluster.needs_server_time(started_at, requires_new_sample) {
        Box::pin(refresh_server_time(client, started_at, requires_new_sample)).await?;
    }
    if let Some(attempts) = &request.attempts {
        attempts.lock().min_timestamp = cluster.compute_min_timestamp(started_at);
    }
    let result = route_request(client, request, started_at + cluster.options.timeout).await;
    // The caller is told once, as after a new token key, and a new session begins.
    if let (Err(error), Some(session_token)) = (&result, &request.session_token)
        && error.refusal_code() == Some(ErrorCode::InvalidToken)
    {
        session_token.discard_parts(&request.token);
    }
    result
}

pub(crate) async fn refresh_server_time(
    client: &Client,
    started_at: Instant,
    requires_new_sample: bool,
) -> Result<(), Error> {
    let cluster = &client.cluster;
    let deadline = started_at + cluster.options.timeout;
    let needs_server_time = || cluster.needs_server_time(started_at, requires_new_sample);
    let _guard = timeout_at(deadline, cluster.time_fetch_lock.lock())
        .await
        .map_err(|_| Error::Unavailable(Failure::Timeout(cluster.options.timeout)))?;
    if !needs_server_time() {
        return Ok(());
    }
    let result = route_request::<Bytes>(client, &Request::for_time(), deadline).await;
    // A refusal carries the time too, so a key that may not read the status can still write.
    if needs_server_time() { result.map(drop) } else { Ok(()) }
}

/// Dispatches `request` again after each refusal that names another shard or a missing token part.
/// A write keeps its key meanwhile if an attempt is in doubt.
async fn route_request<B: FromBody>(
    client: &Client,
    request: &Request,
    deadline: Instant,
) -> Result<B, Error> {
    let (mut required_ids, mut redirect_count) = (Vec::new(), 0);
    let mut route = client.find_route(&request.routing_key);
    loop {
        let replicas: &ReplicaSet = route.as_ref().unwrap_or(&client.cluster.configured);
        request.token.select_parts(replicas.shard_id, &required_ids);
        let failure = match dispatch_to_replicas(client, replicas, request, deadline).await {
            Ok(body) => return Ok(body),
            Err(failure) => failure,
        };
        match &failure {
            // A new attempt without time for its answer would put a write in doubt.
            _ if Instant::now() >= deadline => {}
            Failure::Response(error) if error.code == ErrorCode::WrongShard && route.is_some() => {
                redirect_count += 1;
                let is_new = |next: &Arc<ReplicaSet>| !std::ptr::eq(&**next, replicas);
                let next = client.find_route(&request.routing_key).filter(is_new);
                route = next.filter(|_| redirect_count < MAX_REDIRECT_COUNT);
                continue;
            }
            Failure::Response(error)
                if error.shard_ids.iter().any(|id| !required_ids.contains(id)) =>
            {
                required_ids.extend(&error.shard_ids);
                continue;
            }
            _ => {}
        }
        return Err(request.build_error(failure));
    }
}
