//! Exact search by keywords, alone or combined with a vector.
//!
//! The index gives each memory's exact keyword score. Adding the weighted upper bound of its vector
//! score gives an upper bound of the hybrid score, so the ranking is that of a vector search.

use std::ops::Range;

use recallstore_model::Entry;
use recallstore_model::filter::{Bitmap, Filter};
use recallstore_storage::{ExecutionMode, StorageResult};

use super::KeywordQuery;
use super::postings::TermMatch;
use super::query::{Statistics, TermWeights};
use crate::budget::Work;
use crate::cancellation::check_not_cancelled;
use crate::query::{
    Candidate, CandidateQueue, Matcher, Ranking, Scorer, Selection, compute_vector_bounds,
};
use crate::view::ViewChunk;
use crate::{AssistantIndex, IndexSnapshot, SearchResults, VectorQuery};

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

pub struct KeywordSearch<'a> {
    query: HybridQuery<'a>,
    snapshot: IndexSnapshot<'a>,
    part_bytes: usize,
    /// Of the previous parts of the current assistant.
    partial_statistics: Option<Statistics>,
    ranking: Ranking<'a>,
}

/// The matches of the live slots of one view.
#[derive(Default)]
struct ViewMatches {
    matches: Vec<TermMatch>,
    /// For each chunk, its range in `matches`.
    ranges: Vec<Range<usize>>,
}

impl<'a> KeywordSearch<'a> {
    /// An assistant that is scanned in parts is read again from `snapshot`, `part_bytes` at a time.
    pub fn new(
        query: HybridQuery<'a>,
        k: usize,
        filter: Option<&'a Filter>,
        min_score: Option<f64>,
        snapshot: IndexSnapshot<'a>,
        part_bytes: usize,
        mode: ExecutionMode,
    ) -> Self {
        let vector_weight = query.vector.map_or(0.0, |_| query.vector_weight);
        Self {
            query: HybridQuery { vector_weight, ..query },
            snapshot: snapshot.with_terms(true),
            part_bytes,
            partial_statistics: None,
            ranking: Ranking::new(k, min_score, Matcher::new(filter, snapshot.source, mode)),
        }
    }

    /// Call it with each assistant's view, or with all of its parts in order. They must have their
    /// terms. After an error, discard the search.
    pub fn scan_view(&mut self, view: &AssistantIndex) -> StorageResult<()> {
        assert!(view.has_terms, "a keyword search needs a view with terms");
        // A large assistant would exhaust a non-blocking budget only after repeated work.
        self.ranking.matcher.budget.check_work(Work::VisitSlots(view.live_count()))?;
        let is_first_part = self.partial_statistics.is_none();
        let mut statistics =
            self.partial_statistics.take().unwrap_or_else(|| Statistics::new(self.query.keywords));
        let matches = self.find_matches(view)?;
        for (view_chunk, range) in view.iter_chunks().zip(&matches.ranges) {
            let (terms, live_slots) = (view_chunk.chunk.data().terms, view_chunk.get_live_slots());
            statistics.add_chunk(terms, live_slots, &matches.matches[range.clone()]);
        }
        if !view.is_last_part() {
            self.partial_statistics = Some(statistics);
            return Ok(());
        }
        let weights = statistics.compute_weights();
        if is_first_part {
            return self.rank_view(view, &matches, &weights);
        }
        // No score is known before the last part, and the earlier parts do not fit in memory.
        for part in self.snapshot.iter_view_parts(view.assistant(), self.part_bytes)? {
            let part = &*part?;
            let matches = self.find_matches(part)?;
            self.rank_view(part, &matches, &weights)?;
        }
        Ok(())
    }

    pub fn finish(self) -> SearchResults {
        self.ranking.results
    }

    fn find_matches(&mut self, view: &AssistantIndex) -> StorageResult<ViewMatches> {
        let ViewMatches { mut matches, mut ranges } = ViewMatches::default();
        let (keywords, budget) = (self.query.keywords, &mut self.ranking.matcher.budget);
        let mut has_grown = false;
        let result = view.iter_chunks().try_for_each(|view_chunk @ ViewChunk { chunk, .. }| {
            check_not_cancelled()?;
            let (start, terms, slots) =
                (matches.len(), chunk.data().terms, view_chunk.get_live_slots());
            has_grown |=
                chunk.postings.append_matches(terms, keywords, slots, budget, &mut matches)?;
            ranges.push(start..matches.len());
            budget.record_work(Work::VisitSlots(keywords.terms.len() + matches.len() - start))
        });
        if has_grown {
            view.report_size();
        }
        result.map(|()| ViewMatches { matches, ranges })
    }

