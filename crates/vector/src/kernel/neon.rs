//! The kernel for AArch64.

use std::arch::aarch64::*;
use std::arch::asm;

use super::portable::compute_tile_products;
use crate::bound::{CodeBlock, QueryBlock};

/// Coarse codes make large searches up to 40% cheaper on x86-64 (journal/coarse-codes.md). Turn
/// this on once the kernel has its own `compute_tile_products`, and that has been measured.
const HAS_FAST_COARSE_SCAN: bool = false;

define_kernel!("neon", is_aarch64_feature_detected, ["neon"]);

#[inline]
#[target_feature(enable = "neon")]
fn compute_dot_product(query: &[QueryBlock], code: &[CodeBlock]) -> i32 {
    let mut sums = [vdupq_n_s32(0); 4];
    let query_chunks = query.as_flattened().as_chunks::<16>().0;
    for (query, code) in query_chunks.iter().zip(code.as_flattened().as_chunks::<16>().0) {
        // SAFETY: `query` and `code` hold 16 elements each, which is what the loads read.
        let (int16x8x2_t(query_low, query_high), code) =
            unsafe { (vld1q_s16_x2(query.as_ptr()), vld1q_s8(code.as_ptr().cast())) };
        let (code_low, code_high) = (vmovl_s8(vget_low_s8(code)), vmovl_high_s8(code));
        sums[0] = vmlal_s16(sums[0], vget_low_s16(query_low), vget_low_s16(code_low));
        sums[1] = vmlal_high_s16(sums[1], query_low, code_low);
        sums[2] = vmlal_s16(sums[2], vget_low_s16(query_high), vget_low_s16(code_high));
        sums[3] = vmlal_high_s16(sums[3], query_high, code_high);
    }
    vaddvq_s32(vaddq_s32(vaddq_s32(sums[0], sums[1]), vaddq_s32(sums[2], sums[3])))
}

#[inline]
fn prefetch_line(byte: &u8) {
    // SAFETY: a prefetch is a hint that changes no register or memory.
    unsafe {
        asm!("prfm pldl1keep, [{}]", in(reg) byte, options(readonly, nostack, preserves_flags))
    }
}
