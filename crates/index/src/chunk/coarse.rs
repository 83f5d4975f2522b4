//! The coarse codes of a chunk, which are built once it has been scanned several times.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use recallstore_vector::CoarseCodes;

use super::ChunkData;

/// Building the codes costs about as much as this many scans.
const MIN_SCAN_COUNT: u32 = 8;

#[derive(Default)]
pub(crate) struct CoarseCache {
    codes: OnceLock<Box<CoarseCodes>>,
    scan_count: AtomicU32,
}

impl CoarseCache {
    pub fn find_codes(&self) -> Option<&CoarseCodes> {
        self.codes.get().map(|codes| &**codes)
    }

    /// Counts a scan that had no coarse codes. Returns whether they are now worth building.
    pub fn record_scan(&self) -> bool {
        self.scan_count.fetch_add(1, Ordering::Relaxed) >= MIN_SCAN_COUNT
    }

    /// `data` must be that of this cache's chunk. It holds no lock while building.
    pub fn build_codes(&self, data: &ChunkData<'_>) {
        _ = self.codes.set(Box::new(CoarseCodes::new(data.codes, data.factors)));
    }

    pub fn byte_count(&self) -> usize {
        self.find_codes().map_or(0, CoarseCodes::byte_count)
    }
}
