//! A range of assistant names.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ASSISTANT_BYTES, check_range};
use crate::{KeyScope, StoreError};

/// The names from `start` up to but excluding `end`, in the order of their UTF-8 bytes. The
/// default contains all names.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardRange {
    pub start: String,
    pub end: Option<String>,
}

impl ShardRange {
    /// Fails if the range is empty, or if a bound is longer than an assistant's name can be.
    pub fn validate(&self) -> Result<(), StoreError> {
        for bound in [Some(&self.start), self.end.as_ref()].into_iter().flatten() {
            check_range("shard boundary length in bytes", bound.len(), 0, MAX_ASSISTANT_BYTES)?;
        }
        if self.is_below_end(&self.start) {
            return Ok(());
        }
        Err(StoreError::invalid_request(format!("the range {self} must end after its start")))
    }

    pub fn is_unbounded(&self) -> bool {
        self.start.is_empty() && self.end.is_none()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.start.as_str() <= name && self.is_below_end(name)
    }

    /// Whether the range contains every possible name that starts with `prefix`.
    pub fn contains_prefix(&self, prefix: &str) -> bool {
        self.contains(prefix) && self.end.as_ref().is_none_or(|end| !end.starts_with(prefix))
    }

    /// Whether the range contains any possible name that starts with `prefix`.
    pub fn overlaps_prefix(&self, prefix: &str) -> bool {
        self.contains(prefix) || self.start.starts_with(prefix)
    }

    pub fn overlaps_scope(&self, scope: &KeyScope) -> bool {
        match scope {
            KeyScope::All => true,
            KeyScope::Assistant(assistant) => self.contains(assistant),
            KeyScope::Prefix(prefix) => self.overlaps_prefix(prefix),
        }
    }

    pub fn contains_range(&self, other: &Self) -> bool {
        let contains_end = match (&self.end, &other.end) {
            (Some(own_end), Some(other_end)) => other_end <= own_end,
            (own_end, _) => own_end.is_none(),
        };
        self.start <= other.start && contains_end
    }

    pub fn overlaps_range(&self, other: &Self) -> bool {
        self.is_below_end(&other.start) && other.is_below_end(&self.start)
    }

    /// Returns the names that both ranges contain, or `None` if there are none.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        self.overlaps_range(other).then(|| Self {
            start: (&self.start).max(&other.start).clone(),
            end: [&self.end, &other.end].into_iter().flatten().min().cloned(),
        })
    }

    pub fn is_below_end(&self, name: &str) -> bool {
        self.end.as_deref().is_none_or(|end| name < end)
    }
}

impl fmt::Display for ShardRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.end {
            Some(end) => write!(formatter, "[{:?}, {end:?})", self.start),
            None => write!(formatter, "[{:?}, unbounded)", self.start),
        }
    }
}
