//! Replicates entries that were declared lost, and that a restored disk has after all.
//!
//! The other replicas hold a skip with those sequences, and would never fetch them. Copies under a
//! new origin reach them, so all replicas converge, and the writes are recovered.

use std::collections::BTreeSet;
use std::sync::Arc;

use recallstore_model::{
    Ancestor, Entries, EntryDraft, EntryHistory, FrameBuilder, Incarnation, LossId, LossRecord,
    LostOperation, OperationKind, Origin, Sequence, Stamp, Timestamp,
};
use recallstore_replication::FrameSpan;
use recallstore_storage::{ReadMode, Row, StorageResult};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::repair_origin::{Successor, push_loss_record};
use crate::Replica;
use crate::snapshot::Snapshot;

/// Remembers the losses whose entries this process has looked for in its log.
#[derive(Default)]
pub(super) struct FoundEntries {
    checked: BTreeSet<LossId>,
}

impl FoundEntries {
    pub fn count_checked_losses(&self) -> usize {
        self.checked.len()
    }

    /// Looks for the entries of one loss, and returns whether it did.
    pub fn check_next_loss(&mut self, replica: &Replica) -> StorageResult<bool> {
        let snapshot = replica.snapshot.load_full();
        // Otherwise a successor may have an update that this replica lacks.
        let is_current = || {
            replica.load_ready_snapshot().is_ok_and(|ready| Arc::ptr_eq(&ready, &snapshot))
                && replica.update_core(|core, _| core.replicator.is_in_contact_with_all())
        };
        let unchecked = snapshot.keys.losses.iter_losses().find(|(loss, _)| {
            snapshot.watermark.contains(loss.id.origin.incarnation, loss.id.last)
                && !self.checked.contains(&loss.id)
                && (loss.operation.as_ref().is_none_or(|lost| !lost.is_verified) || is_current())
        });
        let Some((loss, last_recovered)) = unchecked else { return Ok(false) };
        if let Some(operation) = loss.operation.as_ref().filter(|lost| lost.is_verified) {
            replace_successor(replica, &snapshot, loss.id, operation)?;
            return Ok(self.checked.insert(loss.id));
        }
        let mut after = last_recovered.max(Sequence(loss.id.first.0.saturating_sub(1)));
        while after < loss.id.last {
            after = copy_next_span(replica, &snapshot, loss.id, after)?;
        }
        Ok(self.checked.insert(loss.id))
    }
}

/// Writes the stored entry of a verified loss again, one generation above the successor that hides
/// it. It does nothing if a client has written or erased the memory since, which that would undo.
fn replace_successor(
    replica: &Replica,
    snapshot: &Snapshot,
    loss_id: LossId,
    LostOperation { assistant, id, .. }: &LostOperation,
) -> StorageResult<()> {
    let memory = snapshot.find_memory(assistant, id, ReadMode::Blocking)?;
    let rows = snapshot.rows().list_rows(memory.key, ReadMode::Blocking)?;
    let found = (rows.iter())
        .find(|row| loss_id.contains(row.version.entry_id()) && snapshot.has_entry(row))
        .and_then(|row| snapshot.try_read_row_entry(row));
    let Some(entry) = found.as_ref().map(|found| found.as_entry()) else { return Ok(()) };
    let generation = Timestamp(entry.version().generation.0 + 2);
    let is_successor = |head: &Row| {
        head.version.generation.0 + 1 == generation.0
            && snapshot.keys.losses.is_successor(head.version.entry_id())
    };
    let is_erased = memory.erase.is_some_and(|erase| entry.creation() < erase.timestamp());
    if entry.is_bare() || is_erased || !memory.heads.iter().all(is_successor) {
        return Ok(());
    }
    tracing::warn!(id = %loss_id, "recovering a write that was declared lost");
    let parents = Vec::from_iter(memory.heads.iter().map(|head| head.version.entry_id()));
    let copy = Successor {
        draft: EntryDraft {
            operation: OperationKind::Update,
            assistant,
            id,
            content: entry.to_content(),
            ancestor: Some(Ancestor { generation, creation: entry.creation() }),
        },
        history: EntryHistory {
            revisions: entry.field_revisions(),
            parents: &parents,
            ..EntryHistory::default()
        },
        timestamp: Timestamp(memory.get_timestamp().max(entry.timestamp()).max(generation).0 + 1),
    };
    let record = LossRecord::Recovered(loss_id, loss_id.last);
    replica.maintenance.repair_origin.commit_record(replica, Some(record), Some(copy));
    Ok(())
}

/// Copies the stored entries of `id` that follow `after`, and returns the last sequence it read.
fn copy_next_span(
    replica: &Replica,
    snapshot: &Snapshot,
    id: LossId,
    after: Sequence,
) -> StorageResult<Sequence> {
    let (config, original) = (&replica.config, id.origin.incarnation);
    let max_bytes = config.settings.protocol.stream_window_bytes as usize;
    let Some(span) = snapshot.read_span(original, after, max_bytes)? else { return Ok(id.last) };
    let last = span.last().min(id.last);
    // With a greater incarnation, the copy wins here too, where its original is also stored.
    let hash = xxh3_64_with_seed(format!("{id}/{after}").as_bytes(), config.origin.incarnation.0);
    let incarnation = Incarnation(u64::MAX - hash % (u64::MAX - original.0).max(1));
    let stored = Vec::from_iter(
        span.frames().iter().filter(|entry| entry.sequence() <= last && !entry.is_skip()),
    );
    let found = stored.iter().filter(|entry| !entry.is_bare());
    let mut frames = Vec::from_iter(
        found
            .zip(1..)
            .map(|(entry, sequence)| entry.copy_with_identity(incarnation, Sequence(sequence))),
    );
    // A backup can end within the loss. The skip that follows then stands for lost entries.
    if let Some(last_stored) = stored.last() {
        tracing::warn!(%id, entry_count = frames.len(), "recovering entries that were declared lost");
        let mut builder = FrameBuilder::new(Origin { incarnation, ..id.origin }, None);
        push_loss_record(&mut builder, &LossRecord::Recovered(id, last_stored.sequence()));
        frames.push(builder.finish_frame(Stamp {
            cluster_id: config.cluster_id,
            first_sequence: Sequence(frames.len() as u64).next(),
            timestamp: replica.read_version_clock(),
        }));
        let span = FrameSpan::new(Entries::concat(&frames)).expect("the sequences are consecutive");
        replica.enqueue_foreign_span(None, span);
    }
    Ok(last)
}
