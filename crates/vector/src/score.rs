//! The exact score: the cosine of two f32 vectors, summed in f64 in one fixed order.
//!
//! Component `i` is added to lane `i % 16` in ascending order, and then the lanes are summed.
//! Changing that order changes the scores that clients see. A product of two f32 values is exact
//! in f64, and a product of two nonzero squared norms lies within 2^-596..2^536, so nothing
//! overflows or underflows.

use crate::lanes::{load_lanes, sum_lanes};

const LANE_COUNT: usize = 16;

/// Returns the cosine of two vectors of little-endian f32, or 0 if either is zero or not finite.
#[inline(always)]
pub(crate) fn compute_cosine(left: &[u8], right: &[u8]) -> f64 {
    assert_eq!(left.len(), right.len(), "the query and the embedding differ in byte length");
    let (left_chunks, left_remainder) = left.as_chunks::<{ LANE_COUNT * 4 }>();
    let (right_chunks, right_remainder) = right.as_chunks::<{ LANE_COUNT * 4 }>();
    let mut sums = Sums::default();
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        sums.add_lanes(load_lanes(left), load_lanes(right));
    }
    if !left_remainder.is_empty() {
        sums.add_lanes(load_lanes(left_remainder), load_lanes(right_remainder));
    }
    let norm_product = (sum_lanes(&sums.left_squares) * sum_lanes(&sums.right_squares)).sqrt();
    // The sums start at +0.0, so they cannot become -0.0, and the quotient cannot underflow to it.
    let cosine = sum_lanes(&sums.products) / norm_product;
    if cosine.is_nan() { 0.0 } else { cosine.clamp(-1.0, 1.0) }
}

#[derive(Default)]
struct Sums {
    products: [f64; LANE_COUNT],
    left_squares: [f64; LANE_COUNT],
    right_squares: [f64; LANE_COUNT],
}

impl Sums {
    #[inline(always)]
    fn add_lanes(&mut self, left: [f32; LANE_COUNT], right: [f32; LANE_COUNT]) {
        for lane in 0..LANE_COUNT {
            let (left, right) = (f64::from(left[lane]), f64::from(right[lane]));
            self.products[lane] += left * right;
            self.left_squares[lane] += left * left;
            self.right_squares[lane] += right * right;
        }
    }
}
