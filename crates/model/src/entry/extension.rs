//! The part of an entry that format 2 adds: typed sections after the dependencies.
//!
//! Each section is a kind and a length, of 32 bits each, and then that many bytes, a multiple of
//! eight. Empty sections are left out, so an add has none. A new kind of stored data, such as a
//! further embedding, becomes a new section and changes no other part of the entry.

use bytemuck::{Pod, Zeroable};

use super::header::{FLAG_FORMAT_2, Field, WORD_BYTES};
use super::{Entry, OperationKind};
use crate::{
    DateTime, Dependencies, FieldId, FieldRevision, FieldRevisions, FieldWriter, Generation,
    Incarnation, ReplacedState, Revision, Sequence, Timestamp, Version, WriterId,
};

/// Formats 3 and 4 stored each kind after `Siblings` as an `ErasedCount` section, whose first word
/// has this bit and the real kind.
const WRAPPED_KIND_BIT: u64 = 1 << 63;
/// The stored generation of a [`ReplacedState`] that has none.
pub(super) const NO_GENERATION: Timestamp = Timestamp(u64::MAX);
/// In a revision, stands for the timestamp that the frame gets at its commit.
pub(super) const COMMIT_TIMESTAMP: Timestamp = Timestamp(u64::MAX);

/// The values are stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SectionKind {
    FieldRevisions = 1,
    Parents = 2,
    ErasedCount = 3,
    /// Only in a merged entry, instead of the merged field revisions, whose size has no bound.
    RevisionDigest = 4,
    /// Only in a merged entry: the versions of the other entries that supply a field.
    Siblings = 5,
    /// This and the following kinds are the parts of a [`crate::Provenance`].
    ReplacedGeneration = 6,
    ReplacedRevisions = 7,
    LostFields = 8,
    Writer = 9,
    FieldWriters = 10,
    ExpiresAt = 11,
}

impl SectionKind {
    /// Returns the size of one item of a stored section, or `None` for any other `kind`.
    fn get_stored_item_bytes(kind: u32) -> Option<usize> {
        let sizes = [
            (Self::FieldRevisions, size_of::<FieldRevision>()),
            (Self::Parents, size_of::<[u64; 2]>()),
            (Self::ErasedCount, size_of::<u64>()),
            (Self::ReplacedGeneration, size_of::<Timestamp>()),
            (Self::ReplacedRevisions, size_of::<FieldRevision>()),
            (Self::LostFields, size_of::<FieldId>()),
            (Self::Writer, size_of::<WriterId>()),
            (Self::FieldWriters, size_of::<FieldWriter>()),
            (Self::ExpiresAt, size_of::<DateTime>()),
        ];
        sizes.into_iter().find(|size| size.0 as u32 == kind).map(|size| size.1)
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct SectionHeader {
    kind: u32,
    byte_count: u32,
}

/// Appends the non-empty `sections` to `output`.
pub(super) fn write_sections(sections: &[(SectionKind, &[u8])], output: &mut Vec<u8>) {
    for (kind, bytes) in sections.iter().filter(|(_, bytes)| !bytes.is_empty()) {
        let header = SectionHeader { kind: *kind as u32, byte_count: bytes.len() as u32 };
        output.extend_from_slice(bytemuck::bytes_of(&header));
        output.extend_from_slice(bytes);
    }
}

pub(super) fn count_section_bytes(sections: &[(SectionKind, &[u8])]) -> usize {
    let contents = sections.iter().map(|(_, bytes)| bytes).filter(|bytes| !bytes.is_empty());
    contents.map(|bytes| size_of::<SectionHeader>() + bytes.len()).sum()
}

/// Removes the first section from `bytes`, and returns its kind and content.
#[inline]
fn take_section<'a>(bytes: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    let (header, remaining) = bytes.split_first_chunk::<WORD_BYTES>()?;
    let header: SectionHeader = bytemuck::cast(*header);
    let (content, remaining) = remaining.split_at_checked(header.byte_count as usize)?;
    *bytes = remaining;
    if header.kind == SectionKind::ErasedCount as u32
        && let Some((word, content)) = content.split_first_chunk()
        && let word @ WRAPPED_KIND_BIT.. = u64::from_le_bytes(*word)
    {
        return Some((word as u32, content));
    }
    Some((header.kind, content))
}

/// Whether `bytes` consists of whole sections of the kinds that a log can hold.
pub(super) fn is_valid_extension(mut bytes: &[u8]) -> bool {
    while let Some((kind, content)) = take_section(&mut bytes) {
        let item_bytes = SectionKind::get_stored_item_bytes(kind);
        let is_whole =
            item_bytes.is_some_and(|item_bytes| content.len().is_multiple_of(item_bytes));
        if !is_whole {
            return false;
        }
    }
    bytes.is_empty()
}

impl<'a> Entry<'a> {
    /// Whether the first release wrote this entry. It then has no section.
    #[inline]
    pub fn is_format_1(self) -> bool {
        self.header().flags & FLAG_FORMAT_2 == 0
    }

