//! The map from assistants to blocks. It is a run's footer, and stays in memory.
//!
//! The footer has, for each assistant in name order, one `BlockEntry` per block, of which the
//! last is followed by the name. The serialized `SparseTables` and the `Totals` end the footer.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use recallstore_model::{LogPosition, Timestamp};
use recallstore_storage::BlockHandle;
use serde::{Deserialize, Serialize};

use super::{BlockKind, BlockSummary};
use crate::chunk::BlockBuffer;
use crate::names::NameTable;

/// The `name_bytes` of a block that is not its assistant's last.
const NO_NAME: u32 = 1 << 29;
/// Added to the `name_bytes` of an assistant that has only tombstones in the run.
const ONLY_TOMBSTONES_FLAG: u32 = 1 << 30;
/// Added to the `name_bytes` of a block of the kind `Tombstones`.
const TOMBSTONE_BLOCK_FLAG: u32 = 1 << 31;

/// What the directory holds of one block.
#[derive(Clone, Copy)]
pub(super) struct Block {
    pub handle: BlockHandle,
    pub suffix: BlockSuffix,
    pub last_position: LogPosition,
    pub kind: BlockKind,
}

/// What the directory holds of one assistant, apart from its name.
#[derive(Default)]
pub(super) struct AssistantEntry {
    /// In file order.
    pub blocks: Vec<Block>,
    /// One for each `BlockKind`. Only main blocks can lack their summary.
    pub summaries: [Option<BlockSummary>; 2],
    /// Zero if the run has no erase of the assistant.
    pub erase: Timestamp,
    pub may_have_memory: bool,
}

/// What only some assistants have, sorted by their indexes.
#[derive(Default, Serialize, Deserialize)]
struct SparseTables {
    erases: Vec<(u32, Timestamp)>,
    summaries: Vec<((u32, BlockKind), BlockSummary)>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct BlockEntry {
    block: BlockHandle,
    suffix: BlockSuffix,
    last_position: LogPosition,
    name_bytes: u32,
}

/// The part of a block that follows its terms. A view without terms reads only this.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct BlockSuffix {
    byte_count: u32,
    checksum: u32,
}

impl BlockSuffix {
    /// `parts` are the consecutive parts of a block whose first `term_bytes` are its terms.
    pub fn new(parts: &[&[u8]], mut term_bytes: usize) -> Self {
        let (mut hasher, mut byte_count) = (crc32fast::Hasher::new(), 0);
        for part in parts {
            let (terms, suffix) = part.split_at(term_bytes.min(part.len()));
            term_bytes -= terms.len();
            byte_count += suffix.len() as u32;
            hasher.update(suffix);
        }
        Self { byte_count, checksum: hasher.finalize() }
    }

    pub fn to_handle(self, block: BlockHandle) -> BlockHandle {
        let Self { byte_count, checksum } = self;
        let offset = block.offset + u64::from(block.byte_count - byte_count);
        BlockHandle { offset, byte_count, checksum }
    }
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Totals {
    assistant_count: u32,
    block_count: u32,
    sparse_table_bytes: u32,
}

pub(super) struct RunDirectory {
    /// In ascending order.
    pub assistants: NameTable,
    /// Assistant `i` has the blocks `block_starts[i]..block_starts[i + 1]`.
    block_starts: Vec<u32>,
    /// For each assistant, whether none of its records can be a live memory.
    pub has_only_tombstones: Vec<bool>,
    pub blocks: Vec<BlockHandle>,
    pub suffixes: Vec<BlockSuffix>,
    /// The greatest log position in each block, so that a cached view skips the blocks it has.
    pub last_positions: Vec<LogPosition>,
    pub kinds: Vec<BlockKind>,
    sparse_tables: SparseTables,
}

impl RunDirectory {
    pub fn decode(footer: &[u8]) -> Option<Self> {
        let (mut remaining, totals) = footer.split_last_chunk::<{ size_of::<Totals>() }>()?;
        let totals: Totals = bytemuck::cast(*totals);
        let tables_start = remaining.len().checked_sub(totals.sparse_table_bytes as usize)?;
        let sparse_tables = postcard::from_bytes(remaining.split_off(tables_start..)?).ok()?;
        let block_count = totals.block_count as usize;
        let assistant_count = block_count.min(totals.assistant_count as usize);
        let name_bytes = remaining.len().checked_sub(block_count * size_of::<BlockEntry>())?;
        // The hash table is never iterated, so its random seed is not observable.
        let hash_seed = RandomState::new().hash_one(());
        let mut directory = Self {
            assistants: NameTable::with_capacity(assistant_count, name_bytes, hash_seed),
            block_starts: Vec::with_capacity(assistant_count + 1),
            has_only_tombstones: Vec::with_capacity(assistant_count),
            blocks: Vec::with_capacity(block_count),
            suffixes: Vec::with_capacity(block_count),
            last_positions: Vec::with_capacity(block_count),
            kinds: Vec::with_capacity(block_count),
            sparse_tables,
        };
        directory.block_starts.push(0);
        while !remaining.is_empty() {
            let BlockEntry { block, suffix, last_position, name_bytes } =
                bytemuck::pod_read_unaligned(remaining.split_off(..size_of::<BlockEntry>())?);
            if !BlockBuffer::is_valid_length(block.byte_count) {
                return None;
            }
            directory.blocks.push(block);
            directory.suffixes.push(suffix);
            directory.last_positions.push(last_position);
            directory
                .kinds
                .push(BlockKind::ALL[usize::from(name_bytes & TOMBSTONE_BLOCK_FLAG != 0)]);
            let name_bytes = name_bytes & !TOMBSTONE_BLOCK_FLAG;
            if name_bytes != NO_NAME {
                directory.has_only_tombstones.push(name_bytes & ONLY_TOMBSTONES_FLAG != 0);
                let name_bytes = name_bytes & !ONLY_TOMBSTONES_FLAG;
                directory.assistants.push_name(remaining.split_off(..name_bytes as usize)?);
                directory.block_starts.push(directory.blocks.len() as u32);
            }
        }
        Some(directory)
    }

