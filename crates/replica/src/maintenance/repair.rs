//! Repairs damaged log entries in place. Entries are byte-identical on all replicas, and the row
//! table says which entry belongs at which position.

use std::time::Duration;

use bytes::Bytes;
use recallstore_model::{LogPosition, OwnedEntry, Version};
use recallstore_replication::{Channel, Message};
use recallstore_storage::{
    Damage, Directory, LogRange, ReadMode, Row, Run, StorageError, StorageResult, remove_run_file,
};

use crate::snapshot::Snapshot;
use crate::{Replica, Worker};

const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the copies that wait in memory. Wider damage is repaired in several rounds.
const MAX_ENTRIES_PER_ROUND: usize = 256;

pub(super) struct DamagedEntry {
    /// The report that led to this entry.
    reported_position: LogPosition,
    row: Row,
    request_count: usize,
    next_request_at: Duration,
    copy: Option<OwnedEntry>,
}

impl Replica {
    pub(crate) fn accept_repair_copy(&self, payload: Bytes) {
        let Ok(copy) = OwnedEntry::parse(payload) else { return };
        let (version, byte_count) = (copy.as_entry().version(), copy.as_entry().byte_count());
        let entries = &mut self.maintenance.damage.lock().entries;
        if let Some(damaged) = entries.iter_mut().find(|damaged| damaged.row.version == version)
            && damaged.row.location().byte_count as usize == byte_count
        {
            damaged.copy = Some(copy);
            self.host.wake_worker(Worker::Scrub);
        }
    }

    pub(super) fn repair_log(&self) -> StorageResult<()> {
        let snapshot = self.snapshot.load_full();
        let registry = &self.maintenance.damage;
        let answered: Vec<_> =
            registry.lock().entries.extract_if(.., |entry| entry.copy.is_some()).collect();
        for (row, copy) in answered.into_iter().filter_map(|entry| Some((entry.row, entry.copy?))) {
            match snapshot.log.repair_entry(&self.volume, row.position, copy.as_entry()) {
                // A copy-on-write file system needs space to overwrite; the next round tries again.
                Err(StorageError::DiskFull) => continue,
                result => result?,
            }
            tracing::info!(position = %row.position, "repaired a log entry from a peer");
        }
        let positions = registry.lock().list_damaged_positions();
        for position in positions {
            if !registry.lock().entries.iter().any(|entry| entry.reported_position == position) {
                self.identify_damaged_entries(&snapshot, position)?;
            }
        }
        match self.request_repair_copies() {
            Some(position) => self.discard_log_suffix(&snapshot, position),
            None => Ok(()),
        }
    }

    /// Finds the unreadable entries from `position` to the end of its segment. If there are none,
    /// the report is closed.
    fn identify_damaged_entries(
        &self,
        snapshot: &Snapshot,
        position: LogPosition,
    ) -> StorageResult<()> {
        let suffix = LogRange { start: position, end: snapshot.log.end() };
        let range = snapshot.log.split_by_segment(suffix).next().unwrap_or(suffix);
        let mut rows: Vec<Row> = snapshot.rows().scan_entry_rows(range).flatten().collect();
        rows.sort_unstable_by_key(|row| row.position);
        let unreadable =
            rows.iter().filter(|row| snapshot.read_row_entry(row, ReadMode::Blocking).is_err());
        let damaged: Vec<_> = (unreadable.take(MAX_ENTRIES_PER_ROUND))
            .map(|&row| DamagedEntry {
                reported_position: position,
                row,
                request_count: 0,
                next_request_at: Duration::ZERO,
                copy: None,
            })
            .collect();
        if !damaged.is_empty() {
            self.maintenance.damage.lock().entries.extend(damaged);
        } else if snapshot.log.read_frames(range).is_ok() {
            self.maintenance.damage.lock().pending.remove(&Damage::LogEntry(position));
        } else {
            // The entry's row is damaged too, so nothing says which entry belongs here.
            return self.discard_log_suffix(snapshot, position);
        }
        Ok(())
    }

    /// Asks the holders of each damaged entry in turn. Returns the position of an entry that
    /// certainly has no other copy.
    fn request_repair_copies(&self) -> Option<LogPosition> {
        let entries = &mut self.maintenance.damage.lock().entries;
        self.update_core(|core, now| {
            for damaged in entries.iter_mut().filter(|damaged| now >= damaged.next_request_at) {
                let Version { incarnation, sequence, .. } = damaged.row.version;
                let holders = core.replicator.list_holders(incarnation, sequence);
                if holders.is_empty() && core.replicator.is_in_contact_with_all() {
                    return Some(damaged.row.position);
                }
                let mut links = holders.iter().filter_map(|(_, link)| *link).cycle();
                if let Some(link) = links.nth(damaged.request_count % self.config.members.len()) {
                    let row_key = bytemuck::cast(damaged.row.key);
                    let request = Message::RepairRequest { row_key, incarnation, sequence };
                    self.host.send_message(link, Channel::Control, request);
                    damaged.request_count += 1;
                    damaged.next_request_at = now + REQUEST_INTERVAL;
                }
            }
            None
        })
    }

    /// Stops the replica so that recovery cuts the log at `position` and salvages what follows.
    /// A running replica cannot do that, because its watermark must never fall.
    fn discard_log_suffix(&self, snapshot: &Snapshot, position: LogPosition) -> StorageResult<()> {
        tracing::error!(%position, "stopping: a damaged log entry needs recovery at the next start");
        let ranges = snapshot.layout.row_runs.iter().map(|run| run.file().range());
        for range in ranges.filter(|range| range.contains(position)) {
            remove_run_file(&self.volume, Directory::Rows, range);
        }
        self.volume.disk.sync_directory(Directory::Rows)?;
        Err(Damage::LogEntry(position).into())
    }
}
