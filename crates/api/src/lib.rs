//! The JSON bodies and header names of the HTTP API, shared by the server and the client.
//!
//! Requests reject unknown fields. Responses ignore them, so that a client can talk to a newer
//! server. A response type with a lifetime borrows from log entries when it is serialized, and
//! owns its data (`'static`) when it is deserialized.

mod activity;
mod backup;
pub mod binary;
mod cluster;
mod conflicts;
mod embedding;
mod error;
pub mod headers;
mod keys;
mod losses;
mod members;
mod memory;
pub mod message;
mod parse;
mod read;
mod read_fields;
mod record;
mod render;
pub mod routing;
pub mod schema;
mod serde_adapters;
mod shards;
mod status;
mod transfer;
mod url;
mod write;

pub use activity::{ActivityResponse, AssistantActivity, SlowRequest, retain_busiest};
pub use backup::{BackupSource, OpenBackupRequest, OpenBackupResponse};
pub use cluster::{
    AuditFinding, AuditState, AuditSummary, ClusterAuditRequest, ClusterAuditResponse,
    ClusterResponse, DEFAULT_AUDIT_BYTES_PER_SECOND, DEFAULT_MEMBER_TIMEOUT_SECONDS, MemberReport,
    MemberStatus, ReplicaGroup, RequestTotals, ResourceStatus, SkippedMember,
};
pub use conflicts::{Conflict, ConflictEntry, ConflictField, ConflictsResponse};
pub use embedding::Embedding;
pub use error::{ErrorDetail, ErrorResponse, Outcome};
pub use keys::{
    CreateKeyRequest, CreateKeyResponse, KeyDescription, KeyReceipt, KeysResponse, RevokeKeyRequest,
};
pub use losses::{AcceptLossesRequest, LossDescription, LossesResponse};
pub use members::{Member, MemberReceipt, MembersResponse, RemovalMode, RemoveMemberRequest};
pub use memory::{EntryId, FieldSources, LogEntry, Memory};
pub use parse::parse_object;
pub use read::{
    AssistantSelection, AssistantsResponse, CountRequest, CountResponse, DEFAULT_K, DEFAULT_LIMIT,
    GetResponse, ListOrder, ListRequest, ListResponse, LogResponse, SearchRequest, SearchResponse,
    TraceResponse,
};
pub use read_fields::{ReadFields, Watermark};
pub use recallstore_model::ImportOutcome;
pub use recallstore_model::SplitPhase as ShardPhase;
pub use record::MemoryRecord;
pub use render::{MemoryRenderer, Scores};
pub use serde_adapters::deserialize_optional_integer;
pub use shards::{ShardDescription, ShardMember, ShardsResponse, SplitRequest, SplitResponse};
pub use status::{
    AuditResponse, Counters, IndexStatus, OkResponse, PeerState, PeerStatus, Progress,
    ReplicaState, StatusResponse,
};
pub use transfer::{ExportHeader, ExportRequest, ImportRequest, ImportResponse, ImportedMemory};
pub use url::{ReplicaUrl, is_loopback_host, strip_brackets};
pub use write::{
    BatchOperation, BatchOperationKind, BatchRequest, BatchResponse, DeleteMatchingRequest,
    DeleteMatchingResponse, EraseRequest, MemoryBody, MemoryPatch, Receipt,
};
