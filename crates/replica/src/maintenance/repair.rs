//! Repairs a damaged log segment by rewriting it. The rows say which entry belongs at which
//! position. A peer supplies a copy, or a dead entry is replaced by a skip.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use recallstore_model::{
    Dependencies, Incarnation, LogPosition, OwnedEntry, Sequence, Skip, Version,
};
use recallstore_replication::{Channel, Message};
use recallstore_storage::{
    Damage, Directory, LogRange, ReadMode, Row, Run, SegmentRewriter, StorageResult, StoredForm,
    remove_run_file,
};

use crate::snapshot::Snapshot;
use crate::{Replica, Worker};

const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REQUESTS_PER_ROUND: usize = 1024;

pub(super) struct SegmentRepair {
    range: LogRange,
    entries: BTreeMap<Version, DamagedEntry>,
    next_request_at: Duration,
}

struct DamagedEntry {
    row: Row,
    request_count: usize,
    /// A peer's answer, which is not checked yet.
    copy: Option<OwnedEntry>,
    replacement: Option<OwnedEntry>,
}

impl Replica {
    pub(crate) fn accept_repair_copy(&self, payload: Bytes) {
        let Ok(copy) = OwnedEntry::parse(payload) else { return };
        let repairs = &mut self.maintenance.damage.lock().repairs;
        let version = copy.as_entry().version();
        if let Some(damaged) =
            repairs.iter_mut().find_map(|repair| repair.entries.get_mut(&version))
        {
            damaged.copy = Some(copy);
            self.host.wake_worker(Worker::Compact);
        }
    }

    /// Advances the repair of each damaged segment, and returns whether one was completed.
    pub(crate) fn repair_log(&self) -> StorageResult<bool> {
        let registry = &self.maintenance.damage;
        let positions = registry.lock().list_damaged_positions();
        // Taken out during I/O. A copy that arrives meanwhile is dropped and requested again.
        let mut repairs = std::mem::take(&mut registry.lock().repairs);
        for position in positions {
            if !repairs.iter().any(|repair| repair.range.contains(position)) {
                repairs.push(self.inspect_segment(position)?);
            }
        }
        let (mut waiting, mut did_work) = (Vec::new(), false);
        for mut repair in repairs {
            if !self.collect_replacements(&mut repair) {
                waiting.push(repair);
            } else if self.finish_repair(&repair)? {
                let is_repaired = |damage: &Damage| matches!(damage, Damage::LogEntry(at) if repair.range.contains(*at));
                registry.lock().pending.retain(|damage| !is_repaired(damage));
                did_work = true;
            }
        }
        registry.lock().repairs = waiting;
        match self.request_repair_copies() {
            Some(position) => self.discard_log_suffix(&self.snapshot.load(), position),
            None => Ok(did_work),
        }
    }

    /// Finds the unreadable entries of the segment at `position`.
    fn inspect_segment(&self, position: LogPosition) -> StorageResult<SegmentRepair> {
        let is_growing = position >= self.log_writer.lock().closed_end();
        let snapshot = if is_growing { self.seal_log() } else { self.snapshot.load_full() };
        let (log, range) = (&snapshot.log, snapshot.log.get_segment_range(position));
        let rows: BTreeMap<_, _> = snapshot
            .rows()
            .scan_entry_rows(range)
            .flatten()
            .map(|row| (row.position, row))
            .collect();
        let mut next_sequences: BTreeMap<Incarnation, Sequence> = BTreeMap::new();
        let mut entries = BTreeMap::new();
        let mut position = log.find_first_position(range.start);
        while position < range.end {
            let (version, byte_count) = match (log.read_entry_at(position), rows.get(&position)) {
                (Ok(entry), _) => (entry.as_entry().version(), entry.as_entry().byte_count()),
                (Err(_), Some(&row)) => {
                    let origin = row.version.incarnation;
                    let replacement = (log.get_stored_form(&row) == StoredForm::Skip).then(|| {
                        let first = next_sequences
                            .get(&origin)
                            .copied()
                            .or(log.find_first_sequence(position, origin));
                        // A skip that arrived from a peer has its first sequence in its row.
                        self.build_skip(
                            &snapshot,
                            &row,
                            first.unwrap_or(Sequence(row.version.generation.0)),
                            None,
                        )
                    });
                    entries.insert(
                        row.version,
                        DamagedEntry { row, request_count: 0, copy: None, replacement },
                    );
                    (row.version, row.location().byte_count as usize)
                }
                // The entry's row is damaged too, so nothing says which entry belongs here.
                (Err(_), None) => return self.discard_log_suffix(&snapshot, position),
            };
            next_sequences.insert(version.incarnation, version.sequence.next());
            position = log.find_next_position(position, byte_count);
        }
        Ok(SegmentRepair { range, entries, next_request_at: Duration::ZERO })
    }

