//! The terms of a keyword query, and their BM25 weights in one assistant.

use recallstore_model::filter::Bitmap;

use super::postings::TermMatch;
use super::terms::{TermHash, TermLists, hash_term};
use super::tokenize_text;

/// How quickly further repetitions of a term stop adding to the score.
const K1: f64 = 1.2;
/// How much a text's length reduces its score.
const B: f64 = 0.75;

/// The distinct terms of a query, in ascending order of their text. A score is summed in that
/// order, so it depends neither on the order of the query's words nor on the index layout.
#[derive(Clone, Debug)]
pub struct KeywordQuery {
    pub(super) terms: Vec<TermHash>,
    /// Each term with its index in `terms`, ordered by hash.
    sorted_terms: Vec<(TermHash, u16)>,
    /// Has the `get_filter_index` of each term, so that a scan rejects most others in one test.
    filter: Bitmap,
}

impl KeywordQuery {
    /// `keywords` must be within `MAX_KEYWORDS_BYTES`, so that a term's index fits 16 bits.
    pub fn new(keywords: &str) -> Self {
        let mut terms = tokenize_text(keywords);
        terms.sort_unstable();
        terms.dedup();
        let terms = Vec::from_iter(terms.iter().map(|term| hash_term(term)));
        let mut sorted_terms = Vec::from_iter(terms.iter().copied().zip(0..));
        sorted_terms.sort_unstable();
        let mut filter = Bitmap::default();
        terms.iter().for_each(|term| filter.insert(get_filter_index(term)));
        Self { terms, sorted_terms, filter }
    }

    /// Returns the index of `term` in `terms`.
    #[inline]
    pub(super) fn find_term(&self, term: &TermHash) -> Option<u16> {
        if !self.filter.contains(get_filter_index(term)) {
            return None;
        }
        let index = self.sorted_terms.binary_search_by(|(other, _)| other.cmp(term)).ok()?;
        Some(self.sorted_terms[index].1)
    }
}

#[inline]
fn get_filter_index(term: &TermHash) -> usize {
    usize::from(u16::from_le_bytes([term[0], term[1]])) % Bitmap::CAPACITY
}

/// Counts over the live memories of one assistant. They are integers, so they do not depend on
/// the order in which chunks are added.
pub(super) struct Statistics {
    memory_count: usize,
    term_count: usize,
    /// For each term of the query, the number of memories that have it.
    document_frequencies: Vec<usize>,
}

impl Statistics {
    pub fn new(query: &KeywordQuery) -> Self {
        Self { memory_count: 0, term_count: 0, document_frequencies: vec![0; query.terms.len()] }
    }

    /// Adds the `live_slots` of the chunk with `terms`, and the `matches` of those slots.
    pub fn add_chunk(&mut self, terms: TermLists<'_>, live_slots: Bitmap, matches: &[TermMatch]) {
        // Usually few slots are dead, so subtracting them is cheaper than adding the live ones.
        let dead_slots = Bitmap::from_count(terms.ends.len()) - live_slots;
        let dead_count: usize = dead_slots.iter().map(|index| terms.get_terms(index).len()).sum();
        self.memory_count += live_slots.len();
        self.term_count += terms.count_terms() - dead_count;
        for group in matches.chunk_by(|left, right| left.term_index == right.term_index) {
            self.document_frequencies[usize::from(group[0].term_index)] += group.len();
        }
    }

    pub fn compute_weights(&self) -> TermWeights {
        let memory_count = self.memory_count as f64;
        // This form of the IDF is positive for every term. `libm` gives the same bits everywhere.
        let compute_idf = |&frequency: &usize| {
            libm::log(1.0 + (memory_count - frequency as f64 + 0.5) / (frequency as f64 + 0.5))
        };
        let idfs = Vec::from_iter(self.document_frequencies.iter().map(compute_idf));
        let mean_length = self.term_count as f64 / memory_count;
        TermWeights { idf_sum: idfs.iter().sum(), idfs, absent_idf: compute_idf(&0), mean_length }
    }
}

#[derive(Clone)]
pub(super) struct TermWeights {
    idfs: Vec<f64>,
    /// The IDF of a term that no memory has, which is the greatest.
    absent_idf: f64,
    idf_sum: f64,
    /// It is positive if any memory has a term.
    mean_length: f64,
}

impl TermWeights {
    /// Returns what `term_match` adds to the BM25 score of its text.
    #[inline]
    pub fn score_match(&self, term_match: &TermMatch) -> f64 {
        let frequency = f64::from(term_match.frequency);
        let saturation = K1 * (1.0 - B + B * f64::from(term_match.text_length) / self.mean_length);
        self.idfs[usize::from(term_match.term_index)] * frequency * (K1 + 1.0)
            / (frequency + saturation)
    }

    /// Returns the keyword score. `bm25_score` must be 0 or that of a memory, and some memory
    /// must have a match, so that the query has a term.
    #[inline]
    pub fn normalize_score(&self, bm25_score: f64) -> f64 {
        bm25_score / self.idf_sum
    }

    /// Returns a factor of at least 1 by which, at most, a keyword score with these weights exceeds
    /// that with `provisional`, for the memories whose statistics gave `provisional`.
    pub fn compute_max_ratio(&self, provisional: &Self) -> f64 {
        let length_ratio = (self.mean_length / provisional.mean_length).max(1.0);
        let idf_pairs = self.idfs.iter().zip(&provisional.idfs);
        idf_pairs
            .filter(|(_, old_idf)| **old_idf < provisional.absent_idf)
            .map(|(idf, old_idf)| (idf / self.idf_sum) / (old_idf / provisional.idf_sum))
            .fold(1.0, |max_ratio, ratio| (ratio * length_ratio).max(max_ratio))
    }
}
