//! Split planes of each vector's component orthogonal to the assistant's centroid.

use super::Format;
use super::split::SplitCodes;
use crate::dataset::*;
use crate::search::Search;

const ROUNDING_MARGIN: f32 = 1e-5;

#[derive(Clone)]
pub struct CentredCodes {
    centroid: Vector,
    /// The cosine and sine of each vector's angle to `centroid`.
    angles: Vec<[f32; 2]>,
    residuals: SplitCodes,
}

fn decompose_vector(vector: &Vector, centroid: &Vector) -> ([f32; 2], Vector) {
    let cosine = compute_dot_product(vector, centroid);
    ([cosine, compute_sine(cosine)], add_scaled(vector, -cosine, centroid))
}

impl CentredCodes {
    pub fn new(dataset: &Dataset) -> Self {
        let centroid = compute_centroid(dataset.iter_vectors());
        let mut angles = Vec::new();
        let residuals = SplitCodes::new(dataset.iter_vectors().map(|vector| {
            let (angle, residual) = decompose_vector(&vector, &centroid);
            angles.push(angle);
            residual
        }));
        Self { centroid, angles, residuals }
    }
}

impl Format for CentredCodes {
    fn run_search(&self, search: &mut Search) {
        let ([query_cosine, query_sine], residual) =
            decompose_vector(&search.probe.vector, &self.centroid);
        search.scanned_bytes += size_of_val(&self.angles[..]);
        self.residuals.search_vector(search, &residual, |index, bound| {
            let [cosine, sine] = self.angles[index];
            query_cosine * cosine + query_sine * sine * bound + ROUNDING_MARGIN
        });
    }
}
