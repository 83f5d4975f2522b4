//! Unit vectors that are clustered as sentence embeddings are, or real embeddings from a file.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use super::ContentIndex;

const TOPIC_COUNT: usize = 1024;
const TOPICS_PER_ASSISTANT: f32 = 256.0;
/// The part of the variance around the common direction that the topic explains.
const TOPIC_VARIANCE_SHARE: f32 = 0.45;
/// Assistants store some facts repeatedly, which causes ties.
const DUPLICATE_PERCENT: u8 = 1;

/// An assistant's `offset` selects its topics, or its consecutive rows of the file.
pub enum Vectors {
    Synthetic {
        topic_centers: Vec<Vec<f32>>,
        noise_scale: f32,
    },
    /// Even rows are stored and odd rows are queries, so a query is never a stored row.
    Rows(Vec<Vec<f32>>),
}

impl Vectors {
    /// `mean_cosine` is the expected cosine of two vectors of different topics.
    pub fn generate_synthetic(seed: u64, dimension: usize, mean_cosine: f32) -> Self {
        let mut rng = Rng::with_seed(seed);
        let get_scale = |variance: f32| (variance / dimension as f32).sqrt();
        let common = add_noise(&mut rng, &vec![0.0; dimension], get_scale(mean_cosine));
        let topic_scale = get_scale((1.0 - mean_cosine) * TOPIC_VARIANCE_SHARE);
        let topic_centers = (0..TOPIC_COUNT).map(|_| add_noise(&mut rng, &common, topic_scale));
        let noise_scale = get_scale((1.0 - mean_cosine) * (1.0 - TOPIC_VARIANCE_SHARE));
        Self::Synthetic { topic_centers: topic_centers.collect(), noise_scale }
    }

    /// Reads the fvecs format: each row is its dimension (u32) and its f32 values, little-endian.
    pub fn read_file(path: &Path, dimension: usize) -> Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let mut words = vec![0u32; 1 + dimension];
        let mut rows = Vec::new();
        while !reader.fill_buf()?.is_empty() {
            let index = rows.len();
            let result = reader.read_exact(bytemuck::cast_slice_mut(&mut words));
            result.with_context(|| format!("row {index} is incomplete"))?;
            ensure!(
                words[0] as usize == dimension,
                "row {index} has dimension {}, but --dimension is {dimension}",
                words[0]
            );
            let row = normalize_vector(bytemuck::cast_slice(&words[1..]).to_vec());
            ensure!(row.iter().all(|value| value.is_finite()), "row {index} is zero or not finite");
            rows.push(row);
        }
        ensure!(rows.len() >= 2, "the row count is {}, but must be at least 2", rows.len());
        Ok(Self::Rows(rows))
    }

    pub(super) fn generate_embedding(
        &self,
        rng: &mut Rng,
        offset: usize,
        index: ContentIndex,
    ) -> Vec<f32> {
        match self {
            Self::Synthetic { topic_centers, noise_scale } => {
                let scale = if rng.u8(..100) < DUPLICATE_PERCENT { 0.0 } else { *noise_scale };
                sample_topic_vector(rng, topic_centers, offset, scale)
            }
            Self::Rows(rows) => get_row_pair(rows, offset + index as usize)[0].clone(),
        }
    }

    pub(super) fn generate_query(
        &self,
        rng: &mut Rng,
        offset: usize,
        assistant_size: u32,
    ) -> Vec<f32> {
        match self {
            Self::Synthetic { topic_centers, noise_scale } => {
                sample_topic_vector(rng, topic_centers, offset, *noise_scale)
            }
            Self::Rows(rows) => {
                get_row_pair(rows, offset + rng.u32(..=assistant_size) as usize)[1].clone()
            }
        }
    }
}

fn get_row_pair(rows: &[Vec<f32>], index: usize) -> &[Vec<f32>; 2] {
    let pairs = rows.as_chunks().0;
    &pairs[index % pairs.len()]
}

fn sample_topic_vector(rng: &mut Rng, centers: &[Vec<f32>], offset: usize, scale: f32) -> Vec<f32> {
    // Log-uniform ranks give each assistant a few dominant topics.
    let rank = TOPICS_PER_ASSISTANT.powf(rng.f32()) as usize;
    normalize_vector(add_noise(rng, &centers[(offset + rank) % centers.len()], scale))
}

fn add_noise(rng: &mut Rng, center: &[f32], standard_deviation: f32) -> Vec<f32> {
    // A sum of four uniform values is nearly normal, and costs one random word.
    let scale = standard_deviation * 3f32.sqrt() / 65_536.0;
    let add_sample = |value: &f32| {
        let parts: [i16; 4] = bytemuck::cast(rng.u64(..));
        value + parts.into_iter().map(i32::from).sum::<i32>() as f32 * scale
    };
    center.iter().map(add_sample).collect()
}

pub(super) fn normalize_vector(mut vector: Vec<f32>) -> Vec<f32> {
    let factor = compute_dot_product(&vector, &vector).sqrt().recip();
    vector.iter_mut().for_each(|value| *value *= factor);
    vector
}

/// Uses independent partial sums, so that the compiler can vectorize it.
pub fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    let ((left_chunks, left_rest), (right_chunks, right_rest)) =
        (left.as_chunks::<16>(), right.as_chunks::<16>());
    let mut sums = [0.0; 16];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..16 {
            sums[lane] += left[lane] * right[lane];
        }
    }
    sums.into_iter().chain(left_rest.iter().zip(right_rest).map(|(left, right)| left * right)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn synthetic_vectors_have_the_requested_cosine_and_form_clusters() {
        for mean_cosine in [0.2, 0.8] {
            let vectors = Vectors::generate_synthetic(1, 384, mean_cosine);
            let mut rng = Rng::with_seed(2);
            let mut draw_vector = || vectors.generate_embedding(&mut rng, 0, 0);
            let mut cosines: Vec<f32> =
                (0..2000).map(|_| compute_dot_product(&draw_vector(), &draw_vector())).collect();
            cosines.sort_by(f32::total_cmp);
            assert!((cosines[1000] - mean_cosine).abs() < 0.05, "{}", cosines[1000]);
            assert!(cosines[1980] > mean_cosine + 0.35 * (1.0 - mean_cosine), "{}", cosines[1980]);
        }
    }
}
