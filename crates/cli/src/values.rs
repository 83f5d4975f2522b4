//! Parsers for option values.

use recallstore_client::api::{Embedding, ListOrder};
use serde_json::value::RawValue;

pub fn parse_json(text: &str) -> serde_json::Result<Box<RawValue>> {
    serde_json::from_str(text)
}

/// Accepts a JSON array, or base64 without quotes.
pub fn parse_embedding(text: &str) -> serde_json::Result<Embedding> {
    if text.trim_start().starts_with('[') {
        serde_json::from_str(text)
    } else {
        serde_json::from_value(text.into())
    }
}

pub fn parse_order(text: &str) -> serde_json::Result<ListOrder> {
    serde_json::from_value(text.into())
}

/// Rejects NaN and infinity, which JSON would send as `null`.
pub fn parse_score(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|score: &f64| score.is_finite()).ok_or("expected a finite number")
}
