//! The extents of a compacted segment, bit-packed in memory.
//!
//! A store can have two extents for each memory and each tombstone, and all stay in RAM. A packed
//! one takes about 5 bytes instead of 12 (journal/id-memory.md).

use bytemuck::{Pod, Zeroable};
use recallstore_model::LogPosition;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::StoredForm;

const GROUP_EXTENT_COUNT: usize = 32;
const FORM_BITS: u32 = 2;
const WORD_BYTES: usize = size_of::<u128>();

/// Whole entries that are adjacent in the log, or one header-only entry or compacted range. It ends
/// in the file where the next extent starts. This is its form on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Extent {
    /// The position of the first entry, above the bits of the form.
    position_and_form: u64,
    /// The offset of the first entry among the file's frames.
    offset: u32,
}

impl Extent {
    pub fn new(position: LogPosition, form: StoredForm, offset: u32) -> Self {
        Self { position_and_form: position.0 << FORM_BITS | form as u64, offset }
    }

    pub fn position(self) -> LogPosition {
        LogPosition(self.position_and_form >> FORM_BITS)
    }

    pub fn offset(self) -> u64 {
        self.offset.into()
    }

    pub fn form(self) -> StoredForm {
        let forms = [
            StoredForm::Full,
            StoredForm::HeaderOnly,
            StoredForm::CompactedRange,
            StoredForm::Removed,
        ];
        forms[self.position_and_form as usize % forms.len()]
    }

    /// Returns the offset of `position`, if the extent reaches that far.
    pub fn to_offset(self, position: LogPosition) -> u64 {
        self.offset() + (position - self.position())
    }
}

/// Describes the records of `GROUP_EXTENT_COUNT` extents. A record has the differences of an extent's
/// fields from those of the group's first, with `position_and_form` above `offset`.
#[derive(Clone, Copy)]
struct Group {
    first_offset: u32,
    first_byte: u32,
    offset_bits: u8,
    record_bits: u8,
}

/// An immutable list of extents in ascending order. It serializes as a plain array of them.
#[derive(Default)]
pub(super) struct ExtentTable {
    /// The `position_and_form` of each group's first extent. A search reads only these at first.
    fences: Box<[u64]>,
    groups: Box<[Group]>,
    /// Ends with `WORD_BYTES` of padding, so that every record can be loaded as one word.
    records: Box<[u8]>,
    extent_count: usize,
}

impl ExtentTable {
    pub fn new(extents: &[Extent]) -> Self {
        let (mut fences, mut groups, mut records) = (Vec::new(), Vec::new(), Vec::new());
        for members in extents.chunks(GROUP_EXTENT_COUNT) {
            let (first, last) = (members[0], members[members.len() - 1]);
            let offset_bits = u32::BITS - (last.offset - first.offset).leading_zeros();
            let to_record = |extent: &Extent| {
                u128::from(extent.position_and_form - first.position_and_form) << offset_bits
                    | u128::from(extent.offset - first.offset)
            };
            let record_bits = (u128::BITS - to_record(&last).leading_zeros()) as usize;
            let first_byte = records.len();
            let end_byte = first_byte + (members.len() * record_bits).div_ceil(8);
            records.resize(end_byte + WORD_BYTES, 0);
            for (index, extent) in members.iter().enumerate() {
                let (byte, shift) = (first_byte + index * record_bits / 8, index * record_bits % 8);
                let word = load_word(&records, byte) | to_record(extent) << shift;
                records[byte..][..WORD_BYTES].copy_from_slice(&word.to_le_bytes());
            }
            records.truncate(end_byte);
            fences.push(first.position_and_form);
            groups.push(Group {
                first_offset: first.offset,
                first_byte: first_byte.try_into().expect("a map is smaller than its segment"),
                offset_bits: offset_bits as u8,
                record_bits: record_bits as u8,
            });
        }
        records.extend([0; WORD_BYTES]);
        Self {
            fences: fences.into(),
            groups: groups.into(),
            records: records.into(),
            extent_count: extents.len(),
        }
    }

    #[inline]
    pub fn get_extent(&self, index: usize) -> Option<Extent> {
        if index >= self.extent_count {
            return None;
        }
        let group_index = index / GROUP_EXTENT_COUNT;
        let group = self.groups[group_index];
        let record = self.load_record(group, index % GROUP_EXTENT_COUNT);
        Some(Extent {
            position_and_form: self.fences[group_index] + (record >> group.offset_bits) as u64,
            offset: group.first_offset + (record as u64 & !(u64::MAX << group.offset_bits)) as u32,
        })
    }

