//! A split-block Bloom filter over keys that are already uniform hashes.
//!
//! Its bits are stored in runs, so the layout must not depend on a library's version.

/// A probe then has about 0.25% of false positives, and the lookup of a memory takes two probes.
const BITS_PER_KEY: usize = 14;
/// The blocks of this many keys fit the first-level cache.
const INSERT_BATCH_KEY_COUNT: usize = 256;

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

    pub fn insert_keys(&mut self, keys: &[([u8; 16], KeyClass)]) {
        for batch in keys.chunks(INSERT_BATCH_KEY_COUNT) {
            // This loop is short enough for the cache misses of many keys to overlap.
            let words = batch.iter().map(|(hash, _)| self.0[self.locate_block(*hash)][0]);
            std::hint::black_box(words.fold(0, |union, word| union | word));
            for &(hash, class) in batch {
                let (index, masks) = self.locate_bits(hash, class);
                self.0[index].iter_mut().zip(masks).for_each(|(word, mask)| *word |= mask);
            }
        }
    }

    pub fn may_contain(&self, hash: [u8; 16], class: KeyClass) -> bool {
        let (index, masks) = self.locate_bits(hash, class);
        self.0[index].iter().zip(masks).all(|(word, mask)| word & mask != 0)
    }

    /// The high half of `hash` selects a block, and each low byte selects a bit of one word.
    #[inline]
    fn locate_bits(&self, hash: [u8; 16], class: KeyClass) -> (usize, BloomBlock) {
        let masks = std::array::from_fn(|word| 1 << ((hash[word] ^ class as u8) % 32));
        (self.locate_block(hash), masks)
    }

    #[inline]
    fn locate_block(&self, hash: [u8; 16]) -> usize {
        (((u128::from_le_bytes(hash) >> 64) * self.0.len() as u128) >> 64) as usize
    }
}
