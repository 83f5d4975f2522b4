//! A fixed-size set of row indexes.

use std::ops::{BitAnd, BitOr, Sub};

const WORD_COUNT: usize = Bitmap::CAPACITY / 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bitmap([u64; WORD_COUNT]);

impl Bitmap {
    /// Every index is less than this.
    pub const CAPACITY: usize = 1024;

    /// Returns the set `0..count`.
    pub fn from_count(count: usize) -> Self {
        Self(std::array::from_fn(|word_index| {
            !u64::MAX.unbounded_shl(count.saturating_sub(word_index * 64) as u32)
        }))
    }

    #[inline]
    pub fn insert(&mut self, index: usize) {
        self.0[index / 64] |= 1 << (index % 64);
    }

    /// Inserts `32 * group_index + i` for each bit `i` of `mask`.
    #[inline]
    pub fn insert_mask(&mut self, group_index: usize, mask: u32) {
        self.0[group_index / 2] |= u64::from(mask) << (group_index % 2 * 32);
    }

    #[inline]
    pub fn remove(&mut self, index: usize) {
        self.0[index / 64] &= !(1 << (index % 64));
    }

    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.0[index / 64] & (1 << (index % 64)) != 0
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }

    /// Yields the indexes in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.0
            .iter()
            .enumerate()
            .flat_map(|(word_index, word)| iter_bits(*word).map(move |bit| word_index * 64 + bit))
    }

    /// Returns the least index that is at least `start`.
    #[inline]
    pub fn find_next(&self, start: usize) -> Option<usize> {
        (start / 64..WORD_COUNT).find_map(|word_index| {
            let mask = u64::MAX << start.saturating_sub(word_index * 64);
            iter_bits(self.0[word_index] & mask).next().map(|bit| word_index * 64 + bit)
        })
    }

    /// Returns the index that has `rank` smaller ones in the set.
    #[inline]
    pub fn find_by_rank(&self, mut rank: usize) -> Option<usize> {
        for (word_index, word) in self.0.iter().enumerate() {
            match rank.checked_sub(word.count_ones() as usize) {
                Some(remaining_rank) => rank = remaining_rank,
                None => return iter_bits(*word).nth(rank).map(|bit| word_index * 64 + bit),
            }
        }
        None
    }

    /// Returns the subset for which `predicate` is true.
    #[inline]
    pub fn filter(&self, mut predicate: impl FnMut(usize) -> bool) -> Self {
        Self(std::array::from_fn(|word_index| {
            iter_bits(self.0[word_index])
                .fold(0, |word, bit| word | u64::from(predicate(word_index * 64 + bit)) << bit)
        }))
    }
}

#[inline]
fn iter_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}

macro_rules! define_set_operator {
    ($operator:ident, $method:ident, $combine_words:expr) => {
        impl $operator for Bitmap {
            type Output = Self;

            #[inline]
            fn $method(self, other: Self) -> Self {
                Self(std::array::from_fn(|index| $combine_words(self.0[index], other.0[index])))
            }
        }
    };
}

define_set_operator!(BitAnd, bitand, u64::bitand);
define_set_operator!(BitOr, bitor, u64::bitor);
define_set_operator!(Sub, sub, |left: u64, right: u64| left.bitand(!right));
