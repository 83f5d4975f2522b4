//! A bounded description of all writes of a session, which decides whether a loss concerns it.
//!
//! A token cannot list every write. It keeps the first and the last sequence on each origin, and a
//! Bloom filter of the written assistants. That never excludes a write of the session, but can
//! include another session's write to the same assistant.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Loss, Sequence};

const FILTER_HASH_COUNT: usize = 3;

/// What precedes a session's last write on one origin. The default includes every sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EarlierWrites {
    pub first_sequence: Sequence,
    /// How many losses of this origin the session was told about.
    pub reported_loss_count: usize,
}

impl EarlierWrites {
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            first_sequence: self.first_sequence.min(other.first_sequence),
            reported_loss_count: self.reported_loss_count.max(other.reported_loss_count),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct WriteSummary {
    /// One item for each write that the token lists, in the same order.
    pub origins: SmallVec<[EarlierWrites; 4]>,
    assistant_filter: u64,
}

impl WriteSummary {
    pub fn add_assistant(&mut self, assistant: &str) {
        self.assistant_filter |= compute_filter_bits(assistant);
    }

    pub fn merge_assistants(&mut self, other: &Self) {
        self.assistant_filter |= other.assistant_filter;
    }

    pub fn includes_assistants(&self, other: &Self) -> bool {
        other.assistant_filter & !self.assistant_filter == 0
    }

    /// Whether `loss` can include a write on the origin at `index`, whose last write is `last`.
    pub fn may_include_loss(&self, index: usize, last: Sequence, loss: &Loss) -> bool {
        let is_written = |assistant| compute_filter_bits(assistant) & !self.assistant_filter == 0;
        loss.id.first <= last
            && loss.id.last >= self.origins[index].first_sequence
            && (loss.id.last >= last || loss.find_intact_assistant().is_none_or(is_written))
    }

    pub fn append_to(&self, bytes: Vec<u8>) -> Vec<u8> {
        let content = (self.assistant_filter, self.origins.as_slice());
        postcard::to_extend(&content, bytes).expect("integers always serialize")
    }

    /// The tokens of releases before 0.3.0 have no summary, so any earlier entry can be their write.
    pub fn decode(bytes: &[u8], origin_count: usize) -> Self {
        match postcard::from_bytes::<(_, Vec<_>)>(bytes) {
            Ok((assistant_filter, origins)) if origins.len() == origin_count => {
                Self { origins: origins.into(), assistant_filter }
            }
            _ => Self {
                origins: SmallVec::from_elem(EarlierWrites::default(), origin_count),
                assistant_filter: if origin_count == 0 { 0 } else { u64::MAX },
            },
        }
    }
}

fn compute_filter_bits(assistant: &str) -> u64 {
    let hash = xxh3_64(assistant.as_bytes()).to_le_bytes();
    hash[..FILTER_HASH_COUNT]
        .iter()
        .fold(0, |bits, byte| bits | 1 << (u32::from(*byte) % u64::BITS))
}
