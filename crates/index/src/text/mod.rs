//! Keyword and hybrid search (journal/keyword-search.md).
//!
//! Each record has the terms of its text. A run stores them in front of each chunk, so that one
//! read gets a chunk with or without them. A view has the terms of all its records, or of none.

mod postings;
mod query;
mod search;
mod terms;
mod tokenizer;

pub(crate) use postings::PostingsCache;
pub use query::KeywordQuery;
pub use search::{HybridQuery, KeywordScores, KeywordSearch};
pub(crate) use terms::{TermHash, TermLists, append_terms};
pub use tokenizer::tokenize_text;
