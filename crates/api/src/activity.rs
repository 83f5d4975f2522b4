//! The busiest assistants and the slowest requests of about the last minute.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use recallstore_model::{DateTime, ReplicaName};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::serde_adapters::text;

/// The response of `GET /v1/activity` and of `GET /v1/cluster/activity`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ActivityResponse {
    /// The 50 with the most CPU time and the 50 with the most requests, ordered by CPU time.
    pub assistants: Vec<AssistantActivity>,
    /// The 20 slowest of those that took at least 100 ms, slowest first.
    pub slow_requests: Vec<SlowRequest>,
    /// The members whose activity is missing, because they did not answer.
    pub unreached_replicas: Vec<ReplicaName>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AssistantActivity {
    /// A read of several assistants counts for its prefix or its first name.
    pub assistant: String,
    pub request_count: u64,
    /// The time of the request threads. It omits commits, replication and compaction.
    pub cpu_seconds: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SlowRequest {
    pub request_id: String,
    pub replica: ReplicaName,
    pub assistant: String,
    /// As in the metrics.
    pub operation: String,
    /// As in the metrics.
    pub outcome: String,
    #[serde(with = "text")]
    pub finished_at: DateTime,
    pub duration_seconds: f64,
    /// The seconds in each phase that the request has entered. Their sum is the duration.
    pub phases: BTreeMap<String, f64>,
}

impl ActivityResponse {
    pub const MAX_RANKED_COUNT: usize = 50;
    pub const MAX_SLOW_REQUEST_COUNT: usize = 20;

    /// Sums the entries of each assistant, and applies the order and the limits of both lists.
    pub fn merge(parts: impl IntoIterator<Item = Self>) -> Self {
        let (mut merged, mut totals) = (Self::default(), BTreeMap::<String, (u64, f64)>::new());
        for part in parts {
            for AssistantActivity { assistant, request_count, cpu_seconds } in part.assistants {
                let total = totals.entry(assistant).or_default();
                *total = (total.0 + request_count, total.1 + cpu_seconds);
            }
            merged.slow_requests.extend(part.slow_requests);
            merged.unreached_replicas.extend(part.unreached_replicas);
        }
        merged.slow_requests.sort_by(|a, b| b.duration_seconds.total_cmp(&a.duration_seconds));
        merged.slow_requests.truncate(Self::MAX_SLOW_REQUEST_COUNT);
        merged.unreached_replicas.sort();
        merged.assistants.extend(totals.into_iter().map(
            |(assistant, (request_count, cpu_seconds))| AssistantActivity {
                assistant,
                request_count,
                cpu_seconds,
            },
        ));
        retain_busiest(&mut merged.assistants, Self::MAX_RANKED_COUNT);
        merged
    }
}

/// Keeps the `count` entries with the most CPU time and the `count` with the most requests, ordered
/// by CPU time.
pub fn retain_busiest(entries: &mut Vec<AssistantActivity>, count: usize) {
    entries.sort_by_key(|entry| Reverse(entry.request_count));
    let mut ranked = Vec::from_iter(entries.drain(..).enumerate());
    ranked.sort_by(|(_, a), (_, b)| b.cpu_seconds.total_cmp(&a.cpu_seconds));
    entries.extend(ranked.into_iter().enumerate().filter_map(
        |(cpu_rank, (request_rank, entry))| (cpu_rank.min(request_rank) < count).then_some(entry),
    ));
}
