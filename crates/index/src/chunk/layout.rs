//! The bytes of a chunk, which are the same in memory and in a run file.
//!
//! The sections are, in order: codes, slots, expiry dates, code factors, extents, heap, zero padding
//! to a multiple of the cache line size, and the trailer. Codes come first so that they are aligned.
//! A block can have padded [`TermLists`] in front of all that, and is also valid without them.

use bytemuck::{Pod, Zeroable, cast_slice};
use recallstore_model::DateTime;
use recallstore_model::filter::Bitmap;
use recallstore_vector::CodeFactors;

use crate::record::{Record, Slot};
use crate::text::{TermLists, Terms};

pub(crate) const MAX_CHUNK_SLOTS: usize = Bitmap::CAPACITY;

const CACHE_LINE_BYTES: usize = 64;
pub(super) const NO_CODE: u16 = u16::MAX;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; CACHE_LINE_BYTES]);

/// Aligned memory for one block, or for adjacent blocks.
#[derive(Default)]
pub(crate) struct BlockBuffer(Vec<CacheLine>);

impl BlockBuffer {
    pub fn new(byte_count: usize) -> Self {
        Self(bytemuck::zeroed_vec(byte_count.div_ceil(CACHE_LINE_BYTES)))
    }

    pub fn is_valid_length(byte_count: u32) -> bool {
        (byte_count as usize).is_multiple_of(CACHE_LINE_BYTES)
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        cast_slice(&self.0)
    }

    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}

/// Where the variable-size fields of one slot are.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Extent {
    /// The id starts here. The history follows, and then the metadata, up to the next slot's id.
    pub heap_offset: u32,
    pub history_bytes: u32,
    pub id_bytes: u16,
    /// Indexes the codes and the factors, or is `NO_CODE`.
    pub code_index: u16,
}

impl Extent {
    #[inline]
    fn locate_history(self) -> std::ops::Range<usize> {
        let start = self.heap_offset as usize + usize::from(self.id_bytes);
        start..start + self.history_bytes as usize
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct ChunkTrailer {
    slot_count: u16,
    code_count: u16,
    /// Zero or `slot_count`.
    expiry_count: u16,
    code_bytes: u16,
    heap_bytes: u32,
}

impl ChunkTrailer {
    pub fn parse(block: &[u8]) -> Option<Self> {
        let trailer: Self = bytemuck::cast(*block.last_chunk::<{ size_of::<Self>() }>()?);
        let is_valid = (1..=MAX_CHUNK_SLOTS).contains(&trailer.slot_count.into())
            && trailer.count_bytes() <= block.len();
        is_valid.then_some(trailer)
    }

    #[inline]
    fn measure_sections(self) -> [usize; 6] {
        let [slot_count, code_count] = [self.slot_count, self.code_count].map(usize::from);
        [
            code_count * self.code_bytes as usize,
            slot_count * size_of::<Slot>(),
            usize::from(self.expiry_count) * size_of::<DateTime>(),
            code_count * size_of::<CodeFactors>(),
            slot_count * size_of::<Extent>(),
            self.heap_bytes as usize,
        ]
    }

    #[inline]
    fn count_unpadded_bytes(self) -> usize {
        self.measure_sections().iter().sum::<usize>() + size_of::<Self>()
    }

    /// Returns the length of the block without its terms.
    #[inline]
    fn count_bytes(self) -> usize {
        self.count_unpadded_bytes().next_multiple_of(CACHE_LINE_BYTES)
    }

    #[inline]
    pub fn split_block(self, block: &[u8]) -> ChunkData<'_> {
        let (terms, block) = block.split_at(block.len() - self.count_bytes());
        let section_bytes = self.measure_sections();
        let (codes, block) = block.split_at(section_bytes[0]);
        let (slots, block) = block.split_at(section_bytes[1]);
        let (expiry_dates, block) = block.split_at(section_bytes[2]);
        let (factors, block) = block.split_at(section_bytes[3]);
        let (extents, block) = block.split_at(section_bytes[4]);
        ChunkData {
            code_bytes: self.code_bytes as usize,
            codes,
            slots: cast_slice(slots),
            expiry_dates: cast_slice(expiry_dates),
            factors: cast_slice(factors),
            extents: cast_slice(extents),
            heap: &block[..section_bytes[5]],
            terms: TermLists::from_section(terms, self.slot_count.into()),
        }
    }
}

/// The sections of a chunk.
#[derive(Clone, Copy)]
pub(crate) struct ChunkData<'a> {
    /// The stride of `codes`.
    pub code_bytes: usize,
    pub codes: &'a [u8],
    pub slots: &'a [Slot],
    /// One for each slot, as in `Record::expires_at`. It is empty if no record expires.
    pub expiry_dates: &'a [DateTime],
    pub factors: &'a [CodeFactors],
    pub extents: &'a [Extent],
    pub heap: &'a [u8],
    pub terms: TermLists<'a>,
}

