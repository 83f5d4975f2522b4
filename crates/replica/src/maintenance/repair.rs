//! Repairs a damaged log segment by rewriting it. The rows say which entry belongs at which
//! position, and a peer supplies it in the form in which it holds it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use recallstore_model::{Incarnation, LogPosition, OwnedEntry, Sequence, Version};
use recallstore_replication::{Channel, Message};
use recallstore_storage::{
    Damage, Directory, LogRange, Row, Run, SegmentRewriter, StorageResult, StoredForm,
    remove_run_file,
};

use super::replacement::Replacement;
use crate::snapshot::Snapshot;
use crate::{Replica, Worker};

const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REQUESTS_PER_ROUND: usize = 1024;

pub(super) struct SegmentRepair {
    range: LogRange,
    entries: BTreeMap<(Incarnation, Sequence), DamagedEntry>,
    next_request_at: Duration,
}

struct DamagedEntry {
    row: Row,
    request_count: usize,
    replacement: Option<Replacement>,
}

impl Replica {
    pub(crate) fn accept_repair_copy(&self, payload: Bytes) {
        let Ok(copy) = OwnedEntry::parse(payload) else { return };
        let id = (copy.as_entry().incarnation(), copy.as_entry().sequence());
        if let Some(slot) = self.maintenance.damage.lock().requested_copies.get_mut(&id) {
            *slot = Some(copy);
            self.host.wake_worker(Worker::Compact);
        }
    }

    /// Advances the repair of each damaged segment, and returns whether one was completed.
    pub(crate) fn repair_log(&self) -> StorageResult<bool> {
        let registry = &self.maintenance.damage;
        let positions = registry.lock().list_damaged_positions();
        let repairs = &mut *self.maintenance.repairs.lock();
        for position in positions {
            if position >= self.snapshot.load().log.closed_end() {
                self.request_seal(position + 1);
            } else if !repairs.iter().any(|repair| repair.range.contains(position)) {
                repairs.push(self.inspect_segment(position)?);
            }
        }
        let mut did_work = false;
        for mut repair in std::mem::take(repairs) {
            if !self.collect_replacements(&mut repair) {
                repairs.push(repair);
            } else if self.finish_repair(&repair)? {
                let is_repaired = |damage: &Damage| matches!(damage, Damage::LogEntry(at) if repair.range.contains(*at));
                registry.lock().pending.retain(|damage| !is_repaired(damage));
                did_work = true;
            }
        }
        match self.request_repair_copies(repairs) {
            Some(position) => self.discard_log_suffix(&self.snapshot.load(), position),
            None => Ok(did_work),
        }
    }

    /// Finds the unreadable entries of the segment at `position`.
    fn inspect_segment(&self, position: LogPosition) -> StorageResult<SegmentRepair> {
        let snapshot = self.snapshot.load_full();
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
                        let first = first.unwrap_or(Sequence(row.version.generation.0));
                        tracing::debug!("replacing a damaged skip");
                        self.build_skip(
                            &snapshot,
                            &row,
                            first,
                            snapshot.collect_skip_dependencies(range),
                        )
                    });
                    entries.insert(
                        (origin, row.version.sequence),
                        DamagedEntry { row, request_count: 0, replacement },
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
        let registry = &self.maintenance.damage;
        for (id, damaged) in &mut repair.entries {
            let copy = registry.lock().requested_copies.get_mut(id).and_then(Option::take);
            match copy
                .map_or(Ok(None), |copy| self.choose_replacement(&snapshot, &damaged.row, copy))
            {
                Ok(None) => {}
                Ok(replacement) => {
                    damaged.replacement = replacement;
                    registry.lock().requested_copies.remove(id);
                }
                Err(error) => self.report_storage_error(&error),
            }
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

    fn copy_segment(
        &self,
        snapshot: &Snapshot,
        repair: &SegmentRepair,
    ) -> StorageResult<SegmentRewriter> {
        let (log, range) = (&snapshot.log, repair.range);
        let damaged: BTreeMap<_, _> =
            repair.entries.values().map(|entry| (entry.row.position, entry)).collect();
        let mut rewriter =
            SegmentRewriter::create(&self.volume, log, range, self.config.origin.incarnation)?;
        let mut position = log.find_first_position(range.start);
        while position < range.end {
            let (byte_count, entry) = match damaged.get(&position) {
                Some(DamagedEntry { row, replacement: Some(replacement), .. }) => {
                    rewriter.add_dependencies(&replacement.dependencies);
                    (row.location().byte_count as usize, replacement.entry.clone())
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
    /// certainly has no other copy, or whose repair fails while a damaged row run waits for it:
    /// judging a copy, and answering a peer's own request, may need those rows.
    fn request_repair_copies(&self, repairs: &mut [SegmentRepair]) -> Option<LogPosition> {
        let registry = &mut *self.maintenance.damage.lock();
        let damaged_rows = registry.list_damaged_runs(Directory::Rows);
        let requested = &mut registry.requested_copies;
        self.update_core(|core, now| {
            let member_count = core.replicator.iter_members().count().max(1);
            for repair in repairs.iter_mut().filter(|repair| now >= repair.next_request_at) {
                repair.next_request_at = now + REQUEST_INTERVAL;
                let unanswered =
                    repair.entries.values_mut().filter(|damaged| damaged.replacement.is_none());
                for damaged in unanswered.take(MAX_REQUESTS_PER_ROUND) {
                    let Version { incarnation, sequence, .. } = damaged.row.version;
                    let holders = core.replicator.list_holders(incarnation, sequence);
                    let may_be_deadlocked = damaged.request_count > 2 * member_count
                        && damaged_rows.iter().any(|run| run.overlaps(repair.range));
                    if (may_be_deadlocked || holders.is_empty())
                        && core.replicator.is_in_contact_with_all_remaining()
                    {
                        return Some(damaged.row.position);
                    }
                    let mut links = holders.iter().filter_map(|(_, link)| *link).cycle();
                    if let Some(link) = links.nth(damaged.request_count % member_count) {
                        let row_key = bytemuck::cast(damaged.row.key);
                        let request = Message::RepairRequest { row_key, incarnation, sequence };
                        self.host.send_message(link, Channel::Control, request);
                        requested.entry((incarnation, sequence)).or_default();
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
