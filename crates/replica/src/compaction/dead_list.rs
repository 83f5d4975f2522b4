//! The dead entries of one segment, in about 9 bytes each.
//!
//! A scan whose lists exceed their memory must be repeated (journal/background-cpu.md).

use recallstore_model::{Incarnation, LogPosition, Sequence};
use recallstore_storage::StoredForm;

use super::dead_versions::Supersession;

/// The low bits of a record's tag. The index of the superseder's origin is above them.
const IS_HEADER_ONLY: usize = 1;
const HAS_DETAILS: usize = 2;
const FLAG_BITS: u32 = 2;

/// The entry's offset from the start of the list, the tag, and the superseder's sequence.
type Record = (u64, usize, Sequence);

pub(super) struct DeadList {
    start: LogPosition,
    origins: Vec<Incarnation>,
    /// Serialized records, each followed by the other fields of its `Supersession` if it has any.
    /// `None` once they are evicted.
    bytes: Option<Vec<u8>>,
}

impl DeadList {
    pub fn new(start: LogPosition) -> Self {
        Self { start, origins: Vec::new(), bytes: Some(Vec::new()) }
    }

    /// Returns the size of the entry's record, also if the list is evicted.
    pub fn push_entry(&mut self, position: LogPosition, supersession: &Supersession) -> usize {
        let Supersession {
            form,
            superseder: (origin, sequence),
            other_superseders,
            erased_creation,
        } = supersession;
        let index = self.origins.iter().position(|other| other == origin).unwrap_or_else(|| {
            self.origins.push(*origin);
            self.origins.len() - 1
        });
        let has_details = !other_superseders.is_empty() || erased_creation.is_some();
        let tag = index << FLAG_BITS
            | (usize::from(*form == StoredForm::HeaderOnly) * IS_HEADER_ONLY)
            | (usize::from(has_details) * HAS_DETAILS);
        let record: Record = (position - self.start, tag, *sequence);
        if has_details {
            self.append_value(&(record, other_superseders, erased_creation))
        } else {
            self.append_value(&record)
        }
    }

    pub fn evict_records(&mut self) {
        self.bytes = None;
    }

    pub fn has_records(&self) -> bool {
        self.bytes.is_some()
    }

    pub fn count_resident_bytes(&self) -> u64 {
        self.bytes.as_ref().map_or(0, |bytes| bytes.capacity() as u64)
    }

    /// Yields the entries in log order.
    pub fn iter_entries(&self) -> impl Iterator<Item = (LogPosition, Supersession)> {
        let bytes = self.bytes.as_deref().expect("only a job with its lists is rewritten");
        let (mut remaining, mut offsets) = (bytes, Vec::new());
        while !remaining.is_empty() {
            let offset = bytes.len() - remaining.len();
            offsets.push((self.decode_entry(&mut remaining).0, offset));
        }
        offsets.sort_unstable_by_key(|(position, _)| *position);
        offsets.into_iter().map(move |(_, offset)| self.decode_entry(&mut &bytes[offset..]))
    }

    fn append_value(&mut self, value: &impl serde::Serialize) -> usize {
        const MESSAGE: &str = "a record always serializes";
        let byte_count = postcard::experimental::serialized_size(value).expect(MESSAGE);
        if let Some(bytes) = &mut self.bytes {
            // Doubling the capacity would leave a quarter of the plan's memory unused.
            if bytes.capacity() < bytes.len() + byte_count {
                bytes.reserve_exact(bytes.len() / 4 + byte_count);
            }
            postcard::to_io(value, bytes).expect(MESSAGE);
        }
        byte_count
    }

    fn decode_entry(&self, bytes: &mut &[u8]) -> (LogPosition, Supersession) {
        let (offset, tag, sequence): Record = take_value(bytes);
        let (other_superseders, erased_creation) =
            if tag & HAS_DETAILS != 0 { take_value(bytes) } else { Default::default() };
        let is_header_only = tag & IS_HEADER_ONLY != 0;
        let form = if is_header_only { StoredForm::HeaderOnly } else { StoredForm::CompactedRange };
        let superseder = (self.origins[tag >> FLAG_BITS], sequence);
        let supersession = Supersession { form, superseder, other_superseders, erased_creation };
        (self.start + offset as usize, supersession)
    }
}

fn take_value<T: serde::de::DeserializeOwned>(bytes: &mut &[u8]) -> T {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).expect("push_entry serialized the value");
    value
}
