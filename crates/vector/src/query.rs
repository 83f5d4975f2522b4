//! A search vector, prepared for scanning codes and for exact scoring.

use crate::bound::Scan;
use crate::code::{CodeFactors, get_code_bytes};
use crate::kernel::Kernel;

/// A prepared search vector.
///
/// Its methods panic if slice lengths disagree with each other or with the query's dimension.
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) kernel: Kernel,
    embedding_le_bytes: Vec<u8>,
    pub(crate) code: Vec<i16>,
    pub(crate) factors: CodeFactors,
}

impl Query {
    pub fn new(embedding: &[f32]) -> Self {
        Self::with_kernel(embedding, Kernel::get_fastest())
    }

    pub fn with_kernel(embedding: &[f32], kernel: Kernel) -> Self {
        let components: Vec<_> = embedding.iter().map(|value| value.to_le_bytes()).collect();
        let embedding_le_bytes = components.into_flattened();
        let mut code = vec![0; get_code_bytes(embedding.len())];
        let factors = kernel.encode_query(&embedding_le_bytes, &mut code);
        Self { kernel, embedding_le_bytes, code, factors }
    }

    /// Sets `bounds[i]` to a finite value that is at least the exact score of slot `i`.
    pub fn compute_upper_bounds(&self, codes: &[u8], factors: &[CodeFactors], bounds: &mut [f32]) {
        self.scan_codes(codes, factors, None, bounds);
    }

    /// Sets `bounds[j]` to the upper bound of slot `selected[j]`.
    pub fn compute_selected_upper_bounds(
        &self,
        codes: &[u8],
        factors: &[CodeFactors],
        selected: &[u16],
        bounds: &mut [f32],
    ) {
        self.scan_codes(codes, factors, Some(selected), bounds);
    }

    /// Returns the cosine, in -1..=1 and never -0.0. It is 0 if a vector is zero or not finite.
    pub fn compute_score(&self, embedding_le_bytes: &[u8]) -> f64 {
        self.kernel.compute_cosine(&self.embedding_le_bytes, embedding_le_bytes)
    }

    /// Whether a `CoarseQuery` scans faster than this query does on this CPU.
    pub fn has_fast_coarse_scan(&self) -> bool {
        self.kernel.has_fast_coarse_scan()
    }

    fn scan_codes(
        &self,
        codes: &[u8],
        factors: &[CodeFactors],
        selected: Option<&[u16]>,
        bounds: &mut [f32],
    ) {
        let scan =
            Scan { query_code: &self.code, query_factors: self.factors, codes, factors, selected };
        self.kernel.compute_bounds(&scan, bounds);
    }
}
