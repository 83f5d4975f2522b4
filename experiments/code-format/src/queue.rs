//! Yields indexes by descending bound, from a heap of group maxima as in the product.

use std::collections::BinaryHeap;

const GROUP_LENGTH: usize = 32;

pub struct BoundQueue {
    keys: Vec<i32>,
    heap: BinaryHeap<(i32, u32)>,
}

/// Preserves the order. Integer maxima vectorize, unlike those of floats.
fn encode_key(bound: f32) -> i32 {
    let bits = bound.to_bits() as i32;
    bits ^ ((bits >> 31) & i32::MAX)
}

fn find_max_key(keys: &[i32; GROUP_LENGTH]) -> i32 {
    keys.iter().copied().fold(i32::MIN, i32::max)
}

impl BoundQueue {
    pub fn new(bounds: Vec<f32>) -> Self {
        let mut keys: Vec<_> = bounds.into_iter().map(encode_key).collect();
        keys.resize(keys.len().next_multiple_of(GROUP_LENGTH), i32::MIN);
        let heap = keys.as_chunks().0.iter().map(find_max_key).zip(0..).collect();
        Self { keys, heap }
    }

    pub fn pop_index(&mut self, threshold: f32) -> Option<usize> {
        let mut top = self.heap.peek_mut().filter(|top| top.0 >= encode_key(threshold))?;
        let keys = &mut self.keys.as_chunks_mut().0[top.1 as usize];
        let offset = keys.iter().position(|key| *key == top.0)?;
        keys[offset] = i32::MIN;
        top.0 = find_max_key(keys);
        Some(top.1 as usize * GROUP_LENGTH + offset)
    }

    /// Returns, in ascending order, the remaining indexes whose bound reaches `threshold`.
    pub fn into_indexes(self, threshold: f32) -> Vec<usize> {
        let min_key = encode_key(threshold);
        let mut indexes = Vec::new();
        for (group, keys) in self.keys.as_chunks::<GROUP_LENGTH>().0.iter().enumerate() {
            let mut mask = (0..GROUP_LENGTH)
                .fold(0, |mask, bit| mask | u32::from(keys[bit] >= min_key) << bit);
            while mask != 0 {
                indexes.push(group * GROUP_LENGTH + mask.trailing_zeros() as usize);
                mask &= mask - 1;
            }
        }
        indexes
    }
}
