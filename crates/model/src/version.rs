//! The order of one memory's entries, and the ETag of its state.

use std::cmp::Ordering;
use std::fmt;

use bytemuck::{Pod, Zeroable};

use crate::{Generation, Incarnation, Sequence, Timestamp, VectorId};

/// Total order of one memory's entries.
///
/// With timestamp t, `(generation, revision)` is (t, t) for a put, delete or erase, and
/// (the generation that it read, t) for an update. An add or import has an initial generation and
/// the revision !t, which is negative as a signed number, so the earliest attempt is the greatest.
/// An add of format 1 has (0, 0).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Version {
    pub generation: Generation,
    pub revision: Timestamp,
    pub incarnation: Incarnation,
    pub sequence: Sequence,
}

impl Version {
    /// Returns the timestamp of the entry that has this version and `creation`.
    #[inline]
    pub fn to_timestamp(&self, creation: Timestamp) -> Timestamp {
        let is_add = self.revision.0.cast_signed() < 0;
        if is_add { Timestamp(!self.revision.0) } else { self.revision.max(creation) }
    }

    /// Returns the revision as a time, which is zero for an add.
    #[inline]
    pub fn revision_time(&self) -> Timestamp {
        Timestamp(self.revision.0.cast_signed().max(0).cast_unsigned())
    }

    /// Returns the pair that identifies the entry in the whole cluster.
    #[inline]
    pub fn entry_id(&self) -> (Incarnation, Sequence) {
        (self.incarnation, self.sequence)
    }

    /// Whether this is an update that is later than the frame which started its generation.
    #[inline]
    pub fn is_update(&self) -> bool {
        self.generation < self.revision_time()
    }

    #[inline]
    fn to_sort_key(self) -> impl Ord {
        (self.generation, self.revision.0.cast_signed(), self.incarnation, self.sequence)
    }
}

impl Ord for Version {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_sort_key().cmp(&other.to_sort_key())
    }
}

impl PartialOrd for Version {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The HTTP `ETag` of one state of one memory, displayed without quotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EntityTag(pub u128);

impl EntityTag {
    /// Builds the tag of the state that `words` identify.
    pub(crate) fn new(vector_id: VectorId, words: [u64; 4]) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_128(bytemuck::bytes_of(&words));
        Self(u128::from_be_bytes(vector_id.0) ^ hash)
    }

    /// Accepts only the form that `Display` writes.
    pub fn parse(text: &str) -> Option<Self> {
        u128::from_str_radix(text, 16).ok().map(Self).filter(|tag| tag.to_string() == text)
    }
}

impl fmt::Display for EntityTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}
