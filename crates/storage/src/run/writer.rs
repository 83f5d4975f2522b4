//! Writes a run: blocks, then the footer and the trailer.

use super::file::{BlockHandle, RunFile, Trailer};
use super::{Coverage, LogRange, Run};
use crate::staged_file::StagedFile;
use crate::{CachePolicy, Directory, StorageResult, Volume};

const FOOTER_PART_BYTES: usize = 256 << 10;

/// Dropping an unfinished writer removes its file.
pub struct RunWriter {
    staged: StagedFile,
    directory: Directory,
    coverage: Coverage,
}

impl RunWriter {
    pub fn create(
        volume: &Volume,
        directory: Directory,
        coverage: Coverage,
    ) -> StorageResult<Self> {
        Ok(Self {
            staged: StagedFile::create(volume, directory, coverage.range)?,
            directory,
            coverage,
        })
    }

    pub fn with_cache_policy(mut self, cache_policy: CachePolicy) -> Self {
        self.staged.set_cache_policy(cache_policy);
        self
    }

    pub fn range(&self) -> LogRange {
        self.coverage.range
    }

    pub fn cache_policy(&self) -> CachePolicy {
        self.staged.cache_policy()
    }

    /// Appends the concatenation of `parts` as one block.
    pub fn append_block(&mut self, parts: &[&[u8]]) -> StorageResult<BlockHandle> {
        let offset = self.staged.byte_count();
        let block = self.staged.append_parts(parts)?;
        let byte_count = block.len().try_into().expect("a block is smaller than 4 GiB");
        Ok(BlockHandle { offset, byte_count, checksum: crc32fast::hash(block) })
    }

    /// Makes the run durable under its final name, and opens it.
    pub fn finish_run<R: Run>(mut self, footer: &[u8]) -> StorageResult<R> {
        let Self { directory, coverage, .. } = self;
        let byte_count = footer.len().try_into().expect("a footer is smaller than 4 GiB");
        let (offset, checksum) = (self.staged.byte_count(), crc32fast::hash(footer));
        // In parts, so that the write buffer does not grow to the footer's size.
        footer
            .chunks(FOOTER_PART_BYTES)
            .try_for_each(|part| self.staged.append_parts(&[part]).map(drop))?;
        let trailer = Trailer::new(coverage, BlockHandle { offset, byte_count, checksum });
        self.staged.append_parts(&[bytemuck::bytes_of(&trailer)])?;
        let byte_count = self.staged.byte_count();
        let file = self.staged.publish_file(&coverage.range.to_file_name())?;
        R::from_file(RunFile { file, directory, coverage, byte_count }, footer)
    }
}
