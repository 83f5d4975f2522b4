//! Exact search by keywords, alone or combined with a vector.

use std::ops::Range;

use recallstore_model::filter::{Bitmap, Filter};
use recallstore_storage::{ExecutionMode, StorageResult};

use super::HybridQuery;
use super::postings::TermMatch;
use super::query::{Statistics, TermWeights};
use super::scorer::HybridScorer;
use super::shortlist::Shortlist;
use crate::budget::Work;
use crate::cancellation::check_not_cancelled;
use crate::query::{Matcher, Ranking, Selection};
use crate::view::ViewChunk;
use crate::{AssistantIndex, IndexSnapshot, SearchResults};

pub struct KeywordSearch<'a> {
    query: HybridQuery<'a>,
    snapshot: IndexSnapshot<'a>,
    part_bytes: usize,
    /// What is kept of the previous parts of the current assistant.
    previous_parts: Option<(Statistics, Shortlist)>,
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
    /// An assistant that is scanned in parts may be read again from `snapshot`, `part_bytes` at a
    /// time.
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
            previous_parts: None,
            ranking: Ranking::new(k, min_score, Matcher::new(filter, snapshot.source, mode)),
        }
    }

    /// Call it with each assistant's view, or with all of its parts in order. They must have their
    /// terms. After an error, discard the search.
    pub fn scan_view(&mut self, view: &AssistantIndex) -> StorageResult<()> {
        assert!(view.has_terms, "a keyword search needs a view with terms");
        // A large assistant would exhaust a non-blocking budget only after repeated work.
        self.ranking.matcher.budget.check_work(Work::VisitSlots(view.live_count()))?;
        let (statistics, shortlist) = self.previous_parts.take().unzip();
        let mut statistics = statistics.unwrap_or_else(|| Statistics::new(self.query.keywords));
        let matches = self.find_matches(view)?;
        for (view_chunk, range) in view.iter_chunks().zip(&matches.ranges) {
            let (terms, live_slots) = (view_chunk.chunk.data().terms, view_chunk.get_live_slots());
            statistics.add_chunk(terms, live_slots, &matches.matches[range.clone()]);
            if let Some(vector) = self.query.vector {
                vector.count_embeddings(view_chunk, &mut self.ranking.results);
            }
        }
        let weights = statistics.compute_weights();
        if view.is_last_part() && shortlist.is_none() {
            return self.rank_view(view, &matches, &weights);
        }
        let mut shortlist =
            shortlist.unwrap_or_else(|| Shortlist::new(self.ranking.k, self.part_bytes));
        shortlist.add_part(self.select_slots(view, &matches, &weights)?.build_queue(), &weights)?;
        if view.is_last_part() {
            return self.rank_parts(view, shortlist, &weights);
        }
        self.previous_parts = Some((statistics, shortlist));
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

    /// Ranks the assistant whose parts, up to `last_part`, have been added to `shortlist`.
    fn rank_parts(
        &mut self,
        last_part: &AssistantIndex,
        shortlist: Shortlist,
        weights: &TermWeights,
    ) -> StorageResult<()> {
        let previous_hits = self.ranking.results.hits.clone();
        self.rank_part(&shortlist.build_view(last_part), weights)?;
        if shortlist.is_complete(weights, self.query.vector_weight, self.ranking.get_threshold()) {
            return Ok(());
        }
        drop(shortlist);
        self.ranking.results.hits = previous_hits;
        let mut parts = self.snapshot.iter_view_parts(last_part.assistant(), self.part_bytes)?;
        parts.try_for_each(|part| self.rank_part(&*part?, weights))
    }

    fn rank_part(&mut self, part: &AssistantIndex, weights: &TermWeights) -> StorageResult<()> {
        let matches = self.find_matches(part)?;
        self.rank_view(part, &matches, weights)
    }

    fn rank_view(
        &mut self,
        view: &AssistantIndex,
        matches: &ViewMatches,
        weights: &TermWeights,
    ) -> StorageResult<()> {
        let scorer = self.select_slots(view, matches, weights)?;
        let selections = scorer.selections.iter();
        let slot_count = selections.clone().map(|selection| selection.slot_count).sum();
        let scanned = selections.filter(|_| self.query.vector.is_some());
        let code_bytes = scanned.map(|each| each.slot_count * each.data.code_bytes).sum();
        self.ranking.prepare_view(view, slot_count, Work::ScanCodeBytes(code_bytes))?;
        self.ranking.score_candidates(view.assistant(), scorer.build_queue(), &scorer)
    }

    /// Returns the scorer of the slots of `view` that can be results.
    fn select_slots<'v>(
        &mut self,
        view: &'v AssistantIndex,
        ViewMatches { matches, ranges }: &'v ViewMatches,
        weights: &'v TermWeights,
    ) -> StorageResult<HybridScorer<'v>>
    where
        'a: 'v,
    {
        let (query, matcher) = (self.query, &mut self.ranking.matcher);
        let (mut selections, mut chunks) = (Vec::with_capacity(ranges.len()), Vec::new());
        let result = view.iter_chunks().zip(ranges).try_for_each(|(view_chunk, range)| {
            let matches = &matches[range.clone()];
            let slots = match query.vector {
                Some(_) => view_chunk.get_live_slots(),
                None => collect_slots(matches),
            };
            let rows = matcher.select_slots(view_chunk, slots)?;
            if let Some(selection) = Selection::new(&view_chunk.chunk, rows) {
                selections.push(selection);
                chunks.push((view_chunk, matches));
            }
            Ok(())
        });
        matcher.report_new_columns(view);
        result.map(|()| HybridScorer { query, weights, selections, chunks })
    }
}

fn collect_slots(matches: &[TermMatch]) -> Bitmap {
    let mut slots = Bitmap::default();
    matches.iter().for_each(|term_match| slots.insert(term_match.slot_index.into()));
    slots
}
