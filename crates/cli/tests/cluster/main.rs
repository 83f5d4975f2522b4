//! Scenarios on clusters of real `recallstore serve` processes, through plain HTTP.

mod access;
mod certificates;
mod cluster_audit;
mod conflicts;
mod counts;
mod erasure;
mod errors;
mod faults;
mod forwarding;
mod isolation;
mod keys;
mod keywords;
mod maintenance;
mod merged_reads;
mod monitoring;
mod paths;
mod reads;
mod replication;
mod retries;
mod shard_gossip;
mod shard_ownership;
mod support;
mod timeouts;
mod traces;
mod transport;
mod writes;
