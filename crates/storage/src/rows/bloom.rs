//! A split-block Bloom filter over keys that are already uniform hashes.
//!
//! Its bits are stored in runs, so the layout must not depend on a library's version.

/// A probe then has about 0.25% of false positives, and the lookup of a memory takes two probes.
const BITS_PER_KEY: usize = 14;

/// What a run holds under a key. Each class sets other bits of the same block, so a key takes the
/// same memory in any class, and further probes of it miss no cache.
#[derive(Clone, Copy)]
pub(super) enum KeyClass {
    /// A request, an erase, or a memory whose greatest version in the run is not a delete.
    Other = 0,
    Deleted = 11,
    /// A memory that has several heads in the run. Its key is also in one of the other classes.
    Siblings = 21,
}

pub(super) type BloomBlock = [u32; 8];

pub(super) struct BloomFilter(pub Vec<BloomBlock>);

impl BloomFilter {
    pub fn with_capacity(key_count: usize) -> Self {
        Self(vec![[0; 8]; key_count * BITS_PER_KEY / (8 * size_of::<BloomBlock>()) + 1])
    }

    #[inline]
    pub fn insert(&mut self, hash: [u8; 16], class: KeyClass) {
        let (index, masks) = self.locate_bits(hash, class);
        self.0[index].iter_mut().zip(masks).for_each(|(word, mask)| *word |= mask);
    }

    pub fn may_contain(&self, hash: [u8; 16], class: KeyClass) -> bool {
        let (index, masks) = self.locate_bits(hash, class);
        self.0[index].iter().zip(masks).all(|(word, mask)| word & mask != 0)
    }

    /// The high half of `hash` selects a block, and each low byte selects a bit of one word.
    #[inline]
    fn locate_bits(&self, hash: [u8; 16], class: KeyClass) -> (usize, BloomBlock) {
        let index = ((u128::from_le_bytes(hash) >> 64) * self.0.len() as u128) >> 64;
        (index as usize, std::array::from_fn(|word| 1 << ((hash[word] ^ class as u8) % 32)))
    }
}
