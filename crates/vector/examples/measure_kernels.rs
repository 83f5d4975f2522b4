//! Times each kernel, and counts the exact scores that a top 10 needs.
//!
//! `cargo run --release -p recallstore-vector --example measure_kernels [FILE]...`
//!
//! Each optional file holds real embeddings: rows of 384 little-endian f32 values.

use std::hint::black_box;
use std::time::Instant;

use fastrand::Rng;
use recallstore_vector::{
    CoarseCodes, CoarseQuery, CodeFactors, Kernel, Query, embed_text, encode_vector, get_code_bytes,
};

const DIMENSION: usize = 384;
const TOP_K: usize = 10;
const QUERY_COUNT: usize = 100;

struct Corpus {
    embeddings: Vec<Vec<u8>>,
    codes: Vec<u8>,
    factors: Vec<CodeFactors>,
}

impl Corpus {
    fn new(vectors: &[Vec<f32>]) -> Self {
        let embeddings: Vec<Vec<u8>> =
            vectors.iter().map(|row| row.iter().flat_map(|x| x.to_le_bytes()).collect()).collect();
        let mut codes = vec![0; vectors.len() * get_code_bytes(DIMENSION)];
        let slots = embeddings.iter().zip(codes.chunks_mut(get_code_bytes(DIMENSION)));
        let factors = slots.map(|(embedding, code)| encode_vector(embedding, code)).collect();
        Self { embeddings, codes, factors }
    }

    /// Scores in descending order of bound, until the bound excludes the rest.
    fn count_rescores(&self, query: &Query) -> usize {
        let mut bounds = vec![0.0; self.factors.len()];
        query.compute_upper_bounds(&self.codes, &self.factors, &mut bounds);
        let mut candidates: Vec<_> = bounds.into_iter().zip(&self.embeddings).collect();
        candidates.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
        let mut scores: Vec<f64> = Vec::new();
        for (bound, embedding) in candidates {
            if scores.get(TOP_K - 1).is_some_and(|&threshold| f64::from(bound) < threshold) {
                break;
            }
            let score = query.compute_score(embedding);
            scores.insert(scores.partition_point(|&other| other > score), score);
        }
        scores.len()
    }
}

fn generate_gaussian_vector(rng: &mut Rng) -> Vec<f32> {
    let mut sample =
        || (-2.0 * (1.0 - rng.f32()).ln()).sqrt() * (std::f32::consts::TAU * rng.f32()).cos();
    (0..DIMENSION).map(|_| sample() / (DIMENSION as f32).sqrt()).collect()
}

/// The vectors share a centre of about unit length, whose first component is `outlier`.
fn generate_cluster(count: usize, mean_cosine: f32, outlier: f32) -> Vec<Vec<f32>> {
    let mut rng = Rng::with_seed(1);
    let mut centre = generate_gaussian_vector(&mut rng);
    centre.iter_mut().for_each(|value| *value *= (1.0 - outlier * outlier).sqrt());
    centre[0] = outlier;
    let mix = |(noise, centre): (f32, f32)| {
        mean_cosine.sqrt() * centre + (1.0 - mean_cosine).sqrt() * noise
    };
    (0..count)
        .map(|_| {
            generate_gaussian_vector(&mut rng).into_iter().zip(centre.clone()).map(mix).collect()
        })
        .collect()
}

fn report_rescores(label: &str, vectors: &[Vec<f32>]) {
    let (queries, stored) = vectors.split_at(QUERY_COUNT);
    let corpus = Corpus::new(stored);
    let total: usize = queries.iter().map(|query| corpus.count_rescores(&Query::new(query))).sum();
    println!(
        "{label}, {} vectors: {:.1} rescores",
        stored.len(),
        total as f64 / QUERY_COUNT as f64
    );
}

