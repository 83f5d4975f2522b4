//! Parses the options that are a share of something.

use anyhow::Result;

pub fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    let value = text.parse().ok().filter(|value| (0.0..1.0).contains(value));
    value.ok_or("expected a number that is at least 0 and less than 1")
}
