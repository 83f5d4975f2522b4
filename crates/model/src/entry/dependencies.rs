//! A set of entries, given by the last sequence of each origin.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Sequence, VersionVector};

/// Entries that superseded removed ones, or that a session token omits. A replica that lacks one of
/// them could show a replaced version or miss a session's write, so it must not answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependencies(BTreeMap<Incarnation, Sequence>);

impl Dependencies {
    pub fn for_entry(origin: Incarnation, sequence: Sequence) -> Self {
        Self([(origin, sequence)].into())
    }

    pub fn contains(&self, origin: Incarnation, sequence: Sequence) -> bool {
        self.0.get(&origin) >= Some(&sequence)
    }

    pub fn add_entry(&mut self, origin: Incarnation, sequence: Sequence) {
        let required = self.0.entry(origin).or_default();
        *required = sequence.max(*required);
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(origin, sequence)| self.add_entry(*origin, *sequence));
    }

    pub fn remove_satisfied(&mut self, held: &VersionVector) {
        self.0.retain(|origin, sequence| !held.contains(*origin, *sequence));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Incarnation, Sequence)> {
        self.0.iter().map(|(origin, sequence)| (*origin, *sequence))
    }

    pub fn origin_count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let numbers = self.iter().flat_map(|(origin, sequence)| [origin.0, sequence.0]);
        numbers.flat_map(u64::to_le_bytes).collect()
    }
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
