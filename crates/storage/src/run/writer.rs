//! Writes a run under a temporary name, and publishes it with one rename.

use std::sync::Arc;

use super::file::{BlockHandle, RunFile, Trailer};
use super::{Coverage, Run};
use crate::volume::FILE_HEADER_BYTES;
use crate::{Directory, File, StorageResult, Volume};

const BUFFER_BYTES: usize = 512 << 10;
/// Bounds the dirty pages of one run, because a log sync can wait for their write-back.
const SYNC_INTERVAL_BYTES: u64 = 8 << 20;

/// Dropping an unfinished writer removes its temporary file.
pub struct RunWriter {
    volume: Volume,
    directory: Directory,
    coverage: Coverage,
    temporary_name: Option<String>,
    file: Arc<dyn File>,
    buffer: Vec<u8>,
    written_bytes: u64,
    synced_bytes: u64,
}

impl RunWriter {
    pub fn create(
        volume: &Volume,
        directory: Directory,
        coverage: Coverage,
    ) -> StorageResult<Self> {
        let temporary_name = format!("{}.tmp", coverage.range);
        let writer = Self {
            volume: volume.clone(),
            directory,
            coverage,
            file: volume.disk.create_file(directory, &temporary_name)?,
            temporary_name: Some(temporary_name),
            buffer: Vec::new(),
            written_bytes: FILE_HEADER_BYTES,
            synced_bytes: 0,
        };
        volume.write_header(&*writer.file)?;
        Ok(writer)
    }

    /// Appends the concatenation of `parts` as one block.
    pub fn append_block(&mut self, parts: &[&[u8]]) -> StorageResult<BlockHandle> {
        let start = self.buffer.len();
        for part in parts {
            self.buffer.extend_from_slice(part);
        }
        let block = &self.buffer[start..];
        let handle = BlockHandle {
            offset: self.written_bytes + start as u64,
            byte_count: block.len().try_into().expect("a block is smaller than 4 GiB"),
            checksum: crc32fast::hash(block),
        };
        if self.buffer.len() >= BUFFER_BYTES {
            self.write_buffer()?;
        }
        if self.written_bytes - self.synced_bytes >= SYNC_INTERVAL_BYTES {
            self.file.sync_data()?;
            self.synced_bytes = self.written_bytes;
        }
        Ok(handle)
    }

    /// Makes the run durable under its final name, and opens it.
    pub fn finish_run<R: Run>(mut self, footer: &[u8]) -> StorageResult<R> {
        let Self { directory, coverage, .. } = self;
        let trailer = Trailer::new(coverage, self.append_block(&[footer])?);
        self.buffer.extend_from_slice(bytemuck::bytes_of(&trailer));
        self.write_buffer()?;
        self.file.sync_data()?;
        let temporary_name = self.temporary_name.as_ref().expect("set until the rename");
        self.volume.disk.rename_file(directory, temporary_name, &coverage.range.to_file_name())?;
        self.temporary_name = None;
        self.volume.disk.sync_directory(directory)?;
        let (file, byte_count) = (self.file.clone(), self.written_bytes);
        R::from_file(RunFile { file, directory, coverage, byte_count }, footer)
    }

    fn write_buffer(&mut self) -> StorageResult<()> {
        self.file.write_all_at(&[&self.buffer], self.written_bytes)?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

impl Drop for RunWriter {
    fn drop(&mut self) {
        if let Some(name) = &self.temporary_name {
            // If this fails, the next start removes the file.
            let _ = self.volume.disk.remove_file(self.directory, name);
        }
    }
}
