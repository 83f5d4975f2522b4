//! The routes that a request's method, path and query can name.

mod path_values;
mod query;
mod router;
mod table;

use recallstore_model::{ErrorCode, KeyId, Origin, ReplicaName, ShardId, StoreError};
use smallvec::{SmallVec, smallvec};

use super::handlers::console::ConsoleFile;

pub(super) use self::query::{Parameters, build_value_error, check_target, parse_flag};
pub(super) use self::router::{list_allowed_methods, parse_route};
pub(super) use self::table::{ENDPOINTS, Endpoint};

pub(super) enum Route {
    Read(ReadRoute),
    Write { assistant: String, route: WriteRoute },
    Keys(KeyRoute),
    Log(Origin),
    Status,
    Activity,
    ClusterActivity,
    Shards,
    Split(ShardId),
    Audit,
    Rebuild,
    Compact,
    ListLosses,
    AcceptLosses,
    Cluster(ClusterRoute),
    Backup(BackupRoute),
    Members(MemberRoute),
    Metrics,
    Console(&'static ConsoleFile),
    OpenApi,
    Health,
    Readiness,
}

pub(super) enum ClusterRoute {
    Overview,
    StartAudit,
    GetAudit,
    CancelAudit,
}

pub(super) enum BackupRoute {
    Open,
    ReadPage { id: u32, index: usize },
    Close { id: u32 },
}

pub(super) enum MemberRoute {
    List,
    Add,
    Remove { name: ReplicaName },
}

pub(super) enum ReadRoute {
    Get { assistant: String, id: String },
    Trace { assistant: String, id: String },
    Search { assistant: Option<String> },
    List { assistant: Option<String> },
    Count { assistant: Option<String> },
    Assistants,
    Export,
    Conflicts,
}

pub(super) enum WriteRoute {
    Add,
    Put { id: String },
    Patch { id: String },
    Delete { id: String },
    Batch,
    Import,
    DeleteMatching,
    Erase,
}

pub(super) enum KeyRoute {
    Create,
    List,
    Revoke { id: KeyId },
}

impl Route {
    /// Returns the path segments that hold arbitrary text, each with the name of the query
    /// parameter that can supply it.
    fn list_name_segments(&mut self) -> SmallVec<[(&'static str, &mut String); 2]> {
        match self {
            Self::Read(ReadRoute::Get { assistant, id } | ReadRoute::Trace { assistant, id })
            | Self::Write {
                assistant,
                route: WriteRoute::Put { id } | WriteRoute::Patch { id } | WriteRoute::Delete { id },
            } => smallvec![("assistant", assistant), ("id", id)],
            Self::Read(
                ReadRoute::Search { assistant: Some(assistant) }
                | ReadRoute::List { assistant: Some(assistant) }
                | ReadRoute::Count { assistant: Some(assistant) },
            )
            | Self::Write { assistant, .. } => smallvec![("assistant", assistant)],
            _ => SmallVec::new(),
        }
    }

    pub fn has_body(&self) -> bool {
        match self {
            Self::Read(route) => matches!(
                route,
                ReadRoute::Search { .. }
                    | ReadRoute::List { .. }
                    | ReadRoute::Count { .. }
                    | ReadRoute::Export
            ),
            Self::Write { route, .. } => !matches!(route, WriteRoute::Delete { .. }),
            Self::Cluster(route) => matches!(route, ClusterRoute::StartAudit),
            Self::Members(route) => !matches!(route, MemberRoute::List),
            Self::Keys(route) => !matches!(route, KeyRoute::List),
            Self::Backup(route) => matches!(route, BackupRoute::Open),
            Self::AcceptLosses | Self::Split(_) => true,
            _ => false,
        }
    }

    pub fn list_parameter_names(&self) -> &'static [&'static str] {
        match self {
            Self::Read(ReadRoute::Get { .. }) => {
                &["assistant", "id", "include_embedding", "full_watermark"]
            }
            Self::Read(ReadRoute::Trace { .. }) => &["assistant", "id", "full_watermark"],
            Self::Read(
                ReadRoute::Search { assistant: Some(_) }
                | ReadRoute::List { assistant: Some(_) }
                | ReadRoute::Count { assistant: Some(_) },
            )
            | Self::Write { route: WriteRoute::DeleteMatching, .. } => {
                &["assistant", "full_watermark"]
            }
            Self::Write {
                route: WriteRoute::Put { .. } | WriteRoute::Patch { .. } | WriteRoute::Delete { .. },
                ..
            } => &["assistant", "id"],
            Self::Write { .. } => &["assistant"],
            Self::Read(ReadRoute::Assistants) => {
                &["prefix", "cursor", "limit", "full_watermark", "range_start", "range_end"]
            }
            Self::Read(ReadRoute::Conflicts) => {
                &["assistant", "cursor", "limit", "full_watermark", "range_start", "range_end"]
            }
            Self::Keys(KeyRoute::List) => &["cursor", "limit", "full_watermark"],
            Self::Cluster(ClusterRoute::Overview) => &["shard"],
            Self::Log(_) => &["from", "limit", "full_watermark"],
            Self::Read(_) => &["full_watermark", "range_start", "range_end"],
            Self::Status | Self::Audit => &["full_watermark"],
            _ => &[],
        }
    }
}

fn build_unknown_path_error(path: &str) -> StoreError {
    StoreError::new(ErrorCode::NotFound, format!("path {path:?} matches no route"))
}
