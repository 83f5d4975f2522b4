//! Chunks: up to `MAX_CHUNK_SLOTS` records of one assistant, sorted by id, with distinct ids.

mod builder;
mod coarse;
mod columns;
mod expiry;
mod layout;
mod statistics;

pub(crate) use layout::MAX_CHUNK_SLOTS;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use coarse::CoarseCache;
use columns::ColumnCache;
use layout::ChunkTrailer;
use parking_lot::RwLock;
use recallstore_model::DateTime;
use recallstore_model::filter::{Column, ColumnName};
use statistics::ChunkStatistics;

use crate::text::PostingsCache;

pub(crate) use builder::{ChunkBuilder, build_chunks, remove_codes};
pub(crate) use columns::CachedColumn;
pub(crate) use layout::{BlockBuffer, ChunkData};

/// A chunk's columns may take this much and twice its size, which bounds filters on many paths.
const BASE_COLUMN_BYTES: usize = 16 << 10;

/// A chunk in memory, with the filter columns that have been built from it.
pub(crate) struct Chunk {
    buffer: BlockBuffer,
    trailer: ChunkTrailer,
    first_expiry: DateTime,
    statistics: OnceLock<ChunkStatistics>,
    columns: RwLock<ColumnCache>,
    /// A copy that needs no lock.
    column_bytes: AtomicUsize,
    /// The entries that filters have read and rejected since columns were last completed.
    rejected_entry_count: AtomicUsize,
    pub postings: PostingsCache,
    pub coarse: CoarseCache,
}

impl Chunk {
    /// Returns `None` if the length of `buffer` does not match its trailer.
    pub fn from_block(buffer: BlockBuffer) -> Option<Self> {
        let trailer = ChunkTrailer::parse(buffer.as_bytes())?;
        let (statistics, columns, column_bytes, rejected_entry_count, postings, coarse) =
            Default::default();
        Some(Self {
            first_expiry: expiry::find_first_expiry(
                trailer.split_block(buffer.as_bytes()).expiry_dates,
            ),
            buffer,
            trailer,
            statistics,
            columns,
            column_bytes,
            rejected_entry_count,
            postings,
            coarse,
        })
    }

    #[inline]
    pub fn data(&self) -> ChunkData<'_> {
        self.trailer.split_block(self.buffer.as_bytes())
    }

    pub fn byte_count(&self) -> usize {
        size_of::<Self>()
            + self.buffer.as_bytes().len()
            + self.column_bytes.load(Ordering::Relaxed)
            + self.postings.byte_count()
            + self.coarse.byte_count()
    }

    pub fn has_statistics(&self) -> bool {
        self.statistics.get().is_some()
    }

    /// The first call visits every slot.
    pub fn get_statistics(&self) -> &ChunkStatistics {
        self.statistics.get_or_init(|| ChunkStatistics::new(&self.data()))
    }

    pub fn find_column(&self, name: &ColumnName) -> Option<CachedColumn> {
        self.columns.read().find_column(name)
    }

    pub fn record_rejected_entry(&self) {
        self.rejected_entry_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_rejected_entry_count(&self) -> usize {
        self.rejected_entry_count.load(Ordering::Relaxed)
    }

    /// Builds and caches a column from the chunk's records. It holds no lock while building.
    pub fn build_column(&self, name: &ColumnName) -> CachedColumn {
        let data = self.data();
        let slots = data.slots.iter();
        let column = Arc::new(match name {
            ColumnName::Metadata(path) => {
                Column::from_metadata(path, (0..slots.len()).map(|index| data.get_metadata(index)))
            }
            ColumnName::CreatedAt => Column::from_dates(slots.map(|slot| slot.created_at)),
            ColumnName::UpdatedAt => Column::from_dates(slots.map(|slot| slot.updated_at)),
        });
        let cached = CachedColumn { column, is_completed: false };
        self.insert_column(name, cached.clone());
        cached
    }

    /// Replaces the column of the metadata `path` by one that takes the summaries of some slots
    /// from `summaries`.
    pub fn complete_column(&self, path: &Arc<str>, summaries: &BTreeMap<usize, Vec<u8>>) {
        let data = self.data();
        let rows = (0..data.slots.len())
            .map(|index| summaries.get(&index).map(Vec::as_slice).or(data.get_metadata(index)));
        let column = Arc::new(Column::from_metadata(path, rows));
        self.rejected_entry_count.store(0, Ordering::Relaxed);
        let name = ColumnName::Metadata(path.clone());
        self.insert_column(&name, CachedColumn { column, is_completed: true });
    }

    fn insert_column(&self, name: &ColumnName, column: CachedColumn) {
        let mut columns = self.columns.write();
        let max_bytes = BASE_COLUMN_BYTES + 2 * self.buffer.as_bytes().len();
        columns.insert_column(name, column, max_bytes);
        self.column_bytes.store(columns.byte_count(), Ordering::Relaxed);
    }
}
