//! 8-bit codes in k-means clusters, which the triangle inequality on angles can exclude whole.

use super::full::FullCodes;
use super::{Format, MARGIN, compute_lower_bound};
use crate::dataset::*;
use crate::queue::BoundQueue;
use crate::search::{Search, get_threshold, insert_score};

const MEAN_BLOCK_LENGTH: usize = 64;
const ITERATION_COUNT: usize = 5;

#[derive(Clone)]
pub struct Blocks {
    centroids: FullCodes,
    blocks: Vec<Block>,
}

#[derive(Clone)]
struct Block {
    radius_cosine: f32,
    ids: Vec<usize>,
    codes: FullCodes,
}

impl Blocks {
    pub fn new(dataset: &Dataset) -> Self {
        let vectors: Vec<_> = dataset.iter_vectors().collect();
        let mut centroids: Vec<_> = vectors.iter().step_by(MEAN_BLOCK_LENGTH).copied().collect();
        let mut clusters = Vec::new();
        for _ in 0..ITERATION_COUNT {
            clusters = assign_clusters(&vectors, &centroids);
            centroids = clusters
                .iter()
                .map(|ids| compute_centroid(ids.iter().map(|id| vectors[*id])))
                .collect();
        }
        let blocks = clusters.into_iter().zip(&centroids).map(|(ids, centroid)| {
            let members = ids.iter().map(|id| vectors[*id]);
            let cosines = members.clone().map(|vector| compute_dot_product(&vector, centroid));
            Block {
                radius_cosine: cosines.fold(1.0, f32::min),
                codes: FullCodes::new(members),
                ids,
            }
        });
        Self { blocks: blocks.collect(), centroids: FullCodes::new(centroids.into_iter()) }
    }
}

fn assign_clusters(vectors: &[Vector], centroids: &[Vector]) -> Vec<Vec<usize>> {
    let mut clusters = vec![Vec::new(); centroids.len()];
    for (id, vector) in vectors.iter().enumerate() {
        let cosines = centroids.iter().map(|centroid| compute_dot_product(vector, centroid));
        let nearest = cosines.zip(&mut clusters).max_by(|left, right| left.0.total_cmp(&right.0));
        nearest.expect("centroids is not empty").1.push(id);
    }
    clusters.retain(|ids| !ids.is_empty());
    clusters
}

impl Format for Blocks {
    fn run_search(&self, search: &mut Search) {
        let mut block_bounds = Vec::new();
        self.centroids.append_bounds(&search.probe.query, &mut block_bounds);
        search.scanned_bytes += self.centroids.count_bytes();
        for (bound, &Block { radius_cosine, .. }) in block_bounds.iter_mut().zip(&self.blocks) {
            *bound = if *bound >= radius_cosine {
                // Any value from 1 upwards is a bound, and this one puts the nearest block first.
                2.0 + *bound
            } else {
                *bound * radius_cosine + compute_sine(*bound) * compute_sine(radius_cosine) + MARGIN
            };
        }
        let mut queue = BoundQueue::new(block_bounds);
        let (mut ids, mut bounds, mut lower_bounds) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(index) = queue.pop_index(get_threshold(&lower_bounds)) {
            let block = &self.blocks[index];
            block.codes.append_bounds(&search.probe.query, &mut bounds);
            for (&bound, &[_, error_norm]) in bounds[ids.len()..].iter().zip(&block.codes.factors) {
                let lower_bound = compute_lower_bound(bound, error_norm);
                if lower_bound > get_threshold(&lower_bounds) {
                    insert_score(&mut lower_bounds, lower_bound);
                }
            }
            ids.extend_from_slice(&block.ids);
            search.scanned_bytes += block.codes.count_bytes();
        }
        search.score_candidates(bounds, |index| ids[index]);
    }
}
