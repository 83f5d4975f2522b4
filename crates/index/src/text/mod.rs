//! Keyword and hybrid search (journal/keyword-search.md).
//!
//! A flush tokenizes the text of each record. A run stores the terms in front of each chunk, so
//! that one read gets a chunk with or without them. A view has the terms of all its records, or of
//! none.

mod postings;
mod query;
mod scorer;
mod search;
mod shortlist;
mod terms;
mod tokenizer;

pub(crate) use postings::PostingsCache;
pub use query::KeywordQuery;
pub use scorer::{HybridQuery, KeywordScores};
pub use search::KeywordSearch;
pub(crate) use terms::{TermHash, TermLists, Terms};
pub use tokenizer::tokenize_text;
