//! The score of a search with keywords, and its upper bound.
//!
//! The index gives each memory's exact keyword score. Adding the weighted upper bound of its vector
//! score gives an upper bound of the hybrid score, so the ranking is that of a vector search.

use std::sync::Arc;

use foldhash::HashMap;
use recallstore_model::Entry;
use recallstore_storage::StorageResult;

use super::KeywordQuery;
use super::postings::TermMatch;
use super::query::TermWeights;
use crate::VectorQuery;
use crate::query::{Candidate, CandidateQueue, Scorer, Selection, compute_vector_bounds};
use crate::view::ViewChunk;

/// The components of the score of a search with keywords.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct KeywordScores {
    /// `None` if the search has no vector, and 0 if the memory has no comparable embedding.
    pub vector_score: Option<f64>,
    /// `bm25_score` divided by the sum of the query's IDFs.
    pub keyword_score: f64,
    pub bm25_score: f64,
}

#[derive(Clone, Copy)]
pub struct HybridQuery<'a> {
    pub keywords: &'a KeywordQuery,
    /// Without it, only memories with a term of `keywords` are results.
    pub vector: Option<VectorQuery<'a>>,
    /// From 0 to 1. It is ignored without `vector`.
    pub vector_weight: f64,
}

impl HybridQuery<'_> {
    /// Rounding keeps this and the sum of both parts monotonic, so a bound gives a bound.
    #[inline]
    fn weight_vector_score(self, vector_score: f64) -> f64 {
        self.vector_weight * vector_score
    }

    #[inline]
    fn weight_keyword_score(self, keyword_score: f64) -> f64 {
        (1.0 - self.vector_weight) * keyword_score
    }
}

/// Exceeds the rounding error of a hybrid bound in `f32`, which is below 4.
const COARSE_ROUNDING_MARGIN: f32 = 1e-5;

/// Scores the slots of one view.
pub(super) struct HybridScorer<'a> {
    query: HybridQuery<'a>,
    weights: &'a TermWeights,
    /// The state and the matches of each chunk, by its address. It is never iterated.
    chunks: HashMap<usize, (&'a ViewChunk, &'a [TermMatch])>,
}

/// Reusable memory for the bounds of one chunk.
#[derive(Default)]
pub(super) struct BoundBuffers {
    /// By slot index. All are 0 between chunks.
    bm25_scores: Vec<f64>,
    /// For each selected slot index, its index in the bounds.
    ranks: Vec<u16>,
    vector_bounds: Vec<f32>,
    code_indexes: Vec<u16>,
}

impl<'a> HybridScorer<'a> {
    pub fn new(
        query: HybridQuery<'a>,
        weights: &'a TermWeights,
        chunks: impl Iterator<Item = (&'a ViewChunk, &'a [TermMatch])>,
    ) -> Self {
        let chunks = chunks.map(|each| (Arc::as_ptr(&each.0.chunk).addr(), each)).collect();
        Self { query, weights, chunks }
    }

    fn get_chunk(&self, selection: &Selection<'_>) -> (&'a ViewChunk, &'a [TermMatch]) {
        self.chunks[&std::ptr::from_ref(selection.chunk).addr()]
    }

