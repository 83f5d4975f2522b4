//! Writes the entries that a loss needs: its record, and the successor of the lost entry.
//!
//! They have an origin of their own and are committed like a peer's frames. A client write would
//! need a ready peer, and the peers may be waiting for this very repair.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use recallstore_model::{
    Dependencies, EntryDraft, EntryHistory, FrameBuilder, Incarnation, Loss, LossRecord, Origin,
    Sequence, Stamp, Timestamp,
};
use recallstore_replication::FrameSpan;

use crate::components::Components;
use crate::shared_core::SharedCore;
use crate::span_intake::SpanIntake;
use crate::{Clocks, ReplicaConfig, push_loss_record};

/// How long a skip waits for the peers. Their streams may be unable to pass the corrupt entry.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The entries on which the skip of a lost entry will depend.
#[derive(Clone)]
pub(crate) struct RangeDependencies {
    entries: Dependencies,
    deadline: Duration,
}

impl RangeDependencies {
    pub fn new(entries: Dependencies, now: Duration) -> Self {
        Self { entries, deadline: now + REPLICATION_TIMEOUT }
    }

    /// Returns the entries once this replica and its connected peers hold them. A peer that
    /// received the skip first would not serve until they arrived.
    pub fn poll_replicated(&self, core: &SharedCore) -> Option<Dependencies> {
        let is_replicated = core.update(|core, now| {
            let link_count = core.replicator.list_links().len();
            self.entries.iter().all(|(origin, sequence)| {
                let holders = core.replicator.list_holders(origin, sequence);
                let holder_count = holders.iter().filter(|(_, link)| link.is_some()).count();
                core.replicator.durable().contains(origin, sequence)
                    && (holder_count == link_count || now >= self.deadline)
            })
        });
        is_replicated.then(|| self.entries.clone())
    }
}

/// An entry whose version is just above that of a lost one, so that every later write beats it.
pub(crate) struct Successor<'a> {
    pub draft: EntryDraft<'a>,
    pub history: EntryHistory<'a>,
    pub timestamp: Timestamp,
}

/// Invariant: the sequences of its origin have no gap, and are queued in order.
pub(crate) struct RepairOrigin {
    last_sequence: Mutex<Sequence>,
    config: ReplicaConfig,
    clocks: Arc<Clocks>,
    intake: Arc<SpanIntake>,
}

impl RepairOrigin {
    pub fn new(components: &Components) -> Self {
        Self {
            last_sequence: Mutex::default(),
            config: components.config.clone(),
            clocks: components.clocks.clone(),
            intake: components.intake.clone(),
        }
    }

    /// Its highest 16 bits are set, so it nearly always wins against an entry with an equal timestamp.
    pub fn derive_incarnation(&self) -> Incarnation {
        Incarnation(!(self.config.origin.incarnation.0 >> 16))
    }

    /// Queues a frame with at least one of `loss` and `successor`, and returns its last entry.
    pub fn commit_frame(
        &self,
        loss: Option<Loss>,
        successor: Option<Successor<'_>>,
    ) -> (Incarnation, Sequence) {
        if let Some(loss) = &loss {
            tracing::error!(id = %loss.id, "entries are lost: no member has an intact copy");
        }
        self.commit_record(loss.map(LossRecord::Declared), successor)
    }

    /// The same for any kind of `record`.
    pub fn commit_record(
        &self,
        record: Option<LossRecord>,
        successor: Option<Successor<'_>>,
    ) -> (Incarnation, Sequence) {
        let own = self.config.origin;
        let incarnation = self.derive_incarnation();
        let mut builder = FrameBuilder::new(Origin { incarnation, ..own }, None);
        if let Some(record) = record {
            push_loss_record(&mut builder, &record);
        }
        let mut timestamp = self.clocks.read_version_clock();
        if let Some(successor) = successor {
            builder.push_entry_with_history(successor.draft, &successor.history);
            timestamp = successor.timestamp;
        }
        let last_sequence = &mut *self.last_sequence.lock();
        let (cluster_id, first_sequence) = (self.config.cluster_id, last_sequence.next());
        let frame = builder.finish_frame(Stamp { cluster_id, first_sequence, timestamp });
        let span = FrameSpan::new(frame).expect("the frame has an entry");
        *last_sequence = span.last();
        self.intake.enqueue_foreign_span(None, span);
        (incarnation, *last_sequence)
    }
}
