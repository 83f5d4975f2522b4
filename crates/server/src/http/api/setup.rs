//! Builds the handlers, and gives each its collaborators.

use std::sync::Arc;
use std::time::Duration;

use recallstore_replica::Replica;

use super::Api;
use crate::activity::ActivityLog;
use crate::admission::pools::Pools;
use crate::admission::resources::Resources;
use crate::cluster_audit::ClusterAuditor;
use crate::host::ProcessHost;
use crate::http::authentication::Authenticator;
use crate::http::conditional_writes::EntityTagLocker;
use crate::http::forwarding::Forwarder;
use crate::http::handlers::activity::ActivityHandler;
use crate::http::handlers::backup::BackupHandler;
use crate::http::handlers::cluster::ClusterHandler;
use crate::http::handlers::keys::KeyHandler;
use crate::http::handlers::members::MemberHandler;
use crate::http::handlers::read::ReadHandler;
use crate::http::handlers::status::StatusHandler;
use crate::http::handlers::write::WriteHandler;
use crate::http::member_sync::MemberSyncer;
use crate::http::openapi;
use crate::http::peer_requests::PeerRequestHandler;
use crate::http::repeats::RepeatChecker;
use crate::http::request_runtime::RequestRuntime;
use crate::http::routing_headers::RoutingHeaders;
use crate::http::write_confirmation::WriteConfirmer;
use crate::metrics::RequestMetrics;
use crate::runtime::event_loops::EventLoops;
use crate::sharding::gossip::Gossip;
use crate::sharding::transport::ShardTransport;
use crate::sharding::{ShardDirectory, ShardRouter};
use crate::tls::CurrentTls;
use crate::{ServerConfig, Tuning};

/// Exceeds the idle timeouts of common clients and load balancers, so that they close first. A
/// write that races with a close by the server has an unknown outcome.
const DEFAULT_CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);

impl Api {
    /// The value lives as long as the process, so requests share it without a reference count.
    pub fn new(
        config: &ServerConfig,
        resources: &Resources,
        replica: Arc<Replica>,
        host: Arc<ProcessHost>,
        tls: CurrentTls,
        shards: Arc<ShardDirectory>,
        loops: &'static EventLoops,
    ) -> anyhow::Result<&'static Self> {
        let (region, token_key) =
            (config.get_own_member()?.region.clone(), config.read_token_key()?);
        let transport = Arc::new(ShardTransport::new(
            replica.config(),
            shards.clone(),
            loops,
            &tls,
            &token_key,
        ));
        let (own_name, memory_budget_bytes) =
            (replica.config().origin.replica, resources.memory_budget_bytes);
        let runtime = leak_value(RequestRuntime {
            replica: replica.clone(),
            host: host.clone(),
            pools: Pools::new(resources, &replica.config().settings)?,
            activity: ActivityLog::new(own_name),
            token_key: token_key.clone(),
            connection_timeout: get_connection_timeout(&config.tuning),
        });
        let pools = &runtime.pools;
        let authenticator = leak_value(Authenticator {
            replica: replica.clone(),
            host: host.clone(),
            admin_key_hash: config.parse_admin_key_hash()?,
            token_key,
        });
        let gossip = leak_value(Gossip::new(
            replica.clone(),
            shards.clone(),
            transport.clone(),
            region.clone(),
        ));
        let metrics = leak_value(RequestMetrics::default());
        let auditor = leak_value(ClusterAuditor::new(replica.clone(), host.clone()));
        let member_sync = leak_value(MemberSyncer::new(replica.clone(), host.clone(), pools));
        let locker = leak_value(EntityTagLocker::new(replica.clone(), host.clone()));
        let members =
            leak_value(MemberHandler::new(replica.clone(), host.clone(), shards.clone(), gossip));
        let status = leak_value(StatusHandler {
            replica: replica.clone(),
            host: host.clone(),
            shards: shards.clone(),
            region: region.clone(),
            tls: tls.clone(),
            metrics,
            auditor,
            memory_monitor: resources.memory_monitor.clone(),
            memory_budget_bytes,
        });
        Ok(leak_value(Self {
            forwarder: Forwarder {
                replica: replica.clone(),
                shards: shards.clone(),
                router: ShardRouter::new(
                    transport.clone(),
                    shards.clone(),
                    replica.clone(),
                    region,
                ),
                authenticator,
                max_search_bytes: pools.max_search_bytes,
            },
            repeats: RepeatChecker { replica: replica.clone(), host: host.clone(), authenticator },
            routing_headers: RoutingHeaders::new(
                replica.clone(),
                shards.clone(),
                pools,
                memory_budget_bytes,
            ),
            reads: ReadHandler { replica: replica.clone(), pools, member_sync },
            writes: WriteHandler {
                replica: replica.clone(),
                host: host.clone(),
                member_sync,
                locker,
                confirmer: WriteConfirmer { replica: replica.clone(), member_sync, locker },
            },
            keys: KeyHandler {
                replica: replica.clone(),
                host: host.clone(),
                authenticator,
                gossip,
            },
            cluster: ClusterHandler::new(replica.clone(), host.clone(), auditor, status),
            activity: ActivityHandler { own_name, activity: &runtime.activity, shards, transport },
            backups: BackupHandler::new(replica.clone()),
            peer_requests: PeerRequestHandler { replica, host, reporter: status, locker, members },
            openapi_document: openapi::render_document(config.dimension),
            runtime,
            authenticator,
            tls,
            gossip,
            metrics,
            members,
            status,
        }))
    }
}

fn leak_value<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

fn get_connection_timeout(tuning: &Tuning) -> Duration {
    let seconds = tuning.connection_timeout_seconds;
    seconds.map_or(DEFAULT_CONNECTION_TIMEOUT, |seconds| Duration::from_secs(seconds.get().into()))
}
