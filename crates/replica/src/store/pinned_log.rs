//! Pins the log of one snapshot, so that a client can copy it (journal/backup.md).

use recallstore_model::{ErrorCode, KeyId, Shard, StoreError, Timestamp, VersionVector};
use recallstore_storage::{LogRange, SalvageFile, StoredPage, Volume, read_synced_sequences};

use super::Store;
use crate::compaction::Compactor;
use crate::faults::FaultReporter;
use crate::readiness::ReadinessGate;
use crate::repair::salvage_catalog::SalvageCatalog;
use crate::shared_core::SharedCore;
use crate::store::snapshot::Snapshot;

const PAGE_BYTES: usize = 4 << 20;

/// Holds open segment files, and none of the snapshot's memory.
pub struct PinnedLog {
    /// For `LogPinner::is_generation_erased`.
    pub generation: u64,
    /// The stored shard. During a cleanup, the pages also have some entries outside it.
    pub shard: Shard,
    pub watermark: VersionVector,
    pub active_key_ids: Vec<KeyId>,
    pub pages: Vec<StoredPage>,
    /// The clean time that a restore of the pages has.
    pub clean_time: Timestamp,
    /// Whether a delete beyond the caller's `since` may have been dropped.
    pub may_lack_deletes: bool,
}

/// Invariant: a pinned log has every entry of its watermark, unless it is pinned as corrupt.
#[derive(Clone, Copy)]
pub struct LogPinner<'a> {
    pub(crate) volume: &'a Volume,
    pub(crate) store: &'a Store,
    pub(crate) core: &'a SharedCore,
    pub(crate) readiness: &'a ReadinessGate,
    pub(crate) faults: &'a FaultReporter,
    pub(crate) compactor: &'a Compactor,
    pub(crate) catalog: &'a SalvageCatalog,
}

impl LogPinner<'_> {
    /// Whether a log that was pinned at `generation` may have erased content, and must not be served.
    pub fn is_generation_erased(&self, generation: u64) -> bool {
        self.compactor.is_generation_erased(generation)
    }

    /// Pins the whole log and the salvage files. The watermark covers every synced entry, but the
    /// pages can omit, repeat or have corrupt bytes of any entry. The key ids are omitted. It blocks.
    pub fn pin_corrupt_log(&self, since: &VersionVector) -> Result<PinnedLog, StoreError> {
        let earlier_clean_time = self.get_backup_clean_time();
        let generation = self.compactor.get_log_generation();
        let build_error = |message: String| StoreError::new(ErrorCode::CatchingUp, message);
        let files = (self.catalog.list_contents())
            .ok_or_else(|| build_error("the salvage files are being scanned".into()))?;
        let salvage_pages = SalvageFile::split_into_pages(self.volume, &files, PAGE_BYTES)
            .map_err(|error| build_error(format!("cannot open a salvage file: {error}")))?;
        // Loaded last, because entries move from the salvage files into the log.
        let snapshot = self.store.load_snapshot();
        let mut watermark = snapshot.watermark.clone();
        watermark.extend(read_synced_sequences(self.volume));
        watermark.extend(files.iter().flat_map(|(_, contents)| contents.synced.iter()));
        if !(snapshot.missing_dependencies.iter())
            .all(|(origin, last)| watermark.contains(origin, last))
        {
            return Err(build_error("the log depends on entries that have not arrived".into()));
        }
        let mut pages = snapshot.log.split_into_pages(snapshot.log.range(), PAGE_BYTES);
        pages.extend(salvage_pages);
        pages.iter_mut().for_each(|page| page.tolerate_read_errors(self.volume));
        Ok(PinnedLog {
            generation,
            shard: Shard::clone(&snapshot.stored_shard),
            watermark,
            active_key_ids: Vec::new(),
            pages,
            clean_time: earlier_clean_time.min(self.get_backup_clean_time()),
            may_lack_deletes: may_lack_deletes(&snapshot, since),
        })
    }

    /// Pins a suffix of the log that has every entry beyond `since`.
    pub fn pin_log(
        &self,
        since: &VersionVector,
        allow_stale: bool,
    ) -> Result<PinnedLog, StoreError> {
        let earlier_clean_time = self.get_backup_clean_time();
        // Loaded first, so that the snapshot is at least as new.
        let generation = self.compactor.get_log_generation();
        if allow_stale && self.faults.has_salvage_files() {
            let message = "a corrupt entry keeps later ones out of the log; set allow_corrupt";
            return Err(StoreError::new(ErrorCode::Repairing, message));
        }
        let stale = Some(self.store.load_snapshot()).filter(|any| allow_stale && any.is_complete());
        let snapshot = stale.map_or_else(|| self.readiness.load_ready_snapshot(), Ok)?;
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
            shard: Shard::clone(&snapshot.stored_shard),
            watermark: snapshot.watermark.clone(),
            active_key_ids: snapshot.control.list_active_ids()?,
            pages: snapshot.log.split_into_pages(LogRange { start, end }, PAGE_BYTES),
            clean_time: earlier_clean_time.min(self.get_backup_clean_time()),
            may_lack_deletes: may_lack_deletes(&snapshot, since),
        })
    }

    /// It can rise and fall at any time, so the lower reading from before and after a pin counts.
    fn get_backup_clean_time(&self) -> Timestamp {
        self.core.update(|core, _| core.replicator.get_backup_clean_time())
    }
}

/// Only the deletes in the cut of the horizon's own checkpoint can have been dropped.
fn may_lack_deletes(snapshot: &Snapshot, since: &VersionVector) -> bool {
    let table = &snapshot.control.checkpoints;
    table
        .collect_cut(table.get_horizon())
        .iter()
        .any(|(origin, last)| !since.contains(origin, last))
}
