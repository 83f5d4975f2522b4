use fastrand::Rng;
use recallstore_vector::Query;

use crate::generators::{generate_dimension, generate_vector, to_le_bytes};

pub fn compute_score(left: &[f32], right: &[f32]) -> f64 {
    Query::new(left).compute_score(&to_le_bytes(right))
}

fn compute_dot_product(left: &[f32], right: &[f32]) -> f64 {
    left.iter().zip(right).map(|(&left, &right)| f64::from(left) * f64::from(right)).sum()
}

#[test]
fn score_matches_sequential_cosine() {
    for seed in 0..2_000 {
        let mut rng = Rng::with_seed(seed);
        let dimension = generate_dimension(&mut rng);
        let [left, right] = [(); 2].map(|()| generate_vector(&mut rng, dimension));
        let norms =
            compute_dot_product(&left, &left).sqrt() * compute_dot_product(&right, &right).sqrt();
        if norms > 0.0 {
            let expected = compute_dot_product(&left, &right) / norms;
            assert!((compute_score(&left, &right) - expected).abs() < 1e-12, "seed {seed}");
            assert_eq!(compute_score(&left, &left), 1.0, "seed {seed}");
        }
    }
}

#[test]
fn score_ignores_extreme_magnitudes() {
    let smallest = f32::from_bits(1);
    assert_eq!(compute_score(&[3.0 * smallest, 4.0 * smallest], &[smallest, 0.0]), 0.6);
    assert_eq!(compute_score(&[f32::MAX; 4096], &[f32::MIN; 4096]), -1.0);
}

#[test]
fn orthogonal_zero_and_non_finite_vectors_score_positive_zero() {
    for pair in
        [[0.0, -1.0], [0.0, -0.0], [f32::NAN, 1.0], [f32::INFINITY, 1.0], [1.0, f32::INFINITY]]
    {
        assert_eq!(compute_score(&[-1.0, 0.0].repeat(8), &pair.repeat(8)).to_bits(), 0, "{pair:?}");
    }
}
