//! The coarse codes of a chunk, which are built once it has been scanned several times.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use recallstore_vector::CoarseCodes;

use super::ChunkData;

/// Building the codes costs about as much as 8 scans. A long search counts twice, since its
/// non-blocking attempt gets this far.
const MIN_SCAN_COUNT: u32 = 16;
/// A scan whose bounds exclude too little adds this to the penalty, and any other subtracts one.
const FAILURE_PENALTY: u32 = 2;
const MAX_PENALTY: u32 = 8;
/// From half of `MAX_PENALTY` on, only one in this many scans tries the codes. It is odd, so that
/// the tries do not all fall on non-blocking attempts.
const RETRY_INTERVAL: u32 = 33;

#[derive(Default)]
pub(crate) struct CoarseCache {
    codes: OnceLock<Box<CoarseCodes>>,
    scan_count: AtomicU32,
    /// Concurrent scans may lose an update, which only delays the adaptation.
    penalty: AtomicU32,
}

impl CoarseCache {
    pub fn has_codes(&self) -> bool {
        self.codes.get().is_some()
    }

    /// Counts a scan, and returns the codes unless they have recently excluded too little. They do
    /// that if all vectors are about equally close to the queries.
    pub fn start_scan(&self) -> Option<&CoarseCodes> {
        let is_retry = self.scan_count.fetch_add(1, Relaxed).is_multiple_of(RETRY_INTERVAL);
        let is_useful = self.penalty.load(Relaxed) < MAX_PENALTY / 2;
        self.codes.get().filter(|_| is_useful || is_retry).map(|codes| &**codes)
    }

    /// Records whether the bounds of a scan have excluded enough to pay for it.
    pub fn finish_scan(&self, is_success: bool) {
        let penalty = self.penalty.load(Relaxed);
        let penalty =
            if is_success { penalty.saturating_sub(1) } else { penalty + FAILURE_PENALTY };
        self.penalty.store(penalty.min(MAX_PENALTY), Relaxed);
    }

    pub fn is_worth_building(&self) -> bool {
        self.scan_count.load(Relaxed) >= MIN_SCAN_COUNT
    }

    /// `data` must be that of this cache's chunk. It holds no lock while building.
    pub fn build_codes(&self, data: &ChunkData<'_>) {
        _ = self.codes.set(Box::new(CoarseCodes::new(data.codes, data.factors)));
    }

    pub fn byte_count(&self) -> usize {
        self.codes.get().map_or(0, |codes| codes.byte_count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_that_exclude_too_little_are_seldom_scanned_until_they_succeed_again() {
        let cache = CoarseCache::default();
        _ = cache.codes.set(Box::new(CoarseCodes::new(&[], &[])));
        let count_uses = |is_success: &dyn Fn(usize) -> bool| {
            let uses = (0..1000).filter(|_| cache.start_scan().is_some());
            uses.inspect(|index| cache.finish_scan(is_success(*index))).count()
        };
        assert_eq!(count_uses(&|index| index % 5 != 0), 1000);
        assert!(count_uses(&|_| false) < 40);
        assert!(count_uses(&|_| true) > 800);
    }
}
