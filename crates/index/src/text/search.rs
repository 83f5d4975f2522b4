//! Exact search by keywords, alone or combined with a vector.

use std::ops::Range;

use recallstore_model::DateTime;
use recallstore_model::filter::{Bitmap, Filter, RowSelection};
use recallstore_storage::{ExecutionMode, StorageResult, run_without_suspension};
use recallstore_vector::prefetch_bytes;

use super::HybridQuery;
use super::postings::TermMatch;
use super::query::{Statistics, TermWeights};
use super::scorer::{BoundBuffers, HybridScorer};
use super::shortlist::Shortlist;
use crate::budget::Work;
use crate::cancellation::check_not_cancelled;
use crate::query::{CoarseScan, Matcher, Ranking, Selection};
use crate::view::ViewChunk;
use crate::{AssistantIndex, IndexSnapshot, SearchResults, VectorQuery};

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

impl ViewMatches {
    fn iter_chunks<'v>(
        &'v self,
        view: &'v AssistantIndex,
    ) -> impl Iterator<Item = (&'v ViewChunk, &'v [TermMatch])> {
        view.iter_chunks().zip(self.ranges.iter().map(|range| &self.matches[range.clone()]))
    }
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

    /// Omits the memories that have expired at `date`. They still count in the BM25 statistics.
    pub fn with_date(mut self, date: DateTime) -> Self {
        self.ranking.matcher.date = date;
        self
    }

    /// Call it with each assistant's view, or with all of its parts in order. They must have their
    /// terms. After an error, discard the search. It is pending while it has deferred reads.
    pub async fn scan_view(&mut self, view: &AssistantIndex) -> StorageResult<()> {
        assert!(view.has_terms, "a keyword search needs a view with terms");
        // A large assistant would exhaust a non-blocking budget only after repeated work.
        self.ranking.matcher.budget.check_work(Work::VisitSlots(view.live_count()))?;
        let (statistics, shortlist) = self.previous_parts.take().unzip();
        let mut statistics = statistics.unwrap_or_else(|| Statistics::new(self.query.keywords));
        let matches = self.find_matches(view)?;
        for (view_chunk, matches) in matches.iter_chunks(view) {
            let (terms, live_slots) = (view_chunk.chunk.data().terms, view_chunk.get_live_slots());
            statistics.add_chunk(terms, live_slots, matches);
            if let Some(vector) = self.query.vector {
                vector.count_embeddings(view_chunk, &mut self.ranking);
            }
        }
        let weights = statistics.compute_weights();
        if view.is_last_part() && shortlist.is_none() {
            return self.rank_view(view, &matches, &weights).await;
        }
        let mut shortlist =
            shortlist.unwrap_or_else(|| Shortlist::new(self.ranking.k, self.part_bytes));
        let scorer = HybridScorer::new(self.query, &weights, matches.iter_chunks(view));
        let selections = Vec::from_iter(self.select_slots(view, &matches)?.into_iter().flatten());
        shortlist.add_part(scorer.build_queue(&selections), &weights)?;
        if view.is_last_part() {
            // Only a blocking call has parts, so this is never suspended.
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
        let chunks = Vec::from_iter(view.iter_chunks());
        let result = chunks.iter().enumerate().try_for_each(
            |(index, view_chunk @ ViewChunk { chunk, .. })| {
                check_not_cancelled()?;
                // A lookup is a chain of three cache misses. Each is started one chunk before the next.
                let find_chunk =
                    |distance: usize| chunks.get(index + distance).map(|each| &*each.chunk);
                find_chunk(3).inspect(|chunk| prefetch_bytes(std::slice::from_ref(*chunk)));
                find_chunk(2).inspect(|chunk| chunk.postings.prefetch_bucket_starts(keywords));
                find_chunk(1).inspect(|chunk| chunk.postings.prefetch_buckets(keywords));
                let (start, terms, slots) =
                    (matches.len(), chunk.data().terms, view_chunk.get_live_slots());
                has_grown |=
                    chunk.postings.append_matches(terms, keywords, slots, budget, &mut matches)?;
                ranges.push(start..matches.len());
                budget.record_work(Work::VisitSlots(keywords.terms.len() + matches.len() - start))
            },
        );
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
        run_without_suspension(self.rank_view(part, &matches, weights))
    }

    async fn rank_view(
        &mut self,
        view: &AssistantIndex,
        matches: &ViewMatches,
        weights: &TermWeights,
    ) -> StorageResult<()> {
        let scorer = HybridScorer::new(self.query, weights, matches.iter_chunks(view));
        let [compared, uncompared] = self.select_slots(view, matches)?;
        let slot_count = compared.iter().chain(&uncompared).map(|each| each.slot_count).sum();
        let code_bytes = compared.iter().map(|each| each.slot_count * each.data.code_bytes).sum();
        let mut coarse_scan = None;
        if let Some(VectorQuery { query, .. }) = self.query.vector {
            let (k, budget) = (self.ranking.k, &mut self.ranking.matcher.budget);
            let buffers = &mut BoundBuffers::default();
            coarse_scan =
                CoarseScan::new(query, k, view, &compared, budget, |selection, bounds| {
                    scorer.convert_coarse_bounds(selection, buffers, bounds);
                })?;
        }
        self.ranking.prepare_view(view, slot_count, Work::ScanCodeBytes(code_bytes))?;
        if let Some(coarse_scan) = coarse_scan {
            self.rank_slots(view, &coarse_scan.select_first_round(), &scorer).await?;
            let selections = coarse_scan.select_second_round(self.ranking.get_threshold());
            self.rank_slots(view, &selections, &scorer).await?;
        } else {
            self.rank_slots(view, &compared, &scorer).await?;
        }
        self.rank_slots(view, &uncompared, &scorer).await
    }

    async fn rank_slots(
        &mut self,
        view: &AssistantIndex,
        selections: &[Selection<'_>],
        scorer: &HybridScorer<'_>,
    ) -> StorageResult<()> {
        self.ranking
            .score_candidates(view.assistant(), scorer.build_queue(selections), scorer)
            .await
    }

    /// Returns the slots of `view` that can be results: first those whose embeddings are compared
    /// with the search's vector, and then the others.
    fn select_slots<'v>(
        &mut self,
        view: &'v AssistantIndex,
        matches: &'v ViewMatches,
    ) -> StorageResult<[Vec<Selection<'v>>; 2]> {
        let (matcher, mut selections) = (&mut self.ranking.matcher, [Vec::new(), Vec::new()]);
        let result = matches.iter_chunks(view).try_for_each(|(view_chunk, matches)| {
            let (slots, compared_slots) = match self.query.vector {
                Some(VectorQuery { kind, .. }) => {
                    (view_chunk.get_live_slots(), view_chunk.get_live_slots_of_kind(kind))
                }
                None => (collect_slots(matches), Bitmap::default()),
            };
            let RowSelection { rows, undecided_rows } = matcher.select_slots(view_chunk, slots)?;
            for (list, rows) in
                selections.iter_mut().zip([rows & compared_slots, rows - compared_slots])
            {
                let rows = RowSelection { rows, undecided_rows: undecided_rows & rows };
                list.extend(Selection::new(&view_chunk.chunk, rows));
            }
            Ok(())
        });
        matcher.report_new_columns(view);
        result.map(|()| selections)
    }
}

fn collect_slots(matches: &[TermMatch]) -> Bitmap {
    let mut slots = Bitmap::default();
    matches.iter().for_each(|term_match| slots.insert(term_match.slot_index.into()));
    slots
}
