//! Writes a new file under a temporary name, and publishes it with one rename.

use std::sync::Arc;

use recallstore_model::LogPosition;

use crate::file_names::parse_file_name;
use crate::volume::FILE_HEADER_BYTES;
use crate::{CachePolicy, Directory, File, LogRange, StorageError, StorageResult, Volume};

pub(crate) const TEMPORARY_SUFFIX: &str = ".tmp";
const BUFFER_BYTES: usize = 512 << 10;
/// Larger, because each uncached write waits for the device.
const UNCACHED_BUFFER_BYTES: usize = 3 << 20;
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
    pub cache_policy: CachePolicy,
    volume: Volume,
    directory: Directory,
    temporary_name: Option<String>,
    file: Arc<dyn File>,
    buffer: Vec<u8>,
    written_bytes: u64,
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
            buffer: Vec::new(),
            written_bytes: FILE_HEADER_BYTES,
            synced_bytes: 0,
        };
        volume.write_header_in(directory, &*staged.file)?;
        Ok(staged)
    }

    pub fn byte_count(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    /// Appends `parts`, and returns their concatenation.
    #[inline]
    pub fn append_parts(&mut self, parts: &[&[u8]]) -> StorageResult<&[u8]> {
        let buffer_bytes = match self.cache_policy {
            CachePolicy::Cached => BUFFER_BYTES,
            CachePolicy::Uncached => UNCACHED_BUFFER_BYTES,
        };
        if self.buffer.len() >= buffer_bytes {
            self.write_buffer()?;
        }
        let start = self.buffer.len();
        for part in parts {
            self.buffer.extend_from_slice(part);
        }
        Ok(&self.buffer[start..])
    }

    /// Makes the file durable under `name`.
    pub fn publish_file(mut self, name: &str) -> StorageResult<Arc<dyn File>> {
        self.write_buffer()?;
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

    fn write_buffer(&mut self) -> StorageResult<()> {
        if self.cache_policy == CachePolicy::Cached
            && self.written_bytes - self.synced_bytes >= SYNC_INTERVAL_BYTES
        {
            self.file.sync_data()?;
            self.synced_bytes = self.written_bytes;
        }
        self.cache_policy.write_all_at(&*self.file, &[&self.buffer], self.written_bytes)?;
        self.written_bytes = self.byte_count();
        self.buffer.clear();
        Ok(())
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
