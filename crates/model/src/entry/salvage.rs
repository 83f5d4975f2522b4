//! Finds entries among corrupt bytes, and gives a recovered entry a new identity.

use std::ops::Range;

use bytemuck::Zeroable;

use super::header::{
    CHECKSUM_BYTES, FLAG_ENDS_FRAME, FLAG_FORMAT_2, Field, HEADER_BYTES, Header, write_checksum,
};
use super::{Entries, Entry, OperationKind};
use crate::{ClusterId, Incarnation, LostOperation, RequestKey, Sequence};

impl<'a> Entry<'a> {
    /// Yields each intact entry in `bytes` with its offset, and passes over everything else.
    pub fn scan_intact(
        bytes: &'a [u8],
        cluster_id: ClusterId,
    ) -> impl Iterator<Item = (usize, Self)> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            loop {
                let start = offset + Self::find_start(&bytes[offset..], cluster_id)?;
                let entry = Self::parse(&bytes[start..]).ok();
                offset = start + entry.map_or(1, Self::byte_count);
                if let Some(entry) = entry {
                    return Some((start, entry));
                }
            }
        })
    }

    /// Returns a frame with a copy of this entry, which belongs to no request.
    pub fn copy_with_identity(self, incarnation: Incarnation, sequence: Sequence) -> Entries {
        let mut bytes = self.as_bytes().to_vec();
        let header: &mut Header = bytemuck::from_bytes_mut(&mut bytes[..HEADER_BYTES]);
        *header = Header {
            incarnation,
            sequence,
            flags: header.flags | FLAG_ENDS_FRAME,
            request_key: RequestKey::zeroed(),
            request_fingerprint: 0,
            ..*header
        };
        write_checksum(&mut bytes);
        Entries::from_verified(bytes)
    }
}

impl Entries {
    /// Encodes this frame as release 0.1.0 did. It must be one delete, erase or key revocation
    /// without sections.
    pub fn to_format_1_deletion(&self) -> Self {
        let mut bytes = self.as_bytes().to_vec();
        let header: &mut Header = bytemuck::from_bytes_mut(&mut bytes[..HEADER_BYTES]);
        assert_eq!(header.locate_field(Field::Extension).start, self.byte_count());
        header.flags &= !FLAG_FORMAT_2;
        write_checksum(&mut bytes);
        Self::from_verified(bytes)
    }
}

impl<'a> FromIterator<Entry<'a>> for Entries {
    fn from_iter<I: IntoIterator<Item = Entry<'a>>>(entries: I) -> Self {
        Self::from_verified(Vec::from_iter(entries.into_iter().map(Entry::as_bytes)).concat())
    }
}

impl LostOperation {
    /// Reads the identity and the names from `bytes`, which are one entry with a wrong checksum.
    pub fn from_corrupt_entry(bytes: &[u8]) -> Option<((Incarnation, Sequence), Self)> {
        let header: &Header = bytemuck::from_bytes(bytes.get(..HEADER_BYTES)?);
        let kind = OperationKind::from_byte(header.operation)?;
        // With a wrong length, the names could include content, which a loss record must not keep.
        if header.entry_byte_count() != bytes.len() || kind == OperationKind::Skip {
            return None;
        }
        let assistant = correct_field(bytes, header.locate_field(Field::Assistant));
        let operation = Self {
            kind,
            assistant: String::from_utf8_lossy(&assistant).into(),
            id: String::from_utf8_lossy(&bytes[header.locate_field(Field::Id)]).into(),
            timestamp: header.timestamp,
            is_verified: false,
        };
        Some(((header.incarnation, header.sequence), operation))
    }
}

/// Returns the bytes of `field`, with one of them changed if that restores the checksum of `entry`.
/// One wrong byte could otherwise name another assistant, and hide the loss from its session.
fn correct_field(entry: &[u8], field: Range<usize>) -> Vec<u8> {
    let [prefix, suffix] =
        [&entry[CHECKSUM_BYTES..field.start], &entry[field.end..]].map(|bytes| {
            let mut hasher = crc32fast::Hasher::new();
            hasher.update(bytes);
            hasher
        });
    let stored = &entry[field];
    let mut candidates = (0..stored.len()).flat_map(|index| {
        (0..=u8::MAX).map(move |byte| [&stored[..index], &[byte], &stored[index + 1..]].concat())
    });
    let restores_checksum = |candidate: &Vec<u8>| {
        let mut hasher = prefix.clone();
        hasher.update(candidate);
        hasher.combine(&suffix);
        entry.starts_with(&hasher.finalize().to_le_bytes())
    };
    candidates.find(restores_checksum).unwrap_or_else(|| stored.to_vec())
}
