//! Divides the stored frames into pages, for a copy of the log.

use std::sync::Arc;

use bytes::Bytes;

use crate::{File, LogRange, LogReader, StorageResult};

/// Bytes of one segment. It stays readable after compaction has replaced the segment.
#[derive(Clone)]
pub struct StoredPage {
    file: Arc<dyn File>,
    offset: u64,
    pub byte_count: usize,
}

impl StoredPage {
    /// Bypasses the page cache. An entry can span pages, so the caller verifies the checksums.
    pub fn read_unverified(&self) -> StorageResult<Bytes> {
        Ok(self.file.read_uncached_at(self.offset, self.byte_count)?)
    }
}

impl LogReader {
    /// Returns pages of at most `max_bytes`, whose concatenation is the frames of `range`.
    pub fn split_into_pages(&self, range: LogRange, max_bytes: usize) -> Vec<StoredPage> {
        let mut pages = Vec::new();
        for part in self.split_by_segment(range) {
            let (segment, offsets) = self.locate_bytes(part);
            for offset in offsets.clone().step_by(max_bytes) {
                let byte_count = max_bytes.min((offsets.end - offset) as usize);
                pages.push(StoredPage { file: segment.file.clone(), offset, byte_count });
            }
        }
        pages
    }
}
