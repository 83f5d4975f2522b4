//! Encodes a frame in two steps: the content first, the sequences and timestamps at commit.

use bytemuck::Zeroable;

use super::header::{
    DEPENDENCY_COUNT_SHIFT, EmbeddingKind, FLAG_ENDS_FRAME, FLAG_HAS_MORE, HEADER_BYTES, Header,
    OperationKind, write_checksum,
};
use super::{Dependencies, Entries};
use crate::{ClusterId, DateTime, Origin, RequestKey, Sequence, Timestamp};

/// Placeholders that `finish_frame` replaces. Neither is a valid value.
const UNSTAMPED: Timestamp = Timestamp(u64::MAX);
const UNDATED: DateTime = DateTime(i64::MIN);

/// Identifies the attempts of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestIdentity {
    pub key: RequestKey,
    /// Hash of the request's operations, which detects a key that is reused for another request.
    pub fingerprint: u64,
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
}

/// What an update inherits from the version that it read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ancestor {
    pub generation: Timestamp,
    pub creation: Timestamp,
}

/// One operation whose fields are within the limits.
#[derive(Clone, Copy, Debug)]
pub struct EntryDraft<'a> {
    pub operation: OperationKind,
    pub assistant: &'a str,
    pub id: &'a str,
    pub content: Content<'a>,
    /// Used only by an update. `None` means that it updates a put of the same frame.
    pub ancestor: Option<Ancestor>,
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
}

impl FrameBuilder {
    pub const MAX_DEPENDENCY_COUNT: usize = (u8::MAX >> DEPENDENCY_COUNT_SHIFT) as usize;

    pub fn new(origin: Origin, request: Option<RequestIdentity>) -> Self {
        Self { origin, request, flags: 0, bytes: Vec::new(), last_entry_offset: 0 }
    }

    pub fn set_has_more_matches(&mut self, has_more: bool) {
        self.flags = if has_more { FLAG_HAS_MORE } else { 0 };
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn push_entry(&mut self, draft: EntryDraft<'_>) {
        let EntryDraft { operation, assistant, id, content, ancestor } = draft;
        let (generation, creation) = match (operation, ancestor) {
            (OperationKind::Update, Some(ancestor)) => (ancestor.generation, ancestor.creation),
            (OperationKind::Add, _) => (Timestamp(0), UNSTAMPED),
            _ => (UNSTAMPED, UNSTAMPED),
        };
        let replica = self.origin.replica.as_str();
        let header = Header {
            operation: operation as u8,
            embedding_kind: content.embedding_kind as u8,
            replica_bytes: convert_length(replica.len()),
            assistant_bytes: convert_length(assistant.len()),
            id_bytes: convert_length(id.len()),
            embedding_bytes: convert_length(content.embedding_bytes.len()),
            text_bytes: convert_length(content.text.len()),
            metadata_bytes: convert_length(content.metadata.len()),
            incarnation: self.origin.incarnation,
            generation,
            creation,
            created_at: content.created_at.unwrap_or(UNDATED),
            updated_at: content.updated_at.unwrap_or(UNDATED),
            request_key: self.request.map_or(RequestKey::zeroed(), |request| request.key),
            request_fingerprint: self.request.map_or(0, |request| request.fingerprint),
            ..Header::zeroed()
        };
        self.last_entry_offset = self.bytes.len();
        self.bytes.reserve(header.entry_byte_count());
        self.bytes.extend_from_slice(bytemuck::bytes_of(&header));
        self.bytes.extend_from_slice(content.embedding_bytes);
        for field in [replica, assistant, id, content.text, content.metadata] {
            self.bytes.extend_from_slice(field.as_bytes());
        }
    }

    /// Call at most once, after the last `push_entry`. It does nothing to an empty frame.
    pub fn push_dependencies(&mut self, dependencies: &Dependencies) {
        let count = dependencies.origin_count();
        assert!(count <= Self::MAX_DEPENDENCY_COUNT, "{count} dependencies do not fit an entry");
        if count > 0
            && let Some(header) = self.bytes[self.last_entry_offset..].get_mut(..HEADER_BYTES)
        {
            let header: &mut Header = bytemuck::from_bytes_mut(header);
            header.flags = (count as u8) << DEPENDENCY_COUNT_SHIFT;
            self.bytes.extend(dependencies.encode());
        }
    }

    /// Assigns consecutive sequences and one timestamp, and computes the checksums.
    pub fn finish_frame(mut self, stamp: Stamp) -> Entries {
        let fill_timestamp = |value| if value == UNSTAMPED { stamp.timestamp } else { value };
        let fill_date = |value| if value == UNDATED { stamp.timestamp.into() } else { value };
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
            header.timestamp = stamp.timestamp;
            header.generation = fill_timestamp(header.generation);
            header.creation = fill_timestamp(header.creation);
            header.created_at = fill_date(header.created_at);
            header.updated_at = fill_date(header.updated_at);
            write_checksum(&mut remaining[..byte_count]);
            remaining = &mut remaining[byte_count..];
            sequence = sequence.next();
        }
        Entries::from_verified(self.bytes)
    }
}

fn convert_length<T: TryFrom<usize>>(length: usize) -> T {
    T::try_from(length).ok().expect("field lengths are validated before encoding")
}
