//! Tests of the client against mock replicas whose answers each test scripts.

mod failover;
mod hedging;
mod keys;
mod mock;
mod sessions;
mod stalls;
mod transport;
mod unresolved;
