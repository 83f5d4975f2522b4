//! Exact top-k ranking: scores candidates best first, until the bound excludes the rest.

use foldhash::HashMap;
use recallstore_model::{Entry, OwnedEntry};
use recallstore_storage::{StorageResult, reduce_memory_charge};
use recallstore_vector::prefetch_bytes;

use super::candidates::{Bound, Candidate, CandidateQueue};
use super::matcher::Matcher;
use crate::budget::Work;
use crate::entry_source::MAX_BATCH_LENGTH;
use crate::{AssistantIndex, KeywordScores};

/// Candidates that a batch may have beyond the missing hits, so that their reads overlap.
const MAX_SPECULATIVE_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq)]
pub struct SearchHit {
    pub entry: OwnedEntry,
    pub score: f64,
    /// Present if the search has keywords.
    pub keyword_scores: Option<KeywordScores>,
}

impl SearchHit {
    fn ranks_before(&self, score: f64, assistant: &str, id: &[u8]) -> bool {
        let entry = self.entry.as_entry();
        self.score > score
            || (self.score == score && (entry.assistant(), entry.id().as_bytes()) < (assistant, id))
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SearchResults {
    /// Ordered by descending score, then by assistant and id.
    pub hits: Vec<SearchHit>,
    /// The live memories of the other embedding kind, whatever the filter.
    pub skipped_count: usize,
    /// The live memories of the query's embedding kind, whatever the filter.
    pub comparable_count: usize,
}

/// Defines the score of one kind of search.
pub(crate) trait Scorer {
    type Bound: Bound;

    /// Returns a hash of all that the score depends on. Candidates with equal keys have equal scores.
    fn get_score_key(&self, candidate: Candidate<'_, Self::Bound>) -> u64;

    /// Returns a value that is usually just below the score. It only affects the batch sizes.
    fn estimate_score(&self, candidate: Candidate<'_, Self::Bound>) -> f64;

    /// Returns the exact score, which must not exceed the candidate's bound, and its components.
    fn compute_score(
        &self,
        candidate: Candidate<'_, Self::Bound>,
        entry: Entry<'_>,
    ) -> StorageResult<(f64, Option<KeywordScores>)>;
}

/// The best `k` matches among the candidates so far.
pub(crate) struct Ranking<'a> {
    pub k: usize,
    min_score: f64,
    pub matcher: Matcher<'a>,
    pub results: SearchResults,
    /// The score of each score key that was read after a first batch. It is never iterated.
    known_scores: HashMap<u64, f64>,
}

impl<'a> Ranking<'a> {
    pub fn new(k: usize, min_score: Option<f64>, matcher: Matcher<'a>) -> Self {
        let min_score = min_score.unwrap_or(f64::NEG_INFINITY);
        let (results, known_scores) = Default::default();
        Self { k, min_score, matcher, results, known_scores }
    }

    /// Reserves the `work` of computing the bounds of `slot_count` candidates of `view`.
    pub fn prepare_view(
        &mut self,
        view: &AssistantIndex,
        slot_count: usize,
        work: Work,
    ) -> StorageResult<()> {
        let hit_count = slot_count.min(self.k);
        self.matcher.budget.reserve_work(work)?;
        self.matcher.budget.check_work(Work::ReadEntries(hit_count))?;
        self.results.hits.reserve(hit_count + 1);
        self.matcher.attach_view(view, true);
        Ok(())
    }

    pub async fn score_candidates<S: Scorer>(
        &mut self,
        assistant: &str,
        mut queue: CandidateQueue<'_, S::Bound>,
        scorer: &S,
    ) -> StorageResult<()> {
        let mut is_first_batch = true;
        loop {
            let is_first = std::mem::take(&mut is_first_batch);
            let batch = self.take_batch(assistant, &mut queue, scorer, is_first);
            if batch.is_empty() {
                return Ok(());
            }
            let entries = self.matcher.wait_for_memories(&batch).await?;
            for (candidate, entry) in batch.into_iter().zip(entries) {
                let score = self.score_candidate(assistant, candidate, entry, scorer)?;
                // A search without many ties ends after its first batch, and so needs no table.
                if let Some(score) = score.filter(|_| !is_first) {
                    self.known_scores.insert(scorer.get_score_key(candidate), score);
                }
            }
            let hits = self.results.hits.iter();
            reduce_memory_charge(hits.map(|hit| hit.entry.as_entry().byte_count()).sum());
        }
    }

    /// Takes a candidate for each missing hit, and those that the k-th hit is unlikely to exclude.
    fn take_batch<'q, S: Scorer>(
        &self,
        assistant: &str,
        queue: &mut CandidateQueue<'q, S::Bound>,
        scorer: &S,
        is_first: bool,
    ) -> Vec<Candidate<'q, S::Bound>> {
        let mut threshold = self.get_threshold();
        let missing_count = self.k - self.results.hits.len();
        let max_length = MAX_BATCH_LENGTH.min(missing_count + MAX_SPECULATIVE_COUNT);
        // A keyword bound can be the exact score, and then ties are decided without a read.
        let is_losing_tie =
            |Candidate { selection, slot_index, bound, .. }: Candidate<'_, S::Bound>| {
                self.get_kth_hit().is_some_and(|hit| {
                    hit.score == bound.into()
                        && hit.ranks_before(hit.score, assistant, selection.data.get_id(slot_index))
                })
            };
        let is_losing_copy = |candidate: Candidate<'_, S::Bound>| {
            let id = candidate.selection.data.get_id(candidate.slot_index);
            let score = self.known_scores.get(&scorer.get_score_key(candidate));
            score.is_some_and(|score| self.is_excluded(*score, assistant, id))
        };
        let (mut batch, mut copy_count) = (Vec::with_capacity(max_length), 0_usize);
        while batch.len() < max_length
            && let Some(candidate) = queue.pop_candidate(threshold, is_losing_tie)
        {
            if !self.known_scores.is_empty() && is_losing_copy(candidate) {
                copy_count += 1;
                // A pass over all ties is cheaper for each, and this bounds the number of passes.
                if copy_count >= MAX_BATCH_LENGTH && copy_count.is_power_of_two() {
                    queue.drop_ties(candidate.bound, is_losing_copy);
                }
                continue;
            }
            prefetch_bytes(std::slice::from_ref(candidate.get_slot()));
            batch.push(candidate);
            // After the first batch, hits are missing because the filter rejects entries.
            if is_first && batch.len() == missing_count {
                threshold = threshold.max(scorer.estimate_score(candidate).next_up());
            }
        }
        batch
    }

    /// Adds the candidate to the hits if it belongs there. Returns its score, if that was needed.
    fn score_candidate<S: Scorer>(
        &mut self,
        assistant: &str,
        candidate: Candidate<'_, S::Bound>,
        entry: OwnedEntry,
        scorer: &S,
    ) -> StorageResult<Option<f64>> {
        let Candidate { selection, slot_index, bound, .. } = candidate;
        // The k-th hit may have improved since the candidate was taken.
        if self.get_kth_hit().is_some_and(|hit| hit.score > bound.into())
            || selection.undecided_slots.contains(slot_index)
                && !self.matcher.check_entry(selection.chunk, entry.as_entry())?
        {
            return Ok(None);
        }
        let (score, keyword_scores) = scorer.compute_score(candidate, entry.as_entry())?;
        let id = entry.as_entry().id().as_bytes();
        if !self.is_excluded(score, assistant, id) {
            let hits = &mut self.results.hits;
            let rank = hits.partition_point(|hit| hit.ranks_before(score, assistant, id));
            hits.insert(rank, SearchHit { entry, score, keyword_scores });
            hits.truncate(self.k);
        }
        Ok(Some(score))
    }

    /// Returns the score that a further hit must reach.
    pub fn get_threshold(&self) -> f64 {
        self.get_kth_hit().map_or(self.min_score, |hit| hit.score)
    }

    fn get_kth_hit(&self) -> Option<&SearchHit> {
        self.results.hits.get(self.k - 1)
    }

    fn is_excluded(&self, score: f64, assistant: &str, id: &[u8]) -> bool {
        score < self.min_score
            || self.get_kth_hit().is_some_and(|hit| hit.ranks_before(score, assistant, id))
    }
}
