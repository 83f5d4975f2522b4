use fastrand::Rng;
use recallstore_vector::{
    CoarseCodes, CoarseQuery, CodeFactors, Kernel, Query, encode_vector, get_code_bytes,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::generators::{generate_dimension, generate_vector, to_le_bytes};

#[derive(Debug, PartialEq)]
struct Outputs {
    codes: Vec<u8>,
    factors: Vec<CodeFactors>,
    bounds: Vec<f32>,
    coarse_bounds: Vec<f32>,
    scores: Vec<f64>,
}

fn run_kernel(kernel: Kernel, query: &[f32], vectors: &[Vec<f32>]) -> Outputs {
    let stride = get_code_bytes(query.len());
    let query = Query::with_kernel(query, kernel);
    let embeddings: Vec<_> = vectors.iter().map(|vector| to_le_bytes(vector)).collect();
    let mut codes = vec![0xa5; vectors.len() * stride];
    let slots = embeddings.iter().zip(codes.chunks_mut(stride));
    let factors: Vec<_> = slots.map(|(bytes, code)| kernel.encode_vector(bytes, code)).collect();
    let mut bounds = vec![f32::NAN; vectors.len()];
    query.compute_upper_bounds(&codes, &factors, &mut bounds);
    let scores = embeddings.iter().map(|bytes| query.compute_score(bytes)).collect();
    let mut coarse_bounds = vec![f32::NAN; vectors.len()];
    let coarse_codes = CoarseCodes::with_kernel(&codes, &factors, kernel);
    CoarseQuery::new(&query).compute_upper_bounds(&coarse_codes, &mut coarse_bounds);
    Outputs { codes, factors, bounds, coarse_bounds, scores }
}

/// Checks that all kernels agree with the portable one, and that every bound holds.
fn check_kernels(query: &[f32], vectors: &[Vec<f32>], seed: u64) -> Outputs {
    let mut kernels = Kernel::list_available();
    let expected = run_kernel(kernels.pop().unwrap(), query, vectors);
    for kernel in kernels {
        assert!(run_kernel(kernel, query, vectors) == expected, "{}, seed {seed}", kernel.name());
    }
    for (&bound, &score) in expected.bounds.iter().zip(&expected.scores) {
        assert!(
            bound < 2.0 && f64::from(bound) >= score,
            "bound {bound}, score {score}, seed {seed}"
        );
    }
    // The proof derives a coarse bound from the other one.
    for (&coarse_bound, &bound) in expected.coarse_bounds.iter().zip(&expected.bounds) {
        assert!((bound..5.0).contains(&coarse_bound), "{coarse_bound} < {bound}, seed {seed}");
    }
    expected
}

fn generate_uniform_vector(rng: &mut Rng, dimension: usize) -> Vec<f32> {
    (0..dimension).map(|_| rng.f32() - 0.5).collect()
}

fn normalize_vector(vector: Vec<f32>) -> Vec<f32> {
    let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    vector.into_iter().map(|value| value / norm).collect()
}

/// Returns the unit vector that the code of `vector` stands for. The codes of the basis vectors
/// are the columns of the rotation, so dot products with them invert it.
fn reconstruct_vector(vector: &[f32]) -> Vec<f32> {
    let compute_code = |vector: &[f32]| {
        let mut code = vec![0; get_code_bytes(vector.len())];
        encode_vector(&to_le_bytes(vector), &mut code);
        code.into_iter().map(|byte| f32::from(byte.cast_signed()))
    };
    let code = compute_code(vector);
    let components = (0..vector.len()).map(|axis| {
        let basis: Vec<_> = (0..vector.len()).map(|index| f32::from(index == axis)).collect();
        compute_code(&basis).zip(code.clone()).map(|(left, right)| left * right).sum()
    });
    normalize_vector(components.collect())
}

#[test]
fn kernels_agree_and_bounds_hold_on_extreme_vectors() {
    println!(
        "kernels: {:?}",
        Vec::from_iter(Kernel::list_available().into_iter().map(Kernel::name))
    );
    for seed in 0..1_500 {
        let mut rng = Rng::with_seed(seed);
        let dimension = generate_dimension(&mut rng);
        let query = generate_vector(&mut rng, dimension);
        let mut vectors = vec![query.clone(), query.iter().map(|value| -value).collect()];
        vectors.extend((0..rng.usize(..20)).map(|_| generate_vector(&mut rng, dimension)));
        check_kernels(&query, &vectors, seed);
    }
}

/// A random query is nearly orthogonal to the quantization error, and would pass with a bound that
/// is far too low. These queries lie in the plane of the code and its error, where it is attained.
#[test]
fn bound_is_tight_for_worst_case_queries() {
    for seed in 0..30 {
        let mut rng = Rng::with_seed(seed);
        let dimension = rng.choice([2, 16, 128, 384, 1024]).unwrap();
        let vectors = [normalize_vector(generate_uniform_vector(&mut rng, dimension))];
        let decoded = reconstruct_vector(&vectors[0]);
        let error = normalize_vector(vectors[0].iter().zip(&decoded).map(|(x, c)| x - c).collect());
        for degrees in 0..=180u8 {
            let (sine, cosine) = f32::from(degrees).to_radians().sin_cos();
            let query: Vec<_> =
                decoded.iter().zip(&error).map(|(c, e)| cosine * c + sine * e).collect();
            let outputs = check_kernels(&query, &vectors, seed);
            let excess = f64::from(outputs.bounds[0]) - outputs.scores[0];
            assert!(excess < 3e-4, "excess {excess}, seed {seed}, {degrees} degrees");
        }
    }
}

#[test]
fn saturated_codes_do_not_overflow() {
    for dimension in [384, 512, 640, 4096] {
        // The rotation spreads the first row of each block evenly over all its components.
        let vector: Vec<_> = (0..dimension).map(|index| f32::from(index % 128 < 16)).collect();
        let outputs = check_kernels(&vector, std::slice::from_ref(&vector), 0);
        assert!(outputs.codes.iter().all(|byte| byte.cast_signed().abs() == 127));
    }
}

#[test]
fn zero_and_non_finite_vectors_have_bounds() {
    let vectors = [0.0, f32::NAN, f32::NEG_INFINITY, 1.0].map(|value| vec![value, 0.0, -value]);
    for query in &vectors {
        check_kernels(query, &vectors, 0);
        check_kernels(query, &[], 0);
    }
}

#[test]
fn selected_bounds_equal_dense_bounds() {
    for seed in 0..60 {
        let mut rng = Rng::with_seed(seed);
        let dimension = generate_dimension(&mut rng);
        let vectors: Vec<_> = (0..70).map(|_| generate_vector(&mut rng, dimension)).collect();
        let selected: Vec<_> = (0..seed * 2).map(|_| rng.u16(..70)).collect();
        let Outputs { codes, factors, bounds, .. } = check_kernels(&vectors[0], &vectors, seed);
        let expected: Vec<_> = selected.iter().map(|&slot| bounds[usize::from(slot)]).collect();
        for kernel in Kernel::list_available() {
            let mut actual = vec![f32::NAN; selected.len()];
            let query = Query::with_kernel(&vectors[0], kernel);
            query.compute_selected_upper_bounds(&codes, &factors, &selected, &mut actual);
            assert_eq!(actual, expected, "{}, seed {seed}", kernel.name());
        }
    }
}

/// Index files store codes, and replicas of different releases must agree on scores.
#[test]
fn code_and_score_match_golden_values() {
    let [query, vector] = [7, 11].map(|step| {
        Vec::from_iter((0..300u16).map(|index| f32::from(index * step % 101) / 37.0 - 1.0))
    });
    let outputs = check_kernels(&query, &[vector], 0);
    assert_eq!(
        (xxh3_64(&outputs.codes), outputs.bounds[0], outputs.scores[0]),
        (8531584082401640732, 0.22451198, 0.21828375199331077)
    );
}

#[test]
fn coarse_bounds_exclude_other_topics_also_if_all_vectors_are_close() {
    for shared_weight in [0.0, 3.0] {
        let rng = &mut Rng::with_seed(0);
        let [shared, topic] = [(); 2].map(|()| generate_uniform_vector(rng, 384));
        let mut generate_memory = |topic_weight: f32| {
            let components = generate_uniform_vector(rng, 384).into_iter().zip(&shared).zip(&topic);
            let mix = |((own, shared), topic)| own + shared_weight * shared + topic_weight * topic;
            components.map(mix).collect::<Vec<f32>>()
        };
        let query = generate_memory(2.0);
        let vectors = Vec::from_iter(
            (0..1000).map(|index| generate_memory(if index < 10 { 2.0 } else { 0.0 })),
        );
        let Outputs { coarse_bounds, scores, .. } = check_kernels(&query, &vectors, 0);
        let tenth_score = scores[..10].iter().copied().fold(1.0, f64::min);
        let remaining = coarse_bounds.iter().filter(|bound| f64::from(**bound) >= tenth_score);
        assert_eq!(remaining.count(), 10, "shared weight {shared_weight}");
    }
}
