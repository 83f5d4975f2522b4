//! The fixed-size record of the row table, and its derivation from log entries.

use std::cmp::{Ordering, Reverse};

use bytemuck::{Pod, Zeroable};
use recallstore_model::{
    Entries, LogLocation, LogPosition, OperationKind, RequestKey, VectorId, Version,
};

const REQUEST_KIND: u32 = 0;

/// Names a memory, an assistant's erases, or a request. Keys of one assistant are adjacent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Pod, Zeroable)]
#[repr(C)]
pub struct RowKey {
    /// Only groups rows, so a collision costs reads but changes no answer.
    pub(super) assistant_hash: u64,
    /// A `VectorId` or a `RequestKey`, as integers because they compare faster than bytes.
    hash: [u64; 2],
}

impl RowKey {
    pub fn for_memory(assistant: &str, id: &str) -> Self {
        Self::new(assistant, VectorId::new(assistant, id).0)
    }

    pub fn for_erase(assistant: &str) -> Self {
        Self::for_memory(assistant, "")
    }

    pub fn for_request(assistant: &str, key: RequestKey) -> Self {
        Self::new(assistant, key.0)
    }

    pub(super) fn new(assistant: &str, hash: [u8; 16]) -> Self {
        let assistant_hash = xxhash_rust::xxh3::xxh3_64(assistant.as_bytes());
        Self { assistant_hash, hash: bytemuck::cast(hash) }
    }

    pub(super) fn to_hash_bytes(self) -> [u8; 16] {
        bytemuck::cast(self.hash)
    }
}

/// Points to one entry, or to the whole frame of a request with an idempotency key.
/// Rows order by key and then by descending version, so a key's winner comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Row {
    pub key: RowKey,
    pub version: Version,
    pub position: LogPosition,
    byte_count: u32,
    kind: u32,
}

impl Row {
    pub fn location(&self) -> LogLocation {
        LogLocation { position: self.position, byte_count: self.byte_count }
    }

    /// The entry's operation, or `None` for the row of a request.
    pub fn operation(&self) -> Option<OperationKind> {
        OperationKind::from_byte(self.kind as u8)
    }

    pub fn has_content(&self) -> bool {
        self.operation().is_some_and(OperationKind::has_content)
    }

    pub fn is_request(&self) -> bool {
        self.kind == REQUEST_KIND
    }
}

impl Ord for Row {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (&self.key, Reverse(&self.version)).cmp(&(&other.key, Reverse(&other.version)))
    }
}

impl PartialOrd for Row {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The rows of some frames, computed before the frames have a log position.
pub struct RowBatch(Vec<Row>);

impl RowBatch {
    pub fn new(frames: &Entries) -> Self {
        let mut rows = Vec::new();
        let mut frame_offset = 0;
        for (offset, entry) in frames.iter_with_offsets() {
            rows.push(Row {
                key: RowKey::for_memory(entry.assistant(), entry.id()),
                version: entry.version(),
                position: LogPosition(offset as u64),
                byte_count: entry.byte_count() as u32,
                kind: entry.operation() as u32,
            });
            if !entry.ends_frame() {
                continue;
            }
            let frame_end = offset + entry.byte_count();
            let timestamp = entry.timestamp();
            rows.extend(entry.request().map(|request| Row {
                key: RowKey::for_request(entry.assistant(), request.key),
                version: Version { generation: timestamp, revision: timestamp, ..entry.version() },
                position: LogPosition(frame_offset as u64),
                byte_count: (frame_end - frame_offset) as u32,
                kind: REQUEST_KIND,
            }));
            frame_offset = frame_end;
        }
        Self(rows)
    }

    /// Yields the rows for frames that start at `start`.
    pub fn iter_at(&self, start: LogPosition) -> impl Iterator<Item = Row> + '_ {
        self.0.iter().map(move |row| Row { position: start + row.position.0 as usize, ..*row })
    }
}
