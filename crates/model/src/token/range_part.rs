//! The part of a token that names a range of the session's writes.
//!
//! Each concurrent write returns a part that names only its own sequence. A client keeps the latest
//! one of each origin, and replaces the others by such ranges. They need no signature, because they
//! only select the losses that are reported to the session which sends them.

use super::write_ranges::WriteRange;
use super::{Token, TokenPart};
use crate::{Incarnation, Sequence, ShardId};

/// A client that decodes the start of every part reads this as the timestamp zero.
const PREFIX: &str = "AA!";

impl WriteRange {
    /// The text is `AA!ORIGIN!FIRST!LAST`, with decimal numbers, and the suffix of `shard_id`.
    pub fn to_part(self, shard_id: ShardId) -> String {
        let mut text = format!("{PREFIX}{}!{}!{}", self.origin.0, self.first.0, self.last.0);
        if !shard_id.is_root() {
            TokenPart::append_suffix(&mut text, shard_id);
        }
        text
    }
}

impl TokenPart<'_> {
    pub(super) fn parse_write_range(self) -> Option<WriteRange> {
        let (origin, sequences) = self.payload.strip_prefix(PREFIX)?.split_once('!')?;
        let (first, last) = sequences.split_once('!')?;
        let (first, last) = (Sequence(first.parse().ok()?), Sequence(last.parse().ok()?));
        (first <= last).then_some(WriteRange {
            origin: Incarnation(origin.parse().ok()?),
            first,
            last,
        })
    }
}

impl Token {
    /// Adds the ranges that `parts` name, as far as this token lists their origins and sequences.
    /// Call it after all signed parts are merged.
    pub(super) fn add_range_parts<'a>(&mut self, parts: impl Iterator<Item = TokenPart<'a>>) {
        for range in parts.filter_map(TokenPart::parse_write_range) {
            if let Some(range) = self.clip_range(range) {
                self.summary.ranges.insert_range(range);
            }
        }
    }

    /// Removes the sequences after the listed write of the range's origin, as a rollback does.
    pub(super) fn clip_range(&self, range: WriteRange) -> Option<WriteRange> {
        let (_, latest) = self.writes.iter().find(|write| write.0 == range.origin)?;
        (range.first <= *latest).then(|| WriteRange { last: range.last.min(*latest), ..range })
    }
}
