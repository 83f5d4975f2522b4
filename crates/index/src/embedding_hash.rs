//! The hash by which a search recognizes equal embeddings (journal/equal-embeddings.md).

use std::hash::{BuildHasher, DefaultHasher, Hasher, RandomState};
use std::sync::OnceLock;

/// A SipHash state that has the key and no input.
static KEYED_HASHER: OnceLock<DefaultHasher> = OnceLock::new();

/// Replaces the secret key by a public one, so that a simulation writes the same files in every
/// process. A server must not call it. It has no effect once an embedding has been hashed.
pub fn use_fixed_embedding_key() {
    KEYED_HASHER.get_or_init(DefaultHasher::new);
}

/// Hashes with a secret key of this process, so that clients cannot construct a collision. Records
/// of an earlier process have other hashes, which only costs a search a few more reads.
pub(crate) fn hash_embedding(embedding: &[u8]) -> u64 {
    let mut hasher = KEYED_HASHER.get_or_init(|| RandomState::new().build_hasher()).clone();
    hasher.write(embedding);
    hasher.finish()
}
