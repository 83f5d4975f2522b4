//! The product's 8-bit codes, scanned by the product's kernel.

use recallstore_vector::Query;

use super::{Format, encode_code};
use crate::dataset::{DIMENSION, Vector};
use crate::search::Search;

#[derive(Clone)]
pub struct FullCodes {
    pub codes: Vec<[u8; DIMENSION]>,
    pub factors: Vec<[f32; 2]>,
}

impl FullCodes {
    pub fn new(vectors: impl Iterator<Item = Vector>) -> Self {
        let (codes, factors) = vectors.map(|vector| encode_code(&vector)).unzip();
        Self { codes, factors }
    }

    pub fn append_bounds(&self, query: &Query, bounds: &mut Vec<f32>) {
        let start = bounds.len();
        bounds.resize(start + self.codes.len(), 0.0);
        let factors = bytemuck::cast_slice(&self.factors);
        query.compute_upper_bounds(self.codes.as_flattened(), factors, &mut bounds[start..]);
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.codes[..]) + size_of_val(&self.factors[..])
    }
}

impl Format for FullCodes {
    fn run_search(&self, search: &mut Search) {
        let mut bounds = Vec::new();
        self.append_bounds(&search.probe.query, &mut bounds);
        search.scanned_bytes += self.count_bytes();
        search.score_candidates(bounds, |index| index);
    }
}
