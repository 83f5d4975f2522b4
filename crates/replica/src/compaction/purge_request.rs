//! What a purge must remove, and why it runs.

use recallstore_model::{Timestamp, VersionVector};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PurgeCause {
    /// The erasure deadline. Only such a purge leaves the content that has not aged.
    Schedule,
    Restore,
    Request,
}

/// Defines which content a purge must remove.
#[derive(Clone)]
pub(super) struct Purge {
    pub(super) cause: PurgeCause,
    pub started_at: Timestamp,
    /// Whatever these entries superseded is purged.
    pub(super) watermark: VersionVector,
}

impl Purge {
    pub fn is_covered_by(&self, held: &VersionVector) -> bool {
        self.watermark.iter().all(|(origin, sequence)| held.contains(origin.incarnation, sequence))
    }
}
