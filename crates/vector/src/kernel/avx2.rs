//! The kernel for x86-64 with AVX2.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::bound::{CodeBlock, QueryBlock};
use crate::tile::{CoarseLine, QueryLine, TILE_LENGTH};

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
fn compute_tile_products(
    query: &[QueryLine],
    lines: &[CoarseLine],
    later_lines: &[CoarseLine],
) -> [i32; TILE_LENGTH] {
    let (mut sums, mask) = ([_mm256_setzero_si256(); 2], _mm256_set1_epi8(15));
    for ((query, line), later_line) in query.iter().zip(lines).zip(later_lines) {
        prefetch_line(&later_line.0[0][0]);
        let (low_query, high_query) =
            (_mm256_set1_epi32(cast(query[0])), _mm256_set1_epi32(cast(query[1])));
        for (sums, levels) in sums.iter_mut().zip(cast::<_, [__m256i; 2]>(line.0)) {
            let low = _mm256_maddubs_epi16(_mm256_and_si256(levels, mask), low_query);
            let high_levels = _mm256_and_si256(_mm256_srli_epi16::<4>(levels), mask);
            // A 16-bit lane adds four products, each of at most 15 * 128.
            let pairs = _mm256_add_epi16(low, _mm256_maddubs_epi16(high_levels, high_query));
            *sums = _mm256_add_epi32(*sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
        }
    }
    cast(sums)
}

#[inline]
#[target_feature(enable = "sse")]
pub(super) fn prefetch_line(byte: &u8) {
    _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast());
}
