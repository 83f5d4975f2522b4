//! The first part of a memory's version: which put, delete, add or import it descends from
//! (journal/overlapping-generations.md).

use std::cmp::Ordering;
use std::fmt;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// An anchored generation is stored as `ANCHOR_TAG`, the horizon in seconds, the checkpoint number and
/// the offset, from the highest bit to the lowest. No timestamp has that tag.
const ANCHOR_TAG: u64 = 0b10;
const TAG_SHIFT: u32 = 62;
const HORIZON_SHIFT: u32 = 28;
const NUMBER_SHIFT: u32 = 10;
const NUMBER_MASK: u64 = (1 << (HORIZON_SHIFT - NUMBER_SHIFT)) - 1;
const OFFSET_MASK: u64 = (1 << NUMBER_SHIFT) - 1;

/// The generation of a put or delete is its timestamp. That of an add or import is a small offset from
/// an [`Anchor`], and so is that of a repair which replaces such a generation.
///
/// Two anchored generations whose anchors overlap compare by their offsets alone. So the creations of
/// one id merge although a checkpoint has reached only one of their replicas. All other pairs compare
/// by [`Self::to_timestamp`].
///
/// The order is total on the versions of one memory, but not on those of several, or together with
/// erases. A timestamp between two overlapping horizons is in a checkpoint's cut, so the replica of
/// the lower anchor held that version and created nothing. A write that creates nothing must
/// therefore take no new anchor.
#[derive(Clone, Copy, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct Generation(u64);

/// The checkpoints that the replica of an add or import held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Anchor {
    /// A whole second, which is above every tombstone that the replica may have dropped.
    pub horizon: Timestamp,
    /// The number of the latest checkpoint, or zero.
    pub checkpoint_number: u64,
}

impl Anchor {
    /// Whether two creations with these anchors can be concurrent.
    ///
    /// Every member holds a checkpoint before the next one is logged, so the numbers of concurrent
    /// creations differ by at most one. A dropped version precedes both the checkpoint that verified
    /// it and the one that names that horizon, so it differs from a later creation by at least two.
    fn overlaps(self, other: Self) -> bool {
        let distance = self.checkpoint_number.abs_diff(other.checkpoint_number);
        // The stored numbers wrap around at `NUMBER_MASK`.
        self.horizon == other.horizon || distance <= 1 || distance == NUMBER_MASK
    }
}

impl Generation {
    /// The generation of both adds and imports before disk format 5. It equals [`Self::IMPORT`] and
    /// [`Self::ADD`], so that the attempts on both sides of an upgrade merge.
    const FORMAT_4: Self = Self(0);
    /// The generation of an import before the first checkpoint.
    pub const IMPORT: Self = Self(ANCHOR_TAG << TAG_SHIFT);
    /// The same for an add. It is above those that repairs of an import start, which are 1 apart.
    pub const ADD: Self = Self(OFFSET_MASK.div_ceil(2));
    /// The generation of a repeated add whose replica holds a put or delete of its id. It is below all
    /// others and equals none, so any number of such repeats keeps the order transitive.
    pub const SUPERSEDED_ADD: Self = Self(Self::IMPORT.0 | NUMBER_MASK << NUMBER_SHIFT);

    /// Moves [`Self::IMPORT`] or [`Self::ADD`] above the tombstones before the horizon of `anchor`.
    pub fn with_anchor(self, anchor: Anchor) -> Self {
        if anchor == Anchor::default() {
            return self;
        }
        let horizon_seconds = anchor.horizon.duration_since(Timestamp(0)).as_secs();
        Self(
            ANCHOR_TAG << TAG_SHIFT
                | horizon_seconds << HORIZON_SHIFT
                | (anchor.checkpoint_number & NUMBER_MASK) << NUMBER_SHIFT
                | self.0 & OFFSET_MASK,
        )
    }

    /// Returns `None` for the timestamp of a put or delete.
    #[inline]
    pub fn get_anchor(self) -> Option<Anchor> {
        (self.is_tagged() || self.0 <= OFFSET_MASK).then(|| Anchor {
            horizon: Timestamp(0) + Duration::from_secs(self.0 << 2 >> (HORIZON_SHIFT + 2)),
            checkpoint_number: self.0 >> NUMBER_SHIFT & NUMBER_MASK,
        })
    }

    /// Whether an add or import started the generation, and not a put, a delete or a repair.
    #[inline]
    pub fn is_initial(self) -> bool {
        matches!(self.get_offset(), Some(offset) if offset == 0 || offset == Self::ADD.0)
    }

    pub fn is_import(self) -> bool {
        self.get_offset() == Some(0)
    }

    /// Returns the time with which the generation compares to the puts and deletes of its id.
    #[inline]
    pub fn to_timestamp(self) -> Timestamp {
        match self.get_anchor() {
            Some(anchor) => Timestamp(anchor.horizon.0 + (self.0 & OFFSET_MASK)),
            None => Timestamp(self.0),
        }
    }

    /// Returns a time that is at most the `to_timestamp` of each equal or greater generation.
    #[inline]
    pub fn to_lower_bound(self) -> Timestamp {
        Timestamp(if self.get_offset().is_some() { 0 } else { self.0 })
    }

    /// Returns the generation in ETags and traces, where every initial one is zero, so that the
    /// attempts of one add have the same ETag.
    #[inline]
    pub fn to_public_timestamp(self) -> Timestamp {
        if self.is_initial() { Timestamp(0) } else { self.to_timestamp() }
    }

