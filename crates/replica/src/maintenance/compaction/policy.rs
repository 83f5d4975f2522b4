//! Derives from the cluster's state which superseders are replicated and old enough.

use recallstore_model::{Timestamp, VersionVector};

use crate::Replica;
use crate::maintenance::dead_versions::GarbagePolicy;
use crate::snapshot::Snapshot;

/// Defines which content a purge must remove.
pub(super) struct Purge {
    pub is_requested: bool,
    pub started_at: Timestamp,
    /// Whatever these entries superseded is purged.
    watermark: VersionVector,
}

impl Replica {
    pub(super) fn define_purge(&self, snapshot: &Snapshot, is_requested: bool) -> Purge {
        let (started_at, watermark) = (self.read_version_clock(), snapshot.watermark.clone());
        Purge { is_requested, started_at, watermark }
    }

    /// Returns `None` while the replica has no ready peer, or its peers lack what `purge` covers.
    pub(super) fn build_garbage_policy(&self, purge: Option<&Purge>) -> Option<GarbagePolicy> {
        let held_by_contacts =
            self.update_core(|core, _| core.replicator.compute_held_by_contacts())?;
        let is_replicated = (purge.iter().flat_map(|purge| purge.watermark.iter()))
            .all(|(origin, sequence)| held_by_contacts.contains(origin.incarnation, sequence));
        let snapshot = self.snapshot.load();
        let content_expired = match purge {
            Some(Purge { is_requested: true, .. }) => &snapshot.watermark,
            Some(_) => &snapshot.aged.erasable,
            None => &snapshot.aged.watermark,
        };
        is_replicated.then(|| GarbagePolicy {
            held_by_contacts,
            content_expired: content_expired.clone(),
            aged: snapshot.aged.clone(),
        })
    }
}
