//! Counts the calls of this process that were repeated, by cause.

use std::sync::atomic::{AtomicU64, Ordering};

use recallstore_storage::RetryCause;

/// Indexed by `RetryCause as usize`.
static RETRY_COUNTS: [AtomicU64; RetryCause::ALL.len()] =
    [const { AtomicU64::new(0) }; RetryCause::ALL.len()];

pub(crate) fn record_retry(cause: RetryCause) {
    RETRY_COUNTS[cause as usize].fetch_add(1, Ordering::Relaxed);
}

pub(super) fn get_retry_count(cause: RetryCause) -> u64 {
    RETRY_COUNTS[cause as usize].load(Ordering::Relaxed)
}
