//! Sequential reads of the pages of one section, and of that section in several runs.

use super::page::{PAGE_ROW_COUNT, Page, decode_page};
use super::{Row, RowKey};
use crate::{BlockHandle, ExecutionMode, RunFile, StorageResult};

/// A scan doubles its read size up to this many pages.
pub(super) const MAX_SCAN_PAGE_COUNT: usize = 64;

/// Yields the rows of some pages. It yields an error for a corrupt page, and continues after it.
pub(super) struct RowScan<'a> {
    file: &'a RunFile,
    /// The pages that are not read yet.
    pages: &'a [Page],
    start: RowKey,
    mode: ExecutionMode,
    rows: Vec<Row>,
    index: usize,
    /// Size of the next read. A lookup needs one page, and a merge needs large reads.
    page_count: usize,
}

impl<'a> RowScan<'a> {
    /// Starts at the first row whose key is at least `start`. Unless that is `RowKey::MIN`, `pages`
    /// must be sorted.
    pub fn new(file: &'a RunFile, pages: &'a [Page], start: RowKey, mode: ExecutionMode) -> Self {
        let pages = &pages[pages.partition_point(|page| page.last_key < start)..];
        Self { file, pages, start, mode, rows: Vec::new(), index: 0, page_count: 1 }
    }

    /// Returns the next row, or `None` if the next pages must be read first.
    #[inline]
    fn peek_row(&self) -> Option<&Row> {
        self.rows.get(self.index)
    }

    /// Replaces `rows` by those of the next pages. Returns `None` after the last page.
    fn read_pages(&mut self) -> Option<StorageResult<()>> {
        let blocks = self.pages.iter().take(self.page_count).map(|page| page.block);
        let pages = &self.pages[..BlockHandle::count_adjacent_blocks(blocks)];
        let byte_count: usize = pages.iter().map(|page| page.block.byte_count as usize).sum();
        let offset = pages.first()?.block.offset;
        if self.page_count == MAX_SCAN_PAGE_COUNT {
            self.file.prefetch_ahead(offset, byte_count);
        }
        let result = self.load_rows(pages, byte_count);
        if result.is_err() {
            self.rows.clear();
            if pages.len() > 1 {
                // Isolates the corrupt page, so that its neighbors stay readable.
                self.page_count = 1;
                return self.read_pages();
            }
        }
        self.pages = &self.pages[pages.len()..];
        self.page_count = MAX_SCAN_PAGE_COUNT.min(2 * self.page_count);
        self.index = self.rows.partition_point(|row| row.key < self.start);
        Some(result)
    }

    fn load_rows(&mut self, pages: &[Page], byte_count: usize) -> StorageResult<()> {
        let (mut blocks, mut buffer) = (pages.iter().map(|page| page.block), vec![0; byte_count]);
        self.file.read_adjacent_blocks(blocks.clone(), &mut buffer, self.mode)?;
        self.rows.clear();
        self.rows.reserve(pages.len() * PAGE_ROW_COUNT);
        let mut remaining = &buffer[..];
        let decoded = blocks.try_for_each(|block| {
            decode_page(remaining.split_off(..block.byte_count as usize)?, &mut self.rows)
        });
        Ok(decoded.ok_or(self.file.to_corruption())?)
    }
}

impl Iterator for RowScan<'_> {
    type Item = StorageResult<Row>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.peek_row().is_none()
            && let Err(error) = self.read_pages()?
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
            let has_rows = self.scans[index].read_pages().transpose()?.is_some();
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
