//! The conflict order. A memory's state is a function of the set of its entries.

use std::fmt;

use bytemuck::{Pod, Zeroable};

use crate::{Incarnation, Sequence, Timestamp, VectorId};

/// Total order of one memory's entries; the greatest wins.
///
/// With timestamp t, `(generation, revision)` is (t, t) for a put, delete or erase,
/// (the generation that it read, t) for an update, and (0, 0) for an add.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(C)]
pub struct Version {
    pub generation: Timestamp,
    pub revision: Timestamp,
    pub incarnation: Incarnation,
    pub sequence: Sequence,
}

/// Whether an assistant's latest erase hides a winning version. `creation` is the timestamp of
/// the put or add that the version descends from; `erase` is zero if there was no erase.
pub fn is_erased(creation: Timestamp, erase: Timestamp) -> bool {
    creation < erase
}

/// The HTTP `ETag` of one version of one memory, displayed without quotes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct EntityTag(pub u128);

impl EntityTag {
    pub fn new(vector_id: VectorId, version: Version) -> Self {
        // Attempts of one add have equal content, so the tag must not depend on which one wins.
        let is_add = version.revision == Timestamp(0);
        let version = if is_add { Version::default() } else { version };
        Self(
            u128::from_be_bytes(vector_id.0)
                ^ xxhash_rust::xxh3::xxh3_128(bytemuck::bytes_of(&version)),
        )
    }

    pub fn parse(text: &str) -> Option<Self> {
        u128::from_str_radix(text, 16).ok().map(Self)
    }
}

impl fmt::Display for EntityTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}
