//! A compact table of assistant names.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;

/// Numbers distinct names in insertion order, with no allocation per name.
pub(crate) struct NameTable {
    bytes: Vec<u8>,
    /// Name `i` is `bytes[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    indexes: HashTable<u32>,
    hasher: FixedState,
}

impl NameTable {
    pub fn with_capacity(name_count: usize, name_bytes: usize, hash_seed: u64) -> Self {
        let mut offsets = Vec::with_capacity(name_count + 1);
        offsets.push(0);
        Self {
            bytes: Vec::with_capacity(name_bytes),
            offsets,
            indexes: HashTable::with_capacity(name_count),
            hasher: FixedState::with_seed(hash_seed),
        }
    }

    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len() + size_of_val(&self.offsets[..]) + self.indexes.allocation_size()
    }

    #[inline]
    pub fn get_name(&self, index: usize) -> &[u8] {
        slice_name(&self.bytes, &self.offsets, index)
    }

    #[inline]
    pub fn find_name(&self, name: &[u8]) -> Option<usize> {
        let is_match = |index: &u32| self.get_name(*index as usize) == name;
        self.indexes.find(self.hasher.hash_one(name), is_match).map(|index| *index as usize)
    }

    /// Appends `name`, which must not be in the table.
    pub fn push_name(&mut self, name: &[u8]) {
        let Self { bytes, offsets, indexes, hasher } = self;
        bytes.extend_from_slice(name);
        offsets.push(bytes.len().try_into().expect("the names total less than 4 GiB"));
        let hash_index = |index: &u32| hasher.hash_one(slice_name(bytes, offsets, *index as usize));
        indexes.insert_unique(hasher.hash_one(name), indexes.len() as u32, hash_index);
    }
}

#[inline]
fn slice_name<'a>(bytes: &'a [u8], offsets: &[u32], index: usize) -> &'a [u8] {
    &bytes[offsets[index] as usize..offsets[index + 1] as usize]
}
