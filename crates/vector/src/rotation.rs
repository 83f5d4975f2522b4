//! A fixed transform that preserves angles and spreads each component over eight.
//!
//! The quantization step follows the largest component, so a single outlier dimension would
//! otherwise loosen every bound. The transform is part of the code format.

use crate::lanes::load_lanes;

pub(crate) const ROW_LENGTH: usize = 16;
pub(crate) const ROW_COUNT: usize = 8;
/// The number of components that are rotated together.
pub(crate) const BLOCK_LENGTH: usize = ROW_COUNT * ROW_LENGTH;

type Row = [f32; ROW_LENGTH];

/// Pseudorandom signs. Without them, a vector of equal components would gain outliers.
const SIGNS: [f32; BLOCK_LENGTH] = {
    let bits: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c834;
    let mut signs = [1.0; BLOCK_LENGTH];
    let mut index = 0;
    while index < BLOCK_LENGTH {
        if (bits >> index) & 1 == 1 {
            signs[index] = -1.0;
        }
        index += 1;
    }
    signs
};

/// Multiplies up to one block of little-endian f32 by `scale` and `SIGNS`, then applies a
/// Hadamard transform to each column. Mixing only within columns needs no SIMD shuffles.
#[inline(always)]
pub(crate) fn rotate_block(bytes: &[u8], scale: f32) -> [Row; ROW_COUNT] {
    let values: [f32; BLOCK_LENGTH] = load_lanes(bytes);
    let mut rows = [[0.0; ROW_LENGTH]; ROW_COUNT];
    for lane in 0..ROW_LENGTH {
        let mut column = [0.0; ROW_COUNT];
        for (row, value) in column.iter_mut().enumerate() {
            let index = row * ROW_LENGTH + lane;
            *value = values[index] * scale * SIGNS[index];
        }
        for _ in 0..ROW_COUNT.ilog2() {
            let [a, b, c, d, e, f, g, h] = column;
            column = [a + b, c + d, e + f, g + h, a - b, c - d, e - f, g - h];
        }
        for (row, value) in rows.iter_mut().zip(column) {
            row[lane] = value;
        }
    }
    rows
}
