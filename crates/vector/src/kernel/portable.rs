//! The kernel for any CPU, and the reference for the others.

use crate::bound::{CodeBlock, QueryBlock};
use crate::coarse::{CoarseBlock, CoarseQueryBlock};

/// Unpacking the levels without SIMD costs more than their size saves (journal/coarse-codes.md).
const HAS_FAST_COARSE_SCAN: bool = false;

define_kernel!("portable");

#[inline]
fn compute_dot_product(query: &[QueryBlock], code: &[CodeBlock]) -> i32 {
    let pairs = query.as_flattened().iter().zip(code.as_flattened());
    pairs.map(|(&query, &code)| i32::from(query) * i32::from(code.cast_signed())).sum()
}

#[inline]
pub(super) fn compute_coarse_product(query: &[CoarseQueryBlock], code: &[CoarseBlock]) -> i32 {
    let mut sum = 0;
    for (query, CoarseBlock(code)) in query.iter().zip(code) {
        let (low_query, high_query) = query.split_at(code.len());
        for ((low, high), levels) in low_query.iter().zip(high_query).zip(code) {
            let low_product = i16::from(low.cast_signed()) * i16::from(levels & 15);
            sum += i32::from(low_product + i16::from(high.cast_signed()) * i16::from(levels >> 4));
        }
    }
    sum
}

/// Stable Rust has no portable prefetch.
fn prefetch_line(_byte: &u8) {}
