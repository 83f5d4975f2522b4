//! The kernel for x86-64 with AVX2.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::bound::{CodeBlock, QueryBlock};
use crate::coarse::{CoarseBlock, CoarseQueryBlock};

const HAS_FAST_COARSE_SCAN: bool = true;

define_kernel!("avx2", is_x86_feature_detected, ["avx2"]);

#[inline]
#[target_feature(enable = "avx2")]
fn compute_dot_product(query: &[QueryBlock], code: &[CodeBlock]) -> i32 {
    let mut sums = _mm256_setzero_si256();
    for (query, code) in query.iter().zip(code) {
        for (query, code) in query.as_chunks::<16>().0.iter().zip(code.as_chunks::<16>().0) {
            let products = _mm256_madd_epi16(cast(*query), _mm256_cvtepi8_epi16(cast(*code)));
            sums = _mm256_add_epi32(sums, products);
        }
    }
    cast::<_, [i32; 8]>(sums).iter().sum()
}

#[inline]
#[target_feature(enable = "avx2")]
fn compute_coarse_product(query: &[CoarseQueryBlock], code: &[CoarseBlock]) -> i32 {
    let (mut sums, mask) = (_mm256_setzero_si256(), _mm256_set1_epi8(15));
    for (query, code) in query.iter().zip(code) {
        let (query, code): ([__m256i; 4], [__m256i; 2]) = (cast(*query), cast(code.0));
        // A 16-bit lane adds eight products, each of at most 15 * 128.
        let mut block_sums = _mm256_setzero_si256();
        for (index, levels) in code.into_iter().enumerate() {
            let low = _mm256_maddubs_epi16(_mm256_and_si256(levels, mask), query[index]);
            let high_levels = _mm256_and_si256(_mm256_srli_epi16::<4>(levels), mask);
            let high = _mm256_maddubs_epi16(high_levels, query[index + 2]);
            block_sums = _mm256_add_epi16(block_sums, _mm256_add_epi16(low, high));
        }
        sums = _mm256_add_epi32(sums, _mm256_madd_epi16(block_sums, _mm256_set1_epi16(1)));
    }
    cast::<_, [i32; 8]>(sums).iter().sum()
}

#[inline]
#[target_feature(enable = "sse")]
pub(super) fn prefetch_line(byte: &u8) {
    _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast());
}