/// Prints the best of several rounds, since other processes only ever add time.
fn report_time(label: &str, vectors_per_call: usize, mut operation: impl FnMut()) {
    let call_count = 5_000usize.div_ceil(vectors_per_call);
    let rounds = (0..15).map(|_| {
        let start = Instant::now();
        (0..call_count).for_each(|_| operation());
        start.elapsed().as_secs_f64() * 1e9 / (call_count * vectors_per_call) as f64
    });
    println!("  {label}: {:.1} ns", rounds.fold(f64::INFINITY, f64::min));
}

fn report_kernel_times(kernel: Kernel) {
    println!("{}, per vector", kernel.name());
    let vectors = generate_cluster(1_000, 0.5, 0.0);
    let Corpus { embeddings, codes, factors } = Corpus::new(&vectors);
    let query = Query::with_kernel(&vectors[0], kernel);
    let mut code = vec![0; get_code_bytes(DIMENSION)];
    report_time("encode", 1, || _ = black_box(kernel.encode_vector(&embeddings[1], &mut code)));
    report_time("new query", 1, || _ = black_box(Query::with_kernel(&vectors[0], kernel)));
    report_time("exact score", 1, || _ = black_box(query.compute_score(&embeddings[1])));

    let (codes, factors) = (codes.repeat(1_000), factors.repeat(1_000));
    let mut bounds = vec![0.0; factors.len()];
    for count in [133, 3_000, 30_000, 1_000_000] {
        report_time(&format!("scan {count}"), count, || {
            query.compute_upper_bounds(
                &codes[..count * code.len()],
                &factors[..count],
                &mut bounds[..count],
            );
        });
    }
    let encode_chunk = |index: usize| {
        let codes = &codes[index * 1_000 * code.len()..][..1_000 * code.len()];
        CoarseCodes::with_kernel(codes, &factors[..1_000], kernel)
    };
    report_time("encode coarse", 1_000, || _ = black_box(encode_chunk(0)));
    let (chunks, coarse_query) =
        (Vec::from_iter((0..1_000).map(encode_chunk)), CoarseQuery::new(&query));
    for count in [3_000, 30_000, 1_000_000] {
        report_time(&format!("coarse scan {count}"), count, || {
            for (chunk, bounds) in chunks.iter().zip(bounds[..count].chunks_mut(1_000)) {
                coarse_query.compute_upper_bounds(chunk, bounds);
            }
        });
    }
    let mut rng = Rng::with_seed(2);
    let chunk_length = 50_000;
    let selected: Vec<u16> = (0..chunk_length as u16).filter(|_| rng.u8(..10) == 0).collect();
    let bounds = &mut bounds[..selected.len()];
    report_time("scan 10% of 1000000", factors.len() / chunk_length * selected.len(), || {
        for (codes, factors) in
            codes.chunks(chunk_length * code.len()).zip(factors.chunks(chunk_length))
        {
            query.compute_selected_upper_bounds(codes, factors, &selected, bounds);
        }
    });
}

fn main() -> std::io::Result<()> {
    Kernel::list_available().into_iter().for_each(report_kernel_times);
    println!("embedder, per text");
    for (label, text) in [
        ("English", "The user prefers window seats and vegetarian meals on long flights."),
        ("Russian", "Пользователь предпочитает места у окна и вегетарианское питание."),
    ] {
        report_time(label, 1, || _ = black_box(embed_text(black_box(text), DIMENSION)));
    }
    for (label, mean_cosine, outlier) in
        [("wide", 0.0, 0.0), ("narrow", 0.8, 0.0), ("narrow with an outlier", 0.8, 0.7)]
    {
        for count in [10_000, 100_000] {
            report_rescores(label, &generate_cluster(QUERY_COUNT + count, mean_cosine, outlier));
        }
    }
    for path in std::env::args().skip(1) {
        let decode_row =
            |row: &[u8]| row.as_chunks().0.iter().map(|x| f32::from_le_bytes(*x)).collect();
        let vectors: Vec<_> = std::fs::read(&path)?.chunks(DIMENSION * 4).map(decode_row).collect();
        report_rescores(&path, &vectors);
    }
    Ok(())
}
