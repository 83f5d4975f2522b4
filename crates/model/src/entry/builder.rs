//! Encodes a frame in two steps: the content first, the sequences and timestamps at commit.

use bytemuck::Zeroable;

use super::extension::{
    COMMIT_TIMESTAMP, NO_GENERATION, SectionKind, count_section_bytes, write_sections,
};
use super::header::{
    DEPENDENCY_COUNT_SHIFT, FLAG_ENDS_FRAME, FLAG_FORMAT_2, FLAG_HAS_MORE, Field, HEADER_BYTES,
    Header, OperationKind, PackedLengths, WORD_BYTES, write_checksum,
};
use super::{Dependencies, Entries, Entry, OwnedEntry};
use crate::limits::MAX_PARENT_COUNT;
use crate::{
    Anchor, ClusterId, Content, DateTime, FieldId, FieldRevision, FieldRevisions, Fields,
    Generation, Incarnation, Origin, Provenance, RequestIdentity, RequestKey, Revision, Sequence,
    Timestamp, Version,
};

/// Placeholders that `finish_frame` replaces. Neither is a valid value.
const UNSTAMPED: Timestamp = FrameBuilder::COMMIT_TIMESTAMP;
const UNDATED: DateTime = DateTime(i64::MIN);

/// What an update inherits from the version that it read, or what an add or import starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ancestor {
    pub generation: Generation,
    pub creation: Timestamp,
}

impl Ancestor {
    pub const ADD: Self = Self { generation: Generation::ADD, creation: UNSTAMPED };
    /// An import precedes every other write of its id, and every erase of its assistant.
    pub const IMPORT: Self = Self { generation: Generation::IMPORT, creation: Timestamp(0) };

    /// Raises the generation of an add or import above the tombstones before the horizon of `anchor`.
    pub fn with_anchor(self, anchor: Anchor) -> Self {
        Self { generation: self.generation.with_anchor(anchor), ..self }
    }
}

/// One operation whose fields are within the limits.
#[derive(Clone, Copy, Debug)]
pub struct EntryDraft<'a> {
    pub operation: OperationKind,
    pub assistant: &'a str,
    pub id: &'a str,
    pub content: Content<'a>,
    /// Used only by an update, an add, or the delete with which a repair replaces a generation.
    /// `None` means `Ancestor::ADD` for an add, and otherwise the entry's own timestamp.
    pub ancestor: Option<Ancestor>,
}

/// How an operation relates to the earlier entries of its memory.
#[derive(Clone, Debug, Default)]
pub struct EntryHistory<'a> {
    pub revisions: FieldRevisions<'a>,
    /// See [`Entry::iter_parents`]. Only the first `MAX_PARENT_COUNT` are stored.
    pub parents: &'a [(Incarnation, Sequence)],
    /// The entry gets this timestamp if that of its frame is lower.
    pub min_timestamp: Timestamp,
    /// Used only by an erase.
    pub erased_count: Option<u64>,
    /// Without it, no write is reported as lost to this one, unless both are imports.
    pub provenance: Option<&'a Provenance>,
}

/// What the committer assigns to a frame.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub cluster_id: ClusterId,
    pub first_sequence: Sequence,
    pub timestamp: Timestamp,
}

/// A frame that has no sequences yet, so that dropping it leaves no trace.
#[derive(Clone)]
pub struct FrameBuilder {
    origin: Origin,
    request: Option<RequestIdentity>,
    flags: u8,
    bytes: Vec<u8>,
    last_entry_offset: usize,
    default_date: Option<DateTime>,
}

impl FrameBuilder {
    pub const MAX_DEPENDENCY_COUNT: usize = (u8::MAX >> DEPENDENCY_COUNT_SHIFT) as usize;
    /// In a revision, stands for the timestamp that the frame gets at its commit.
    pub const COMMIT_TIMESTAMP: Timestamp = COMMIT_TIMESTAMP;
    /// In [`Revision::for_attempt_date`], stands for the default date of the frame.
    pub const COMMIT_DATE: DateTime = UNDATED;

    pub fn new(origin: Origin, request: Option<RequestIdentity>) -> Self {
        Self {
            origin,
            request,
            flags: 0,
            bytes: Vec::new(),
            last_entry_offset: 0,
            default_date: None,
        }
    }

    /// Sets the `created_at` and `updated_at` that replace `None`, instead of the frame's timestamp.
    pub fn set_default_date(&mut self, date: DateTime) {
        self.default_date = Some(date);
    }