    fn rank_view(
        &mut self,
        view: &AssistantIndex,
        ViewMatches { matches, ranges }: &ViewMatches,
        weights: &TermWeights,
    ) -> StorageResult<()> {
        let mut scorer = HybridScorer { query: self.query, weights, chunks: Vec::new() };
        let mut selections = Vec::with_capacity(ranges.len());
        let result = view.iter_chunks().zip(ranges).try_for_each(|(view_chunk, range)| {
            let matches = &matches[range.clone()];
            if let Some(selection) = self.select_slots(view_chunk, matches)? {
                selections.push(selection);
                scorer.chunks.push((view_chunk, matches));
            }
            StorageResult::Ok(())
        });
        self.ranking.matcher.report_new_columns(view);
        result?;
        let slot_count = selections.iter().map(|selection| selection.slot_count).sum();
        let count_code_bytes = |each: &Selection<'_>| each.slot_count * each.data.code_bytes;
        let code_bytes = self.query.vector.map(|_| selections.iter().map(count_code_bytes).sum());
        self.ranking.prepare_view(
            view,
            slot_count,
            Work::ScanCodeBytes(code_bytes.unwrap_or(0)),
        )?;
        let mut buffers = BoundBuffers::default();
        let queue = CandidateQueue::new(&selections, |index, bounds| {
            scorer.compute_bounds(index, &selections[index], &mut buffers, bounds);
        });
        self.ranking.score_candidates(view.assistant(), queue, &scorer)
    }

    fn select_slots<'v>(
        &mut self,
        view_chunk: &'v ViewChunk,
        matches: &[TermMatch],
    ) -> StorageResult<Option<Selection<'v>>> {
        let slots = match self.query.vector {
            Some(vector) => {
                vector.count_embeddings(view_chunk, &mut self.ranking.results);
                view_chunk.get_live_slots()
            }
            None => collect_slots(matches),
        };
        let rows = self.ranking.matcher.select_slots(view_chunk, slots)?;
        Ok(Selection::new(&view_chunk.chunk, rows))
    }
}

fn collect_slots(matches: &[TermMatch]) -> Bitmap {
    let mut slots = Bitmap::default();
    matches.iter().for_each(|term_match| slots.insert(term_match.slot_index.into()));
    slots
}

struct HybridScorer<'a> {
    query: HybridQuery<'a>,
    weights: &'a TermWeights,
    /// The chunk of each selection, with its matches.
    chunks: Vec<(&'a ViewChunk, &'a [TermMatch])>,
}

/// Reusable memory for the bounds of one chunk.
#[derive(Default)]
struct BoundBuffers {
    /// By slot index. All are 0 between chunks.
    bm25_scores: Vec<f64>,
    /// For each selected slot index, its index in the bounds.
    ranks: Vec<u16>,
    vector_bounds: Vec<f32>,
    code_indexes: Vec<u16>,
}

impl HybridScorer<'_> {
    /// Writes an upper bound of the score of each slot of `selection` to `bounds`.
    fn compute_bounds(
        &self,
        selection_index: usize,
        Selection { data, slots, .. }: &Selection<'_>,
        BoundBuffers { bm25_scores, ranks, vector_bounds, code_indexes }: &mut BoundBuffers,
        bounds: &mut [f64],
    ) {
        let (view_chunk, matches) = self.chunks[selection_index];
        bm25_scores.resize(data.slots.len(), 0.0);
        ranks.resize(data.slots.len(), 0);
        slots.iter().enumerate().for_each(|(rank, slot_index)| ranks[slot_index] = rank as u16);
        bounds.fill(0.0);
        if let Some(VectorQuery { query, kind }) = self.query.vector {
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
        let matches = matches.iter().filter(|each| slots.contains(each.slot_index.into()));
        for term_match in matches.clone() {
            bm25_scores[usize::from(term_match.slot_index)] += self.weights.score_match(term_match);
        }
        // The first match of a slot takes its score, and any further one adds 0.
        for slot_index in matches.map(|term_match| usize::from(term_match.slot_index)) {
            let score = self.weights.normalize_score(std::mem::take(&mut bm25_scores[slot_index]));
            bounds[usize::from(ranks[slot_index])] += self.query.weight_keyword_score(score);
        }
    }

    /// Returns the search's vector if the embedding of `candidate` is comparable with it.
    fn find_comparable_vector(&self, candidate: Candidate<'_, f64>) -> Option<VectorQuery<'_>> {
        self.query.vector.filter(|vector| candidate.get_slot().embedding_kind == vector.kind as u8)
    }

    /// Sums in the same order as `compute_bounds`. Returns `None` if no term matches.
    fn compute_bm25_score(&self, candidate: Candidate<'_, f64>) -> Option<f64> {
        let (_, mut matches) = self.chunks[candidate.selection_index];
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
