//! The id that connects a response to its log line.

use std::cell::RefCell;

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue};

use crate::random::generate_random_bytes;

pub(super) const HEADER_NAME: HeaderName =
    HeaderName::from_static(recallstore_api::headers::REQUEST_ID);

const MAX_CLIENT_ID_BYTES: usize = 128;
const GENERATED_ID_BYTES: usize = 16;

thread_local! {
    /// A header value shares this buffer, so an id needs no allocation of its own.
    static UNUSED_IDS: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Returns the client's id if it is safe to write to a log, and otherwise a new one.
pub(super) fn select_request_id(headers: &HeaderMap) -> HeaderValue {
    let is_safe = |id: &&HeaderValue| {
        (1..=MAX_CLIENT_ID_BYTES).contains(&id.len())
            && id
                .as_bytes()
                .iter()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(byte))
    };
    headers.get(HEADER_NAME).filter(is_safe).cloned().unwrap_or_else(generate_id)
}

fn generate_id() -> HeaderValue {
    UNUSED_IDS.with_borrow_mut(|ids| {
        if ids.is_empty() {
            *ids = generate_id_block();
        }
        HeaderValue::from_maybe_shared(ids.split_to(GENERATED_ID_BYTES)).expect("ids are ASCII")
    })
}

/// Returns 4,096 hexadecimal ids: 13 random digits, and 3 that count.
fn generate_id_block() -> Bytes {
    let encode_digit = |value: usize| b"0123456789abcdef"[value % 16];
    let first_id =
        generate_random_bytes::<GENERATED_ID_BYTES>().map(|byte| encode_digit(byte.into()));
    let mut ids = vec![first_id; 1 << 12];
    for (index, id) in ids.iter_mut().enumerate() {
        id[13..].copy_from_slice(&[index >> 8, index >> 4, index].map(encode_digit));
    }
    ids.into_flattened().into()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn generated_ids_are_unique_across_blocks() {
        let ids: HashSet<_> = (0..10_000).map(|_| generate_id().as_bytes().to_vec()).collect();
        assert_eq!(ids.len(), 10_000);
    }
}
