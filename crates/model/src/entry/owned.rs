//! An entry that owns its bytes.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use super::header::HEADER_BYTES;
use super::{Entry, EntryError};

/// One verified entry that owns its bytes. A clone shares them.
#[derive(Clone)]
pub struct OwnedEntry(Buffer);

#[derive(Clone)]
enum Buffer {
    /// A part of a buffer that was read or built.
    Slice(Bytes),
    /// Its reference count is beside its header, so the clone of a cached entry loads no other
    /// cache line (journal/read-path.md).
    Copy(Arc<[u8]>),
}

impl OwnedEntry {
    /// Verifies the entry at the start of `bytes` and drops what follows it.
    pub fn parse(mut bytes: Bytes) -> Result<Self, EntryError> {
        bytes.truncate(Entry::parse(&bytes)?.byte_count());
        Ok(Self(Buffer::Slice(bytes)))
    }

    /// Takes an entry without verifying it again. Returns `None` if `bytes` has another length.
    ///
    /// # Safety
    ///
    /// `bytes` must start where a copy of some `Entry::as_bytes` starts.
    pub unsafe fn from_verified(bytes: Bytes) -> Option<Self> {
        let header = Entry(bytes.get(..HEADER_BYTES)?).header();
        (header.entry_byte_count() == bytes.len()).then_some(Self(Buffer::Slice(bytes)))
    }

    /// `bytes` must be exactly one entry that this module has encoded.
    pub(super) fn from_encoded(bytes: Vec<u8>) -> Self {
        Self(Buffer::Slice(bytes.into()))
    }

    #[inline]
    pub fn as_entry(&self) -> Entry<'_> {
        Entry(match &self.0 {
            Buffer::Slice(bytes) => &bytes[..],
            Buffer::Copy(bytes) => bytes,
        })
    }
}

impl Entry<'_> {
    pub fn to_owned_entry(self) -> OwnedEntry {
        OwnedEntry(Buffer::Copy(self.0.into()))
    }
}

impl PartialEq for OwnedEntry {
    fn eq(&self, other: &Self) -> bool {
        self.as_entry().as_bytes() == other.as_entry().as_bytes()
    }
}

impl Eq for OwnedEntry {}

impl fmt::Debug for OwnedEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_entry().fmt(formatter)
    }
}
