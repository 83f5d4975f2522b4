//! Coarse codes: 4 bits per component, derived from a group of 8-bit codes.
//!
//! A scan of a large assistant is limited by the memory bandwidth. These codes halve its bytes, and
//! give a looser upper bound that still excludes most vectors (journal/coarse-codes.md).
//!
//! # Proof
//!
//! In the terms of `bound.rs`, the score is at most A + D + s (s + sqrt(1 + 3 D - A²)), where
//! A = d·c and D < 0.01. So it is at most A + D + s (s + 1.02).
//!
//! Write c = m + r + e, where m is the group's mean, r is the decoded coarse code and e is its error.
//! Write d = g + f, where g is the decoded 8-bit query. As d has unit length,
//! **A <= d·m + g·r + |f| |r| + |e|**.
//!
//! All these vectors are shorter than 5. The integer dot product is exact, and every other sum rounds
//! at most 261 times along any path, so rounding moves the bound by far less than `ROUNDING_MARGIN`.

use crate::Query;
use crate::bound::CodeBlock;
use crate::code::{CodeFactors, ROUNDING_OFFSET};
use crate::kernel::Kernel;
use crate::lanes::sum_lanes;
use crate::rotation::BLOCK_LENGTH;
use crate::tile::{CoarseLine, QueryLine, TILE_LENGTH};

const ROUNDING_MARGIN: f32 = 1.0 / 1024.0;
const LANE_COUNT: usize = 16;
/// The level `n`, from 0 to 15, stands for `n - CENTER_LEVEL` steps.
const CENTER_LEVEL: f32 = 7.5;
/// About the product of DRAM latency and one core's bandwidth.
const PREFETCH_LINE_COUNT: usize = 64;

const COMPONENTS_PER_LINE: usize = 8;

/// The coarse codes of one group of vectors, relative to the group's mean.
pub struct CoarseCodes {
    mean: Vec<f32>,
    /// The lines of each tile in turn. The last tile is padded with zeros.
    lines: Vec<CoarseLine>,
    steps: Vec<f32>,
    /// For each vector, the terms of its bound that do not depend on the query.
    error_terms: Vec<f32>,
    /// The greatest norm of a decoded code.
    max_norm: f32,
}

impl CoarseCodes {
    /// `codes` must have one code from `encode_vector` for each of `factors`.
    pub fn new(codes: &[u8], factors: &[CodeFactors]) -> Self {
        Self::with_kernel(codes, factors, Kernel::get_fastest())
    }

    pub fn with_kernel(codes: &[u8], factors: &[CodeFactors], kernel: Kernel) -> Self {
        kernel.encode_coarse_codes(codes, factors)
    }

    pub fn code_count(&self) -> usize {
        self.steps.len()
    }

    pub fn byte_count(&self) -> usize {
        let float_count = self.mean.len() + self.steps.len() + self.error_terms.len();
        size_of::<Self>() + size_of_val(&*self.lines) + float_count * size_of::<f32>()
    }
}

#[inline(always)]
pub(crate) fn encode_codes(codes: &[u8], factors: &[CodeFactors]) -> CoarseCodes {
    let code_bytes = codes.len().checked_div(factors.len()).unwrap_or(BLOCK_LENGTH);
    assert!(code_bytes.is_multiple_of(BLOCK_LENGTH), "code length {code_bytes}");
    let mut mean = vec![0.0; code_bytes];
    for (code, CodeFactors { scale, .. }) in codes.chunks_exact(code_bytes).zip(factors) {
        let weight = scale / factors.len() as f32;
        for (sum, byte) in mean.iter_mut().zip(code) {
            *sum += f32::from(byte.cast_signed()) * weight;
        }
    }
    let tile_line_count = code_bytes / COMPONENTS_PER_LINE;
    let mut coarse = CoarseCodes {
        lines: vec![CoarseLine::default(); factors.len().div_ceil(TILE_LENGTH) * tile_line_count],
        steps: Vec::with_capacity(factors.len()),
        error_terms: Vec::with_capacity(factors.len()),
        max_norm: 0.0,
        mean,
    };
    let mut residual = vec![0.0; code_bytes];
    for (code, CodeFactors { scale, error_norm }) in codes.chunks_exact(code_bytes).zip(factors) {
        let mut max_bits = 0;
        for ((value, byte), mean) in residual.iter_mut().zip(code).zip(&coarse.mean) {
            *value = f32::from(byte.cast_signed()) * scale - mean;
            max_bits = max_bits.max(value.abs().to_bits());
        }
        // The lower limit keeps the reciprocal finite for a vector that equals the mean.
        let step = (f32::from_bits(max_bits) / (CENTER_LEVEL + 0.5)).max(f32::EPSILON);
        let (mut level_squares, mut error_squares) = ([0.0; LANE_COUNT], [0.0; LANE_COUNT]);
        let (tile_index, lane) =
            (coarse.steps.len() / TILE_LENGTH, coarse.steps.len() % TILE_LENGTH);
        let tile = &mut coarse.lines[tile_index * tile_line_count..][..tile_line_count];
        let block_lines = tile.as_chunks_mut::<{ BLOCK_LENGTH / COMPONENTS_PER_LINE }>().0;
        for (block, lines) in residual.as_chunks::<BLOCK_LENGTH>().0.iter().zip(block_lines) {
            let levels =
                quantize_block(block, step.recip(), &mut level_squares, &mut error_squares);
            let levels: [[u32; 2]; BLOCK_LENGTH / COMPONENTS_PER_LINE] = bytemuck::cast(levels);
            for (line, [low, high]) in lines.iter_mut().zip(levels) {
                line.0[lane] = (low | high << 4).to_ne_bytes();
            }
        }
        let coarse_error = step * sum_lanes(&error_squares).sqrt();
        coarse.steps.push(step);
        coarse.error_terms.push(coarse_error + error_norm * (error_norm + 1.02));
        coarse.max_norm = coarse.max_norm.max(step * sum_lanes(&level_squares).sqrt());
    }
    coarse
}

