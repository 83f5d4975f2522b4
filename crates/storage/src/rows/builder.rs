//! Writes a row run: distributes rows over the sections, and fills the filter.

use std::borrow::Cow;

use recallstore_model::{Heads, LogPosition, OperationKind, is_erased};

use super::bloom::{BloomFilter, KeyClass};
use super::page::{PAGE_ROW_COUNT, Page, encode_page};
use super::run::{Footer, RowCounts, SECTION_COUNT, Section};
use super::scan::MAX_SCAN_PAGE_COUNT;
use super::{ExpiryRow, Row, RowRun};
use crate::{LogSummary, RunWriter, StorageResult};

/// A section's rows are written in groups of this size, so that a scan can read its pages together.
const GROUP_ROW_COUNT: usize = MAX_SCAN_PAGE_COUNT * PAGE_ROW_COUNT;

pub(super) struct RowRunBuilder {
    writer: RunWriter,
    filter: BloomFilter,
    counts: RowCounts,
    pages: [Vec<Page>; SECTION_COUNT],
    unwritten_rows: [Vec<Row>; SECTION_COUNT],
    /// The keys that are not in `filter` yet. Inserting many together overlaps their cache misses.
    unfiltered_keys: Vec<([u8; 16], KeyClass)>,
    /// The heads among the operations of the last key.
    heads: Heads<Row>,
    /// The greatest version of the last key of erases.
    erase: Option<Row>,
}

impl RowRunBuilder {
    /// The filter is sized for `max_key_count` keys of memories and requests.
    pub fn new(writer: RunWriter, max_key_count: usize) -> Self {
        let (counts, pages, unwritten_rows, unfiltered_keys, heads) = Default::default();
        let filter = BloomFilter::with_capacity(max_key_count);
        Self { writer, filter, counts, pages, unwritten_rows, unfiltered_keys, heads, erase: None }
    }

    /// Whether an operation with the key of `row`, and so with a greater version, was pushed.
    #[inline]
    pub fn has_greater_version(&self, row: &Row) -> bool {
        self.heads.winner().is_some_and(|winner| winner.key == row.key)
    }

    /// Whether `row` is a version that a pushed erase hides.
    #[inline]
    pub fn is_erased(&self, row: &Row) -> bool {
        self.erase.as_ref().is_some_and(|erase| {
            erase.key.assistant_hash == row.key.assistant_hash
                && row.has_content()
                && is_erased(row.creation, erase.timestamp())
        })
    }

    /// Adds a row of any kind. The operations must be in order, and so must the requests.
    #[inline]
    pub fn push_row(&mut self, row: Row) -> StorageResult<()> {
        match row.operation() {
            None => {
                self.add_key(&row, KeyClass::Other);
                self.append_row(Section::Requests, row)
            }
            Some(OperationKind::CompactedRange) => self.append_row(Section::CompactedRanges, row),
            Some(kind) => {
                if !self.has_greater_version(&row) {
                    self.write_siblings()?;
                    let is_delete = kind == OperationKind::Delete;
                    let is_erase = kind == OperationKind::Erase;
                    self.erase = is_erase.then_some(row).or(self.erase);
                    let may_hide_older_rows =
                        is_erase && self.writer.range().start > LogPosition(0);
                    let is_tombstone = is_delete || may_hide_older_rows || self.is_erased(&row);
                    self.counts.tombstone_count += u64::from(is_tombstone);
                    self.add_key(&row, if is_delete { KeyClass::Deleted } else { KeyClass::Other });
                }
                if kind.has_content() {
                    self.counts.content_count += 1;
                    self.counts.content_bytes += u64::from(row.location().byte_count);
                }
                self.heads.insert(row);
                self.append_row(Section::Operations, row)
            }
        }
    }

    /// The expiry rows must be in order.
    pub fn push_expiry_row(&mut self, row: ExpiryRow) -> StorageResult<()> {
        self.append_row(Section::Expiries, row.0)
    }

    pub fn finish_run(mut self, summary: &LogSummary) -> StorageResult<RowRun> {
        self.write_siblings()?;
        (0..SECTION_COUNT).try_for_each(|section| self.write_pages(section))?;
        let footer = Footer {
            sections: self.pages.map(Into::into),
            filter: self.filter.0,
            counts: self.counts,
            summary: Cow::Borrowed(summary),
        };
        let footer_bytes = postcard::experimental::serialized_size(&footer).unwrap_or_default();
        let encoded = postcard::to_extend(&footer, Vec::with_capacity(footer_bytes));
        // A footer can take tens of megabytes, and opening the run decodes it again.
        drop(footer);
        self.writer.finish_run(&encoded.expect("a footer always serializes"))
    }

    /// Ends the last key, and copies its heads other than the winner to their own section.
    #[inline]
    fn write_siblings(&mut self) -> StorageResult<()> {
        let heads = std::mem::take(&mut self.heads);
        let [winner, siblings @ ..] = &heads[..] else { return Ok(()) };
        if !siblings.is_empty() {
            self.add_key(winner, KeyClass::Siblings);
        }
        siblings.iter().try_for_each(|sibling| self.append_row(Section::Siblings, *sibling))
    }

    #[inline]
    fn add_key(&mut self, row: &Row, class: KeyClass) {
        self.counts.key_count += 1;
        self.unfiltered_keys.push((row.key.to_hash_bytes(), class));
    }

    #[inline]
    fn append_row(&mut self, section: Section, row: Row) -> StorageResult<()> {
        let rows = &mut self.unwritten_rows[section as usize];
        rows.push(row);
        if rows.len() == GROUP_ROW_COUNT { self.write_pages(section as usize) } else { Ok(()) }
    }

    fn write_pages(&mut self, section: usize) -> StorageResult<()> {
        self.filter.insert_keys(&self.unfiltered_keys);
        self.unfiltered_keys.clear();
        let (rows, mut page) = (&mut self.unwritten_rows[section], Vec::new());
        for page_rows in rows.chunks(PAGE_ROW_COUNT) {
            encode_page(page_rows, &mut page);
            let block = self.writer.append_block(&[&page])?;
            self.pages[section].push(Page { last_key: page_rows[page_rows.len() - 1].key, block });
        }
        self.counts.row_count += rows.len() as u64;
        rows.clear();
        Ok(())
    }
}
