//! Tests of the `recallstore` binary's commands and of `scripts/demo`.

mod backup;
mod cluster_up;
mod credentials;
mod fixture;
mod growth;
mod inspection;
mod keys;
mod keywords;
mod losses;
mod members;
mod memories;
mod relay;
mod retries;
mod shard_backups;
mod shard_operations;
mod shard_provisioning;
mod shard_splits;
mod support;
mod transfer;
