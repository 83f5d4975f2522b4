//! Writes a run from winning records in (assistant, id) order.

use recallstore_model::{LogPosition, Timestamp};
use recallstore_storage::{RunWriter, StorageResult};

use super::directory::{AssistantEntry, Block, BlockSuffix, FooterEncoder};
use super::{BlockKind, IndexRun};
use crate::chunk::{ChunkBuilder, MAX_CHUNK_SLOTS};
use crate::record::Record;

/// This many tombstones of an assistant stay in the main blocks of the log's first run. They hide
/// no older record, so a search needs none of them, but a summary of so few would waste RAM.
const FIRST_RUN_MAIN_TOMBSTONE_COUNT: usize = 4;
/// The same for a later run. Its tombstones usually hide records of an older one, so a search
/// needs them, and another block would cost another read.
const LATER_RUN_MAIN_TOMBSTONE_COUNT: usize = MAX_CHUNK_SLOTS;
/// Main blocks get a summary if the first has this many records. Reading fewer costs little, even
/// if they are all erased.
const MIN_SUMMARIZED_RECORD_COUNT: usize = 256;

pub(crate) struct RunBuilder {
    writer: RunWriter,
    footer: FooterEncoder,
    max_main_tombstone_count: usize,
    // The remaining fields belong to the current assistant.
    assistant: AssistantEntry,
    /// One for each `BlockKind`.
    chunks: [ChunkBuilder; 2],
    tombstone_count: usize,
}

impl RunBuilder {
    pub fn new(writer: RunWriter) -> Self {
        let max_main_tombstone_count = match writer.range().start {
            LogPosition(0) => FIRST_RUN_MAIN_TOMBSTONE_COUNT,
            _ => LATER_RUN_MAIN_TOMBSTONE_COUNT,
        };
        let (footer, assistant, chunks, tombstone_count) = Default::default();
        Self { writer, footer, max_main_tombstone_count, assistant, chunks, tombstone_count }
    }

    #[inline]
    pub fn push_record(&mut self, record: Record<'_>) -> StorageResult<()> {
        let AssistantEntry { erase, may_have_memory, .. } = &mut self.assistant;
        *erase = record.get_erase_timestamp().unwrap_or(*erase);
        let is_tombstone = record.slot.is_tombstone(*erase);
        *may_have_memory |= !is_tombstone;
        self.tombstone_count += usize::from(is_tombstone);
        // An erase is the first record, so it is always in a main block.
        let is_separate = is_tombstone && self.tombstone_count > self.max_main_tombstone_count;
        let kind = if is_separate { BlockKind::Tombstones } else { BlockKind::Main };
        let chunk = &mut self.chunks[kind as usize];
        chunk.push_record(record, *erase);
        if chunk.is_full() { self.write_chunk(kind, false) } else { Ok(()) }
    }

    /// Returns the timestamp of the current assistant's erase, or zero.
    pub(super) fn get_erase(&self) -> Timestamp {
        self.assistant.erase
    }

    /// Starts the copy of an assistant whose blocks `copy_block` will add. One assistant uses either
    /// these two or `push_record`.
    pub(super) fn start_copy(&mut self, run: &IndexRun, assistant_index: usize) {
        let (directory, assistant) = (&run.directory, &mut self.assistant);
        assistant.may_have_memory = !directory.has_only_tombstones[assistant_index];
        assistant.erase = directory.get_erase(assistant_index);
        assistant.summaries =
            BlockKind::ALL.map(|kind| directory.find_summary(assistant_index, kind).cloned());
    }

    /// Adds an encoded chunk. `block` describes it in the run that it comes from.
    pub(super) fn copy_block(&mut self, bytes: &[u8], block: Block) -> StorageResult<()> {
        self.assistant.blocks.push(Block { handle: self.writer.append_block(&[bytes])?, ..block });
        Ok(())
    }

    /// Assigns everything since the previous call to `name`. Without a record, the run omits `name`.
    pub fn finish_assistant(&mut self, name: &[u8]) -> StorageResult<()> {
        BlockKind::ALL.into_iter().try_for_each(|kind| self.write_chunk(kind, true))?;
        if !self.assistant.blocks.is_empty() {
            self.footer.push_assistant(name, &mut self.assistant);
        }
        self.tombstone_count = 0;
        Ok(())
    }

    pub fn finish_run(self) -> StorageResult<IndexRun> {
        self.writer.finish_run(&self.footer.finish_footer())
    }

    fn write_chunk(&mut self, kind: BlockKind, is_last: bool) -> StorageResult<()> {
        let chunk = &mut self.chunks[kind as usize];
        let data = chunk.data();
        let Some(last_position) = data.slots.iter().map(|slot| slot.position).max() else {
            return Ok(());
        };
        let summary = &mut self.assistant.summaries[kind as usize];
        let is_large = !is_last || data.slots.len() >= MIN_SUMMARIZED_RECORD_COUNT;
        if kind == BlockKind::Tombstones || is_large || summary.is_some() {
            summary.get_or_insert_default().add_chunk(data);
        }
        let (handle, suffix) = data.encode_block(|parts| {
            (self.writer.append_block(parts), BlockSuffix::new(parts, data.count_term_bytes()))
        });
        self.assistant.blocks.push(Block { handle: handle?, suffix, last_position, kind });
        chunk.clear();
        Ok(())
    }
}
