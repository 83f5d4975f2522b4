//! Writes that have sequences and wait for their second copy. They can no longer be refused.

use std::time::Duration;

use recallstore_model::{Entries, ErrorCode, Origin, Sequence, StoreError};
use recallstore_replication::{ClusterView, Durability, Replicator};

use super::prepare::FilterMatches;
use crate::{Receipt, WriteCallback, WriteOptions, WriteResponse};

pub(super) struct PendingWrite {
    /// The last entries that need a second copy: of an earlier attempt of a delete by filter, and
    /// of this attempt, unless it had nothing to delete.
    last_entries: [Option<(Origin, Sequence)>; 2],
    durability: Durability,
    byte_count: usize,
    response: WriteResponse,
    callback: WriteCallback,
}

impl PendingWrite {
    pub fn new(
        frame: &Entries,
        is_replay: bool,
        options: &WriteOptions,
        matches: Option<Box<FilterMatches>>,
        cluster: &ClusterView,
        callback: WriteCallback,
    ) -> Self {
        let mut token = options.token.clone();
        let last = frame.iter().last();
        if let Some(last) = last {
            token.timestamp = token.timestamp.max(last.timestamp());
        } else if let Some(after) = options.after {
            token.timestamp = token.timestamp.max(after);
        }
        let last_entries = [
            matches.as_ref().and_then(|matches| matches.earlier_attempt),
            last.map(|last| (last.origin(), last.sequence())),
        ];
        if let Some((origin, sequence)) = last_entries[0] {
            token.record_write(origin.incarnation, sequence);
        }
        if let Some(last) = last {
            token.record_entry(last);
        }
        cluster.prune_token(&mut token);
        let receipts = frame.iter().map(|entry| Receipt {
            id: entry.id().to_owned(),
            origin: entry.origin(),
            sequence: entry.sequence(),
            entity_tag: entry.entity_tag(),
        });
        let response = WriteResponse {
            receipts: receipts.collect(),
            is_replay,
            has_more: matches.as_ref().is_some_and(|matches| matches.has_more),
            read_context: matches
                .map(|matches| crate::ReadContext { token: token.clone(), ..matches.context }),
            token,
        };
        Self {
            last_entries,
            durability: options.durability,
            byte_count: frame.byte_count(),
            response,
            callback,
        }
    }
}

#[derive(Default)]
pub(crate) struct PendingWrites {
    /// Each with the time at which it began to wait, in ascending order.
    writes: Vec<(Duration, PendingWrite)>,
}

impl PendingWrites {
    /// Omits the writes that wait for another region, because later ones do not wait for them.
    pub(super) fn count_bytes(&self) -> usize {
        let writes = self.writes.iter().filter(|(_, write)| write.durability != Durability::Region);
        writes.map(|(_, write)| write.byte_count).sum()
    }

    pub(super) fn insert_writes(
        &mut self,
        writes: impl IntoIterator<Item = PendingWrite>,
        replicator: &Replicator,
        now: Duration,
    ) {
        self.writes.extend(writes.into_iter().map(|write| (now, write)));
        self.acknowledge_confirmed_writes(replicator);
    }

    /// Only synced and published entries are shipped, so a peer's copy proves the local one too.
    pub fn acknowledge_confirmed_writes(&mut self, replicator: &Replicator) {
        // Nearly all writes have the same origin and durability, so one lookup serves them.
        let mut cached = None;
        let is_confirmed = |(_, write): &mut (Duration, PendingWrite)| {
            write.last_entries.into_iter().flatten().all(|(origin, sequence)| {
                let key = (origin.incarnation, write.durability);
                cached = cached.filter(|(cached_key, _)| *cached_key == key);
                cached
                    .get_or_insert_with(|| (key, replicator.get_confirmed_sequence(key.0, key.1)))
                    .1
                    >= Some(sequence)
            })
        };
        for (_, write) in self.writes.extract_if(.., is_confirmed) {
            (write.callback)(Ok(write.response));
        }
    }

    pub fn fail_expired_writes(&mut self, now: Duration, timeout: Duration) {
        let expired_count = self.writes.partition_point(|(since, _)| now >= *since + timeout);
        for (_, write) in self.writes.drain(..expired_count) {
            let message = format!(
                "no second copy was confirmed within {timeout:?}; the write ends on all replicas \
                 or on none, so retry it with the same Idempotency-Key"
            );
            (write.callback)(Err(StoreError::new(ErrorCode::ReplicationTimeout, message)));
        }
    }
}
