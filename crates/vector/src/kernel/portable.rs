//! The kernel for any CPU, and the reference for the others.

use crate::bound::{CodeBlock, QueryBlock};

define_kernel!("portable");

#[inline]
fn compute_dot_product(query: &[QueryBlock], code: &[CodeBlock]) -> i32 {
    let pairs = query.as_flattened().iter().zip(code.as_flattened());
    pairs.map(|(&query, &code)| i32::from(query) * i32::from(code.cast_signed())).sum()
}

/// Stable Rust has no portable prefetch.
fn prefetch_line(_byte: &u8) {}
