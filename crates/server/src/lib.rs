//! The process around a replica: configuration, the HTTP server, the peer transport and the
//! worker threads.

mod added_members;
mod authority;
mod cluster_audit;
mod config;
mod connection_table;
#[cfg(target_os = "linux")]
mod disk_ring;
mod event_loops;
mod fair_semaphore;
mod host;
mod http;
mod init;
mod listener;
mod memory_limit;
mod metrics;
mod peer;
mod peer_calls;
mod queue_delay;
mod random;
mod resources;
mod server;
mod staged_restore;
mod tenant;
mod throttle;
mod tls;
mod token_waiters;
mod x509;

pub use added_members::read_configured_members;
pub use config::{ServerConfig, Tuning, read_file};
pub use init::{
    ClusterOptions, ClusterPlan, build_member, generate_root_key, init_cluster, init_replica,
    plan_cluster,
};
pub use random::generate_random_bytes;
pub use resources::{compute_default_memory_budget, reserve_file_descriptors};
pub use server::run_server;
pub use staged_restore::{STAGING_NAME, remove_staged_restore};
