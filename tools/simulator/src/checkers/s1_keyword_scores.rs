//! The brute-force BM25 scores that S1 compares keyword and hybrid searches with.

use std::collections::{BTreeMap, BTreeSet};

// The terms of a text are defined by this function, which has its own reference tests.
use recallstore_index::tokenize_text;

use crate::model::Memory;

/// The terms of the query, and of all live memories of each assistant.
pub struct Corpus<'a> {
    query_terms: BTreeSet<String>,
    texts: BTreeMap<&'a str, Vec<Vec<String>>>,
}

impl<'a> Corpus<'a> {
    pub fn new(keywords: &str, live_memories: &[Memory<'a>]) -> Self {
        let mut texts = BTreeMap::<_, Vec<_>>::new();
        for memory in live_memories {
            let assistant = memory.winner.entry.as_entry().assistant();
            texts.entry(assistant).or_default().push(tokenize_memory(memory));
        }
        Self { query_terms: tokenize_text(keywords).into_iter().collect(), texts }
    }

    /// Returns the BM25 score and the keyword score, or `None` if `memory` has no query term.
    pub fn score_memory(&self, memory: &Memory<'_>) -> Option<(f64, f64)> {
        let (texts, text) =
            (&self.texts[memory.winner.entry.as_entry().assistant()], tokenize_memory(memory));
        let text_count = texts.len() as f64;
        let mean_length = texts.iter().map(Vec::len).sum::<usize>() as f64 / text_count;
        let (mut bm25_score, mut idf_sum) = (0.0, 0.0);
        for term in &self.query_terms {
            let match_count = texts.iter().filter(|text| text.contains(term)).count() as f64;
            let idf = libm::log(1.0 + (text_count - match_count + 0.5) / (match_count + 0.5));
            let frequency = text.iter().filter(|other| *other == term).count() as f64;
            idf_sum += idf;
            if frequency > 0.0 {
                let length_factor = 0.25 + 0.75 * text.len() as f64 / mean_length;
                bm25_score += idf * frequency * 2.2 / (frequency + 1.2 * length_factor);
            }
        }
        (bm25_score > 0.0).then(|| (bm25_score, bm25_score / idf_sum))
    }
}

fn tokenize_memory(memory: &Memory<'_>) -> Vec<String> {
    tokenize_text(&memory.merge_fields().get_text_values().text)
}
