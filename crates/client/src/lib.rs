#![doc = include_str!("../../../docs/rust-client.md")]

mod activity;
mod admin;
mod attempt_counts;
mod attempts;
mod body;
mod budget;
mod call;
mod client;
mod clock;
mod cluster;
mod concurrency;
mod connection;
mod dispatch;
mod endpoint;
mod error;
mod export;
mod health;
mod keys;
mod losses;
mod members;
mod options;
mod replica_set;
mod request;
mod session;
mod shard_router;
mod shards;
mod target;
mod token;
mod unresolved;

pub use admin::ReplicaClient;
pub use attempt_counts::{AttemptCounts, AttemptKind};
pub use client::Client;
pub use error::{Error, Failure, UnknownOutcome};
pub use export::ExportPage;
pub use options::ClientOptions;
pub use recallstore_api as api;
use recallstore_api::routing;
pub use recallstore_model::{
    DateTime, EntityTag, ErrorCode, KeyId, Origin, ReplicaName, Role, Sequence, ShardId,
};
pub use request::{Durability, Precondition, WriteOptions};
pub use session::Session;
pub use token::SessionToken;