    /// Returns the generation that is `step_count` nanoseconds later, with the same anchor.
    pub fn add_steps(self, step_count: i64) -> Self {
        let mask = if self.is_tagged() { OFFSET_MASK } else { u64::MAX };
        Self(self.0 & !mask | (self.0 & mask).saturating_add_signed(step_count).min(mask))
    }

    #[inline]
    fn is_tagged(self) -> bool {
        self.0 >> TAG_SHIFT == ANCHOR_TAG
    }

    #[inline]
    fn get_offset(self) -> Option<u64> {
        self.get_anchor().map(|_| self.0 & OFFSET_MASK)
    }
}

impl From<Timestamp> for Generation {
    #[inline]
    fn from(timestamp: Timestamp) -> Self {
        Self(timestamp.0)
    }
}

impl Ord for Generation {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        if self.0 == other.0 {
            return Ordering::Equal;
        }
        match self.get_anchor().zip(other.get_anchor()) {
            Some(_) if self.0 == Self::SUPERSEDED_ADD.0 => Ordering::Less,
            Some(_) if other.0 == Self::SUPERSEDED_ADD.0 => Ordering::Greater,
            Some((own, anchor)) if own.overlaps(anchor) => {
                let has_format_4 = [self.0, other.0].contains(&Self::FORMAT_4.0);
                if has_format_4 && self.is_initial() && other.is_initial() {
                    return Ordering::Equal;
                }
                self.get_offset().cmp(&other.get_offset())
            }
            _ => self.to_timestamp().cmp(&other.to_timestamp()),
        }
    }
}

impl PartialOrd for Generation {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Generation {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Generation {}

impl PartialEq<Timestamp> for Generation {
    #[inline]
    fn eq(&self, timestamp: &Timestamp) -> bool {
        self.to_timestamp() == *timestamp
    }
}

impl PartialOrd<Timestamp> for Generation {
    #[inline]
    fn partial_cmp(&self, timestamp: &Timestamp) -> Option<Ordering> {
        self.to_timestamp().partial_cmp(timestamp)
    }
}

impl fmt::Debug for Generation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.to_timestamp())?;
        self.get_anchor().map_or(Ok(()), |anchor| {
            write!(formatter, " (checkpoint {})", anchor.checkpoint_number)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(seconds: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(1_800_000_000 + seconds)
    }

    fn build_anchor(horizon_seconds: u64, checkpoint_number: u64) -> Anchor {
        Anchor { horizon: build_time(horizon_seconds), checkpoint_number }
    }

    #[test]
    fn generations_of_adjacent_checkpoints_compare_by_their_offsets() {
        for number in [0, 7, NUMBER_MASK] {
            let anchors = [build_anchor(0, number), build_anchor(10, number + 1)];
            for [own, other] in [anchors, [anchors[1], anchors[0]]] {
                let (add, import) = (Generation::ADD.with_anchor(own), Generation::IMPORT);
                assert_eq!(add, Generation::ADD.with_anchor(other));
                assert!(add > import.with_anchor(other).add_steps(1));
                assert!(add.add_steps(1) > Generation::ADD.with_anchor(other));
            }
        }
    }

    #[test]
    fn a_creation_beats_what_its_horizon_lets_a_replica_drop() {
        let import = Generation::IMPORT.with_anchor(build_anchor(10, 9));
        assert!(import > Generation::ADD.with_anchor(build_anchor(0, 7)));
        assert!(import > Generation::ADD);
        assert!(import > Generation::from(build_time(9)));
        assert!(import < Generation::from(build_time(10).next()));
    }

    #[test]
    fn generations_with_one_horizon_are_equal_after_any_number_of_checkpoints() {
        let anchor = Anchor { horizon: Timestamp(0), checkpoint_number: 4 };
        assert_eq!(Generation::ADD.with_anchor(anchor), Generation::ADD);
    }

    #[test]
    fn a_generation_of_format_4_merges_with_an_add_and_with_an_import() {
        let old = Generation::from(Timestamp(0));
        assert!(Generation::ADD > Generation::IMPORT);
        for new in [Generation::ADD, Generation::IMPORT] {
            for checkpoint_number in [0, 3] {
                let new = new.with_anchor(Anchor { horizon: Timestamp(0), checkpoint_number });
                assert_eq!([old.cmp(&new), new.cmp(&old)], [Ordering::Equal; 2]);
                assert!(new.add_steps(1) > old);
            }
            assert!(new.with_anchor(build_anchor(10, 2)) > old);
        }
    }

    #[test]
    fn a_superseded_add_is_below_every_other_generation() {
        let anchored = Generation::IMPORT.with_anchor(build_anchor(10, NUMBER_MASK));
        let put = Generation::from(build_time(0));
        for other in [Generation::FORMAT_4, Generation::IMPORT, Generation::ADD, anchored, put] {
            assert!(
                Generation::SUPERSEDED_ADD < other
                    && other.cmp(&Generation::SUPERSEDED_ADD).is_gt()
            );
        }
    }

    #[test]
    fn only_an_add_or_import_has_the_public_generation_zero() {
        let import = Generation::IMPORT.with_anchor(build_anchor(10, 9));
        assert_eq!(import.to_public_timestamp(), Timestamp(0));
        assert_eq!(import.add_steps(1).to_public_timestamp().0, build_time(10).0 + 1);
        assert_eq!(Generation::from(build_time(10)).to_public_timestamp(), build_time(10));
    }
}