    /// Returns whether each damaged entry has a replacement.
    fn collect_replacements(&self, repair: &mut SegmentRepair) -> bool {
        let snapshot = self.snapshot.load_full();
        for damaged in repair.entries.values_mut().filter(|damaged| damaged.replacement.is_none()) {
            let replacement = self.choose_replacement(&snapshot, damaged);
            damaged.replacement =
                replacement.inspect_err(|error| self.report_storage_error(error)).unwrap_or(None);
        }
        repair.entries.values().all(|damaged| damaged.replacement.is_some())
    }

    /// Returns whether the segment is intact now. If not, it is inspected again.
    fn finish_repair(&self, repair: &SegmentRepair) -> StorageResult<bool> {
        let snapshot = self.snapshot.load_full();
        if repair.entries.is_empty()
            || snapshot.log.get_segment_range(repair.range.start) != repair.range
        {
            return Ok(true);
        }
        self.discard_compaction_jobs();
        let is_installed = self.install_segment(self.copy_segment(&snapshot, repair))?;
        if is_installed {
            tracing::info!(range = %repair.range, entry_count = repair.entries.len(), "repaired a log segment");
        }
        Ok(is_installed)
    }

    fn choose_replacement(
        &self,
        snapshot: &Snapshot,
        damaged: &mut DamagedEntry,
    ) -> StorageResult<Option<OwnedEntry>> {
        let row = &damaged.row;
        let find_superseder = || {
            StorageResult::Ok(
                snapshot
                    .rows()
                    .find_winner(row.key, ReadMode::Blocking)?
                    .filter(|winner| winner.version > row.version),
            )
        };
        let Some(copy) = damaged.copy.take() else {
            // No peer answers for an entry that all of them have removed.
            let superseder = if damaged.request_count > self.config.members.len() {
                find_superseder()?
            } else {
                None
            };
            let is_replicated = |winner: &Row| {
                let Version { incarnation, sequence, .. } = winner.version;
                self.update_core(|core, _| {
                    !core.replicator.list_holders(incarnation, sequence).is_empty()
                })
            };
            return Ok(superseder
                .filter(is_replicated)
                .map(|winner| self.build_skip(snapshot, row, row.version.sequence, Some(winner))));
        };
        let entry = copy.as_entry();
        if snapshot.log.get_stored_form(row) == StoredForm::Bare {
            // Erased content must not return from a peer that has not erased it yet.
            return Ok(Some(entry.to_bare_entry()));
        }
        let is_usable = if entry.is_bare() {
            find_superseder()?.is_some()
                || snapshot.find_hiding_erase(entry, ReadMode::Blocking)?.is_some()
        } else {
            entry.byte_count() == row.location().byte_count as usize
        };
        Ok(is_usable.then_some(copy))
    }

