//! The stored form of a page of rows, which is about half their size in memory.
//!
//! Each field is XORed with a value that it resembles, and loses its leading zero bytes. Two fields
//! share one byte for their lengths.

use bytemuck::{Pod, Zeroable};

use super::row::{CREATION_INDEX, FIELD_COUNT, GENERATION_INDEX, PARENT_INDEX, REVISION_INDEX};
use super::{Row, RowKey};
use crate::BlockHandle;

const WORD_BYTES: usize = size_of::<u64>();
const MAX_ROW_BYTES: usize = FIELD_COUNT * WORD_BYTES + FIELD_COUNT / 2;
/// A lookup decodes one page, and each page costs 40 B of memory.
pub(super) const PAGE_ROW_COUNT: usize = 51;

/// The entry of one page in a run's directory.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Page {
    pub last_key: RowKey,
    pub block: BlockHandle,
}

/// `fields` belongs to the current row before `index`, and to the previous row from there on.
#[inline]
fn predict_field(fields: &[u64; FIELD_COUNT], index: usize) -> u64 {
    match index {
        // The revision of an add is the complement of its creation.
        CREATION_INDEX if fields[REVISION_INDEX].cast_signed() < 0 => !fields[REVISION_INDEX],
        REVISION_INDEX | CREATION_INDEX => fields[GENERATION_INDEX],
        _ if index == PARENT_INDEX || index == PARENT_INDEX + 1 => 0,
        _ => fields[index],
    }
}

/// Replaces the content of `page`.
pub(super) fn encode_page(rows: &[Row], page: &mut Vec<u8>) {
    page.resize(rows.len() * MAX_ROW_BYTES, 0);
    let (mut fields, mut end) = ([0; FIELD_COUNT], 0);
    for values in rows.iter().copied().map(Row::to_fields) {
        let (encoded, mut offset) = (&mut page[end..][..MAX_ROW_BYTES], 0);
        for first_index in (0..FIELD_COUNT).step_by(2) {
            let (lengths_offset, mut lengths) = (offset, 0);
            offset += 1;
            for (index, shift) in [(first_index, 0), (first_index + 1, 4)] {
                let difference = values[index] ^ predict_field(&fields, index);
                let length = WORD_BYTES - difference.leading_zeros() as usize / 8;
                encoded[offset..][..WORD_BYTES].copy_from_slice(&difference.to_le_bytes());
                (offset, lengths) = (offset + length, lengths | (length as u8) << shift);
                fields[index] = values[index];
            }
            encoded[lengths_offset] = lengths;
        }
        end += offset;
    }
    page.truncate(end);
    // This lets the decoder load a whole word for every field.
    page.extend([0; WORD_BYTES]);
}

/// Appends the rows of `page` to `rows`. Returns `None` if it is malformed.
pub(super) fn decode_page(mut page: &[u8], rows: &mut Vec<Row>) -> Option<()> {
    let mut fields = [0; FIELD_COUNT];
    loop {
        for first_index in (0..FIELD_COUNT).step_by(2) {
            let lengths = *page.split_off_first()?;
            for (index, length) in [(first_index, lengths & 15), (first_index + 1, lengths >> 4)] {
                let mask = !u64::MAX.unbounded_shl(8 * u32::from(length));
                let difference = u64::from_le_bytes(*page.first_chunk()?) & mask;
                fields[index] = difference ^ predict_field(&fields, index);
                page = page.get(length.into()..)?;
            }
        }
        rows.push(Row::from_fields(fields));
        if page.len() == WORD_BYTES {
            return Some(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_with_fields_of_every_length_round_trip_and_a_truncated_page_fails() {
        let (mut rng, mut page) = (fastrand::Rng::with_seed(1), Vec::new());
        for row_count in 1..100 {
            let mut draw_field = |_| rng.u64(..).unbounded_shr(rng.u32(..=64));
            let draw_row = |_| Row::from_fields(std::array::from_fn(&mut draw_field));
            let (expected, mut actual) = (Vec::from_iter((0..row_count).map(draw_row)), Vec::new());
            encode_page(&expected, &mut page);
            assert_eq!(decode_page(&page, &mut actual), Some(()));
            assert_eq!(actual, expected);
            assert_eq!(decode_page(&page[..page.len() - 1], &mut actual), None);
        }
    }
}
