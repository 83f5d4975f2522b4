//! Keyword and hybrid search (journal/keyword-search.md).
//!
//! Each record has the terms of its text. A run stores them in front of each chunk, so that one
//! read gets a chunk with or without them. A view has the terms of all its records, or of none.

mod terms;
mod tokenizer;

pub(crate) use terms::{TermHash, TermLists, append_terms};
pub use tokenizer::tokenize_text;