impl<'a> ChunkData<'a> {
    /// `block` must be aligned like a `Slot`. A scan of the codes needs the alignment of a `BlockBuffer`.
    pub fn parse(block: &'a [u8]) -> Option<Self> {
        Some(ChunkTrailer::parse(block)?.split_block(block))
    }

    /// Calls `write_parts` with the consecutive parts of the block.
    pub fn encode_block<T>(&self, write_parts: impl FnOnce(&[&[u8]]) -> T) -> T {
        let trailer = ChunkTrailer {
            slot_count: self.slots.len() as u16,
            code_count: self.factors.len() as u16,
            expiry_count: self.expiry_dates.len() as u16,
            code_bytes: self.code_bytes as u16,
            heap_bytes: self.heap.len() as u32,
        };
        let unpadded_bytes = trailer.count_unpadded_bytes();
        let padding_bytes = unpadded_bytes.next_multiple_of(CACHE_LINE_BYTES) - unpadded_bytes;
        let [term_ends, terms] = self.terms.get_section_parts();
        let term_padding_bytes = self.count_term_bytes() - term_ends.len() - terms.len();
        write_parts(&[
            term_ends,
            terms,
            &[0; CACHE_LINE_BYTES][..term_padding_bytes],
            self.codes,
            cast_slice(self.slots),
            cast_slice(self.expiry_dates),
            cast_slice(self.factors),
            cast_slice(self.extents),
            self.heap,
            &[0; CACHE_LINE_BYTES][..padding_bytes],
            bytemuck::bytes_of(&trailer),
        ])
    }

    /// Returns the length of the part of the block that holds the terms.
    pub fn count_term_bytes(&self) -> usize {
        let [term_ends, terms] = self.terms.get_section_parts();
        (term_ends.len() + terms.len()).next_multiple_of(CACHE_LINE_BYTES)
    }

    #[inline]
    pub fn get_id(&self, index: usize) -> &'a [u8] {
        let extent = self.extents[index];
        &self.heap[extent.heap_offset as usize..][..extent.id_bytes.into()]
    }

    /// Returns the summary of the metadata, or `None` if the record is a tombstone or merged.
    #[inline]
    pub fn get_metadata(&self, index: usize) -> Option<&'a [u8]> {
        let extent = self.extents[index];
        let start = extent.locate_history().end;
        let next_extent = self.extents.get(index + 1);
        let end = next_extent.map_or(self.heap.len(), |next| next.heap_offset as usize);
        (start < end).then(|| &self.heap[start..end])
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> Record<'a> {
        let code_index = usize::from(self.extents[index].code_index);
        let (factors, code) =
            self.factors.get(code_index).map_or_else(Default::default, |factors| {
                (*factors, &self.codes[code_index * self.code_bytes..][..self.code_bytes])
            });
        let metadata = self.get_metadata(index).unwrap_or_default();
        let history = &self.heap[self.extents[index].locate_history()];
        Record {
            slot: &self.slots[index],
            id: self.get_id(index),
            expires_at: self.expiry_dates.get(index).copied().unwrap_or(DateTime::MAX),
            history,
            metadata,
            factors,
            code,
            terms: Terms::Hashes(self.terms.get_terms(index)),
        }
    }
}
