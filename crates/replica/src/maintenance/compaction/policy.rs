//! Derives from the cluster's state which superseders are replicated and old enough.

use recallstore_model::{MAX_CLOCK_ERROR, Timestamp, VersionVector};

use super::schedule::PURGES_PER_DEADLINE;
use crate::Replica;
use crate::maintenance::aged_state::AgedState;
use crate::maintenance::dead_versions::GarbagePolicy;
use crate::snapshot::Snapshot;

/// Defines which content a purge must remove.
pub(super) struct Purge {
    pub is_requested: bool,
    pub started_at: Timestamp,
    /// Whatever these entries superseded is purged.
    watermark: VersionVector,
    content_cutoff: Timestamp,
}

impl Replica {
    /// Entries up to this timestamp are older than the history retention.
    pub(crate) fn compute_retention_start(&self) -> Timestamp {
        let retention = self.config.settings.history_retention.as_nanos() as u64;
        Timestamp(self.get_physical_time().0.saturating_sub(retention))
    }

    /// Records the current state, and returns that of one history retention ago.
    pub(crate) fn advance_aged_state(&self) -> AgedState {
        let (snapshot, time) = (self.snapshot.load(), self.get_physical_time());
        let retention = self.config.settings.history_retention.as_nanos() as u64;
        let (watermark, held_by_all) =
            (snapshot.watermark.clone(), snapshot.cluster.held_by_all.clone());
        let checkpoints = &mut self.maintenance.compaction.checkpoints.lock();
        checkpoints.record_state(
            AgedState { watermark, held_by_all },
            time,
            Timestamp(time.0.saturating_sub(retention)),
        )
    }

    pub(super) fn define_purge(&self, snapshot: &Snapshot, is_requested: bool) -> Purge {
        let started_at = self.get_physical_time();
        // The deadline takes precedence over a longer history retention.
        let max_age = (self.config.settings.erasure_deadline / PURGES_PER_DEADLINE).as_nanos();
        let cutoff =
            if is_requested { u64::MAX } else { started_at.0.saturating_sub(max_age as u64) };
        let watermark = snapshot.watermark.clone();
        Purge { is_requested, started_at, watermark, content_cutoff: Timestamp(cutoff) }
    }

    /// Returns `None` while the replica has no ready peer, or its peers lack what `purge` covers.
    pub(super) fn build_garbage_policy(&self, purge: Option<&Purge>) -> Option<GarbagePolicy> {
        let held_by_contacts =
            self.update_core(|core, _| core.replicator.compute_held_by_contacts())?;
        let is_replicated = (purge.iter().flat_map(|purge| purge.watermark.iter()))
            .all(|(origin, sequence)| held_by_contacts.contains(origin.incarnation, sequence));
        if !is_replicated {
            return None;
        }
        let (header_cutoff, aged) = (self.compute_retention_start(), self.advance_aged_state());
        // Only a purge removes content whose superseder has arrived within the retention.
        let mut superseders = VersionVector::default();
        for (origin, sequence) in held_by_contacts.iter() {
            let limit =
                if purge.is_some() { sequence } else { aged.watermark.get(origin.incarnation) };
            superseders.advance_to(origin, sequence.min(limit));
        }
        let purge_cutoff = purge.map(|purge| purge.content_cutoff);
        Some(GarbagePolicy {
            held_by_contacts: superseders,
            content_cutoff: purge_cutoff.unwrap_or_default().max(header_cutoff),
            future_start: if purge.is_some() {
                Timestamp(self.get_physical_time().0 + MAX_CLOCK_ERROR.as_nanos() as u64)
            } else {
                Timestamp(u64::MAX)
            },
            held_by_all: aged.held_by_all,
            header_cutoff,
        })
    }
}
