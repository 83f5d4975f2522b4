//! Shards: ranges of assistant names, each of which one group of replicas stores.

mod id;
mod layout;
mod map;
mod merge;
mod range;
mod split;
mod split_plans;

use std::fmt;

pub use id::ShardId;
pub use layout::{
    MAX_INITIAL_SHARDS, build_shards, compute_default_boundaries, compute_sampled_boundaries,
};
pub use map::{ShardMap, ShardRecord};
pub use range::ShardRange;
use serde::{Deserialize, Serialize};
pub use split::{SPLIT_ID_PREFIX, SplitPhase, SplitPlan, SplitRecord, SplitRequest};
pub use split_plans::SplitPlans;

use crate::{ErrorCode, SYSTEM_ASSISTANT, StoreError};

/// A shard's id and its range, which never changes. The default is `s`, with all assistants.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    pub range: ShardRange,
}

impl Shard {
    /// Fails unless the range is valid, and is open at exactly those ends of the name space that
    /// the id touches: `s00` starts at `""`, and `s01` has two boundaries.
    pub fn validate(&self) -> Result<(), StoreError> {
        self.range.validate()?;
        let describe_bound = |is_open| if is_open { "no" } else { "a" };
        let (is_first, is_last) = (self.id.is_first(), self.id.is_last());
        if is_first == self.range.start.is_empty() && is_last == self.range.end.is_none() {
            return Ok(());
        }
        Err(StoreError::invalid_request(format!(
            "shard {self} must have {} lower bound and {} upper bound, because of its id",
            describe_bound(is_first),
            describe_bound(is_last)
        )))
    }

    /// Whether `other` is this shard, or can result from its splits.
    pub fn contains_shard(&self, other: &Self) -> bool {
        self == other || self.id.is_ancestor_of(other.id) && self.range.contains_range(&other.range)
    }

    /// Whether the entries of `assistant` belong in this shard's log. Every shard has its own
    /// entries of [`SYSTEM_ASSISTANT`].
    pub fn owns_assistant(&self, assistant: &str) -> bool {
        self.range.contains(assistant) || assistant == SYSTEM_ASSISTANT
    }

    /// Refuses an `assistant` of another shard with `wrong_shard`.
    pub fn check_assistant(&self, assistant: &str) -> Result<(), StoreError> {
        if self.owns_assistant(assistant) {
            return Ok(());
        }
        // The message omits the bounds, which can be names outside the caller's scope.
        let message = format!("assistant {assistant:?} does not belong to shard {}", self.id);
        Err(StoreError::new(ErrorCode::WrongShard, message))
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.id, self.range)
    }
}