    /// Counts the extents that start at or before `position`.
    #[inline]
    pub fn count_by_position(&self, position: LogPosition) -> usize {
        let key = position.0.min(u64::MAX >> FORM_BITS) << FORM_BITS | ((1 << FORM_BITS) - 1);
        let Some(group_index) = self.fences.partition_point(|fence| *fence <= key).checked_sub(1)
        else {
            return 0;
        };
        let (group, difference) = (self.groups[group_index], key - self.fences[group_index]);
        self.count_in_group(group_index, |index| {
            (self.load_record(group, index) >> group.offset_bits) as u64 <= difference
        })
    }

    /// Counts the extents that start at or before `offset`.
    pub fn count_by_offset(&self, offset: u64) -> usize {
        let group_count = self.groups.partition_point(|group| offset >= group.first_offset.into());
        let Some(group_index) = group_count.checked_sub(1) else { return 0 };
        self.count_in_group(group_index, |index| {
            let extent = self.get_extent(group_index * GROUP_EXTENT_COUNT + index);
            extent.is_some_and(|extent| extent.offset() <= offset)
        })
    }

    pub fn count_resident_bytes(&self) -> usize {
        size_of_val(&*self.fences) + size_of_val(&*self.groups) + self.records.len()
    }

    /// Counts the extents before the group, and its leading ones that satisfy `predicate`. The
    /// group's first extent must satisfy it.
    #[inline]
    fn count_in_group(&self, group_index: usize, predicate: impl Fn(usize) -> bool) -> usize {
        let start = group_index * GROUP_EXTENT_COUNT;
        let (mut last, mut count) = (0, GROUP_EXTENT_COUNT.min(self.extent_count - start));
        while count > 1 {
            let half = count / 2;
            last = std::hint::select_unpredictable(predicate(last + half), last + half, last);
            count -= half;
        }
        start + last + 1
    }

    #[inline]
    fn load_record(&self, group: Group, index: usize) -> u128 {
        let bit = index * usize::from(group.record_bits);
        let word = load_word(&self.records, group.first_byte as usize + bit / 8);
        word >> (bit % 8) & !(u128::MAX << group.record_bits)
    }
}

#[inline]
fn load_word(bytes: &[u8], offset: usize) -> u128 {
    bytemuck::pod_read_unaligned::<u128>(&bytes[offset..][..WORD_BYTES]).to_le()
}

impl Serialize for ExtentTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let extents = Vec::from_iter((0..).map_while(|index| self.get_extent(index)));
        crate::pod_bytes::serialize(&extents, serializer)
    }
}

impl<'de> Deserialize<'de> for ExtentTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let extents: Vec<Extent> = crate::pod_bytes::deserialize(deserializer)?;
        let is_sorted = extents.is_sorted_by(|left, right| {
            left.position() < right.position() && left.offset() < right.offset()
        });
        (is_sorted.then(|| Self::new(&extents)))
            .ok_or_else(|| serde::de::Error::custom("the extents of a map do not ascend"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw_extents(
        rng: &mut fastrand::Rng,
        count: usize,
        max_gap: u64,
        max_bytes: u32,
    ) -> Vec<Extent> {
        let forms = [StoredForm::Full, StoredForm::HeaderOnly, StoredForm::CompactedRange];
        let (mut position, mut offset) = (rng.u64(..1 << 60), 0);
        let draw_extent = |_| {
            position += rng.u64(1..=max_gap);
            offset += rng.u32(1..=max_bytes);
            Extent::new(LogPosition(position), forms[rng.usize(..forms.len())], offset)
        };
        (0..count).map(draw_extent).collect()
    }

    #[test]
    fn lookups_and_serialization_equal_those_of_a_plain_array() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in 0..200 {
            let (max_gap, max_bytes) = (1 << rng.u8(..53), 1 << rng.u8(..25));
            let extents = draw_extents(&mut rng, count, max_gap, max_bytes);
            let bytes = postcard::to_stdvec(bytemuck::cast_slice::<_, u8>(&extents)).unwrap();
            let table: ExtentTable = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(postcard::to_stdvec(&table).unwrap(), bytes);
            for (index, extent) in extents.iter().enumerate() {
                assert_eq!(table.count_by_position(extent.position()), index + 1);
                assert_eq!(table.count_by_position(LogPosition(extent.position().0 - 1)), index);
                assert_eq!(table.count_by_offset(extent.offset()), index + 1);
                assert_eq!(table.count_by_offset(extent.offset() - 1), index);
            }
            assert_eq!(table.count_by_position(LogPosition(u64::MAX)), count);
        }
    }

    #[test]
    fn extent_of_a_tombstone_takes_under_five_bytes() {
        let extents = draw_extents(&mut fastrand::Rng::with_seed(1), 10_000, 3000, 300);
        assert!(ExtentTable::new(&extents).count_resident_bytes() < 5 * extents.len());
    }
}
