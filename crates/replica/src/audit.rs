//! Reads the log, the rows and the index independently at one snapshot, and compares them.

use std::collections::BTreeMap;

use bytemuck::bytes_of;
use recallstore_model::{Entry, KEY_ASSISTANT, LogLocation, LogPosition, VersionVector};
use recallstore_storage::{ReadMode, Row, RowBatch, RowKey, StorageResult, StoredForm};

use crate::snapshot::{Snapshot, build_bare_winner_error};
use crate::{Replica, RequestResult};

const MAX_VIOLATION_COUNT: usize = 100;

#[derive(Clone, Debug)]
pub struct AuditReport {
    /// The number of live memories.
    pub row_count: u64,
    /// Covers the whole entry of each live memory and API key. Equal watermarks give equal digests.
    pub digest: String,
    pub watermark: VersionVector,
    pub violations: Vec<String>,
}

/// Hash of a multiset. Equal hashes show inclusion in both directions, in constant memory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct SetHash {
    count: u64,
    sum: u128,
}

impl SetHash {
    /// Inserts the fields of `row` that its stored entry still determines.
    fn insert_row(&mut self, row: &Row, snapshot: &Snapshot) {
        let Row { key, version, creation, position, .. } = row;
        match snapshot.log.get_stored_form(row) {
            StoredForm::Whole => self.insert(bytes_of(row)),
            StoredForm::Bare => self.insert(
                &[bytes_of(key), bytes_of(version), bytes_of(creation), bytes_of(position)]
                    .concat(),
            ),
            StoredForm::Skip => {
                self.insert(bytes_of(&[version.incarnation.0, version.sequence.0, position.0]))
            }
            StoredForm::Removed => {}
        }
    }

    fn insert(&mut self, element: &[u8]) {
        self.count += 1;
        self.sum = self.sum.wrapping_add(xxhash_rust::xxh3::xxh3_128(element));
    }
}

struct Audit<'a> {
    snapshot: &'a Snapshot,
    expected_rows: SetHash,
    /// Each assistant's live entries according to the log and the rows.
    live_entries: BTreeMap<String, SetHash>,
    violations: Vec<String>,
    /// An assistant with a bare winner, whose live memories are not known yet.
    incomplete_assistant: Option<String>,
}

impl Replica {
    pub fn run_audit(&self) -> RequestResult<AuditReport> {
        let snapshot = self.load_ready_snapshot()?;
        let mut audit = Audit {
            snapshot: &snapshot,
            expected_rows: SetHash::default(),
            live_entries: BTreeMap::new(),
            violations: Vec::new(),
            incomplete_assistant: None,
        };
        let steps = [Audit::check_log, Audit::check_rows, Audit::check_index];
        if let Err(error) = steps.into_iter().try_for_each(|step| step(&mut audit)) {
            self.report_storage_error(&error);
            audit.violations.push(error.to_string());
        }
        if let Some(assistant) = audit.incomplete_assistant {
            return Err(build_bare_winner_error(&assistant).into());
        }
        let live = audit.live_entries.values();
        let key_count = audit.live_entries.get(KEY_ASSISTANT).map_or(0, |hash| hash.count);
        Ok(AuditReport {
            row_count: live.clone().map(|hash| hash.count).sum::<u64>() - key_count,
            digest: format!("{:032x}", live.fold(0, |sum, hash| hash.sum.wrapping_add(sum))),
            watermark: snapshot.watermark.clone(),
            violations: audit.violations,
        })
    }
}

impl Audit<'_> {
    fn add_violation(&mut self, violation: String) {
        if self.violations.len() < MAX_VIOLATION_COUNT {
            self.violations.push(violation);
        }
    }

    fn check_log(&mut self) -> StorageResult<()> {
        let snapshot = self.snapshot;
        let mut logged = VersionVector::default();
        for result in snapshot.log.scan_frames(snapshot.log.range()) {
            let (position, frames) = result?;
            for row in RowBatch::new(&frames).iter_at(position).filter(|row| !row.is_request()) {
                self.expected_rows.insert_row(&row, snapshot);
            }
            for (offset, entry) in frames.iter_with_offsets() {
                let previous = logged.get(entry.incarnation());
                if entry.first_sequence() != previous.next() {
                    self.add_violation(format!("log entry {entry:?} follows sequence {previous}"));
                }
                logged.advance_to(entry.origin(), entry.sequence());
                if !entry.is_bare() && self.is_live(entry, position + offset)? {
                    let live = self.live_entries.entry(entry.assistant().to_owned()).or_default();
                    live.insert(entry.as_bytes());
                }
            }
        }
        if logged != snapshot.watermark {
            self.add_violation(format!("the log holds {logged:?}, which is not the watermark"));
        }
        Ok(())
    }

    fn is_live(&self, entry: Entry<'_>, position: LogPosition) -> StorageResult<bool> {
        let key = RowKey::for_memory(entry.assistant(), entry.id());
        let winner = self.snapshot.rows().find_winner(key, ReadMode::Blocking)?;
        Ok(winner.is_some_and(|row| row.position == position && row.has_content())
            && self.snapshot.find_hiding_erase(entry, ReadMode::Blocking)?.is_none())
    }

    fn check_rows(&mut self) -> StorageResult<()> {
        let mut rows = SetHash::default();
        for row in self.snapshot.rows().scan_entry_rows(self.snapshot.log.range()) {
            rows.insert_row(&row?, self.snapshot);
        }
        if rows != self.expected_rows {
            let (row_count, entry_count) = (rows.count, self.expected_rows.count);
            self.add_violation(format!(
                "the {row_count} rows differ from the {entry_count} log entries"
            ));
        }
        Ok(())
    }

    fn check_index(&mut self) -> StorageResult<()> {
        let index = self.snapshot.index();
        let mut live_entries = self.live_entries.clone();
        for assistant in index.list_assistants("", None, usize::MAX) {
            live_entries.entry(assistant).or_default();
        }
        for (assistant, expected) in live_entries {
            let view = index.build_view(&assistant)?;
            if view.has_bare_winner() {
                self.incomplete_assistant = Some(assistant);
                break;
            }
            let mut indexed = SetHash::default();
            for location @ LogLocation { position, .. } in view.iter_live() {
                let entry = self.snapshot.log.read_entry(location, ReadMode::Blocking)?;
                indexed.insert(entry.as_entry().as_bytes());
                if !view.matches_entry(entry.as_entry(), location) {
                    self.add_violation(format!(
                        "the index entry of {entry:?} at {position} differs"
                    ));
                }
            }
            if indexed != expected {
                self.add_violation(format!(
                    "the {} index entries of assistant {assistant:?} differ from its {} live rows",
                    indexed.count, expected.count
                ));
            }
        }
        Ok(())
    }
}
