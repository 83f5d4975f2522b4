//! Counts a client's attempts, which shows how much of its latency and load failover causes.

use std::sync::atomic::{AtomicU64, Ordering};

/// Why an attempt was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AttemptKind {
    First,
    /// An earlier attempt had failed.
    Retry,
    /// An earlier attempt was late, and was still pending.
    Hedge,
}

impl AttemptKind {
    pub const ALL: [Self; 3] = [Self::First, Self::Retry, Self::Hedge];
}

/// The attempts of one kind since the client was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AttemptCounts {
    pub started_count: u64,
    /// Those that went to another region than that of the request's preferred replica.
    pub remote_count: u64,
    /// Those whose response was the result of their call.
    pub succeeded_count: u64,
}

#[derive(Default)]
struct Counters {
    started: AtomicU64,
    remote: AtomicU64,
    succeeded: AtomicU64,
}

#[derive(Default)]
pub(crate) struct AttemptCounters([Counters; AttemptKind::ALL.len()]);

impl AttemptCounters {
    pub fn record_start(&self, kind: AttemptKind, is_remote: bool) {
        let counters = &self.0[kind as usize];
        counters.started.fetch_add(1, Ordering::Relaxed);
        if is_remote {
            counters.remote.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn record_success(&self, kind: AttemptKind) {
        self.0[kind as usize].succeeded.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_counts(&self, kind: AttemptKind) -> AttemptCounts {
        let counters = &self.0[kind as usize];
        AttemptCounts {
            started_count: counters.started.load(Ordering::Relaxed),
            remote_count: counters.remote.load(Ordering::Relaxed),
            succeeded_count: counters.succeeded.load(Ordering::Relaxed),
        }
    }
}
