//! Divides the stored frames into pages, for a copy of the log.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::salvage::{read_extent_entries, read_readable_sectors};
use crate::{File, LogRange, LogReader, SalvageExtent, StorageResult, Volume};

/// Bytes of one segment. It stays readable after compaction has replaced the segment.
#[derive(Clone)]
pub struct StoredPage {
    file: Arc<dyn File>,
    offset: u64,
    /// An upper bound for the page of an extent.
    pub byte_count: usize,
    content: PageContent,
}

#[derive(Clone)]
enum PageContent {
    Bytes,
    /// An unreadable sector is no error, and reads as corrupt bytes.
    ReadableSectors(Volume),
    /// Only the intact entries of the extent.
    Extent(Volume, SalvageExtent),
}

impl StoredPage {
    /// An entry can span pages, so the caller verifies the checksums.
    pub fn read_unverified(&self) -> StorageResult<Bytes> {
        Ok(match &self.content {
            PageContent::Bytes => self.file.read_uncached_at(
                self.offset,
                self.byte_count,
                &mut crate::ScanBuffer::default(),
            )?,
            PageContent::ReadableSectors(volume) => {
                let offsets = self.offset..self.offset + self.byte_count as u64;
                read_readable_sectors(volume, &*self.file, offsets).0.into()
            }
            PageContent::Extent(volume, extent) => {
                read_extent_entries(volume, &*self.file, extent).as_bytes().clone()
            }
        })
    }

    pub fn tolerate_read_errors(&mut self, volume: &Volume) {
        if matches!(self.content, PageContent::Bytes) {
            self.content = PageContent::ReadableSectors(volume.clone());
        }
    }

    pub(super) fn for_extent(
        volume: &Volume,
        file: &Arc<dyn File>,
        extent: &SalvageExtent,
    ) -> Self {
        let Range { start: offset, end } = extent.offsets;
        let content = PageContent::Extent(volume.clone(), extent.clone());
        Self { file: file.clone(), offset, byte_count: (end - offset) as usize, content }
    }

    pub(super) fn split_file(
        file: &Arc<dyn File>,
        offsets: Range<u64>,
        max_bytes: usize,
    ) -> impl Iterator<Item = Self> {
        offsets.clone().step_by(max_bytes).map(move |offset| {
            let byte_count = max_bytes.min((offsets.end - offset) as usize);
            Self { file: file.clone(), offset, byte_count, content: PageContent::Bytes }
        })
    }
}

impl LogReader {
    /// Returns pages of at most `max_bytes`, whose concatenation is the frames of `range`.
    pub fn split_into_pages(&self, range: LogRange, max_bytes: usize) -> Vec<StoredPage> {
        let mut pages = Vec::new();
        for part in self.split_by_segment(range) {
            let (segment, offsets) = self.locate_bytes(part);
            pages.extend(StoredPage::split_file(&segment.file, offsets, max_bytes));
        }
        pages
    }
}
