//! Pins the log of one snapshot, so that a client can copy it (journal/backup.md).

use std::sync::atomic::Ordering;

use recallstore_model::{KeyId, StoreError, VersionVector};
use recallstore_storage::{LogRange, StoredPage};

use crate::Replica;

const PAGE_BYTES: usize = 4 << 20;

/// Holds open segment files, and none of the snapshot's memory.
pub struct PinnedLog {
    /// For `Replica::is_generation_erased`.
    pub generation: u64,
    pub watermark: VersionVector,
    pub active_key_ids: Vec<KeyId>,
    pub pages: Vec<StoredPage>,
}

impl Replica {
    /// Whether a log that was pinned at `generation` may have erased content, and must not be served.
    pub fn is_generation_erased(&self, generation: u64) -> bool {
        generation < self.maintenance.min_pinned_generation.load(Ordering::SeqCst)
    }

    /// Pins a suffix of the log that has every entry beyond `since`.
    pub fn pin_log(
        &self,
        since: &VersionVector,
        allow_stale: bool,
    ) -> Result<PinnedLog, StoreError> {
        // Loaded first, so that the snapshot is at least as new.
        let generation = self.maintenance.log_generation.load(Ordering::SeqCst);
        let stale = Some(self.snapshot.load_full()).filter(|any| allow_stale && any.is_complete());
        let snapshot = stale.map_or_else(|| self.load_ready_snapshot(), Ok)?;
        if !allow_stale {
            snapshot.check_readable()?;
        }
        let ranges = snapshot.watermark.iter().filter_map(|(origin, _)| {
            snapshot
                .rows()
                .locate_sequence(origin.incarnation, since.get(origin.incarnation).next())
        });
        let end = snapshot.log.end();
        let start = ranges.map(|(range, _)| range.start).min().unwrap_or(end);
        Ok(PinnedLog {
            generation,
            watermark: snapshot.watermark.clone(),
            active_key_ids: snapshot.keys.list_active_ids()?,
            pages: snapshot.log.split_into_pages(LogRange { start, end }, PAGE_BYTES),
        })
    }
}
