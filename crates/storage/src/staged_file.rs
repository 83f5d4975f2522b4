//! Writes a new file under a temporary name, and publishes it with one rename.

use std::sync::Arc;

use recallstore_model::LogPosition;

use crate::disk::{PAGE_BYTES, WriteBuffer};
use crate::file_names::parse_file_name;
use crate::volume::FILE_HEADER_BYTES;
use crate::{CachePolicy, Directory, File, LogRange, StorageError, StorageResult, Volume};

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
const BUFFER_BYTES: usize = 512 << 10;
/// Larger, because each uncached write waits for the device.
const UNCACHED_BUFFER_BYTES: usize = 2 << 20;
/// Bounds the dirty pages of one file, because a log sync can wait for their write-back.
const SYNC_INTERVAL_BYTES: u64 = 2 << 20;

impl LogRange {
    /// Returns the range of a segment or run that is staged under `name`.
    pub fn from_temporary_name(name: &str) -> Option<Self> {
        let [start, end] = parse_file_name(name, TEMPORARY_SUFFIX)?.map(LogPosition);
        Some(Self { start, end })
    }
}

/// Dropping it before `publish_file` removes the temporary file.
pub(crate) struct StagedFile {
    cache_policy: CachePolicy,
    volume: Volume,
    directory: Directory,
    temporary_name: Option<String>,
    file: Arc<dyn File>,
    buffer: WriteBuffer,
    synced_bytes: u64,
}

impl StagedFile {
    pub fn create(volume: &Volume, directory: Directory, range: LogRange) -> StorageResult<Self> {
        Self::create_with_name(volume, directory, format!("{range}{TEMPORARY_SUFFIX}"))
    }

    pub fn create_with_name(
        volume: &Volume,
        directory: Directory,
        temporary_name: String,
    ) -> StorageResult<Self> {
        let staged = Self {
            cache_policy: CachePolicy::Cached,
            volume: volume.clone(),
            directory,
            file: volume.disk.create_file(directory, &temporary_name)?,
            temporary_name: Some(temporary_name),
            buffer: WriteBuffer::new(FILE_HEADER_BYTES),
            synced_bytes: 0,
        };
        volume.write_header_in(directory, &*staged.file)?;
        Ok(staged)
    }

    pub fn cache_policy(&self) -> CachePolicy {
        self.cache_policy
    }

    pub fn set_cache_policy(&mut self, cache_policy: CachePolicy) {
        self.cache_policy = cache_policy;
        if cache_policy == CachePolicy::Uncached {
            self.buffer.reserve_bytes(UNCACHED_BUFFER_BYTES + BUFFER_BYTES);
        }
    }

    pub fn byte_count(&self) -> u64 {
        self.buffer.offset() + self.buffer.content().len() as u64
    }

    /// Appends `parts`, and returns their concatenation.
    #[inline]
    pub fn append_parts(&mut self, parts: &[&[u8]]) -> StorageResult<&[u8]> {
        let buffer_bytes = match self.cache_policy {
            CachePolicy::Cached => BUFFER_BYTES,
            CachePolicy::Uncached => UNCACHED_BUFFER_BYTES,
        };
        if self.buffer.content().len() >= buffer_bytes {
            // A partial page would go through the page cache, so it waits for the next write.
            let byte_count = self.buffer.content().len() - self.byte_count() as usize % PAGE_BYTES;
            self.write_content(byte_count)?;
            self.buffer.remove_pages(byte_count);
        }
        Ok(self.buffer.append_parts(parts))
    }

    /// Makes the file durable under `name`.
    pub fn publish_file(mut self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.write_content(self.buffer.content().len())?;
        self.file.sync_data()?;
        let temporary_name = self.temporary_name.as_ref().expect("set until the rename");
        self.volume.disk.rename_file(self.directory, temporary_name, name)?;
        // A run that fails below would be in no layout, and nothing else would remove it.
        self.temporary_name = (self.directory != Directory::Log).then(|| name.to_owned());
        // Never `DiskFull`, which tells callers that nothing was published.
        self.volume.disk.sync_directory(self.directory).map_err(StorageError::Io)?;
        self.temporary_name = None;
        Ok(self.file.clone())
    }

    /// Writes the first `byte_count` bytes of the buffer.
    fn write_content(&mut self, byte_count: usize) -> StorageResult<()> {
        let (content, offset) = (&self.buffer.content()[..byte_count], self.buffer.offset());
        if self.cache_policy == CachePolicy::Cached
            && offset - self.synced_bytes >= SYNC_INTERVAL_BYTES
        {
            self.file.sync_data()?;
            self.synced_bytes = offset;
        }
        Ok(self.cache_policy.write_all_at(&*self.file, &[content], offset)?)
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if let Some(name) = &self.temporary_name {
            // If this fails, the next purge or start removes the file.
            let _ = self.volume.disk.remove_file(self.directory, name);
        }
    }
}
