//! The hash by which a search recognizes equal embeddings (journal/equal-embeddings.md).

use std::hash::{BuildHasher, DefaultHasher, Hasher, RandomState};
use std::sync::OnceLock;

struct EmbeddingKey {
    /// A SipHash state that has the key and no input.
    hasher: DefaultHasher,
    is_fixed: bool,
}

static KEY: OnceLock<EmbeddingKey> = OnceLock::new();

/// Replaces the secret key by a public one, so that a simulation writes the same files in every
/// process, and audits compare the stored hashes. A server must not call it. It has no effect once
/// an embedding has been hashed.
pub fn use_fixed_embedding_key() {
    KEY.get_or_init(|| EmbeddingKey { hasher: DefaultHasher::new(), is_fixed: true });
}

/// Whether this process can recompute every stored hash. A secret key is lost at a restart.
pub(crate) fn has_fixed_embedding_key() -> bool {
    KEY.get().is_some_and(|key| key.is_fixed)
}

/// Hashes with a secret key of this process, so that clients cannot construct a collision. Records
/// of an earlier process have other hashes, which only costs a search a few more reads.
pub(crate) fn hash_embedding(embedding: &[u8]) -> u64 {
    let create_key = || EmbeddingKey { hasher: RandomState::new().build_hasher(), is_fixed: false };
    let mut hasher = KEY.get_or_init(create_key).hasher.clone();
    hasher.write(embedding);
    hasher.finish()
}
