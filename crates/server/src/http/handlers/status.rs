//! The replica's status and metrics.

use std::sync::Arc;

use recallstore_api as api;
use recallstore_api::headers::Header;
use recallstore_api::{MemberReport, PeerState, StatusResponse};
use recallstore_replica::{Host, PeerStatus, Progress, Readiness, Replica, ReplicaState, Status};

use crate::admission::memory_limit::MemoryMonitor;
use crate::cluster_audit::ClusterAuditor;
use crate::host::ProcessHost;
use crate::http::response::{Response, build_response, render_small_json};
use crate::metrics::{MetricsSample, Operation, ProcessUsage, RequestMetrics};
use crate::sharding::ShardDirectory;
use crate::tls::CurrentTls;

/// Converts the replica's status for clients, peers and Prometheus. It changes nothing.
pub(in crate::http) struct StatusHandler {
    pub replica: Arc<Replica>,
    pub host: Arc<ProcessHost>,
    pub shards: Arc<ShardDirectory>,
    pub region: String,
    pub tls: CurrentTls,
    pub metrics: &'static RequestMetrics,
    pub auditor: &'static ClusterAuditor,
    pub memory_monitor: Arc<MemoryMonitor>,
    pub memory_budget_bytes: u64,
}

impl StatusHandler {
    pub fn handle_status(&self) -> Response {
        render_small_json(&self.convert_status(self.replica.get_status()))
    }

    pub fn handle_metrics(&'static self) -> Response {
        let (region, report) = (self.region.clone(), self.build_member_report());
        let text = MetricsSample {
            region,
            shard_id: self.shards.own_shard_id(),
            report,
            memory: self
                .memory_monitor
                .sample_memory(&self.replica, self.host.links.count_queued_bytes()),
            expiry: self.replica.get_expiry_status(),
            horizon: self.replica.get_status().horizon,
            tombstone_retention: self.replica.config().settings.tombstone_retention,
            requests: self.metrics,
        }
        .into_text();
        let mut response = build_response(text);
        response.head.headers.insert(Header::ContentType, MetricsSample::CONTENT_TYPE);
        response
    }

    pub fn build_member_report(&self) -> MemberReport {
        let status = self.replica.get_status();
        let single_region_entry_count = status.single_region_entry_count;
        let status = self.convert_status(status);
        MemberReport {
            origin: status.origin,
            version: status.version,
            shard_id: status.shard_id,
            shard_phase: status.shard_phase,
            state: status.state,
            uptime_seconds: self.host.get_monotonic_time().as_secs_f64(),
            certificate_expires_at: status.certificate_expires_at,
            entry_count: status.watermark.0.iter().map(|(_, sequence)| sequence.0).sum(),
            watermark: status.watermark,
            lag: status.lag,
            clock_offset_seconds: status.clock_offset_seconds,
            lost_entry_count: status.lost_entry_count,
            single_region_entry_count,
            peers: status.peers,
            rebuild: status.rebuild,
            compaction: status.compaction,
            index: status.index,
            counters: status.counters,
            resources: api::ResourceStatus {
                disk_free_bytes: self.replica.get_free_disk_bytes().ok(),
                disk_reserved_bytes: self.replica.config().settings.reserved_disk_bytes,
                resident_bytes: ProcessUsage::read().map(|usage| usage.resident_bytes),
                memory_budget_bytes: self.memory_budget_bytes,
            },
            reads: self.metrics.compute_totals(Operation::READS),
            writes: self.metrics.compute_totals(Operation::WRITES),
            audit: self.auditor.get_summary(),
        }
    }

    fn convert_status(&self, status: Status) -> StatusResponse {
        let (config, index, counters) = (self.replica.config(), status.index, status.counters);
        StatusResponse {
            shard_id: status.shard_id,
            shard_phase: status.shard_phase,
            name: config.origin.replica,
            region: self.region.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            refusal_cause: (status.readiness != Readiness::Ready)
                .then(|| format!("{} {}", config.origin.replica, status.readiness)),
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
            certificate_expires_at: self.tls.borrow().expires_at,
            lag: status.lag,
            clock_offset_seconds: self.replica.clocks().get_clock_offset_seconds(),
            clock_behind: self.replica.clocks().is_clock_behind(),
            lost_entry_count: status.lost_entry_count,
            peers: status.peers.into_iter().map(convert_peer).collect(),
            rebuild: status.rebuild.map(convert_progress),
            compaction: status.compaction.map(convert_progress),
            // Read after `status`, so a compaction that has ended there has set it.
            expired_content_remains: self.replica.get_expiry_status().is_purge_incomplete,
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
                conflict_count: self.replica.get_conflict_count(),
                scrub_pass_count: counters.scrub_pass_count,
                damage_found_count: counters.damage_found_count,
                damage_pending_count: counters.damage_pending_count,
            },
        }
    }
}

fn convert_progress(Progress { done_bytes, total_bytes }: Progress) -> api::Progress {
    api::Progress { done_bytes, total_bytes }
}

fn convert_peer(peer: PeerStatus) -> api::PeerStatus {
    api::PeerStatus {
        name: peer.name,
        region: peer.region,
        url: peer.url,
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
