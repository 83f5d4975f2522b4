//! Chunks: up to `MAX_CHUNK_SLOTS` records of one assistant, sorted by id, with distinct ids.

mod builder;
mod layout;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

pub(crate) use builder::{ChunkBuilder, build_chunks};
use layout::ChunkTrailer;
pub(crate) use layout::{BlockBuffer, ChunkData};
use parking_lot::RwLock;
use recallstore_model::filter::{Bitmap, Column};

pub(crate) const MAX_CHUNK_SLOTS: usize = Bitmap::CAPACITY;
/// Bounds the memory that filters on ever-changing paths can occupy.
const MAX_CACHED_COLUMNS: usize = 32;

/// A chunk in memory, with the filter columns that have been built from it.
pub(crate) struct Chunk {
    buffer: BlockBuffer,
    trailer: ChunkTrailer,
    /// Oldest first.
    columns: RwLock<Vec<(Arc<str>, Arc<Column>)>>,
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

    pub fn find_column(&self, path: &str) -> Option<Arc<Column>> {
        let columns = self.columns.read();
        columns.iter().find(|cached| *cached.0 == *path).map(|(_, column)| column.clone())
    }

    /// Builds and caches the column of `path`. It holds no lock while building.
    pub fn build_column(&self, path: &Arc<str>) -> Arc<Column> {
        let data = self.data();
        let rows = (0..data.slots.len()).map(|index| data.get_metadata(index));
        let column = Arc::new(Column::build(path, rows));
        let mut columns = self.columns.write();
        columns.retain(|cached| cached.0 != *path);
        if columns.len() == MAX_CACHED_COLUMNS {
            columns.remove(0);
        }
        columns.push((path.clone(), column.clone()));
        let column_bytes = columns.iter().map(|(path, column)| path.len() + column.byte_count());
        self.column_bytes.store(column_bytes.sum(), Ordering::Relaxed);
        column
    }
}
