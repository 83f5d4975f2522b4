//! Rows as byte keys and values, for the general engines.

use recallstore_model::{LogPosition, Version};
use recallstore_storage::{Row, RowKey};

use crate::workload::Batch;

const PREFIX_BYTES: usize = size_of::<RowKey>();
const VERSIONED_KEY_BYTES: usize = PREFIX_BYTES + size_of::<Version>();
const LOCATION_BYTES: usize = size_of::<Row>() - VERSIONED_KEY_BYTES;

pub struct Record {
    bytes: [u8; size_of::<Row>()],
    key_bytes: usize,
}

impl Record {
    fn new(mut row: Row) -> Self {
        // Inverted big-endian versions put the winner first, and a forward seek is the fastest.
        let fields: [u64; 4] = bytemuck::cast(row.version);
        row.version = bytemuck::cast(fields.map(|field| (!field).to_be()));
        // A request's key omits the version, so that a point lookup can use whole-key filters.
        let key_bytes = if row.is_request() { PREFIX_BYTES } else { VERSIONED_KEY_BYTES };
        Self { bytes: bytemuck::cast(row), key_bytes }
    }

    pub fn key(&self) -> &[u8] {
        &self.bytes[..self.key_bytes]
    }

    pub fn value(&self) -> &[u8] {
        &self.bytes[self.key_bytes..]
    }
}

/// Sorts the records, so that consecutive inserts share a path through a skip list or tree.
pub fn encode_batch(batch: &Batch) -> Vec<Record> {
    let mut records: Vec<_> = batch.iter_rows().map(Record::new).collect();
    records.sort_unstable_by(|left, right| left.key().cmp(right.key()));
    records
}

pub fn decode_position(value: &[u8]) -> LogPosition {
    bytemuck::pod_read_unaligned(&value[value.len() - LOCATION_BYTES..][..size_of::<LogPosition>()])
}
