//! Queues the frames of other origins, from peers and from repairs, for the commit worker.

use std::sync::Arc;

use recallstore_replication::{FrameSpan, Stream};

use crate::compaction::foreign_entries::filter_span;
use crate::shared_core::{Core, SharedCore};
use crate::store::Store;
use crate::store::snapshot::DerivedBatch;
use crate::{Host, Worker};

/// Invariant: only spans that are next for their origin reach the `Committer`, and they have no
/// content outside the stored shard.
pub(crate) struct SpanIntake {
    dimension: usize,
    host: Arc<dyn Host>,
    store: Arc<Store>,
    core: Arc<SharedCore>,
}

impl SpanIntake {
    pub fn new(
        dimension: usize,
        host: Arc<dyn Host>,
        store: Arc<Store>,
        core: Arc<SharedCore>,
    ) -> Self {
        Self { dimension, host, store, core }
    }

    /// Queues `span` for a commit if it is next for its origin, and returns whether it is. Entries
    /// outside the stored shard become compacted ranges.
    pub fn enqueue_foreign_span(&self, stream: Option<Stream>, span: FrameSpan) -> bool {
        let snapshot = self.store.borrow_snapshot();
        span.frames().iter().for_each(|entry| snapshot.control.enforce_revocation(entry));
        let stored = filter_span(&span, &snapshot.stored_shard).unwrap_or_else(|| span.clone());
        // Derived on the caller's thread, so that a catch-up uses one core per connection.
        let derived = DerivedBatch::new(stored.frames(), self.dimension);
        let is_next = self.core.update(|core, _| {
            // The cleanup of a detach waits only for the spans that were queued before it.
            if self.store.borrow_snapshot().stored_shard.id != snapshot.stored_shard.id {
                return None;
            }
            core.counters.received_frame_bytes += span.byte_count();
            let is_next = core.replicator.accept_frames(stream, &span);
            if is_next {
                core.replicator.replace_accepted_frames(&span, &stored);
                core.committer.push_foreign_span(stored, derived);
                self.wake_commit_if_due(core);
            }
            Some(is_next)
        });
        is_next.unwrap_or_else(|| self.enqueue_foreign_span(stream, span))
    }

    pub fn wake_commit_if_due(&self, core: &Core) {
        if core.replicator.is_commit_due() {
            self.host.wake_worker(Worker::Commit);
        }
    }
}