/// Returns the nearest levels of `values` times `scale`. It adds the squares of the decoded values
/// and of their errors, both in steps, to the sums.
#[inline(always)]
fn quantize_block(
    values: &[f32; BLOCK_LENGTH],
    scale: f32,
    level_squares: &mut [f32; LANE_COUNT],
    error_squares: &mut [f32; LANE_COUNT],
) -> CodeBlock {
    let mut levels = [0; BLOCK_LENGTH];
    let level_rows = levels.as_chunks_mut::<LANE_COUNT>().0;
    for (row, level_row) in values.as_chunks::<LANE_COUNT>().0.iter().zip(level_rows) {
        for lane in 0..LANE_COUNT {
            let value = row[lane] * scale + CENTER_LEVEL;
            let shifted = value.clamp(0.0, 2.0 * CENTER_LEVEL) + ROUNDING_OFFSET;
            let level = shifted - ROUNDING_OFFSET;
            level_row[lane] = shifted.to_bits() as u8;
            level_squares[lane] += (level - CENTER_LEVEL) * (level - CENTER_LEVEL);
            error_squares[lane] += (value - level) * (value - level);
        }
    }
    levels
}

/// A search vector, prepared for scanning coarse codes.
pub struct CoarseQuery {
    kernel: Kernel,
    /// The query's 16-bit code, scaled to unit length.
    unit_code: Vec<f32>,
    /// The same with 8 bits, in units of `step`.
    code: Vec<u8>,
    step: f32,
    /// What the dot product with `code` has too much, because levels are not centered on zero.
    level_offset: f32,
    /// The distance between the two codes.
    error_norm: f32,
    margin: f32,
}

impl CoarseQuery {
    pub fn new(query: &Query) -> Self {
        let unit_code =
            Vec::from_iter(query.code.iter().map(|value| f32::from(*value) * query.factors.scale));
        let max_magnitude = unit_code.iter().fold(f32::EPSILON, |max, value| max.max(value.abs()));
        let step = max_magnitude / f32::from(i8::MAX);
        let code = Vec::from_iter(unit_code.iter().map(|value| (value / step).round() as i8));
        let decoded = code.iter().map(|level| f32::from(*level) * step);
        let errors = Vec::from_iter(decoded.zip(&unit_code).map(|(left, right)| left - right));
        Self {
            kernel: query.kernel,
            level_offset: CENTER_LEVEL
                * code.iter().map(|level| i32::from(*level)).sum::<i32>() as f32,
            code: code.into_iter().map(i8::cast_unsigned).collect(),
            step,
            error_norm: compute_dot_product(&errors, &errors).sqrt(),
            margin: query.factors.compute_query_margin() + ROUNDING_MARGIN,
            unit_code,
        }
    }

    /// Sets `bounds[i]` to a finite value that is at least the exact score of vector `i`.
    pub fn compute_upper_bounds(&self, codes: &CoarseCodes, bounds: &mut [f32]) {
        self.kernel.compute_coarse_bounds(self, codes, bounds);
    }

    #[inline(always)]
    pub(crate) fn scan_codes(
        &self,
        codes: &CoarseCodes,
        bounds: &mut [f32],
        compute_tile_products: impl Fn(&[QueryLine], &[CoarseLine], &[CoarseLine]) -> [i32; TILE_LENGTH],
        prefetch_line: impl Fn(&u8),
    ) {
        assert!(bounds.is_empty() || self.code.len() == codes.mean.len(), "length of codes");
        assert_eq!(bounds.len(), codes.steps.len(), "length of bounds");
        let (query, lines): (&[QueryLine], _) = (bytemuck::cast_slice(&self.code), &codes.lines);
        lines.iter().take(PREFETCH_LINE_COUNT).for_each(|line| prefetch_line(&line.0[0][0]));
        for values in [&codes.mean, &codes.steps, &codes.error_terms] {
            bytemuck::cast_slice::<_, u8>(values).iter().step_by(64).for_each(&prefetch_line);
        }
        for (tile_index, bounds) in bounds.chunks_mut(TILE_LENGTH).enumerate() {
            let get_lines =
                |start: usize| &lines[start.min(lines.len() - query.len())..][..query.len()];
            let start = tile_index * query.len();
            let products = compute_tile_products(
                query,
                get_lines(start),
                get_lines(start + PREFETCH_LINE_COUNT),
            );
            bounds.iter_mut().zip(products).for_each(|(bound, product)| *bound = product as f32);
        }
        let common_terms = compute_dot_product(&self.unit_code, &codes.mean)
            + self.error_norm * codes.max_norm
            + self.margin;
        for ((bound, step), error_terms) in
            bounds.iter_mut().zip(&codes.steps).zip(&codes.error_terms)
        {
            *bound = (*bound - self.level_offset) * self.step * step + error_terms + common_terms;
        }
    }
}

#[inline(always)]
fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    let mut sums = [0.0; LANE_COUNT];
    for (left, right) in
        left.as_chunks::<LANE_COUNT>().0.iter().zip(right.as_chunks::<LANE_COUNT>().0)
    {
        for lane in 0..LANE_COUNT {
            sums[lane] += left[lane] * right[lane];
        }
    }
    sum_lanes(&sums)
}
