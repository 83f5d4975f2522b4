//! Packs records into chunks.

use std::convert::Infallible;
use std::sync::Arc;

use recallstore_model::{DateTime, Timestamp};
use recallstore_vector::CodeFactors;

use super::layout::{BlockBuffer, ChunkData, Extent, NO_CODE};
use super::{Chunk, MAX_CHUNK_SLOTS};
use crate::merged_record::visit_winners;
use crate::record::{Record, Slot};
use crate::text::{TermHash, TermLists};

/// A chunk ends early when it has this many terms, so that long texts do not make it huge.
const MAX_CHUNK_TERM_COUNT: usize = 128 << 10;

/// Reusable buffers for the sections of one chunk.
#[derive(Default)]
pub(crate) struct ChunkBuilder {
    codes: Vec<u8>,
    slots: Vec<Slot>,
    expiry_dates: Vec<DateTime>,
    factors: Vec<CodeFactors>,
    extents: Vec<Extent>,
    heap: Vec<u8>,
    term_ends: Vec<u32>,
    terms: Vec<TermHash>,
}

impl ChunkBuilder {
    /// Appends `record`, whose id must exceed the previous one's. If it is not live under `erase`,
    /// only a tombstone is kept, which must still defeat any lower version that arrives later.
    #[inline]
    pub fn push_record(&mut self, record: Record<'_>, erase: Timestamp) {
        let is_live = record.slot.is_live(erase);
        // A merged record with a header-only source needs its code and terms again once that source
        // is superseded.
        let may_be_live = is_live || record.slot.lacks_content(erase);
        let has_code = !record.code.is_empty() && may_be_live;
        if may_be_live {
            record.terms.append_to(&mut self.terms);
        }
        self.term_ends.push(self.terms.len() as u32);
        let expires_at = if may_be_live { record.expires_at } else { DateTime::MAX };
        if expires_at != DateTime::MAX || !self.expiry_dates.is_empty() {
            self.expiry_dates.resize(self.slots.len(), DateTime::MAX);
            self.expiry_dates.push(expires_at);
        }
        self.slots.push(*record.slot);
        self.extents.push(Extent {
            heap_offset: self.heap.len() as u32,
            history_bytes: record.history.len() as u32,
            id_bytes: record.id.len() as u16,
            code_index: if has_code { self.factors.len() as u16 } else { NO_CODE },
        });
        self.heap.extend_from_slice(record.id);
        self.heap.extend_from_slice(record.history);
        if is_live {
            self.heap.extend_from_slice(record.metadata);
        }
        if has_code {
            self.factors.push(record.factors);
            self.codes.extend_from_slice(record.code);
        }
    }

    pub fn is_full(&self) -> bool {
        self.slots.len() == MAX_CHUNK_SLOTS || self.terms.len() >= MAX_CHUNK_TERM_COUNT
    }

    pub fn data(&self) -> ChunkData<'_> {
        let Self { codes, slots, expiry_dates, factors, extents, heap, term_ends, terms } = self;
        let terms = TermLists { ends: term_ends, terms };
        let code_bytes = codes.len().checked_div(factors.len()).unwrap_or(0);
        ChunkData { code_bytes, codes, slots, expiry_dates, factors, extents, heap, terms }
    }

    pub fn clear(&mut self) {
        self.codes.clear();
        self.slots.clear();
        self.expiry_dates.clear();
        self.factors.clear();
        self.extents.clear();
        self.heap.clear();
        self.term_ends.clear();
        self.terms.clear();
    }

    fn reserve_records(&mut self, records: &[Record<'_>]) {
        self.codes.reserve(records.iter().map(|record| record.code.len()).sum());
        self.slots.reserve(records.len());
        self.factors.reserve(records.len());
        self.extents.reserve(records.len());
        self.term_ends.reserve(records.len());
        let term_bytes: usize = records.iter().map(|record| record.terms.as_bytes().len()).sum();
        self.terms.reserve((term_bytes / size_of::<TermHash>()).min(MAX_CHUNK_TERM_COUNT));
        let count_heap_bytes =
            |record: &Record<'_>| record.id.len() + record.history.len() + record.metadata.len();
        self.heap.reserve(records.iter().map(count_heap_bytes).sum());
    }

    /// Moves the records into a chunk, unless there are none.
    fn take_chunk(&mut self) -> Option<Arc<Chunk>> {
        let buffer =
            (!self.slots.is_empty()).then(|| self.data().encode_block(concatenate_parts))?;
        self.clear();
        Some(Arc::new(Chunk::from_block(buffer).expect("the builder encodes a valid block")))
    }
}

/// Packs one record for each id of `records` into as few chunks as possible.
pub(crate) fn build_chunks(records: &mut [Record<'_>], erase: Timestamp) -> Vec<Arc<Chunk>> {
    let (mut builder, mut chunks) = (ChunkBuilder::default(), Vec::new());
    builder.reserve_records(&records[..records.len().min(MAX_CHUNK_SLOTS)]);
    let Ok(()) = visit_winners::<Infallible>(records, |record| {
        builder.push_record(record, erase);
        if builder.is_full() {
            chunks.extend(builder.take_chunk());
        }
        Ok(())
    });
    chunks.extend(builder.take_chunk());
    chunks
}

/// Returns a copy of `chunk` in which no record has a code.
pub(crate) fn remove_codes(chunk: &Chunk) -> Arc<Chunk> {
    let data = ChunkData { code_bytes: 0, codes: &[], factors: &[], ..chunk.data() };
    let buffer = data.encode_block(concatenate_parts);
    Arc::new(Chunk::from_block(buffer).expect("the encoder gives a valid block"))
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
