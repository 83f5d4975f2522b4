//! The id that connects a response to its log line.

use std::cell::Cell;

use recallstore_api::headers::{Header, Headers, is_valid_request_id};
use smallvec::SmallVec;

use crate::random::generate_random_bytes;

const GENERATED_ID_BYTES: usize = 16;
/// This many consecutive ids share their random digits: 13 digits are random, and 3 count.
const IDS_PER_PREFIX: u64 = 1 << 12;

thread_local! {
    static NEXT_ID: Cell<u64> = const { Cell::new(0) };
}

/// ASCII text.
pub(super) type RequestId = SmallVec<[u8; GENERATED_ID_BYTES]>;

/// Returns the client's id if it is safe to write to a log, and otherwise a new one.
pub(super) fn select_request_id(headers: &Headers) -> RequestId {
    headers
        .get(Header::RequestId)
        .filter(|id| is_valid_request_id(id))
        .map_or_else(generate_id, RequestId::from_slice)
}

fn generate_id() -> RequestId {
    let mut number = NEXT_ID.get();
    if number.is_multiple_of(IDS_PER_PREFIX) {
        number = u64::from_le_bytes(generate_random_bytes()).wrapping_mul(IDS_PER_PREFIX);
    }
    NEXT_ID.set(number.wrapping_add(1));
    let encode_digit = |index| b"0123456789abcdef"[(number >> (60 - 4 * index)) as usize % 16];
    RequestId::from_buf(std::array::from_fn(encode_digit))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn generated_ids_are_unique_across_blocks() {
        let ids: HashSet<_> = (0..10_000).map(|_| generate_id()).collect();
        assert_eq!(ids.len(), 10_000);
    }
}
