//! The kernel for x86-64 with AVX2.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::bound::{CodeBlock, QueryBlock};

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
#[target_feature(enable = "sse")]
pub(super) fn prefetch_line(byte: &u8) {
    _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast());
}
