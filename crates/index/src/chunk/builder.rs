//! Packs records into chunks.

use std::sync::Arc;

use recallstore_model::Timestamp;
use recallstore_vector::CodeFactors;

use super::layout::{BlockBuffer, ChunkData, Extent, NO_CODE};
use super::{Chunk, MAX_CHUNK_SLOTS};
use crate::record::{Record, Slot};

/// Reusable buffers for the sections of one chunk.
#[derive(Default)]
pub(crate) struct ChunkBuilder {
    codes: Vec<u8>,
    slots: Vec<Slot>,
    factors: Vec<CodeFactors>,
    extents: Vec<Extent>,
    heap: Vec<u8>,
}

impl ChunkBuilder {
    /// Appends `record`, whose id must exceed the previous one's. If it is not live under `erase`,
    /// only a tombstone is kept, which must still defeat any lower version that arrives later.
    #[inline]
    pub fn push_record(&mut self, record: Record<'_>, erase: Timestamp) {
        let is_live = record.slot.is_live(erase);
        let has_code = is_live && !record.code.is_empty();
        self.slots.push(*record.slot);
        self.extents.push(Extent {
            heap_offset: self.heap.len() as u32,
            id_bytes: record.id.len() as u16,
            code_index: if has_code { self.factors.len() as u16 } else { NO_CODE },
        });
        self.heap.extend_from_slice(record.id);
        if is_live {
            self.heap.extend_from_slice(record.metadata);
        }
        if has_code {
            self.factors.push(record.factors);
            self.codes.extend_from_slice(record.code);
        }
    }

    pub fn is_full(&self) -> bool {
        self.slots.len() == MAX_CHUNK_SLOTS
    }

    pub fn data(&self) -> ChunkData<'_> {
        let Self { codes, slots, factors, extents, heap } = self;
        let code_bytes = codes.len().checked_div(factors.len()).unwrap_or(0);
        ChunkData { code_bytes, codes, slots, factors, extents, heap }
    }

    pub fn clear(&mut self) {
        self.codes.clear();
        self.slots.clear();
        self.factors.clear();
        self.extents.clear();
        self.heap.clear();
    }

    fn reserve_records(&mut self, records: &[Record<'_>]) {
        self.codes.reserve(records.iter().map(|record| record.code.len()).sum());
        self.slots.reserve(records.len());
        self.factors.reserve(records.len());
        self.extents.reserve(records.len());
        self.heap
            .reserve(records.iter().map(|record| record.id.len() + record.metadata.len()).sum());
    }
}

/// Packs `records`, whose ids ascend strictly, into as few chunks as possible.
pub(crate) fn build_chunks(records: &[Record<'_>], erase: Timestamp) -> Vec<Arc<Chunk>> {
    let mut builder = ChunkBuilder::default();
    let build_chunk = |records: &[Record<'_>]| {
        builder.clear();
        builder.reserve_records(records);
        records.iter().for_each(|record| builder.push_record(*record, erase));
        let buffer = builder.data().encode_block(concatenate_parts);
        Arc::new(Chunk::from_block(buffer).expect("the builder encodes a valid block"))
    };
    records.chunks(MAX_CHUNK_SLOTS).map(build_chunk).collect()
}

fn concatenate_parts(parts: &[&[u8]]) -> BlockBuffer {
    let mut buffer = BlockBuffer::new(parts.iter().map(|part| part.len()).sum());
    let mut offset = 0;
    for part in parts {
        buffer.as_bytes_mut()[offset..][..part.len()].copy_from_slice(part);
        offset += part.len();
    }
    buffer
}
