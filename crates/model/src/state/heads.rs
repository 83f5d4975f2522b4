//! Decides from entry headers which versions of a memory can matter, and whether it is live.

use smallvec::SmallVec;

use crate::{Incarnation, Sequence, Timestamp, Version};

/// Whether an assistant's latest erase hides a memory. `creation` is the timestamp of the put or
/// add that the memory descends from, or zero for an import, which every erase therefore hides.
/// `erase` is zero if there was no erase.
#[inline]
pub fn is_erased(creation: Timestamp, erase: Timestamp) -> bool {
    creation < erase
}

/// The position of one entry in its memory's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    pub version: Version,
    /// See [`crate::Entry::creation`].
    pub creation: Timestamp,
    /// For an update, the greatest entry of another origin that it read. Zero if none is known.
    pub parent: (Incarnation, Sequence),
    /// Format 1 compacted every losing add attempt, so the creation of such a loser cannot count.
    pub is_format_1: bool,
}

impl Lineage {
    /// Whether the headers prove that `other` adds nothing to a state that has this entry.
    #[inline]
    pub fn supersedes(&self, other: &Self) -> bool {
        let has_read = |(incarnation, sequence): (Incarnation, Sequence)| {
            other.version.incarnation == incarnation && other.version.sequence <= sequence
        };
        self.version > other.version
            && (self.version.generation > other.version.generation
                || !other.lowers_creation(self.creation)
                    && (!other.version.is_update()
                        || has_read(self.version.entry_id())
                        || has_read(self.parent)))
    }

    /// Returns the index of the entry whose creation is compared with the assistant's erase.
    /// The versions of `lineages` must descend.
    pub fn find_creation_index(lineages: impl Iterator<Item = Self>) -> usize {
        let source = lineages.enumerate().reduce(|source, other| {
            let is_current = other.1.version.generation == source.1.version.generation;
            if is_current && other.1.lowers_creation(source.1.creation) { other } else { source }
        });
        source.map_or(0, |(index, _)| index)
    }

    /// Whether this entry, although it does not win, shows that the memory was added before
    /// `creation`. The earliest attempt of an add counts, so a repeat cannot undo an erase.
    #[inline]
    fn lowers_creation(&self, creation: Timestamp) -> bool {
        !self.is_format_1 && self.creation < creation
    }
}

/// An entry, or a record that was derived from one.
pub trait HasLineage {
    fn lineage(&self) -> Lineage;
    /// Whether the entry is an add, put or update, even if compaction has removed its content.
    fn has_content(&self) -> bool;
}

/// The entries of one memory that no other is known to supersede, greatest version first.
///
/// All have the same generation, and there are at most two for each origin.
#[derive(Clone, Debug)]
pub struct Heads<T>(SmallVec<[T; 1]>);

impl<T> Default for Heads<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T: HasLineage> Heads<T> {
    /// Adds `item` unless it is superseded or present, and removes the heads that it supersedes.
    #[inline]
    pub fn insert(&mut self, item: T) {
        let lineage = item.lineage();
        let mut others = self.0.iter().map(T::lineage);
        if others.any(|other| other.version == lineage.version || other.supersedes(&lineage)) {
            return;
        }
        self.0.retain(|head| !lineage.supersedes(&head.lineage()));
        let index = self.0.partition_point(|head| head.lineage().version > lineage.version);
        self.0.insert(index, item);
    }

    /// Returns the entry with the greatest version.
    pub fn winner(&self) -> Option<&T> {
        self.0.first()
    }

    /// Returns the entry whose creation is compared with the assistant's erase.
    pub fn find_creation_source(&self) -> Option<&T> {
        self.0.get(Lineage::find_creation_index(self.0.iter().map(T::lineage)))
    }

    /// Whether the assistant's latest `erase` hides the memory.
    pub fn is_erased(&self, erase: Timestamp) -> bool {
        self.find_creation_source().is_some_and(|head| is_erased(head.lineage().creation, erase))
    }

    /// Whether the memory exists: it was written, and is neither deleted nor erased.
    pub fn is_live(&self, erase: Timestamp) -> bool {
        self.winner().is_some_and(T::has_content) && !self.is_erased(erase)
    }
}

impl<T> std::ops::Deref for Heads<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: HasLineage> Extend<T> for Heads<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.insert(item));
    }
}

impl<T: HasLineage> FromIterator<T> for Heads<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut heads = Self::default();
        heads.extend(items);
        heads
    }
}
