//! The identifier of a shard.

use std::fmt::{self, Write};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::StoreError;

/// A node of the binary tree of shards, written as `s` and one digit for each step from the root:
/// 0 to the lower child, and 1 to the upper. Ids order as their texts do, so unrelated ids order
/// as their ranges do. The default is the root.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ShardId {
    /// The first digit is the highest bit. The bits after the last digit are zero.
    digits: u32,
    depth: u8,
}

impl ShardId {
    /// `s`, the only shard of a cluster that was never divided.
    pub const ROOT: Self = Self { digits: 0, depth: 0 };
    pub const MAX_DEPTH: usize = 32;

    pub fn is_root(&self) -> bool {
        self.depth == 0
    }

    /// Returns the number of digits.
    pub fn depth(self) -> usize {
        self.depth.into()
    }

    /// Returns the lower and the upper child, or `None` at [`Self::MAX_DEPTH`].
    pub fn children(self) -> Option<[Self; 2]> {
        let digit_bit = (1u32 << 31).checked_shr(self.depth.into())?;
        Some([0, digit_bit].map(|bit| Self { digits: self.digits | bit, depth: self.depth + 1 }))
    }

    pub fn parent(self) -> Option<Self> {
        self.depth.checked_sub(1).map(|depth| self.truncate(depth))
    }

    /// Returns the child that is `descendant` or its ancestor, or `None` if there is none.
    pub fn find_child_toward(self, descendant: Self) -> Option<Self> {
        self.is_ancestor_of(descendant).then(|| descendant.truncate(self.depth + 1))
    }

    /// Returns the other child of this shard's parent.
    pub fn sibling(self) -> Option<Self> {
        self.parent()?.children()?.into_iter().find(|child| *child != self)
    }

    /// Returns the parent, its parent and so on, up to the root.
    pub fn ancestors(self) -> impl Iterator<Item = Self> {
        std::iter::successors(self.parent(), |id| id.parent())
    }

    /// Whether this id is a prefix of `other`, and not equal to it.
    pub fn is_ancestor_of(self, other: Self) -> bool {
        self.depth < other.depth && other.truncate(self.depth) == self
    }

    /// Whether one id is a prefix of the other or they are equal, so that their ranges overlap.
    pub fn is_related_to(self, other: Self) -> bool {
        let depth = self.depth.min(other.depth);
        self.truncate(depth) == other.truncate(depth)
    }

    /// Whether the range starts at the lowest name.
    pub fn is_first(self) -> bool {
        self.digits == 0
    }

    /// Whether the range has no upper bound.
    pub fn is_last(self) -> bool {
        self.digits.leading_ones() == u32::from(self.depth)
    }

    /// Whether the range of `next` starts where this one ends.
    pub fn is_followed_by(self, next: Self) -> bool {
        u64::from(self.digits) + (1 << (32 - self.depth)) == u64::from(next.digits)
    }

    /// Returns bytes that differ for each id.
    pub(crate) fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.digits) << 8 | u64::from(self.depth)).to_le_bytes()
    }

    fn truncate(self, depth: u8) -> Self {
        Self { digits: self.digits & !u32::MAX.unbounded_shr(depth.into()), depth }
    }
}

impl FromStr for ShardId {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let append_digit =
            |id: Self, digit: char| Some(id.children()?[digit.to_digit(2)? as usize]);
        let id =
            text.strip_prefix('s').and_then(|rest| rest.chars().try_fold(Self::ROOT, append_digit));
        id.ok_or_else(|| {
            StoreError::invalid_request(format!(
                "shard id {text:?} must be s followed by up to {} digits 0 or 1",
                Self::MAX_DEPTH
            ))
        })
    }
}

impl TryFrom<String> for ShardId {
    type Error = StoreError;

    fn try_from(text: String) -> Result<Self, StoreError> {
        text.parse()
    }
}

impl From<ShardId> for String {
    fn from(id: ShardId) -> Self {
        id.to_string()
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_char('s')?;
        (0..self.depth).try_for_each(|index| {
            formatter.write_char(if self.digits << index >> 31 == 0 { '0' } else { '1' })
        })
    }
}

impl fmt::Debug for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
