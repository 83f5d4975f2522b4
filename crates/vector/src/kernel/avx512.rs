//! The kernel for x86-64 with AVX-512 VNNI.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::avx2::prefetch_line;
use crate::bound::{CodeBlock, QueryBlock};
use crate::coarse::{CoarseBlock, CoarseQueryBlock};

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
fn compute_coarse_product(query: &[CoarseQueryBlock], code: &[CoarseBlock]) -> i32 {
    let (mut sums, mask) = (_mm512_setzero_si512(), _mm512_set1_epi8(15));
    for (query, code) in query.iter().zip(code) {
        let (low_query, high_query) = query.split_at(code.0.len());
        // SAFETY: each of the three refers to 64 bytes, and the load needs no alignment.
        let load_bytes = |bytes: &[u8]| unsafe { _mm512_loadu_epi8(bytes.as_ptr().cast()) };
        let (low_query, high_query, levels) =
            (load_bytes(low_query), load_bytes(high_query), load_bytes(&code.0));
        sums = _mm512_dpbusd_epi32(sums, _mm512_and_si512(levels, mask), low_query);
        let high_levels = _mm512_and_si512(_mm512_srli_epi16::<4>(levels), mask);
        sums = _mm512_dpbusd_epi32(sums, high_levels, high_query);
    }
    _mm512_reduce_add_epi32(sums)
}
