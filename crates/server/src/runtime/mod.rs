//! Event loops, thread pools, listeners and asynchronous disk reads.

pub(crate) mod blocking_pool;
pub(crate) mod connection_table;
#[cfg(target_os = "linux")]
pub(crate) mod disk_ring;
pub(crate) mod disk_throttle;
pub(crate) mod event_loops;
pub(crate) mod listener;
pub(crate) mod poll_pacing;
pub(crate) mod queue_delay;
pub(crate) mod token_waiters;
