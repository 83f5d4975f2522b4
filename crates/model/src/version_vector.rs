//! The gapless prefix of each origin that a replica holds.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;

use crate::{Incarnation, Origin, ReplicaName, Sequence};

/// Map from origin to its last sequence. It is a persistent tree, so that cloning it and
/// listing its changes stay cheap when thousands of restarts have each added an origin.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct VersionVector(OrdMap<Incarnation, (ReplicaName, Sequence)>);

impl VersionVector {
    /// Returns the last sequence of the origin with `incarnation`, or 0.
    pub fn get(&self, incarnation: Incarnation) -> Sequence {
        self.0.get(&incarnation).map_or(Sequence(0), |(_, sequence)| *sequence)
    }

    pub fn find_origin(&self, incarnation: Incarnation) -> Option<Origin> {
        self.0.get(&incarnation).map(|&(replica, _)| Origin { incarnation, replica })
    }

    pub fn contains(&self, incarnation: Incarnation, sequence: Sequence) -> bool {
        self.get(incarnation) >= sequence
    }

    /// Raises `origin` to `sequence`. A lower `sequence` has no effect.
    pub fn advance_to(&mut self, origin: Origin, sequence: Sequence) {
        if !self.contains(origin.incarnation, sequence) {
            self.0.insert(origin.incarnation, (origin.replica, sequence));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Origin, Sequence)> + '_ {
        self.0.iter().map(to_pair)
    }

    /// Lists the origins that were added or changed since `earlier`, a past clone of `self`.
    pub fn list_changes_since(&self, earlier: &Self) -> Vec<(Origin, Sequence)> {
        let changes = earlier.0.diff(&self.0).filter_map(|item| match item {
            DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => {
                Some(to_pair((key, value)))
            }
            DiffItem::Remove(..) => None,
        });
        changes.collect()
    }
}

fn to_pair(
    (&incarnation, &(replica, sequence)): (&Incarnation, &(ReplicaName, Sequence)),
) -> (Origin, Sequence) {
    (Origin { incarnation, replica }, sequence)
}

impl Extend<(Origin, Sequence)> for VersionVector {
    fn extend<I: IntoIterator<Item = (Origin, Sequence)>>(&mut self, pairs: I) {
        for (origin, sequence) in pairs {
            self.advance_to(origin, sequence);
        }
    }
}

impl std::fmt::Debug for VersionVector {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}
