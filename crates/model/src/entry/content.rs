//! The values that an entry is both built from and read into.

use crate::{DateTime, EmbeddingKind, RequestKey};

/// Identifies the attempts of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestIdentity {
    pub key: RequestKey,
    /// Hash of the request's operations, which detects a key that is reused for another request.
    pub fingerprint: u64,
}

impl RequestIdentity {
    /// Returns the bytes from which all attempts derive the same ids and writer ids.
    pub fn to_seed(self) -> Vec<u8> {
        [&self.key.0[..], &self.fingerprint.to_le_bytes()].concat()
    }
}

/// A memory's fields. The default is the empty content of a delete or erase.
#[derive(Clone, Copy, Debug, Default)]
pub struct Content<'a> {
    pub text: &'a str,
    /// A validated JSON object, or empty for none.
    pub metadata: &'a str,
    pub embedding_kind: EmbeddingKind,
    pub embedding_bytes: &'a [u8],
    /// `None` means the time of the commit.
    pub created_at: Option<DateTime>,
    pub updated_at: Option<DateTime>,
    /// See [`Entry::expires_at`](crate::Entry::expires_at).
    pub expires_at: Option<DateTime>,
}
