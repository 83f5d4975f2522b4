//! Tests of the client against mock replicas whose answers each test scripts.

mod failover;
mod hedging;
mod mock;
mod retry_rule;
mod sessions;
mod transport;
