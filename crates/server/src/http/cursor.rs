//! Opaque page cursors. They hold only sort keys, so every replica accepts them.

use base64_simd::URL_SAFE_NO_PAD;
use recallstore_model::{StoreError, hash_parts};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::ApiResult;

const CHECKSUM_BYTES: usize = 6;

/// The listing that a cursor continues.
#[derive(Clone, Copy)]
pub(super) enum CursorKind {
    MemoriesById,
    MemoriesByNewest,
    Assistants,
    Keys,
    Export,
    /// A list of assistants that continues at the start of a shard's range, inclusive.
    AssistantsFromBoundary,
}

impl CursorKind {
    /// A cursor grants no access, so the checksum only has to detect mistakes.
    fn compute_checksum(self, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
        *hash_parts(&[&[self as u8], payload]).first_chunk().expect("the hash has 16 bytes")
    }

    pub fn encode_cursor(self, sort_key: &impl Serialize) -> String {
        let mut bytes = postcard::to_stdvec(sort_key).expect("sort keys always serialize");
        bytes.extend(self.compute_checksum(&bytes));
        URL_SAFE_NO_PAD.encode_to_string(bytes)
    }

    pub fn decode_cursor<T: DeserializeOwned>(self, cursor: &str) -> ApiResult<T> {
        let bytes = URL_SAFE_NO_PAD.decode_to_vec(cursor).unwrap_or_default();
        bytes
            .split_last_chunk()
            .filter(|(payload, checksum)| self.compute_checksum(payload) == **checksum)
            .and_then(|(payload, _)| postcard::from_bytes(payload).ok())
            .ok_or_else(|| {
                StoreError::invalid_request(format!(
                    "cursor {cursor:?} is not a next_cursor of this route and order"
                ))
            })
    }
}
