//! The kernel for x86-64 with AVX-512 VNNI.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::avx2::prefetch_line;
use crate::bound::{CodeBlock, QueryBlock};
use crate::tile::{CoarseLine, QueryLine, TILE_LENGTH};

const HAS_FAST_COARSE_SCAN: bool = true;

define_kernel!(
    "avx512-vnni",
    is_x86_feature_detected,
    ["avx512f", "avx512bw", "avx512vl", "avx512vnni"]
);

#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
fn compute_dot_product(query: &[QueryBlock], code: &[CodeBlock]) -> i32 {
    let mut sums = _mm512_setzero_si512();
    for (query, code) in query.iter().zip(code) {
        // One accumulator per block keeps the dependency chains short.
        let mut block_sums = _mm512_setzero_si512();
        for (query, code) in query.as_chunks::<32>().0.iter().zip(code.as_chunks::<32>().0) {
            let code = _mm512_cvtepi8_epi16(cast(*code));
            // SAFETY: `query` refers to 64 bytes, and the load needs no alignment.
            let query = unsafe { _mm512_loadu_epi16(query.as_ptr()) };
            block_sums = _mm512_dpwssd_epi32(block_sums, code, query);
        }
        sums = _mm512_add_epi32(sums, block_sums);
    }
    _mm512_reduce_add_epi32(sums)
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vnni")]
fn compute_tile_products(
    query: &[QueryLine],
    lines: &[CoarseLine],
    later_lines: &[CoarseLine],
) -> [i32; TILE_LENGTH] {
    // Two accumulators halve the dependency chain.
    let (mut low_sums, mut high_sums) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    let mask = _mm512_set1_epi8(15);
    for (([low, high], line), later_line) in query.iter().zip(lines).zip(later_lines) {
        prefetch_line(&later_line.0[0][0]);
        // SAFETY: a line has 64 bytes.
        let levels = unsafe { _mm512_loadu_epi8(line.0.as_ptr().cast()) };
        let (low_query, high_query) =
            (_mm512_set1_epi32(cast(*low)), _mm512_set1_epi32(cast(*high)));
        low_sums = _mm512_dpbusd_epi32(low_sums, _mm512_and_si512(levels, mask), low_query);
        let high_levels = _mm512_and_si512(_mm512_srli_epi16::<4>(levels), mask);
        high_sums = _mm512_dpbusd_epi32(high_sums, high_levels, high_query);
    }
    let mut products = [0; TILE_LENGTH];
    // SAFETY: `products` has 64 bytes, and the store needs no alignment.
    unsafe { _mm512_storeu_epi32(products.as_mut_ptr(), _mm512_add_epi32(low_sums, high_sums)) };
    products
}
