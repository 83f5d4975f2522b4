//! The routes for operators.

use std::collections::BTreeMap;

use recallstore_api::{
    self as api, AuditResponse, DEFAULT_LIMIT, LogResponse, PeerState, StatusResponse,
};
use recallstore_model::{Origin, ReplicaName, Sequence};
use recallstore_replica::{PeerStatus, Progress, ReplicaState};

use super::execution::Workload;
use super::response::{estimate_bytes, render_json, render_small_json};
use super::route::Parameters;
use super::{Api, ApiResult, Response};

impl Api {
    pub(super) async fn handle_log(
        &'static self,
        origin: Origin,
        parameters: &Parameters,
    ) -> ApiResult {
        let from = Sequence(parameters.from.unwrap_or(1).max(1));
        let limit = parameters.limit.unwrap_or(DEFAULT_LIMIT);
        let read_log = move |_| self.replica.read_log(origin, from, limit);
        let page = self.call_replica(Workload::LogRead, read_log).await?;
        let byte_count = estimate_bytes(&page.entries, false);
        let render_page = move || {
            let entries = page.entries.iter().map(|entry| entry.as_entry().into()).collect();
            render_json(&LogResponse { entries, next_sequence: page.next_sequence }, byte_count)
        };
        self.process_bytes(byte_count, render_page).await
    }

    pub(super) async fn handle_audit(&'static self) -> ApiResult {
        let report = self.call_replica(Workload::Audit, |_| self.replica.run_audit()).await?;
        Ok(render_small_json(&AuditResponse {
            ok: report.violations.is_empty(),
            row_count: report.row_count,
            digest: report.digest,
            watermark: report.watermark.iter().collect(),
            violations: report.violations,
        }))
    }

    pub(super) fn handle_status(&self) -> Response {
        let (config, status) = (self.replica.config(), self.replica.get_status());
        let (index, counters) = (status.index, status.counters);
        render_small_json(&StatusResponse {
            name: config.origin.replica,
            region: self.region.clone(),
            state: match status.state {
                ReplicaState::Ready => api::ReplicaState::Ready,
                ReplicaState::CatchingUp => api::ReplicaState::CatchingUp,
            },
            origin: config.origin,
            dimension: config.dimension,
            durable: status.durable.iter().collect(),
            watermark: status.watermark.iter().collect(),
            index_checkpoint: status.index_checkpoint.iter().collect(),
            safe_to_wipe: status.is_safe_to_wipe,
            lag: status.lag,
            peers: status.peers.into_iter().map(|peer| convert_peer(peer, &self.urls)).collect(),
            rebuild: status.rebuild.map(convert_progress),
            compaction: status.compaction.map(convert_progress),
            index: api::IndexStatus {
                backlog: index.backlog,
                unflushed_bytes: index.unflushed_bytes,
                run_count: index.run_count,
                cache_bytes: index.cache_bytes,
                kernel: index.kernel.to_owned(),
            },
            counters: api::Counters {
                log_bytes: counters.log_bytes,
                sent_frame_bytes: counters.sent_frame_bytes,
                received_frame_bytes: counters.received_frame_bytes,
                scrub_pass_count: counters.scrub_pass_count,
                damage_found_count: counters.damage_found_count,
                damage_pending_count: counters.damage_pending_count,
            },
        })
    }
}

fn convert_progress(Progress { done_bytes, total_bytes }: Progress) -> api::Progress {
    api::Progress { done_bytes, total_bytes }
}

fn convert_peer(peer: PeerStatus, urls: &BTreeMap<ReplicaName, String>) -> api::PeerStatus {
    api::PeerStatus {
        name: peer.name,
        region: peer.region,
        url: urls[&peer.name].clone(),
        state: match peer.state {
            Some(ReplicaState::Ready) => PeerState::Ready,
            Some(ReplicaState::CatchingUp) => PeerState::CatchingUp,
            None => PeerState::Unreachable,
        },
        origin: peer.origin,
        entries_behind: peer.entries_behind,
        entries_ahead: peer.entries_ahead,
    }
}
