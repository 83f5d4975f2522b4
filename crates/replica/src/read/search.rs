//! Validates a search, and derives what all of its attempts share.

use recallstore_index::{HybridQuery, KeywordQuery, VectorQuery};
use recallstore_model::limits::{
    DEFAULT_VECTOR_WEIGHT, MAX_K, MAX_KEYWORDS_BYTES, MAX_TEXT_BYTES, check_embedding, check_range,
};
use recallstore_model::{EmbeddingKind, ErrorCode, StoreError};
use recallstore_vector::{Query, embed_text};

use crate::{QueryInput, SearchRequest};

pub(super) struct PreparedSearch {
    vector: Option<(Query, EmbeddingKind)>,
    keywords: Option<KeywordQuery>,
    vector_weight: f64,
}

/// Which kind of search a request is.
#[derive(Clone, Copy)]
pub(super) enum SearchKind<'a> {
    Vector(VectorQuery<'a>),
    Keywords(HybridQuery<'a>),
}

impl PreparedSearch {
    pub fn new(request: &SearchRequest, dimension: usize) -> Result<Self, StoreError> {
        check_range("k", request.k, 1, MAX_K)?;
        let vector = request.query.as_ref().map(|query| prepare_vector(query, dimension));
        let keywords = request.keywords.as_deref().map(prepare_keywords);
        let (vector, keywords) = (vector.transpose()?, keywords.transpose()?);
        let vector_weight = request.vector_weight.unwrap_or(DEFAULT_VECTOR_WEIGHT);
        let message = if !(0.0..=1.0).contains(&vector_weight) {
            format!("vector_weight is {vector_weight:?}, but must be from 0 to 1")
        } else if request.vector_weight.is_some() && (vector.is_none() || keywords.is_none()) {
            "vector_weight needs keywords together with embedding or text".to_owned()
        } else {
            // Adding zero turns -0.0 into 0.0, so that no score is -0.0.
            return Ok(Self { vector, keywords, vector_weight: vector_weight + 0.0 });
        };
        Err(StoreError::invalid_request(message))
    }

    pub fn get_kind(&self) -> Result<SearchKind<'_>, StoreError> {
        let vector = self.vector.as_ref().map(|(query, kind)| VectorQuery { query, kind: *kind });
        match (&self.keywords, vector) {
            (Some(keywords), _) => {
                let vector_weight = self.vector_weight;
                Ok(SearchKind::Keywords(HybridQuery { keywords, vector, vector_weight }))
            }
            (None, Some(vector)) => Ok(SearchKind::Vector(vector)),
            (None, None) => Err(StoreError::invalid_request(
                "a search needs keywords, text or embedding, but has neither",
            )),
        }
    }
}

fn prepare_vector(
    query: &QueryInput,
    dimension: usize,
) -> Result<(Query, EmbeddingKind), StoreError> {
    match query {
        QueryInput::Text(text) => {
            check_range("text length in bytes", text.len(), 0, MAX_TEXT_BYTES)?;
            Ok((Query::new(&embed_text(text, dimension)), EmbeddingKind::BuiltIn))
        }
        QueryInput::Embedding(embedding) => {
            check_embedding(embedding, dimension)?;
            Ok((Query::new(embedding), EmbeddingKind::Client))
        }
    }
}

fn prepare_keywords(keywords: &str) -> Result<KeywordQuery, StoreError> {
    check_range("keywords length in bytes", keywords.len(), 1, MAX_KEYWORDS_BYTES)?;
    if keywords.trim_ascii().is_empty() {
        return Err(StoreError::invalid_request("keywords has only whitespace"));
    }
    Ok(KeywordQuery::new(keywords))
}

/// Refuses a vector search for which all memories have the other kind of embedding.
pub fn check_comparable(
    query_kind: EmbeddingKind,
    comparable_count: usize,
    skipped_count: usize,
) -> Result<(), StoreError> {
    if comparable_count > 0 || skipped_count == 0 {
        return Ok(());
    }
    let (given, stored, required) = match query_kind {
        EmbeddingKind::Client => ("embedding", "built-in", "text"),
        _ => ("text", "client", "embedding"),
    };
    let message = format!(
        "the search is by `{given}`, but all {skipped_count} searchable memories have {stored} \
         embeddings; search by `{required}` or by `keywords`"
    );
    Err(StoreError::new(ErrorCode::EmbeddingMismatch, message))
}
