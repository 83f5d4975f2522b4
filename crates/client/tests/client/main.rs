//! Tests of the client against mock replicas whose answers each test scripts.

mod failover;
mod hedging;
mod keys;
mod mock;
mod sessions;
mod shard_routing;
mod stalls;
mod token_parts;
mod transport;
mod unresolved;
