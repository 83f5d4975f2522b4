//! Quantization of stored vectors to 8 bits per component, and of queries to 16.
//!
//! A code depends on its own vector only, so it never changes after ingest.

use bytemuck::{Pod, Zeroable};

use crate::MAX_DIMENSION;
use crate::lanes::sum_lanes;
use crate::rotation::{BLOCK_LENGTH, ROW_LENGTH, rotate_block};

/// Adding 1.5 * 2^23 rounds a small f32 to an integer, left in the low bits in two's complement.
pub(crate) const ROUNDING_OFFSET: f32 = 12_582_912.0;
const MANTISSA_BITS: u32 = f32::MANTISSA_DIGITS - 1;

/// The per-vector values that turn a code's dot product into an upper bound on the score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct CodeFactors {
    /// The reciprocal of the code's norm.
    pub(crate) scale: f32,
    /// The norm of the quantization error, divided by the code's norm.
    pub(crate) error_norm: f32,
}

impl CodeFactors {
    /// Returns a value that is usually just below the score whose upper bound is `bound`.
    pub fn estimate_score(self, bound: f32) -> f32 {
        bound - 1.1 * self.error_norm
    }
}

/// Returns the stride of one code: `dimension`, rounded up to a multiple of 128.
pub fn get_code_bytes(dimension: usize) -> usize {
    dimension.next_multiple_of(BLOCK_LENGTH)
}

#[inline(always)]
pub(crate) fn quantize_embedding(embedding: &[u8], code: &mut [u8]) -> CodeFactors {
    quantize_vector(embedding, f32::from(i8::MAX), code, |bits| bits as u8)
}

#[inline(always)]
pub(crate) fn quantize_query(embedding: &[u8], code: &mut [i16]) -> CodeFactors {
    // No partial sum of a dot product may overflow i32, whatever bytes the other code holds.
    let limit = (i32::MAX as usize / 128 / code.len().max(1)).min(i16::MAX as usize);
    quantize_vector(embedding, limit as f32, code, |bits| bits as i16)
}

/// Rotates `embedding`, scales its largest magnitude to `limit`, and rounds it into `code`.
/// A zero or non-finite vector, whose score is always 0, gets a zero code and zero factors.
#[inline(always)]
fn quantize_vector<T: Copy>(
    embedding: &[u8],
    limit: f32,
    code: &mut [T],
    truncate_bits: impl Fn(u32) -> T,
) -> CodeFactors {
    let dimension = embedding.len() / 4;
    assert!(dimension <= MAX_DIMENSION, "dimension {dimension} exceeds {MAX_DIMENSION}");
    assert_eq!(code.len(), get_code_bytes(dimension), "code length for dimension {dimension}");
    let Some(input_scale) = compute_input_scale(embedding) else {
        code.fill(truncate_bits(0));
        return CodeFactors::default();
    };

    // Rotating twice is cheaper than allocating or clearing a buffer for the rotated vector.
    let mut max_bits = 0;
    for block in embedding.chunks(BLOCK_LENGTH * 4) {
        let rows = rotate_block(block, input_scale);
        max_bits = max_bits.max(find_max_magnitude_bits(rows.as_flattened().iter().copied()));
    }
    let code_scale = limit / f32::from_bits(max_bits);

    let mut code_squares = [0f32; ROW_LENGTH];
    let mut error_squares = [0f32; ROW_LENGTH];
    let code_blocks = code.as_chunks_mut::<BLOCK_LENGTH>().0;
    for (block, code_block) in embedding.chunks(BLOCK_LENGTH * 4).zip(code_blocks) {
        let rows = rotate_block(block, input_scale);
        for lane in 0..ROW_LENGTH {
            for (row_index, row) in rows.iter().enumerate() {
                let value = row[lane] * code_scale;
                let shifted = value + ROUNDING_OFFSET;
                let rounded = shifted - ROUNDING_OFFSET;
                code_block[row_index * ROW_LENGTH + lane] = truncate_bits(shifted.to_bits());
                code_squares[lane] += rounded * rounded;
                error_squares[lane] += (value - rounded) * (value - rounded);
            }
        }
    }
    let scale = sum_lanes(&code_squares).sqrt().recip();
    CodeFactors { scale, error_norm: sum_lanes(&error_squares).sqrt() * scale }
}

/// Returns a power of two that scales the largest magnitude into 2^-23..4, far from overflow and
/// underflow, or `None` if `embedding` is zero or not finite.
#[inline(always)]
fn compute_input_scale(embedding: &[u8]) -> Option<f32> {
    let values = embedding.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes));
    let max_bits = find_max_magnitude_bits(values);
    let biased_exponent = (max_bits >> MANTISSA_BITS).clamp(1, 253);
    let scale = f32::from_bits((254 - biased_exponent) << MANTISSA_BITS);
    (1..f32::INFINITY.to_bits()).contains(&max_bits).then_some(scale)
}

/// Compares bits because an integer maximum vectorizes, and orders NaN above infinity.
#[inline(always)]
fn find_max_magnitude_bits(values: impl Iterator<Item = f32>) -> u32 {
    let mut max_bits = 0;
    for value in values {
        max_bits = max_bits.max(value.abs().to_bits());
    }
    max_bits
}
