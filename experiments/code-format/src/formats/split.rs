//! 8-bit codes as two 4-bit planes. The low one is read only where the high one excludes nothing.

use recallstore_vector::Query;

use super::full::FullCodes;
use super::short::{PLANE_BYTES, Plane, ShortCodes};
use super::{Format, compute_lower_bound, encode_code, prefetch_value};
use crate::dataset::{DIMENSION, Vector};
use crate::queue::BoundQueue;
use crate::search::{HIT_COUNT, Search, get_threshold, insert_score};

const BATCH_LENGTH: usize = 32;

#[derive(Clone, Default)]
pub struct SplitCodes {
    high: ShortCodes<4>,
    low: Vec<Plane>,
    factors: Vec<[f32; 2]>,
}

impl SplitCodes {
    pub fn new(vectors: impl Iterator<Item = Vector>) -> Self {
        let mut codes = Self::default();
        for vector in vectors {
            let (code, factors) = encode_code(&vector);
            codes.high.push_code(&vector, &code);
            codes.low.push(Plane::new(code.map(|byte| byte & 15)));
            codes.factors.push(factors);
        }
        codes
    }

    /// `convert_bound(index, cosine)` returns the score at that cosine with `vector`, and must
    /// increase with `cosine`.
    pub fn search_vector(
        &self,
        search: &mut Search,
        vector: &Vector,
        convert_bound: impl Fn(usize, f32) -> f32,
    ) {
        let query = Query::new(vector);
        let coarse_bounds = self.high.compute_bounds(vector, search).into_iter().enumerate();
        let mut queue = BoundQueue::new(
            coarse_bounds.map(|(index, bound)| convert_bound(index, bound)).collect(),
        );

        // Lower bounds of the likeliest hits give a threshold without any log read.
        let mut indexes: Vec<_> =
            std::iter::from_fn(|| queue.pop_index(f32::MIN)).take(2 * HIT_COUNT).collect();
        let (mut bounds, mut lower_bounds) = (Vec::new(), Vec::new());
        self.refine_bounds(&query, &indexes, &mut bounds);
        for (&index, &bound) in indexes.iter().zip(&bounds) {
            let lower_bound = compute_lower_bound(bound, self.factors[index][1]);
            insert_score(&mut lower_bounds, convert_bound(index, lower_bound));
        }

        let remaining = queue.into_indexes(get_threshold(&lower_bounds));
        self.refine_bounds(&query, &remaining, &mut bounds);
        indexes.extend(remaining);
        for (&index, bound) in indexes.iter().zip(&mut bounds) {
            *bound = convert_bound(index, *bound);
        }
        search.scanned_bytes += indexes.len() * (PLANE_BYTES + size_of::<[f32; 2]>());
        search.score_candidates(bounds, |index| indexes[index]);
    }

    fn refine_bounds(&self, query: &Query, indexes: &[usize], bounds: &mut Vec<f32>) {
        let mut joined = FullCodes::new(std::iter::empty());
        let mut prefetches = indexes.iter().map(|&index| {
            prefetch_value(&self.high.planes[index]);
            prefetch_value(&self.low[index]);
            prefetch_value(&self.factors[index]);
        });
        prefetches.by_ref().take(BATCH_LENGTH).for_each(drop);
        for batch in indexes.chunks(BATCH_LENGTH) {
            joined.codes.resize(batch.len(), [0; DIMENSION]);
            joined.factors.clear();
            for (&index, code) in batch.iter().zip(&mut joined.codes) {
                prefetches.next();
                join_planes(&self.high.planes[index], &self.low[index], code);
                joined.factors.push(self.factors[index]);
            }
            joined.append_bounds(query, bounds);
        }
    }
}

fn join_planes(Plane(high): &Plane, Plane(low): &Plane, code: &mut [u8; DIMENSION]) {
    for index in 0..PLANE_BYTES {
        code[index] = (high[index] << 4 | low[index] & 15) ^ 0x80;
        code[index + PLANE_BYTES] = (high[index] & 0xf0 | low[index] >> 4) ^ 0x80;
    }
}

impl Format for SplitCodes {
    fn run_search(&self, search: &mut Search) {
        self.search_vector(search, &search.probe.vector, |_, bound| bound);
    }
}
