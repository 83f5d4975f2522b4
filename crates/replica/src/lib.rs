//! One replica: admission, the commit pipeline, snapshots, recovery and maintenance.
//!
//! This crate has no threads, sockets or clocks of its own. The server and the simulator each
//! provide them through [`Host`] and [`Disk`], and so run the same code.

mod audit;
mod backup;
mod clock;
mod config;
mod conflicts;
mod digest;
mod disk_space;
mod error;
mod host;
mod keys;
mod losses;
mod lost_writes;
mod maintenance;
mod membership;
mod memory_use;
mod missing_parents;
mod peers;
mod read;
mod recovery;
mod replay;
mod replica;
mod snapshot;
mod status;
mod stored_memory;
mod time;
mod write;

pub use audit::AuditReport;
pub use backup::PinnedLog;
pub use config::{ReplicaConfig, Settings};
pub use conflicts::{Conflict, ConflictCursor, ConflictPage, LostKey};
pub use digest::AssistantDigest;
pub use error::{RequestError, RequestResult};
pub use host::{Host, Worker};
pub use keys::{ApiKey, KeyState, REVOCATION_SUFFIX};
pub use losses::{LossReport, push_loss_record};
pub use lost_writes::SessionLoss;
pub use maintenance::mark_log_restored;
pub use memory_use::MemoryPressure;
pub use read::export::PinnedMemories;
pub use read::request::{
    AssistantPage, ListRequest, LogPage, QueryInput, ReadContext, ReadResponse, Scope,
    SearchRequest, Trace,
};
pub use recallstore_index::{
    CacheSettings, ListCursor, ListOrder, ListPage, SearchHit, SearchResults, make_cancellable,
};
pub use recallstore_replication::{
    AdmissionError, Call, Channel, ClusterView, Durability, Greeting, GreetingExtension, Link,
    MAX_MESSAGE_BYTES, Member, Message, MessageError, PeerStatus, ProtocolSettings, ReplicaState,
};
pub use recallstore_storage::{
    DeferredRead, Directory, Disk, File, ReadMode, StorageError, StorageResult, StoredPage,
    SystemDisk, collect_deferred_reads,
};
pub use replica::{Replica, TICK_INTERVAL};
pub use status::{Counters, IndexStatus, Progress, Status};
pub use write::PreparedWrite;
pub use write::request::{
    EmbeddingInput, MemoryChanges, MemoryInput, Operation, Precondition, Receipt, WriteAction,
    WriteCallback, WriteOptions, WriteRequest, WriteResponse,
};