    /// Returns which write last set each field. An update of format 1 wrote all of them.
    pub fn field_revisions(self) -> FieldRevisions<'a> {
        if !self.is_format_1() || self.operation() != OperationKind::Update {
            return FieldRevisions::from_bytes(self.find_section(SectionKind::FieldRevisions));
        }
        // The incarnation orders equal timestamps as the versions do.
        let writer: WriterId = bytemuck::cast(self.incarnation());
        let revision = Revision { timestamp: self.timestamp(), writer };
        let fields = [FieldId::TEXT, FieldId::METADATA, FieldId::CREATED_AT, FieldId::UPDATED_AT];
        fields.into_iter().map(|field| (field, revision)).collect()
    }

    /// Yields the newest entries of other origins that the writer had seen of this memory, or of
    /// the whole assistant for an erase. Each stands for the earlier entries of its origin too.
    #[inline]
    pub fn iter_parents(self) -> impl Iterator<Item = (Incarnation, Sequence)> {
        (self.iter_section::<[u64; 2]>(SectionKind::Parents))
            .map(|[incarnation, sequence]| (Incarnation(incarnation), Sequence(sequence)))
    }

    /// Returns the parents, and the earlier entries of the same origin.
    pub fn collect_seen_entries(self) -> Dependencies {
        let previous = Sequence(self.sequence().0 - 1);
        let mut seen = Dependencies::for_entry(self.incarnation(), previous);
        seen.extend(self.iter_parents());
        seen
    }

    /// Returns `None` for an older format, for a repair's entry, and for nearly every add.
    pub(crate) fn replaced_state(self) -> Option<ReplacedState> {
        let generation: Generation = self.iter_section(SectionKind::ReplacedGeneration).next()?;
        let revisions =
            FieldRevisions::from_bytes(self.find_section(SectionKind::ReplacedRevisions));
        let generation = (generation != NO_GENERATION).then_some(generation);
        // An earlier update of the same batch had no timestamp yet when this one was encoded.
        let fill_timestamp = |(field, mut revision): (FieldId, Revision)| {
            if revision.timestamp == COMMIT_TIMESTAMP {
                revision.timestamp = self.timestamp();
            }
            (field, revision)
        };
        Some(ReplacedState {
            generation,
            revisions: revisions.iter().map(fill_timestamp).collect(),
        })
    }

    pub(crate) fn iter_lost_fields(self) -> impl Iterator<Item = FieldId> {
        self.iter_section(SectionKind::LostFields)
    }

    pub(crate) fn writer(self) -> Option<WriterId> {
        self.iter_section(SectionKind::Writer).next()
    }

    pub(crate) fn field_writers(self) -> &'a [FieldWriter] {
        bytemuck::cast_slice(self.find_section(SectionKind::FieldWriters))
    }

    /// Whether this write's replica already held a later write of one of its fields.
    pub fn is_superseded(self) -> bool {
        self.iter_lost_fields().any(|field| field != FieldId::UPDATED_AT)
    }

    /// Whether this add, put or delete arrived superseded as a whole, and so changed nothing.
    pub fn is_wholly_superseded(self) -> bool {
        self.iter_lost_fields().any(|field| field == FieldId::ROOT)
    }

    /// Whether this write lost to, or overrode, a later write that its replica held.
    #[inline]
    pub fn is_late_write(self) -> bool {
        !self.find_section(SectionKind::LostFields).is_empty()
    }

    /// Whether a purge or a late put wrote this update, which only stores a merged state.
    pub fn is_merging_update(self) -> bool {
        self.operation() == OperationKind::Update
            && self.writer().is_none()
            && !self.find_section(SectionKind::ReplacedGeneration).is_empty()
    }

    /// Returns the date from which reads omit this version. A delete has one if it removed a memory
    /// that had expired at that date.
    #[inline]
    pub fn expires_at(self) -> Option<DateTime> {
        self.iter_section(SectionKind::ExpiresAt).next()
    }

    /// Whether a replica wrote this delete because the memory had expired.
    #[inline]
    pub fn is_expiry_delete(self) -> bool {
        self.operation() == OperationKind::Delete && self.expires_at().is_some()
    }

    /// Returns how many memories were live on the replica of this erase.
    pub fn erased_count(self) -> Option<u64> {
        self.iter_section(SectionKind::ErasedCount).next()
    }

    /// Yields the versions of the log entries that supply this memory: one, unless it is merged.
    pub fn iter_source_versions(self) -> impl Iterator<Item = Version> {
        std::iter::once(self.version()).chain(self.iter_section(SectionKind::Siblings))
    }

    /// Returns the hash of the field revisions, or zero if there are none.
    pub(super) fn compute_revision_digest(self) -> u64 {
        match self.find_section(SectionKind::FieldRevisions) {
            [] => self.iter_section(SectionKind::RevisionDigest).next().unwrap_or(0),
            bytes => xxhash_rust::xxh3::xxh3_64(bytes),
        }
    }

    #[inline]
    fn iter_section<T: Pod>(self, kind: SectionKind) -> impl Iterator<Item = T> {
        self.find_section(kind).chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned)
    }

    #[inline]
    fn find_section(self, kind: SectionKind) -> &'a [u8] {
        let mut bytes = &self.as_bytes()[self.header().locate_field(Field::Extension)];
        let mut sections = std::iter::from_fn(|| take_section(&mut bytes));
        sections.find(|section| section.0 == kind as u32).map_or(&[], |section| section.1)
    }
}
