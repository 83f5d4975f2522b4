//! The client's copy of the shard map, which lets it send a request straight to its shard.
//!
//! The copy may be stale or incomplete, which costs only time: each replica checks its own range,
//! and a request without a route goes to a configured URL, which forwards it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_api::ShardDescription;
use recallstore_model::{ShardId, ShardRange};
use tokio::time::Instant;

use crate::endpoint::{Endpoint, EndpointFactory};
use crate::replica_set::ReplicaSet;
use crate::routing::hash_assistant;

/// A redirect or a missing route causes at most one request for the map in this time.
const MIN_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces [`MIN_RELOAD_INTERVAL`] after a failed request for the map.
const RELOAD_BACKOFF: Duration = Duration::from_secs(10);
/// No redirect announces an added or removed member, so the map is also reloaded periodically.
const MAP_LIFETIME: Duration = Duration::from_secs(60);
/// The configured URLs that follow a shard's members, in case the client can reach none of those.
const FORWARDER_COUNT: usize = 2;

/// The names that a request concerns.
#[derive(Clone, Default)]
pub(crate) enum RoutingKey {
    /// The request goes to the configured URLs.
    #[default]
    None,
    Assistant(String),
    Prefix(String),
}

impl RoutingKey {
    /// Selects the replica within a region.
    pub fn compute_hash(&self) -> usize {
        match self {
            Self::None => 0,
            Self::Assistant(name) | Self::Prefix(name) => hash_assistant(name),
        }
    }
}

pub(crate) struct ShardRouter {
    region: String,
    configured: Arc<ReplicaSet>,
    factory: EndpointFactory,
    state: Mutex<RouterState>,
}

struct RouterState {
    /// Ordered by id, and so by range. No two ids are related.
    routes: Vec<Route>,
    reload_due_at: Instant,
    reload_allowed_at: Instant,
}

struct Route {
    description: ShardDescription,
    range: ShardRange,
    /// `None` if the client can use none of the members' URLs.
    replicas: Option<Arc<ReplicaSet>>,
}

impl ShardRouter {
    pub fn new(region: String, configured: Arc<ReplicaSet>, factory: EndpointFactory) -> Self {
        let now = Instant::now();
        let state = RouterState { routes: Vec::new(), reload_due_at: now, reload_allowed_at: now };
        Self { region, configured, factory, state: Mutex::new(state) }
    }

    /// Returns the replicas of the one shard that has all names of `key`, if those are known.
    pub fn find_replicas(&self, key: &RoutingKey) -> Option<Arc<ReplicaSet>> {
        let (RoutingKey::Assistant(name) | RoutingKey::Prefix(name)) = key else { return None };
        let state = &mut *self.state.lock();
        let count = state.routes.partition_point(|route| route.range.start <= *name);
        let Some(route) = state.routes[..count].last().filter(|route| route.range.contains(name))
        else {
            state.reload_due_at = state.reload_allowed_at;
            return None;
        };
        let is_whole = matches!(key, RoutingKey::Assistant(_)) || route.range.contains_prefix(name);
        route.replicas.clone().filter(|_| is_whole)
    }

    /// Returns true to the one caller that must request the map now, within `timeout`, and then
    /// call [`Self::finish_reload`].
    pub fn try_start_reload(&self, now: Instant, timeout: Duration) -> bool {
        let state = &mut *self.state.lock();
        let is_due = now >= state.reload_due_at;
        if is_due {
            state.reload_allowed_at = now + timeout + RELOAD_BACKOFF;
            state.reload_due_at = state.reload_allowed_at;
        }
        is_due
    }

    /// `shards` is `None` if the request for the map has failed.
    pub fn finish_reload(&self, shards: Option<&[ShardDescription]>) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.reload_allowed_at = now + shards.map_or(RELOAD_BACKOFF, |_| MIN_RELOAD_INTERVAL);
        // The jitter spreads the requests of clients that started together.
        state.reload_due_at = now + MAP_LIFETIME.mul_f64(0.5 + fastrand::f64());
        self.insert_routes(&mut state.routes, shards.unwrap_or_default());
    }

    /// Handles a `wrong_shard` from a supposed member of `refused_id`, which has named `owners`.
    pub fn apply_redirect(&self, refused_id: ShardId, owners: &[ShardDescription]) {
        let state = &mut *self.state.lock();
        state.reload_due_at = state.reload_allowed_at;
        // A restore can undo a split, and then only this removal lets the parent's route return.
        if owners.iter().any(|owner| owner.id.is_ancestor_of(refused_id)) {
            state.routes.retain(|route| route.description.id != refused_id);
        }
        self.insert_routes(&mut state.routes, owners);
    }

    /// Replaces the routes of the same shards and of their ancestors. A shard whose descendant has
    /// a route comes from an older map, and is ignored.
    fn insert_routes(&self, routes: &mut Vec<Route>, shards: &[ShardDescription]) {
        let mut endpoints_by_url = None;
        for shard in shards {
            let is_known = |route: &Route| {
                shard.id.is_ancestor_of(route.description.id) || route.description == *shard
            };
            if routes.iter().any(is_known) {
                continue;
            }
            let endpoints = endpoints_by_url.get_or_insert_with(|| self.index_endpoints(routes));
            let route = Route {
                description: shard.clone(),
                range: ShardRange { start: shard.start.clone(), end: shard.end.clone() },
                replicas: self.build_replica_set(shard, endpoints).map(Arc::new),
            };
            routes.retain(|other| !other.description.id.is_related_to(shard.id));
            routes.insert(routes.partition_point(|other| other.description.id < shard.id), route);
        }
    }

    /// A replica keeps its connections and its health when its shard's route is replaced.
    fn index_endpoints(&self, routes: &[Route]) -> HashMap<String, Arc<Endpoint>> {
        let sets = routes.iter().flat_map(|route| &route.replicas).chain([&self.configured]);
        let endpoints = sets.flat_map(|set| &set.endpoints);
        endpoints.map(|endpoint| (endpoint.pool.url.clone(), Arc::clone(endpoint))).collect()
    }

    fn build_replica_set(
        &self,
        shard: &ShardDescription,
        endpoints_by_url: &HashMap<String, Arc<Endpoint>>,
    ) -> Option<ReplicaSet> {
        // Behind a TLS proxy, a member's `http://127.0.0.1` names another host than it does here.
        let allows_http = self.configured.endpoints.iter().any(|each| !each.pool.uses_tls());
        let mut regions = BTreeMap::<&str, Vec<_>>::new();
        for member in &shard.members {
            let endpoint = endpoints_by_url.get(member.url.trim_end_matches('/')).cloned();
            let endpoint = endpoint.or_else(|| self.factory.create_endpoint(&member.url).ok());
            let endpoint = endpoint.filter(|endpoint| allows_http || endpoint.pool.uses_tls());
            regions.entry(&member.region).or_default().extend(endpoint);
        }
        let nearest_regions = regions.split_off(self.region.as_str());
        let regions = nearest_regions.into_values().chain(regions.into_values());
        let mut replicas = ReplicaSet::new(Some(shard.id), regions)?;

        let order = self.configured.compute_failover_order(None, hash_assistant(&shard.start));
        let candidates = order.into_iter().map(|index| &self.configured.endpoints[index]);
        let is_member =
            |endpoint| replicas.endpoints.iter().any(|each| Arc::ptr_eq(each, endpoint));
        let forwarders = Vec::from_iter(
            candidates.filter(|each| !is_member(each)).take(FORWARDER_COUNT).cloned(),
        );
        replicas.endpoints.extend(forwarders);
        Some(replicas)
    }
}
