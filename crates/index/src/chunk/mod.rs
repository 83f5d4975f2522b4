//! Chunks: up to `MAX_CHUNK_SLOTS` records of one assistant, sorted by id, with distinct ids.

mod builder;
mod layout;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

pub(crate) use builder::{ChunkBuilder, build_chunks};
use layout::ChunkTrailer;
pub(crate) use layout::{BlockBuffer, ChunkData};
use parking_lot::RwLock;
use recallstore_model::filter::{Bitmap, Column, ColumnName};

pub(crate) const MAX_CHUNK_SLOTS: usize = Bitmap::CAPACITY;
/// Bounds the memory that filters on ever-changing paths can occupy.
const MAX_CACHED_COLUMNS: usize = 32;

/// A chunk in memory, with the filter columns that have been built from it.
pub(crate) struct Chunk {
    buffer: BlockBuffer,
    trailer: ChunkTrailer,
    /// Oldest first.
    columns: RwLock<Vec<(ColumnName, Arc<Column>)>>,
    column_bytes: AtomicUsize,
}

impl Chunk {
    /// Returns `None` if the length of `buffer` does not match its trailer.
    pub fn from_block(buffer: BlockBuffer) -> Option<Self> {
        let trailer = ChunkTrailer::parse(buffer.as_bytes())?;
        Some(Self { buffer, trailer, columns: RwLock::default(), column_bytes: 0.into() })
    }

    #[inline]
    pub fn data(&self) -> ChunkData<'_> {
        self.trailer.split_block(self.buffer.as_bytes())
    }

    pub fn byte_count(&self) -> usize {
        size_of::<Self>() + self.buffer.as_bytes().len() + self.column_bytes.load(Ordering::Relaxed)
    }

    pub fn find_column(&self, name: &ColumnName) -> Option<Arc<Column>> {
        let columns = self.columns.read();
        columns.iter().find(|cached| cached.0 == *name).map(|(_, column)| column.clone())
    }

    /// Builds and caches a column. It holds no lock while building.
    pub fn build_column(&self, name: &ColumnName) -> Arc<Column> {
        let data = self.data();
        let slots = data.slots.iter();
        let column = Arc::new(match name {
            ColumnName::Metadata(path) => {
                Column::from_metadata(path, (0..slots.len()).map(|index| data.get_metadata(index)))
            }
            ColumnName::CreatedAt => Column::from_dates(slots.map(|slot| slot.created_at)),
            ColumnName::UpdatedAt => Column::from_dates(slots.map(|slot| slot.updated_at)),
        });
        let mut columns = self.columns.write();
        columns.retain(|cached| cached.0 != *name);
        if columns.len() == MAX_CACHED_COLUMNS {
            columns.remove(0);
        }
        columns.push((name.clone(), column.clone()));
        let column_bytes = columns.iter().map(|(name, column)| match name {
            ColumnName::Metadata(path) => path.len() + column.byte_count(),
            _ => column.byte_count(),
        });
        self.column_bytes.store(column_bytes.sum(), Ordering::Relaxed);
        column
    }
}
