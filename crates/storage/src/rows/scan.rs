//! Sequential reads of the pages of one section, and of that section in several runs.

use bytes::Bytes;

use super::page::{PAGE_ROW_COUNT, Page, decode_page};
use super::{Row, RowKey};
use crate::{BlockHandle, CachePolicy, ExecutionMode, RunFile, ScanBuffer, StorageResult};

/// A scan doubles its read size up to this many pages.
pub(super) const MAX_SCAN_PAGE_COUNT: usize = 64;
/// From then on, an uncached scan reads this much, with the pages of other sections in between.
const UNCACHED_READ_BYTES: u64 = 512 << 10;
/// The rows of this many pages of each run stay in a core's cache while the runs are merged.
const DECODED_PAGE_COUNT: usize = 4;

/// Yields the rows of some pages. It yields an error for a corrupt page, and continues after it.
pub(super) struct RowScan<'a> {
    file: &'a RunFile,
    /// The pages that are not decoded yet.
    pages: &'a [Page],
    start: RowKey,
    mode: ExecutionMode,
    cache_policy: CachePolicy,
    buffer: ScanBuffer,
    /// The verified bytes of the first `read_count` of `pages`, which start at `read_offset`.
    read_bytes: Bytes,
    read_offset: u64,
    read_count: usize,
    rows: Vec<Row>,
    index: usize,
    /// The size of the next read. A lookup needs one page, and a merge needs large reads.
    page_count: usize,
}

impl<'a> RowScan<'a> {
    /// Starts at the first row whose key is at least `start`. Unless that is `RowKey::MIN`, `pages`
    /// must be sorted.
    pub fn new(file: &'a RunFile, pages: &'a [Page], start: RowKey, mode: ExecutionMode) -> Self {
        Self {
            file,
            pages: &pages[pages.partition_point(|page| page.last_key < start)..],
            start,
            mode,
            cache_policy: CachePolicy::Cached,
            buffer: ScanBuffer::default(),
            read_bytes: Bytes::new(),
            read_offset: 0,
            read_count: 0,
            rows: Vec::new(),
            index: 0,
            page_count: 1,
        }
    }

    /// `CachePolicy::Uncached` is for a blocking scan.
    pub fn with_cache_policy(self, cache_policy: CachePolicy) -> Self {
        Self { cache_policy, ..self }
    }

    /// Returns the next row, or `None` if the next pages must be decoded first.
    #[inline]
    fn peek_row(&self) -> Option<&Row> {
        self.rows.get(self.index)
    }

    /// Replaces `rows` by those of the next pages. Returns `None` after the last page.
    fn load_rows(&mut self) -> Option<StorageResult<()>> {
        self.pages.first()?;
        self.rows.clear();
        let mut result = if self.read_count == 0 { self.read_pages() } else { Ok(()) };
        let pages = self.pages.split_off(..self.read_count.clamp(1, DECODED_PAGE_COUNT))?;
        if result.is_ok() {
            self.read_count -= pages.len();
            self.rows.reserve(pages.len() * PAGE_ROW_COUNT);
            let decoded = pages.iter().try_for_each(|Page { block, .. }| {
                let bytes = &self.read_bytes[(block.offset - self.read_offset) as usize..];
                decode_page(&bytes[..block.byte_count as usize], &mut self.rows)
            });
            if decoded.is_none() {
                self.rows.clear();
                result = Err(self.file.to_corruption().into());
            }
        }
        self.index = self.rows.partition_point(|row| row.key < self.start);
        Some(result)
    }

    /// Reads at least the next page. An error belongs to that page alone, so that the neighbors of a
    /// corrupt page stay readable.
    fn read_pages(&mut self) -> StorageResult<()> {
        let page_count = self.page_count;
        self.page_count = MAX_SCAN_PAGE_COUNT.min(2 * page_count);
        (self.read_bytes, self.read_offset) = (Bytes::new(), self.pages[0].block.offset);
        let blocks = self.pages.iter().map(|page| page.block);
        let is_long = page_count == MAX_SCAN_PAGE_COUNT && self.mode == ExecutionMode::Blocking;
        let (count, result) = if is_long {
            let count = match self.cache_policy {
                CachePolicy::Cached => {
                    BlockHandle::count_adjacent_blocks(blocks.clone().take(page_count))
                }
                CachePolicy::Uncached => {
                    let end = self.read_offset + UNCACHED_READ_BYTES;
                    self.pages.partition_point(|page| page.block.offset < end)
                }
            };
            (count, self.file.scan_blocks(blocks.take(count), &mut self.buffer, self.cache_policy))
        } else {
            let count = BlockHandle::count_adjacent_blocks(blocks.clone().take(page_count));
            let blocks = blocks.take(count);
            let mut bytes = vec![0; blocks.clone().map(|block| block.byte_count as usize).sum()];
            let result = self.file.read_adjacent_blocks(blocks, &mut bytes, self.mode);
            (count, result.map(|()| bytes.into()))
        };
        if result.is_err() && count > 1 {
            self.page_count = 1;
            return self.read_pages();
        }
        (self.read_bytes, self.read_count) = (result?, count);
        Ok(())
    }
}

impl Iterator for RowScan<'_> {
    type Item = StorageResult<Row>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.peek_row().is_none()
            && let Err(error) = self.load_rows()?
        {
            return Some(Err(error));
        }
        self.index += 1;
        Some(Ok(self.rows[self.index - 1]))
    }
}

/// Yields the rows of several sorted scans in order, and their errors as soon as they occur.
///
/// It compares the rows inside the scans' buffers. `Itertools::kmerge` moves each row and its scan
/// through a heap, which took longer than decoding the row (journal/row-run-sections.md).
pub(super) struct RowUnion<'a> {
    scans: Vec<RowScan<'a>>,
    /// The indexes of the scans that have a next row, by that row in descending order.
    loaded: Vec<usize>,
    /// The indexes of the scans that must read pages first.
    unloaded: Vec<usize>,
}

impl<'a> RowUnion<'a> {
    pub fn new(scans: impl Iterator<Item = RowScan<'a>>) -> Self {
        let scans = Vec::from_iter(scans);
        Self { loaded: Vec::new(), unloaded: Vec::from_iter(0..scans.len()), scans }
    }

    /// Moves the last index of `loaded` to its position. The largest run usually stays last.
    #[inline]
    fn restore_order(&mut self) {
        for slot in (1..self.loaded.len()).rev() {
            let peek_row = |slot: usize| self.scans[self.loaded[slot]].peek_row();
            if peek_row(slot) <= peek_row(slot - 1) {
                break;
            }
            self.loaded.swap(slot, slot - 1);
        }
    }

    #[cold]
    fn load_scans(&mut self) -> StorageResult<()> {
        while let Some(&index) = self.unloaded.last() {
            let has_rows = self.scans[index].load_rows().transpose()?.is_some();
            self.unloaded.pop();
            if has_rows {
                self.loaded.push(index);
                self.restore_order();
            }
        }
        Ok(())
    }
}

impl Iterator for RowUnion<'_> {
    type Item = StorageResult<Row>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if !self.unloaded.is_empty()
            && let Err(error) = self.load_scans()
        {
            return Some(Err(error));
        }
        let scan = &mut self.scans[*self.loaded.last()?];
        let row = scan.rows[scan.index];
        scan.index += 1;
        if scan.peek_row().is_some() {
            self.restore_order();
        } else {
            self.unloaded.extend(self.loaded.pop());
        }
        Some(Ok(row))
    }
}
