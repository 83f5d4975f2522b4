//! The kernel for any CPU, and the reference for the others.

use crate::bound::{CodeBlock, QueryBlock};
use crate::tile::{CoarseLine, QueryLine, TILE_LENGTH};

/// Unpacking the levels without SIMD costs more than their size saves (journal/coarse-codes.md).
const HAS_FAST_COARSE_SCAN: bool = false;

define_kernel!("portable");

#[inline]
fn compute_dot_product(query: &[QueryBlock], code: &[CodeBlock]) -> i32 {
    let pairs = query.as_flattened().iter().zip(code.as_flattened());
    pairs.map(|(&query, &code)| i32::from(query) * i32::from(code.cast_signed())).sum()
}

/// Returns the dot product of each vector of a tile. Other kernels prefetch `later_lines` meanwhile.
#[inline]
pub(super) fn compute_tile_products(
    query: &[QueryLine],
    lines: &[CoarseLine],
    _later_lines: &[CoarseLine],
) -> [i32; TILE_LENGTH] {
    let mut sums = [0; TILE_LENGTH];
    for ([low_query, high_query], line) in query.iter().zip(lines) {
        for (sum, bytes) in sums.iter_mut().zip(line.0) {
            for ((low, high), levels) in low_query.iter().zip(high_query).zip(bytes) {
                *sum += i32::from(low.cast_signed()) * i32::from(levels & 15);
                *sum += i32::from(high.cast_signed()) * i32::from(levels >> 4);
            }
        }
    }
    sums
}

/// Stable Rust has no portable prefetch.
fn prefetch_line(_byte: &u8) {}
