//! The activity of this replica, and that of all members of all shards.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use recallstore_api::ActivityResponse;
use recallstore_model::{Member, ReplicaName};
use tokio::time::timeout;

use crate::activity::ActivityLog;
use crate::sharding::ShardDirectory;
use crate::sharding::transport::ShardTransport;

/// The name under which the peer port serves a replica's own activity.
pub(in crate::http) const CALL_NAME: &str = "activity";
const MEMBER_TIMEOUT: Duration = Duration::from_secs(2);

/// Invariant: a merged report names each member whose activity it lacks.
pub(in crate::http) struct ActivityHandler {
    pub own_name: ReplicaName,
    pub activity: &'static ActivityLog,
    pub shards: Arc<ShardDirectory>,
    pub transport: Arc<ShardTransport>,
}

impl ActivityHandler {
    pub fn get_activity(&self) -> ActivityResponse {
        self.activity.build_report(Instant::now())
    }

    pub async fn collect_activity(&self) -> ActivityResponse {
        let fetch_activity = async |member: &Member| {
            if member.name == self.own_name {
                return self.get_activity();
            }
            let call = self.transport.call_member(member, CALL_NAME, Bytes::new());
            let body = timeout(MEMBER_TIMEOUT, call).await.ok().and_then(Result::ok);
            body.and_then(|body| serde_json::from_slice(&body).ok()).unwrap_or(ActivityResponse {
                unreached_replicas: vec![member.name],
                ..ActivityResponse::default()
            })
        };
        let view = self.shards.load_view();
        let calls = Vec::from_iter(view.map.list_members().map(fetch_activity));
        ActivityResponse::merge(join_all(calls).await)
    }
}
