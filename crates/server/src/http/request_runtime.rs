//! What the execution of any request needs, whatever its route.

use std::sync::Arc;
use std::time::Duration;

use recallstore_model::TokenKey;
use recallstore_replica::Replica;

use crate::activity::ActivityLog;
use crate::admission::pools::Pools;
use crate::host::ProcessHost;

pub(super) struct RequestRuntime {
    pub replica: Arc<Replica>,
    pub host: Arc<ProcessHost>,
    pub pools: Pools,
    pub activity: ActivityLog,
    pub token_key: TokenKey,
    /// How long a connection may stay idle, or an upload may make no progress.
    pub connection_timeout: Duration,
}
