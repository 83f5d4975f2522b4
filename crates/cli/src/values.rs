//! Parsers for option values.

use recallstore_client::DateTime;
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

/// The value of `expires_at` in an option or a tool's input. `None` means no expiry.
#[derive(Clone, Copy)]
pub struct Expiry(pub Option<DateTime>);

pub fn parse_expiry(text: &str) -> Result<Expiry, &'static str> {
    match text {
        "never" => Ok(Expiry(None)),
        _ => DateTime::parse(text)
            .map(|date| Expiry(Some(date)))
            .ok_or("expected `never` or an RFC 3339 time with Z or an offset, such as 2030-01-31T12:00:00Z"),
    }
}

/// Rejects NaN and infinity, which JSON would send as `null`.
pub fn parse_score(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|score: &f64| score.is_finite()).ok_or("expected a finite number")
}
