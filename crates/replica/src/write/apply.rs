//! Inserts a group into the memtables, and publishes it after its sync.

use std::sync::Arc;

use recallstore_model::{Dependencies, LogPosition, Timestamp, VersionVector};
use recallstore_replication::FrameSpan;
use recallstore_storage::LogWriter;

use super::WritePath;
use crate::Worker;
use crate::control::state::ControlState;
use crate::store::missing_parents::MissingParents;
use crate::store::snapshot::{DerivedBatch, Snapshot};

/// The state after a group that is in the memtables, but not yet visible.
pub(super) struct AppliedGroup {
    end: LogPosition,
    watermark: VersionVector,
    max_timestamp: Timestamp,
    missing: Dependencies,
    missing_parents: MissingParents,
    new_control: ControlState,
}

/// Readers ignore what lies beyond their snapshot's end, so this need not wait for the sync.
pub(super) fn apply_group(
    spans: &[FrameSpan],
    batches: Vec<DerivedBatch>,
    previous: &Snapshot,
) -> AppliedGroup {
    let mut position = previous.log.end();
    let mut watermark = previous.watermark.clone();
    let mut missing = previous.missing_dependencies.clone();
    let mut missing_parents = previous.missing_parents.clone();
    let mut new_control = ControlState::default();
    let mut max_timestamp = Timestamp(0);
    for (span, derived) in spans.iter().zip(batches) {
        let expected = watermark.get(span.origin().incarnation).next();
        assert_eq!(span.first(), expected, "frames of {} are out of order", span.origin());
        previous.layout.append_batch(derived, span.frames(), position);
        position = position + span.frames().byte_count();
        watermark.advance_to(span.origin(), span.last());
        missing_parents.remove_applied(span.origin().incarnation, span.last());
        for entry in span.frames().iter() {
            missing_parents.record_entry(entry, &watermark);
            new_control.apply_entry(entry);
            max_timestamp = max_timestamp.max(entry.timestamp());
            missing.extend(entry.iter_dependencies());
        }
    }
    missing.remove_satisfied(&watermark);
    AppliedGroup { end: position, watermark, max_timestamp, missing, missing_parents, new_control }
}

impl WritePath<'_> {
    /// Makes the synced and applied `spans` visible, together with the watermark.
    pub(super) fn publish_group(
        &self,
        spans: &[FrameSpan],
        group: AppliedGroup,
        previous: &Snapshot,
        writer: &LogWriter,
    ) {
        let AppliedGroup { end, watermark, max_timestamp, missing, missing_parents, new_control } =
            group;
        self.update_cache(spans, previous);
        // First, so that no snapshot holds a timestamp that is ahead of the clock.
        self.environment.advance_version_clock(max_timestamp);
        let is_memtable_full =
            end - previous.layout.growing_memtable_start() >= self.config.settings.memtable_bytes;
        self.store.publish_snapshot(|next| {
            writer.extend_reader(&mut next.log);
            next.watermark = watermark;
            next.missing_dependencies = missing;
            let current = std::mem::replace(&mut next.missing_parents, missing_parents);
            next.missing_parents.repeat_removals(&previous.missing_parents, &current);
            next.control.merge_state(new_control);
            if next.control.checkpoints.record_count()
                != previous.control.checkpoints.record_count()
            {
                next.require_checkpoint_cuts();
            }
            if is_memtable_full {
                Arc::make_mut(&mut next.layout).start_memtable(end, self.config);
            }
        });
        self.host.notify_watermark(&self.store.borrow_snapshot().watermark);
        if is_memtable_full {
            self.host.wake_worker(Worker::Flush);
        }
        if spans.iter().any(|span| span.frames().iter().any(|entry| entry.is_header_only())) {
            self.environment.report_header_only_entry();
        }
    }

    /// Applies the synced `spans`, which follow the log of `previous`, to the cached assistants.
    fn update_cache(&self, spans: &[FrameSpan], previous: &Snapshot) {
        // A backlog must not evict what searches use, and its copies would slow the replay.
        let should_insert = !self.bulk_catch_up.is_active();
        let mut position = previous.log.end();
        for frames in spans.iter().map(FrameSpan::frames) {
            previous.cache.apply_frames(frames, position, should_insert);
            position = position + frames.byte_count();
        }
    }
}
