//! A split-block Bloom filter over keys that are already uniform hashes.
//!
//! Its bits are stored in runs, so the layout must not depend on a library's version.

const BITS_PER_KEY: usize = 12;

pub(super) type BloomBlock = [u32; 8];

pub(super) struct BloomFilter(pub Vec<BloomBlock>);

impl BloomFilter {
    pub fn with_capacity(key_count: usize) -> Self {
        Self(vec![[0; 8]; key_count * BITS_PER_KEY / (8 * size_of::<BloomBlock>()) + 1])
    }

    pub fn insert(&mut self, hash: [u8; 16]) {
        let (index, masks) = self.locate_bits(hash);
        self.0[index].iter_mut().zip(masks).for_each(|(word, mask)| *word |= mask);
    }

    pub fn may_contain(&self, hash: [u8; 16]) -> bool {
        let (index, masks) = self.locate_bits(hash);
        self.0[index].iter().zip(masks).all(|(word, mask)| word & mask != 0)
    }

    /// The high half of `hash` selects a block, and each low byte selects a bit of one word.
    fn locate_bits(&self, hash: [u8; 16]) -> (usize, BloomBlock) {
        let index = ((u128::from_le_bytes(hash) >> 64) * self.0.len() as u128) >> 64;
        (index as usize, std::array::from_fn(|word| 1 << (hash[word] % 32)))
    }
}