    pub fn set_has_more_matches(&mut self, has_more: bool) {
        self.flags = if has_more { FLAG_HAS_MORE } else { 0 };
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Appends an operation that has seen no other entry.
    pub fn push_entry(&mut self, draft: EntryDraft<'_>) {
        self.push_entry_with_history(draft, &EntryHistory::default());
    }

    pub fn push_entry_with_history(&mut self, draft: EntryDraft<'_>, history: &EntryHistory<'_>) {
        let EntryDraft { operation, assistant, id, content, ancestor } = draft;
        let Ancestor { generation, creation } = match (operation, ancestor) {
            (
                OperationKind::Update | OperationKind::Add | OperationKind::Delete,
                Some(ancestor),
            ) => ancestor,
            (OperationKind::Add, None) => Ancestor::ADD,
            _ => Ancestor { generation: UNSTAMPED.into(), creation: UNSTAMPED },
        };
        let header = Header {
            operation: operation as u8,
            flags: FLAG_FORMAT_2,
            incarnation: self.origin.incarnation,
            timestamp: history.min_timestamp,
            generation: bytemuck::cast(generation),
            creation,
            request_key: self.request.map_or(RequestKey::zeroed(), |request| request.key),
            request_fingerprint: self.request.map_or(0, |request| request.fingerprint),
            ..Header::zeroed()
        };
        let parents = history.parents.iter().take(MAX_PARENT_COUNT);
        let parents = Vec::from_iter(parents.map(|(origin, sequence)| [origin.0, sequence.0]));
        let generation =
            history.provenance.map(|each| each.replaced.generation.unwrap_or(NO_GENERATION.into()));
        let no_provenance = Provenance::default();
        let provenance = history.provenance.unwrap_or(&no_provenance);
        // `finish_frame` expects the revisions first.
        let sections = [
            (SectionKind::FieldRevisions, history.revisions.as_bytes()),
            (SectionKind::Parents, bytemuck::cast_slice(&parents)),
            (SectionKind::ErasedCount, bytemuck::cast_slice(history.erased_count.as_slice())),
            (SectionKind::ReplacedGeneration, bytemuck::cast_slice(generation.as_slice())),
            (SectionKind::ReplacedRevisions, provenance.replaced.revisions.as_bytes()),
            (SectionKind::LostFields, bytemuck::cast_slice(&provenance.lost_fields)),
            (SectionKind::Writer, bytemuck::cast_slice(provenance.writer.as_slice())),
            (SectionKind::FieldWriters, bytemuck::cast_slice(&provenance.field_writers)),
            (SectionKind::ExpiresAt, bytemuck::cast_slice(content.expires_at.as_slice())),
        ];
        self.last_entry_offset = self.bytes.len();
        let names = [self.origin.replica.as_str(), assistant, id];
        write_entry(header, names, content, &sections, &mut self.bytes);
    }

    /// Call at most once, after the last `push_entry`. It does nothing to an empty frame.
    pub fn push_dependencies(&mut self, dependencies: &Dependencies) {
        let count = dependencies.origin_count();
        assert!(count <= Self::MAX_DEPENDENCY_COUNT, "{count} dependencies do not fit an entry");
        if count > 0
            && let Some(header) = self.bytes[self.last_entry_offset..].get_mut(..HEADER_BYTES)
        {
            let header: &mut Header = bytemuck::from_bytes_mut(header);
            let offset = self.last_entry_offset + header.locate_field(Field::Dependencies).start;
            header.flags |= (count as u8) << DEPENDENCY_COUNT_SHIFT;
            self.bytes.splice(offset..offset, dependencies.encode());
        }
    }

    /// Assigns consecutive sequences and the timestamp, and computes the checksums.
    pub fn finish_frame(mut self, stamp: Stamp) -> Entries {
        let date = self.default_date.unwrap_or(stamp.timestamp.into());
        let fill_date = |value| if value == UNDATED { date } else { value };
        let mut sequence = stamp.first_sequence;
        let mut remaining = self.bytes.as_mut_slice();
        while !remaining.is_empty() {
            let remaining_bytes = remaining.len();
            let header: &mut Header = bytemuck::from_bytes_mut(&mut remaining[..HEADER_BYTES]);
            let byte_count = header.entry_byte_count();
            let is_last = byte_count == remaining_bytes;
            header.flags |= self.flags | if is_last { FLAG_ENDS_FRAME } else { 0 };
            header.cluster_id = stamp.cluster_id;
            header.sequence = sequence;
            let timestamp = stamp.timestamp.max(header.timestamp);
            let fill_timestamp = |value| if value == UNSTAMPED { timestamp } else { value };
            header.timestamp = timestamp;
            header.generation = fill_timestamp(header.generation);
            header.creation = fill_timestamp(header.creation);
            header.created_at = fill_date(header.created_at);
            header.updated_at = fill_date(header.updated_at);
            fill_revision_timestamps(&mut remaining[..byte_count], stamp.timestamp, date);
            write_checksum(&mut remaining[..byte_count]);
            remaining = &mut remaining[byte_count..];
            sequence = sequence.next();
        }
        Entries::from_verified(self.bytes)
    }
}

impl Entry<'_> {
    /// Returns an entry with this header and the merged `fields`. No log may hold it.
    pub(crate) fn to_merged_entry(self, fields: &Fields<'_>, siblings: &[Version]) -> OwnedEntry {
        let header = Header { flags: FLAG_FORMAT_2, ..*self.header() };
        let digest = xxhash_rust::xxh3::xxh3_64(fields.revisions.as_bytes());
        let sections = [
            (SectionKind::RevisionDigest, bytemuck::bytes_of(&digest)),
            (SectionKind::Siblings, bytemuck::cast_slice(siblings)),
            (SectionKind::ExpiresAt, bytemuck::cast_slice(fields.expires_at.as_slice())),
        ];
        let (origin, mut bytes) = (self.origin(), Vec::new());
        let names = [origin.replica.as_str(), self.assistant(), self.id()];
        write_entry(header, names, fields.as_content(), &sections, &mut bytes);
        OwnedEntry::from_encoded(bytes)
    }
}

