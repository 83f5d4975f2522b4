//! Answers the calls that the other members of this shard make on their links.

use std::collections::HashMap;
use std::sync::Arc;

use recallstore_api::Watermark;
use recallstore_replica::{Channel, Replica};
use tokio::task::JoinSet;

use super::conditional_writes::EntityTagLocker;
use super::handlers::members::MemberHandler;
use super::handlers::status::StatusHandler;
use crate::cluster_audit::digest_slice;
use crate::host::ProcessHost;
use crate::peer::rpc::PeerRequest;

/// Invariant: each peer has at most one slice of an audit in progress.
pub(super) struct PeerRequestHandler {
    pub replica: Arc<Replica>,
    pub host: Arc<ProcessHost>,
    pub reporter: &'static StatusHandler,
    pub locker: &'static EntityTagLocker,
    pub members: &'static MemberHandler,
}

impl PeerRequestHandler {
    pub async fn serve_peer_requests(&'static self) {
        // Dropping a `JoinSet` cancels its task, so each peer has one slice in progress at most.
        let mut slice_tasks = HashMap::new();
        loop {
            let (caller, request) = self.host.calls.receive_request().await;
            let (host, peer) = (&self.host, caller.link.peer);
            match request {
                Ok(PeerRequest::GetReport) => {
                    host.send_response(
                        caller,
                        Channel::Control,
                        Ok(self.reporter.build_member_report()),
                    );
                }
                Ok(PeerRequest::GetWatermark) => {
                    let watermark =
                        Watermark::from_iter(self.replica.get_status().watermark.iter());
                    host.send_response(caller, Channel::Control, Ok(watermark));
                }
                Ok(PeerRequest::DigestSlice(request)) => {
                    let task = async move {
                        let result = digest_slice(self.replica.clone(), request).await;
                        // The response can be large, and must not delay acknowledgements.
                        host.send_response(caller, Channel::Bulk, result);
                    };
                    slice_tasks.insert(peer, JoinSet::from_iter([task]));
                }
                Ok(PeerRequest::CancelSlice) => {
                    slice_tasks.remove(&peer);
                    host.send_response(caller, Channel::Control, Ok(()));
                }
                Ok(PeerRequest::LockMemories(query)) => {
                    tokio::spawn(async move {
                        let answer = self.locker.answer_lock_query(peer, query).await;
                        host.send_response(caller, Channel::Control, answer);
                    });
                }
                Ok(PeerRequest::Leave) => {
                    tokio::spawn(async move {
                        host.send_response(
                            caller,
                            Channel::Control,
                            Ok(self.members.leave_cluster().await),
                        );
                    });
                }
                Err(error) => {
                    let cause = format!("it does not support the request: {error}");
                    host.send_response(caller, Channel::Control, Err::<(), _>(cause));
                }
            }
        }
    }
}
