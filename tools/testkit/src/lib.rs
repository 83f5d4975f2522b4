//! Starts, stops and partitions clusters of real `recallstore serve` processes.
//!
//! All functions block, and may also be called from inside a tokio runtime. Those that do not
//! return a `Result` panic on failure, as a test assertion does.

mod cgroup;
mod cluster;
mod ports;
mod process;
mod proxy;
mod request;
mod wait;

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

pub use cgroup::find_block_device;
pub use cluster::{Cluster, ClusterBuilder};
pub use process::ReplicaProcess;
pub use request::{Request, Response};
pub use wait::{DEFAULT_TIMEOUT, try_wait_until, wait_until};

/// Runs the proxies and HTTP requests of all clusters in this process.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let thread_count = std::thread::available_parallelism().map_or(0, |count| count.get() / 4);
    let runtime =
        Builder::new_multi_thread().worker_threads(thread_count.max(2)).enable_all().build();
    runtime.expect("cannot start the tokio runtime")
});
