//! Writes a run from winning records in (assistant, id) order.

use recallstore_model::{LogPosition, Timestamp};
use recallstore_storage::{BlockHandle, RunWriter, StorageResult};

use super::IndexRun;
use super::directory::{BlockSuffix, FooterEncoder};
use crate::chunk::ChunkBuilder;
use crate::record::Record;

/// A chunk ends early when it has this many terms, so that long texts do not make blocks huge.
const MAX_CHUNK_TERM_COUNT: usize = 128 << 10;

pub(crate) struct RunBuilder {
    writer: RunWriter,
    footer: FooterEncoder,
    // The remaining fields belong to the current assistant.
    chunk: ChunkBuilder,
    blocks: Vec<(BlockHandle, BlockSuffix, LogPosition)>,
    erase: Timestamp,
    may_have_memory: bool,
}

impl RunBuilder {
    pub fn new(writer: RunWriter) -> Self {
        let (footer, chunk, blocks, erase, may_have_memory) = Default::default();
        Self { writer, footer, chunk, blocks, erase, may_have_memory }
    }

    #[inline]
    pub fn push_record(&mut self, record: Record<'_>) -> StorageResult<()> {
        self.erase = record.get_erase_timestamp().unwrap_or(self.erase);
        self.may_have_memory |= !record.slot.is_tombstone(self.erase);
        self.chunk.push_record(record, self.erase);
        let is_full = self.chunk.is_full() || self.chunk.count_terms() >= MAX_CHUNK_TERM_COUNT;
        if is_full { self.write_chunk() } else { Ok(()) }
    }

    /// Copies an encoded chunk. One assistant uses either this or `push_record`.
    pub(super) fn copy_block(
        &mut self,
        block: &[u8],
        suffix: BlockSuffix,
        last_position: LogPosition,
        may_have_memory: bool,
    ) -> StorageResult<()> {
        self.may_have_memory |= may_have_memory;
        self.blocks.push((self.writer.append_block(&[block])?, suffix, last_position));
        Ok(())
    }

    /// Assigns everything since the previous call, at least one record, to `name`.
    pub fn finish_assistant(&mut self, name: &[u8]) -> StorageResult<()> {
        self.write_chunk()?;
        self.footer.push_assistant(name, &self.blocks, !std::mem::take(&mut self.may_have_memory));
        self.blocks.clear();
        self.erase = Timestamp(0);
        Ok(())
    }

    pub fn finish_run(self) -> StorageResult<IndexRun> {
        self.writer.finish_run(&self.footer.finish_footer())
    }

    fn write_chunk(&mut self) -> StorageResult<()> {
        let data = self.chunk.data();
        if let Some(last_position) = data.slots.iter().map(|slot| slot.position).max() {
            let (block, suffix) = data.encode_block(|parts| {
                (self.writer.append_block(parts), BlockSuffix::new(parts, data.count_term_bytes()))
            });
            self.blocks.push((block?, suffix, last_position));
            self.chunk.clear();
        }
        Ok(())
    }
}
