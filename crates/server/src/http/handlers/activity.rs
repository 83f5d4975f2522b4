//! The activity of this replica, and that of all members of all shards.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use recallstore_api::ActivityResponse;
use recallstore_model::Member;
use tokio::time::timeout;

use crate::http::Api;

/// The name under which the peer port serves a replica's own activity.
pub(in crate::http) const CALL_NAME: &str = "activity";
const MEMBER_TIMEOUT: Duration = Duration::from_secs(2);

impl Api {
    pub(in crate::http) fn get_activity(&self) -> ActivityResponse {
        self.activity.build_report(Instant::now())
    }

    pub(in crate::http) async fn collect_activity(&self) -> ActivityResponse {
        let fetch_activity = async |member: &Member| {
            if member.name == self.replica.config().origin.replica {
                return self.get_activity();
            }
            let call = self.router.transport.call_member(member, CALL_NAME, Bytes::new());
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
