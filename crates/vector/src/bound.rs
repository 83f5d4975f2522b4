//! The scan over codes, which yields an upper bound on each exact score.
//!
//! # Proof
//!
//! Let x and q be the rotated vector and query, and c and d their codes, all scaled to unit length.
//! The rotation preserves angles, so the score is q·x. Let s and t be the `error_norm` of c and d.
//! Each component errs by at most 1/2, so s <= 32/127 and t <= 32/4095 up to 4,096 dimensions.
//!
//! 1. Write x = c cos e + w sin e, with w a unit vector orthogonal to c. A multiple of x lies at
//!    distance s from c, and the nearest one lies at distance sin e, so sin e <= s. Rounding flips
//!    no sign, so cos e >= 0, and 1 - cos e <= sin² e <= s². Likewise |q - d| <= t + t².
//! 2. Let a = q·c. As w is orthogonal to c, q·w <= sqrt(1 - a²). Hence
//!    q·x <= a + s² + s sqrt(1 - a²).
//! 3. The scan computes A = d·c. For any D in t + t²..=1/2, |A - a| <= D, and so
//!    A² - a² <= D (2 + D) <= 2.5 D. Hence **q·x <= A + D + s (s + sqrt(1 + 3 D - A²))**.
//!
//! Float rounding, in units of u = 2^-24, with underflow (below 2^-60) ignored:
//!
//! - The rotation and scaling round four times. That moves each of x and q by at most 8 u.
//! - The integer dot product and each component's error are exact. A sum of squares rounds at most
//!   261 times along any path, so a norm has a relative error below 132 u. The lanes of an 8-bit
//!   code's sum stay below 2^24 and are exact, which leaves 3 u for that norm.
//! - So A errs by at most 141 u, s by 35 u, which moves the bound by 54 u, and t by 3 u.
//! - Evaluating the formula adds at most 8 u, and the f64 score is within 1 u of the true cosine.
//!
//! The total is 223 u, and D includes a `ROUNDING_MARGIN` of 256 u. The radicand exceeds the one
//! that step 3 needs by D/2 >= 128 u, so its own rounding makes it neither too small nor negative.
//! If either vector is zero or not finite, A and the score are both 0.

use crate::code::CodeFactors;
use crate::rotation::BLOCK_LENGTH;

const ROUNDING_MARGIN: f32 = 1.0 / 65_536.0;
const CACHE_LINE_BYTES: usize = 64;
/// About the product of DRAM latency and one core's bandwidth.
const PREFETCH_DISTANCE_BYTES: usize = 6144;

pub(crate) type QueryBlock = [i16; BLOCK_LENGTH];
/// The bytes are i8 values.
pub(crate) type CodeBlock = [u8; BLOCK_LENGTH];

impl CodeFactors {
    /// Returns D of the proof, for the factors of a query.
    #[inline(always)]
    pub(crate) fn compute_query_margin(self) -> f32 {
        self.error_norm + self.error_norm * self.error_norm + ROUNDING_MARGIN
    }
}

/// The inputs of one scan.
pub(crate) struct Scan<'a> {
    pub query_code: &'a [i16],
    pub query_factors: CodeFactors,
    pub codes: &'a [u8],
    pub factors: &'a [CodeFactors],
    /// The slots to scan, or `None` for all.
    pub selected: Option<&'a [u16]>,
}

impl Scan<'_> {
    #[inline(always)]
    pub fn compute_bounds(
        &self,
        bounds: &mut [f32],
        compute_dot_product: impl Fn(&[QueryBlock], &[CodeBlock]) -> i32,
        prefetch_line: impl Fn(&u8),
    ) {
        let slot_count = self.factors.len();
        assert_eq!(self.codes.len(), slot_count * self.query_code.len(), "length of codes");
        assert_eq!(bounds.len(), self.selected.map_or(slot_count, <[_]>::len), "length of bounds");
        match self.selected {
            None => self.scan_slots(|index| index, bounds, compute_dot_product, prefetch_line),
            Some(selected) => {
                let get_slot = |index: usize| usize::from(selected[index]);
                self.scan_slots(get_slot, bounds, compute_dot_product, prefetch_line);
            }
        }
    }

    #[inline(always)]
    fn scan_slots(
        &self,
        get_slot: impl Fn(usize) -> usize,
        bounds: &mut [f32],
        compute_dot_product: impl Fn(&[QueryBlock], &[CodeBlock]) -> i32,
        prefetch_line: impl Fn(&u8),
    ) {
        let query: &[QueryBlock] = self.query_code.as_chunks().0;
        let blocks: &[CodeBlock] = self.codes.as_chunks().0;
        let get_code = |index| &blocks[get_slot(index) * query.len()..][..query.len()];
        let distance = (PREFETCH_DISTANCE_BYTES / self.query_code.len().max(1)).min(bounds.len());
        for prefetch_index in 0..bounds.len() + distance {
            if prefetch_index < bounds.len() {
                prefetch_line(&bytemuck::bytes_of(&self.factors[get_slot(prefetch_index)])[0]);
                for block in get_code(prefetch_index) {
                    prefetch_line(&block[0]);
                    prefetch_line(&block[CACHE_LINE_BYTES]);
                }
            }
            if let Some(index) = prefetch_index.checked_sub(distance) {
                bounds[index] = compute_dot_product(query, get_code(index)) as f32;
            }
        }

        // A separate pass, so that the square roots vectorize.
        let (query_scale, margin) =
            (self.query_factors.scale, self.query_factors.compute_query_margin());
        for (index, bound) in bounds.iter_mut().enumerate() {
            let CodeFactors { scale, error_norm } = self.factors[get_slot(index)];
            let cosine = *bound * query_scale * scale;
            // Only a damaged code can make the radicand negative.
            let sine = (1.0 + 3.0 * margin - cosine * cosine).abs().sqrt();
            *bound = cosine + margin + error_norm * (error_norm + sine);
        }
    }
}
