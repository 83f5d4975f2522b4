//! The entries that backpressure does not limit.

use std::collections::BTreeMap;

use recallstore_model::{Entry, MemberRecord};

/// For each node, the bytes of the member changes that have passed its current backlog.
#[derive(Default)]
pub struct ExemptBytes(pub(super) BTreeMap<usize, u64>);

impl ExemptBytes {
    pub fn record_append(&mut self, node: usize, entry: Entry<'_>) {
        if MemberRecord::from_entry(entry).is_some() {
            *self.0.entry(node).or_default() += entry.byte_count() as u64;
        }
    }
}
