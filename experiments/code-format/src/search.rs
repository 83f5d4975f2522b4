//! The state of one top-10 search. A log read is counted, and replaced by a table lookup.

use recallstore_vector::Query;

use crate::dataset::{Dataset, Vector};
use crate::queue::BoundQueue;

pub const HIT_COUNT: usize = 10;

/// A query with its brute-force answer.
pub struct Probe {
    pub vector: Vector,
    pub query: Query,
    scores: Vec<f32>,
    expected: Vec<f32>,
}

pub fn prepare_probes(dataset: &Dataset) -> Vec<Probe> {
    let mut probes: Vec<_> = (dataset.count..dataset.count + dataset.query_count)
        .map(&dataset.get_vector)
        .map(|vector| Probe {
            vector,
            query: Query::new(&vector),
            scores: vec![],
            expected: vec![],
        })
        .collect();
    for vector in dataset.iter_vectors() {
        for probe in &mut probes {
            let score = probe.query.compute_score(bytemuck::bytes_of(&vector)) as f32;
            probe.scores.push(score);
            insert_score(&mut probe.expected, score);
        }
    }
    probes
}

pub fn insert_score(best_scores: &mut Vec<f32>, score: f32) {
    best_scores.insert(best_scores.partition_point(|other| *other > score), score);
    best_scores.truncate(HIT_COUNT);
}

pub fn get_threshold(best_scores: &[f32]) -> f32 {
    best_scores.get(HIT_COUNT - 1).copied().unwrap_or(f32::MIN)
}

pub struct Search<'a> {
    pub probe: &'a Probe,
    pub scanned_bytes: usize,
    pub read_count: usize,
    pub best_scores: Vec<f32>,
}

impl<'a> Search<'a> {
    pub fn new(probe: &'a Probe) -> Self {
        Self { probe, scanned_bytes: 0, read_count: 0, best_scores: Vec::new() }
    }

    /// Scores best bound first. `get_id` maps an index of `bounds` to an index of the dataset.
    pub fn score_candidates(&mut self, bounds: Vec<f32>, get_id: impl Fn(usize) -> usize) {
        let mut queue = BoundQueue::new(bounds);
        while let Some(index) = queue.pop_index(get_threshold(&self.best_scores)) {
            self.read_count += 1;
            insert_score(&mut self.best_scores, self.probe.scores[get_id(index)]);
        }
    }

    pub fn assert_exact(&self) {
        assert_eq!(self.best_scores, self.probe.expected, "the top scores differ from brute force");
    }
}
