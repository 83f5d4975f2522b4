//! The dates of a memory: `created_at`, `updated_at` and `expires_at`. They never order writes.

use std::fmt;

use bytemuck::{Pod, Zeroable};
use jiff::fmt::temporal::DateTimePrinter;

use crate::Timestamp;

/// An instant in microseconds since the Unix epoch, displayed as RFC 3339 in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct DateTime(pub i64);

impl DateTime {
    /// Precedes every date that can be stored.
    pub const MIN: Self = Self(i64::MIN);
    /// Follows every date that can be stored or read from a clock.
    pub const MAX: Self = Self(i64::MAX);

    /// Whether a memory with `expires_at` is hidden at this date.
    #[inline]
    pub fn has_reached(self, expires_at: Option<Self>) -> bool {
        expires_at.is_some_and(|expires_at| expires_at <= self)
    }

    /// Parses an RFC 3339 timestamp, truncating it to microseconds.
    pub fn parse(text: &str) -> Option<Self> {
        text.parse::<jiff::Timestamp>().ok().map(|instant| Self(instant.as_microsecond()))
    }

    /// Appends what `Display` writes, at a fraction of its cost.
    pub fn append_text(self, output: &mut Vec<u8>) {
        const PRINTER: DateTimePrinter = DateTimePrinter::new();
        PRINTER.print_timestamp(&self.to_instant(), output).expect("a Vec accepts every write");
    }

    fn to_instant(self) -> jiff::Timestamp {
        jiff::Timestamp::from_microsecond(self.0).unwrap_or(jiff::Timestamp::MAX)
    }
}

impl From<Timestamp> for DateTime {
    fn from(timestamp: Timestamp) -> Self {
        Self((timestamp.0 / 1000) as i64)
    }
}

impl fmt::Display for DateTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.to_instant(), formatter)
    }
}
