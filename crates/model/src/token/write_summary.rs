//! A bounded description of all writes of a session, which decides whether a loss concerns it.
//!
//! A token cannot list every write. It keeps the first and the last sequence on each listed origin,
//! and a Bloom filter of the written assistants. That never excludes a write of the session, but
//! can include a write of another one.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::Sequence;

const FILTER_HASH_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BloomFilter(u64);

impl BloomFilter {
    pub fn from_item(item: &[u8]) -> Self {
        let hashes = xxh3_64(item).to_le_bytes().into_iter().take(FILTER_HASH_COUNT);
        Self(hashes.fold(0, |bits, hash| bits | 1 << (u32::from(hash) % u64::BITS)))
    }

    pub fn add_all(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn may_contain(self, item: &[u8]) -> bool {
        self.includes_filter(Self::from_item(item))
    }

    fn includes_filter(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct WriteSummary {
    /// The first sequence on the origin of each write that the token lists, in the same order.
    pub first_sequences: SmallVec<[Sequence; 4]>,
    pub assistants: BloomFilter,
    /// Whether the session wrote on an origin that the token no longer lists.
    pub has_omitted_origins: bool,
    /// How many losses matched this summary when one was last reported to the session.
    pub reported_loss_count: usize,
}

impl WriteSummary {
    /// Merges all but `first_sequences`, which follow the token's writes.
    pub fn merge_summary(&mut self, other: &Self) {
        self.assistants.add_all(other.assistants);
        self.has_omitted_origins |= other.has_omitted_origins;
        self.reported_loss_count = self.reported_loss_count.max(other.reported_loss_count);
    }

    /// Whether `merge_summary` would add nothing.
    pub fn includes_summary(&self, other: &Self) -> bool {
        self.assistants.includes_filter(other.assistants)
            && self.has_omitted_origins >= other.has_omitted_origins
            && self.reported_loss_count >= other.reported_loss_count
    }

    pub fn append_to(&self, bytes: Vec<u8>) -> Vec<u8> {
        let Self { first_sequences, assistants, has_omitted_origins, reported_loss_count } = self;
        let content =
            (first_sequences.as_slice(), assistants, has_omitted_origins, reported_loss_count);
        postcard::to_extend(&content, bytes).expect("integers always serialize")
    }

    /// The tokens of releases before 0.3.0 have no summary, so any earlier entry of their
    /// `write_count` origins can be the session's.
    pub fn decode(bytes: &[u8], write_count: usize) -> Self {
        match postcard::from_bytes::<(Vec<_>, _, _, _)>(bytes) {
            Ok((sequences, assistants, has_omitted_origins, reported_loss_count))
                if sequences.len() == write_count =>
            {
                Self {
                    first_sequences: sequences.into(),
                    assistants,
                    has_omitted_origins,
                    reported_loss_count,
                }
            }
            _ => Self {
                first_sequences: SmallVec::from_elem(Sequence(0), write_count),
                assistants: BloomFilter(if write_count == 0 { 0 } else { u64::MAX }),
                ..Self::default()
            },
        }
    }
}
