//! Turns planned writes into frames with timestamps and sequences.

use std::collections::BTreeMap;
use std::time::Duration;

use recallstore_model::{Entries, Stamp, StoreError, Timestamp};
use recallstore_replication::FrameSpan;

use super::pending::PendingWrite;
use super::plan::{PlanOutcome, iter_stored_reads};
use super::prepared::Plan;
use super::queue::{DerivedSpan, LocalWrite};
use super::{PreparedWrite, WritePath};
use crate::store::snapshot::{DerivedBatch, Snapshot};
use crate::{WriteAction, WriteCallback};

impl WritePath<'_> {
    /// Assigns timestamps and sequences. An invalid timestamp is the last cause of a refusal.
    pub(super) fn stamp_writes(
        &self,
        writes: Vec<LocalWrite>,
        snapshot: &Snapshot,
    ) -> (Option<DerivedSpan>, Vec<PendingWrite>) {
        let (cluster_id, key_lifetime) =
            (self.config.cluster_id, self.config.settings.compute_key_lifetime());
        let checkpoint_time = snapshot.control.checkpoints.get_latest_time();
        let (mut clock_time, date_offset) =
            (self.environment.read_version_clock(), self.environment.measure_date_offset());
        // A checkpoint relies on this bound.
        let min_timestamp =
            checkpoint_time.max(clock_time - self.config.settings.compute_max_backdating());
        let mut first_sequence = snapshot.watermark.get(self.config.origin.incarnation).next();
        let (mut frames, mut pending) = (Vec::new(), Vec::with_capacity(writes.len()));
        let mut group_timestamps = BTreeMap::new();
        for LocalWrite { write, callback, .. } in writes {
            let (request, mut draft, keys, matches) = match write {
                PreparedWrite { request, plan: Plan::Commit(draft), keys, scans, .. } => {
                    (request, *draft, keys, scans.matches)
                }
                replay => {
                    pending.push(resolve_without_commit(replay, callback, snapshot));
                    continue;
                }
            };
            if let Err(error) = self.environment.check_clock_for_erase(&request.action) {
                callback(Err(error));
                continue;
            }
            // What was written since the plan is in the memtables or in this group.
            for key in &keys.ordered {
                let unflushed = snapshot.rows().find_unflushed_timestamp(*key);
                let timestamp = unflushed.max(group_timestamps.get(key).copied());
                draft.timing.record_held_version(timestamp.unwrap_or_default());
            }
            if let Err(error) = draft.timing.check_key(key_lifetime, checkpoint_time, clock_time) {
                callback(Err(error));
                continue;
            }
            // No update may follow the commit boundary that a permit for the memory's delete relies on.
            if let Err(error) = draft.check_expiry(|| self.environment.read_date()) {
                callback(Err(error));
                continue;
            }
            // A held version can equal the clock's reading, and each write takes longer than this.
            clock_time = clock_time + Duration::from_nanos(1);
            let timestamp = match request.action {
                // Each entry then directly follows its base, and overtakes no later update.
                WriteAction::Merge(_) => Timestamp(0),
                WriteAction::Expire { timestamp, .. } if timestamp < min_timestamp => {
                    let message = format!("the timestamp {timestamp} of an expiry is too old");
                    callback(Err(StoreError::invalid_timestamp(message, min_timestamp)));
                    continue;
                }
                WriteAction::Expire { timestamp, .. } => timestamp,
                _ => draft.timing.key_timestamp().unwrap_or(clock_time),
            };
            draft.builder.set_default_date(date_offset.convert_timestamp(timestamp));
            let frame = draft.builder.finish_frame(Stamp { cluster_id, first_sequence, timestamp });
            if let Err(error) = self.environment.check_repaired_updates(&frame, &keys.written) {
                callback(Err(error));
                continue;
            }
            for (entry, key) in frame.iter().zip(keys.written) {
                let latest = group_timestamps.entry(key).or_insert(timestamp);
                *latest = entry.timestamp().max(*latest);
                first_sequence = first_sequence.next();
            }
            pending.push(PendingWrite::new(
                &frame,
                draft.outcome,
                &request.options,
                matches,
                snapshot,
                callback,
            ));
            frames.push(frame);
        }
        let span = FrameSpan::new(Entries::concat(&frames)).map(|span| {
            let derived = DerivedBatch::new(span.frames(), self.config.dimension);
            (span, derived)
        });
        (span, pending)
    }
}

/// Answers a replay, or a delete by filter or an import that changes nothing.
pub(super) fn resolve_without_commit(
    write: PreparedWrite,
    callback: WriteCallback,
    snapshot: &Snapshot,
) -> PendingWrite {
    let (frame, outcome) = match write.plan {
        Plan::Duplicate(frame) => {
            let mut outcome = PlanOutcome { is_duplicate: true, ..PlanOutcome::default() };
            outcome.relied_on.extend(iter_stored_reads(&frame));
            (frame, outcome)
        }
        Plan::Commit(draft) => (Entries::default(), draft.outcome),
    };
    PendingWrite::new(
        &frame,
        outcome,
        &write.request.options,
        write.scans.matches,
        snapshot,
        callback,
    )
}
