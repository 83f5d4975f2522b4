//! A set of entries, given by the last sequence of each origin.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::header::DEPENDENCY_BYTES;
use crate::{Incarnation, Sequence, VersionVector};

/// Entries that superseded removed ones, or that a session token omits. A replica that lacks one of
/// them could show a replaced version or miss a session's write, so it must not answer.
///
/// It is a sorted array, because compaction builds one for each dead entry, and most are small. In
/// postcard, that has the same encoding as a map, through which it is decoded to ensure its order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "BTreeMap<Incarnation, Sequence>")]
pub struct Dependencies(SmallVec<[(Incarnation, Sequence); 2]>);

impl From<BTreeMap<Incarnation, Sequence>> for Dependencies {
    fn from(map: BTreeMap<Incarnation, Sequence>) -> Self {
        Self(map.into_iter().collect())
    }
}

impl Dependencies {
    pub fn for_entry(origin: Incarnation, sequence: Sequence) -> Self {
        Self(SmallVec::from_slice(&[(origin, sequence)]))
    }

    pub fn contains(&self, origin: Incarnation, sequence: Sequence) -> bool {
        self.find_index(origin).is_ok_and(|index| self.0[index].1 >= sequence)
    }

    #[inline]
    pub fn add_entry(&mut self, origin: Incarnation, sequence: Sequence) {
        match self.find_index(origin) {
            Ok(index) => self.0[index].1 = sequence.max(self.0[index].1),
            Err(index) => self.0.insert(index, (origin, sequence)),
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        self.extend(other.iter());
    }

    pub fn remove_satisfied(&mut self, held: &VersionVector) {
        self.0.retain(|(origin, sequence)| !held.contains(*origin, *sequence));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Incarnation, Sequence)> {
        self.0.iter().copied()
    }

    pub fn origin_count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        self.iter().flat_map(encode_dependency).collect()
    }

    #[inline]
    fn find_index(&self, origin: Incarnation) -> Result<usize, usize> {
        self.0.binary_search_by_key(&origin, |(other, _)| *other)
    }
}

pub(super) fn encode_dependency(
    (origin, sequence): (Incarnation, Sequence),
) -> [u8; DEPENDENCY_BYTES] {
    bytemuck::cast([origin.0.to_le(), sequence.0.to_le()])
}

impl Extend<(Incarnation, Sequence)> for Dependencies {
    fn extend<I: IntoIterator<Item = (Incarnation, Sequence)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(origin, sequence)| self.add_entry(origin, sequence));
    }
}

impl<'a> FromIterator<&'a Self> for Dependencies {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(parts: I) -> Self {
        let mut union = Self::default();
        parts.into_iter().for_each(|part| union.add_all(part));
        union
    }
}