    pub fn build_queue<'s>(&self, selections: &'s [Selection<'s>]) -> CandidateQueue<'s, f64> {
        let mut buffers = BoundBuffers::default();
        CandidateQueue::new(selections, |index, bounds| {
            self.compute_bounds(&selections[index], &mut buffers, bounds);
        })
    }

    /// Writes an upper bound of the score of each slot of `selection` to `bounds`.
    fn compute_bounds(
        &self,
        selection @ Selection { data, slots, .. }: &Selection<'_>,
        BoundBuffers { bm25_scores, ranks, vector_bounds, code_indexes }: &mut BoundBuffers,
        bounds: &mut [f64],
    ) {
        ranks.resize(data.slots.len(), 0);
        slots.iter().enumerate().for_each(|(rank, slot_index)| ranks[slot_index] = rank as u16);
        bounds.fill(0.0);
        if let Some(VectorQuery { query, kind }) = self.query.vector {
            let (view_chunk, _) = self.get_chunk(selection);
            let comparable_slots = *slots & view_chunk.get_live_slots_of_kind(kind);
            vector_bounds.resize(comparable_slots.len(), 0.0);
            compute_vector_bounds(query, data, &comparable_slots, code_indexes, vector_bounds);
            let vector_bounds = vector_bounds.iter().copied().map(f64::from);
            if vector_bounds.len() == bounds.len() {
                bounds.iter_mut().zip(vector_bounds).for_each(|(bound, value)| *bound = value);
            } else {
                for (slot_index, value) in comparable_slots.iter().zip(vector_bounds) {
                    bounds[usize::from(ranks[slot_index])] = value;
                }
            }
            bounds.iter_mut().for_each(|bound| *bound = self.query.weight_vector_score(*bound));
        }
        self.visit_keyword_parts(selection, bm25_scores, |slot_index, part| {
            bounds[usize::from(ranks[slot_index])] += part;
        });
    }

    /// Turns the cosine bounds of the codes of a chunk into bounds of the scores of `selection`,
    /// whose slots all have a comparable embedding.
    pub fn convert_coarse_bounds(
        &self,
        selection @ Selection { data, .. }: &Selection<'_>,
        buffers: &mut BoundBuffers,
        bounds: &mut [f32],
    ) {
        let weight = self.query.vector_weight as f32;
        bounds.iter_mut().for_each(|bound| *bound = weight * *bound + COARSE_ROUNDING_MARGIN);
        // If every slot has a code, the extents need not be loaded from memory.
        let is_identity = data.extents.len() == bounds.len();
        self.visit_keyword_parts(selection, &mut buffers.bm25_scores, |index, part| {
            let code_index =
                if is_identity { index } else { data.extents[index].code_index.into() };
            bounds[code_index] += part as f32;
        });
    }

    /// Calls `add_part` with the index and the weighted keyword score of each slot of `selection`
    /// that has a match. It may repeat a slot, with a score of 0.
    #[inline]
    fn visit_keyword_parts(
        &self,
        selection @ Selection { data, slots, .. }: &Selection<'_>,
        bm25_scores: &mut Vec<f64>,
        mut add_part: impl FnMut(usize, f64),
    ) {
        let (_, matches) = self.get_chunk(selection);
        let matches = matches.iter().filter(|each| slots.contains(each.slot_index.into()));
        bm25_scores.resize(data.slots.len(), 0.0);
        for term_match in matches.clone() {
            bm25_scores[usize::from(term_match.slot_index)] += self.weights.score_match(term_match);
        }
        for slot_index in matches.map(|term_match| usize::from(term_match.slot_index)) {
            let score = self.weights.normalize_score(std::mem::take(&mut bm25_scores[slot_index]));
            add_part(slot_index, self.query.weight_keyword_score(score));
        }
    }

    /// Returns the search's vector if the embedding of `candidate` is comparable with it.
    fn find_comparable_vector(&self, candidate: Candidate<'_, f64>) -> Option<VectorQuery<'_>> {
        self.query.vector.filter(|vector| candidate.get_slot().embedding_kind == vector.kind as u8)
    }

    /// Sums in the same order as `visit_keyword_parts`. Returns `None` if no term matches.
    fn compute_bm25_score(&self, candidate: Candidate<'_, f64>) -> Option<f64> {
        let (_, mut matches) = self.get_chunk(candidate.selection);
        let slot_matches = std::iter::from_fn(|| {
            let term_index = matches.first()?.term_index;
            let end = matches.partition_point(|each| each.term_index == term_index);
            let term_matches = matches.split_off(..end)?;
            let index = term_matches
                .binary_search_by_key(&candidate.slot_index, |each| each.slot_index.into());
            Some(index.ok().map(|index| &term_matches[index]))
        });
        let scores = slot_matches.flatten().map(|each| self.weights.score_match(each));
        scores.reduce(|sum, score| sum + score)
    }
}

impl Scorer for HybridScorer<'_> {
    type Bound = f64;

    fn get_score_key(&self, candidate: Candidate<'_, f64>) -> u64 {
        let embedding_hash = self
            .find_comparable_vector(candidate)
            .map_or(0, |_| candidate.get_slot().embedding_hash);
        let keyword_score =
            self.compute_bm25_score(candidate).map(|score| self.weights.normalize_score(score));
        embedding_hash ^ keyword_score.map_or(0, f64::to_bits)
    }

    fn estimate_score(&self, candidate: Candidate<'_, f64>) -> f64 {
        let vector_error = (self.find_comparable_vector(candidate))
            .map_or(0.0, |_| candidate.get_code_factors().estimate_score(0.0));
        candidate.bound + self.query.vector_weight * f64::from(vector_error)
    }

    fn compute_score(
        &self,
        candidate: Candidate<'_, f64>,
        entry: Entry<'_>,
    ) -> StorageResult<(f64, Option<KeywordScores>)> {
        let vector_score = (self.find_comparable_vector(candidate))
            .map_or(Ok(0.0), |vector| vector.compute_cosine(candidate, entry))?;
        let bm25_score = self.compute_bm25_score(candidate);
        let keyword_score = bm25_score.map_or(0.0, |score| self.weights.normalize_score(score));
        let scores = KeywordScores {
            vector_score: self.query.vector.map(|_| vector_score),
            keyword_score,
            bm25_score: bm25_score.unwrap_or(0.0),
        };
        let score = self.query.weight_vector_score(vector_score)
            + self.query.weight_keyword_score(keyword_score);
        Ok((score, Some(scores)))
    }
}