impl OwnedEntry {
    /// Replaces `created_at` by `date` if it is the date of one attempt of an add. No log may hold
    /// the result.
    pub fn with_attempt_date(self, date: DateTime) -> Self {
        let entry = self.as_entry();
        if entry.created_at() == date || entry.field_revisions().find_attempt_date().is_none() {
            return self;
        }
        let mut bytes = entry.as_bytes().to_vec();
        bytemuck::from_bytes_mut::<Header>(&mut bytes[..HEADER_BYTES]).created_at = date;
        for item in get_revisions_mut(&mut bytes) {
            if { item.field } == FieldId::CREATED_AT {
                item.revision = Revision::for_attempt_date(date);
            }
        }
        write_checksum(&mut bytes);
        Self::from_encoded(bytes)
    }
}

/// Appends an entry without dependencies. It sets the lengths and the dates of `header`.
fn write_entry(
    header: Header,
    [replica, assistant, id]: [&str; 3],
    content: Content<'_>,
    sections: &[(SectionKind, &[u8])],
    output: &mut Vec<u8>,
) {
    let extension_bytes = count_section_bytes(sections);
    let header = Header {
        embedding_kind: content.embedding_kind as u8,
        replica_bytes: convert_length(replica.len()),
        assistant_bytes: convert_length(assistant.len()),
        id_bytes: convert_length(id.len()),
        embedding_bytes: convert_length(content.embedding_bytes.len()),
        lengths: PackedLengths::new(content.text.len(), content.metadata.len(), extension_bytes),
        created_at: content.created_at.unwrap_or(UNDATED),
        updated_at: content.updated_at.unwrap_or(UNDATED),
        ..header
    };
    output.reserve(header.entry_byte_count());
    output.extend_from_slice(bytemuck::bytes_of(&header));
    output.extend_from_slice(content.embedding_bytes);
    for field in [replica, assistant, id, content.text, content.metadata] {
        output.extend_from_slice(field.as_bytes());
    }
    write_sections(sections, output);
}

/// Replaces the placeholders in the field revisions of the encoded entry that fills `bytes`.
fn fill_revision_timestamps(bytes: &mut [u8], timestamp: Timestamp, date: DateTime) {
    for item in get_revisions_mut(bytes) {
        if { item.revision }.timestamp == UNSTAMPED {
            item.revision.timestamp = timestamp;
        } else if { item.revision } == Revision::for_attempt_date(UNDATED) {
            item.revision = Revision::for_attempt_date(date);
        }
    }
}

fn get_revisions_mut(entry_bytes: &mut [u8]) -> &mut [FieldRevision] {
    let entry = Entry::from_verified(entry_bytes);
    let byte_count = entry.field_revisions().as_bytes().len();
    let start = entry.header().locate_field(Field::Extension).start + WORD_BYTES;
    bytemuck::cast_slice_mut(entry_bytes.get_mut(start..start + byte_count).unwrap_or_default())
}

fn convert_length<T: TryFrom<usize>>(length: usize) -> T {
    T::try_from(length).ok().expect("field lengths are validated before encoding")
}
