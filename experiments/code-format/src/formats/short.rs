//! The high 4 or 5 bits of each 8-bit component, scanned with an 8-bit query.
//!
//! The proof in `crates/vector/src/bound.rs` needs only that `error_norm` is at least the sine of
//! the angle between a vector and its code, so the same formula applies.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice};
use recallstore_vector::Query;

use super::full::FullCodes;
use super::{Format, MARGIN, encode_code, prefetch_value};
use crate::dataset::{DIMENSION, Vector, compute_sine};
use crate::search::Search;

pub const PLANE_BYTES: usize = DIMENSION / 2;
const PREFETCH_DISTANCE: usize = 32;

/// Byte `i` has component `i` in its low nibble, and component `i + PLANE_BYTES` in its high one.
#[derive(Clone)]
#[repr(align(64))]
pub struct Plane(pub [u8; PLANE_BYTES]);

impl Plane {
    pub fn new(nibbles: [u8; DIMENSION]) -> Self {
        Self(std::array::from_fn(|index| nibbles[index] | nibbles[index + PLANE_BYTES] << 4))
    }
}

#[derive(Clone, Default)]
pub struct ShortCodes<const BITS: u8> {
    /// In offset binary, because `vpdpbusd` takes one unsigned operand.
    pub planes: Vec<Plane>,
    fifth_bits: Vec<[u64; DIMENSION / 64]>,
    factors: Vec<[f32; 2]>,
}

impl<const BITS: u8> ShortCodes<BITS> {
    /// A stored level `h` stands for the value `2 * h - MAX_LEVEL`.
    const MAX_LEVEL: u8 = (1 << BITS) - 1;

    pub fn new(vectors: impl Iterator<Item = Vector>) -> Self {
        let mut codes = Self::default();
        vectors.for_each(|vector| codes.push_code(&vector, &encode_code(&vector).0));
        codes
    }

    pub fn push_code(&mut self, vector: &Vector, code: &[u8; DIMENSION]) {
        let levels = code.map(|byte| (byte ^ 0x80) >> (8 - BITS));
        self.planes.push(Plane::new(levels.map(|level| level >> (BITS - 4))));
        if BITS == 5 {
            self.fifth_bits.push(std::array::from_fn(|word| {
                (0..64).fold(0, |mask, bit| mask | u64::from(levels[word * 64 + bit] & 1) << bit)
            }));
        }
        let values = levels.map(|level| 2 * level as i8 - Self::MAX_LEVEL as i8);
        self.factors.push(compute_factors(vector, values));
    }

    pub fn compute_bounds(&self, query: &Vector, search: &mut Search) -> Vec<f32> {
        search.scanned_bytes += size_of_val(&self.planes[..])
            + size_of_val(&self.fifth_bits[..])
            + size_of_val(&self.factors[..]);
        let (code, [query_scale, query_error]) = encode_code(query);
        let code_sum: i32 = cast_slice::<_, i8>(&code).iter().map(|value| i32::from(*value)).sum();
        let offset = code_sum * i32::from(Self::MAX_LEVEL);
        let mut bounds = vec![0.0; self.planes.len()];
        for (index, bound) in bounds.iter_mut().enumerate() {
            if let Some(plane) = self.planes.get(index + PREFETCH_DISTANCE) {
                prefetch_value(plane);
                prefetch_value(&self.factors[index + PREFETCH_DISTANCE]);
            }
            *bound = (2 * self.compute_dot_product(&code, index) - offset) as f32;
        }
        let margin = query_error + query_error * query_error + MARGIN;
        for (bound, [scale, error_norm]) in bounds.iter_mut().zip(&self.factors) {
            let cosine = *bound * query_scale * scale;
            let sine = (1.0 + 3.0 * margin - cosine * cosine).sqrt();
            *bound = cosine + margin + error_norm * (error_norm + sine);
        }
        bounds
    }

    #[inline(always)]
    fn compute_dot_product(&self, query: &[u8; DIMENSION], index: usize) -> i32 {
        // SAFETY: the build requires AVX-512 VNNI, and each load is from a slice of 64 bytes.
        unsafe {
            let load_line = |bytes: &[u8], line: usize| {
                _mm512_loadu_si512(bytes[line * 64..][..64].as_ptr().cast())
            };
            let mut sums = [_mm512_setzero_si512(); 2];
            for line in 0..PLANE_BYTES / 64 {
                let packed = load_line(&self.planes[index].0, line);
                for (half, shifted) in
                    [packed, _mm512_srli_epi16::<4>(packed)].into_iter().enumerate()
                {
                    let query_line = line + half * PLANE_BYTES / 64;
                    let mut levels = _mm512_and_si512(shifted, _mm512_set1_epi8(15));
                    if BITS == 5 {
                        let doubled = _mm512_add_epi8(levels, levels);
                        let mask = self.fifth_bits[index][query_line];
                        levels = _mm512_mask_add_epi8(doubled, mask, doubled, _mm512_set1_epi8(1));
                    }
                    sums[half] =
                        _mm512_dpbusd_epi32(sums[half], levels, load_line(query, query_line));
                }
            }
            _mm512_reduce_add_epi32(_mm512_add_epi32(sums[0], sums[1]))
        }
    }
}

/// The rotation is private to the product, so its scan measures the cosine of `vector` and `values`.
fn compute_factors(vector: &Vector, values: [i8; DIMENSION]) -> [f32; 2] {
    let squared_norm: i32 = values.iter().map(|value| i32::from(*value).pow(2)).sum();
    let scale = (squared_norm as f32).sqrt().recip();
    let codes = FullCodes { codes: vec![cast(values); 2], factors: vec![[scale, 0.0], [0.0; 2]] };
    let mut bounds = Vec::new();
    codes.append_bounds(&Query::new(vector), &mut bounds);
    let (max_cosine, margin) = (bounds[0], bounds[1]);
    [scale, compute_sine(max_cosine - 2.0 * margin)]
}

impl<const BITS: u8> Format for ShortCodes<BITS> {
    fn run_search(&self, search: &mut Search) {
        let bounds = self.compute_bounds(&search.probe.vector, search);
        search.score_candidates(bounds, |index| index);
    }
}