    pub fn count_resident_bytes(&self) -> usize {
        let SparseTables { erases, summaries } = &self.sparse_tables;
        let heap_bytes: usize =
            summaries.iter().map(|(_, summary)| summary.count_heap_bytes()).sum();
        self.assistants.byte_count()
            + size_of_val(&self.block_starts[..])
            + size_of_val(&self.has_only_tombstones[..])
            + size_of_val(&self.blocks[..])
            + size_of_val(&self.suffixes[..])
            + size_of_val(&self.last_positions[..])
            + size_of_val(&self.kinds[..])
            + size_of_val(&erases[..])
            + size_of_val(&summaries[..])
            + heap_bytes
    }

    pub fn get_block_indexes(&self, assistant_index: usize) -> Range<usize> {
        self.block_starts[assistant_index] as usize..self.block_starts[assistant_index + 1] as usize
    }

    pub fn get_block(&self, index: usize) -> Block {
        Block {
            handle: self.blocks[index],
            suffix: self.suffixes[index],
            last_position: self.last_positions[index],
            kind: self.kinds[index],
        }
    }

    /// Returns the timestamp of the assistant's latest erase in the run, or zero.
    pub fn get_erase(&self, assistant_index: usize) -> Timestamp {
        find_value(&self.sparse_tables.erases, assistant_index as u32).copied().unwrap_or_default()
    }

    pub fn find_summary(&self, assistant_index: usize, kind: BlockKind) -> Option<&BlockSummary> {
        find_value(&self.sparse_tables.summaries, (assistant_index as u32, kind))
    }
}

fn find_value<K: Copy + Ord, V>(pairs: &[(K, V)], key: K) -> Option<&V> {
    let index = pairs.binary_search_by_key(&key, |(key, _)| *key).ok()?;
    Some(&pairs[index].1)
}

#[derive(Default)]
pub(super) struct FooterEncoder {
    bytes: Vec<u8>,
    sparse_tables: SparseTables,
    totals: Totals,
}

impl FooterEncoder {
    /// Adds `assistant`, which has at least one block, and resets it for the next one.
    pub fn push_assistant(&mut self, name: &[u8], assistant: &mut AssistantEntry) {
        let AssistantEntry { mut blocks, summaries, erase, may_have_memory } =
            std::mem::take(assistant);
        let last_name_bytes =
            name.len() as u32 + u32::from(!may_have_memory) * ONLY_TOMBSTONES_FLAG;
        for (index, &Block { handle, suffix, last_position, kind }) in blocks.iter().enumerate() {
            let name_bytes = if index + 1 == blocks.len() { last_name_bytes } else { NO_NAME };
            let name_bytes =
                name_bytes + u32::from(kind == BlockKind::Tombstones) * TOMBSTONE_BLOCK_FLAG;
            let entry = BlockEntry { block: handle, suffix, last_position, name_bytes };
            self.bytes.extend_from_slice(bytemuck::bytes_of(&entry));
        }
        self.bytes.extend_from_slice(name);
        let (index, tables) = (self.totals.assistant_count, &mut self.sparse_tables);
        tables.erases.extend((erase > Timestamp(0)).then_some((index, erase)));
        for (kind, summary) in BlockKind::ALL.into_iter().zip(summaries) {
            tables.summaries.extend(summary.map(|summary| ((index, kind), summary)));
        }
        self.totals.assistant_count += 1;
        self.totals.block_count += blocks.len() as u32;
        blocks.clear();
        assistant.blocks = blocks;
    }

    pub fn finish_footer(mut self) -> Vec<u8> {
        let tables_start = self.bytes.len();
        let mut bytes = postcard::to_extend(&self.sparse_tables, self.bytes)
            .expect("the tables always serialize");
        self.totals.sparse_table_bytes = (bytes.len() - tables_start) as u32;
        bytes.extend_from_slice(bytemuck::bytes_of(&self.totals));
        bytes
    }
}
