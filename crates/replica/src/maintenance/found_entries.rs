//! Replicates entries that were declared lost, and that a restored disk has after all.
//!
//! The other replicas hold a skip with those sequences, and would never fetch them. Copies under a
//! new origin reach them, so all replicas converge, and the writes are recovered.

use std::collections::BTreeSet;

use recallstore_model::{
    Entries, FrameBuilder, Incarnation, LossId, LossRecord, Origin, Sequence, Stamp,
};
use recallstore_replication::FrameSpan;
use recallstore_storage::StorageResult;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::repair_origin::push_loss_record;
use crate::Replica;
use crate::snapshot::Snapshot;

/// Remembers the losses whose entries this process has looked for in its log.
#[derive(Default)]
pub(super) struct FoundEntries {
    checked: BTreeSet<LossId>,
}

impl FoundEntries {
    /// Looks for the entries of one loss, and returns whether it did.
    pub fn check_next_loss(&mut self, replica: &Replica) -> StorageResult<bool> {
        let snapshot = replica.snapshot.load_full();
        let unchecked = snapshot.keys.losses.iter_losses().find(|(loss, _)| {
            // An entry with a verified operation has a successor, which hides it on every replica.
            !loss.operation.as_ref().is_some_and(|operation| operation.is_verified)
                && snapshot.watermark.contains(loss.id.origin.incarnation, loss.id.last)
                && !self.checked.contains(&loss.id)
        });
        let Some((loss, last_recovered)) = unchecked else { return Ok(false) };
        let mut after = last_recovered.max(Sequence(loss.id.first.0.saturating_sub(1)));
        while after < loss.id.last {
            after = copy_next_span(replica, &snapshot, loss.id, after)?;
        }
        Ok(self.checked.insert(loss.id))
    }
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
    let found = (span.frames().iter())
        .filter(|entry| entry.sequence() <= last && !entry.is_skip() && !entry.is_bare());
    let mut frames = Vec::from_iter(
        found
            .zip(1..)
            .map(|(entry, sequence)| entry.copy_with_identity(incarnation, Sequence(sequence))),
    );
    if !frames.is_empty() {
        tracing::warn!(%id, entry_count = frames.len(), "recovering entries that were declared lost");
        let mut builder = FrameBuilder::new(Origin { incarnation, ..id.origin }, None);
        push_loss_record(&mut builder, &LossRecord::Recovered(id, last));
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