    /// Without `superseder`, the skip replaces a damaged skip, whose own dependencies are lost.
    /// It then depends on all that any skip of this log depends on.
    fn build_skip(
        &self,
        snapshot: &Snapshot,
        row: &Row,
        first: Sequence,
        superseder: Option<Row>,
    ) -> OwnedEntry {
        tracing::debug!("replacing a damaged entry by a skip");
        let mut dependencies = Dependencies::default();
        if let Some(Row { version, .. }) = superseder {
            dependencies.add_entry(version.incarnation, version.sequence);
        } else {
            dependencies =
                snapshot.log.collect_dependencies(snapshot.log.get_segment_range(row.position));
            snapshot.rows().visit_summaries(|summary| dependencies.add_all(summary.dependencies()));
        }
        let origin = snapshot
            .watermark
            .find_origin(row.version.incarnation)
            .expect("the log has an entry of the origin");
        let (cluster_id, last, ends_frame) =
            (self.config.cluster_id, row.version.sequence, row.ends_frame());
        Skip { cluster_id, origin, first, last, ends_frame, dependencies }.encode()
    }

    fn copy_segment(
        &self,
        snapshot: &Snapshot,
        repair: &SegmentRepair,
    ) -> StorageResult<SegmentRewriter> {
        let (log, range) = (&snapshot.log, repair.range);
        let damaged: BTreeMap<_, _> =
            repair.entries.values().map(|entry| (entry.row.position, entry)).collect();
        let mut rewriter = SegmentRewriter::create(&self.volume, log, range)?;
        let mut position = log.find_first_position(range.start);
        while position < range.end {
            let (byte_count, entry) = match damaged.get(&position) {
                Some(DamagedEntry { row, replacement: Some(entry), .. }) => {
                    (row.location().byte_count as usize, entry.clone())
                }
                _ => log
                    .read_entry_at(position)
                    .map(|entry| (entry.as_entry().byte_count(), entry))?,
            };
            rewriter.push_entry(position, entry.as_entry())?;
            position = log.find_next_position(position, byte_count);
        }
        Ok(rewriter)
    }

    /// Asks the holders of each damaged entry in turn. Returns the position of an entry that
    /// certainly has no other copy.
    fn request_repair_copies(&self) -> Option<LogPosition> {
        let repairs = &mut self.maintenance.damage.lock().repairs;
        self.update_core(|core, now| {
            for repair in repairs.iter_mut().filter(|repair| now >= repair.next_request_at) {
                repair.next_request_at = now + REQUEST_INTERVAL;
                let unanswered =
                    repair.entries.values_mut().filter(|damaged| damaged.replacement.is_none());
                for damaged in unanswered.take(MAX_REQUESTS_PER_ROUND) {
                    let Version { incarnation, sequence, .. } = damaged.row.version;
                    let holders = core.replicator.list_holders(incarnation, sequence);
                    if holders.is_empty() && core.replicator.is_in_contact_with_all() {
                        return Some(damaged.row.position);
                    }
                    let mut links = holders.iter().filter_map(|(_, link)| *link).cycle();
                    if let Some(link) = links.nth(damaged.request_count % self.config.members.len())
                    {
                        let row_key = bytemuck::cast(damaged.row.key);
                        let request = Message::RepairRequest { row_key, incarnation, sequence };
                        self.host.send_message(link, Channel::Control, request);
                        damaged.request_count += 1;
                    }
                }
            }
            None
        })
    }

    /// Stops the replica so that recovery cuts the log at `position` and salvages what follows.
    /// A running replica cannot do that, because its watermark must never fall.
    fn discard_log_suffix<T>(
        &self,
        snapshot: &Snapshot,
        position: LogPosition,
    ) -> StorageResult<T> {
        tracing::error!(%position, "stopping: a damaged log entry needs recovery at the next start");
        let ranges = snapshot.layout.row_runs.iter().map(|run| run.file().range());
        for range in ranges.filter(|range| range.contains(position)) {
            remove_run_file(&self.volume, Directory::Rows, range);
        }
        self.volume.disk.sync_directory(Directory::Rows)?;
        Err(Damage::LogEntry(position).into())
    }
}
