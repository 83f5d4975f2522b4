//! Reads the log, the rows and the index independently at one snapshot, and compares them.
//!
//! Each is read once and in file order, so the audit does not need them to fit the page cache.

use std::collections::{BTreeMap, BTreeSet};

use bytemuck::bytes_of;
use recallstore_index::AssistantSelection;
use recallstore_model::{
    Entry, LogPosition, OperationKind, SYSTEM_ASSISTANT, Sibling, SiblingRole, VersionVector,
    assign_roles,
};
use recallstore_storage::{ExecutionMode, Row, RowBatch, RowKey, StorageResult, StoredForm};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::RequestResult;
use crate::faults::FaultReporter;
use crate::loss::report::iter_loss_reports;
use crate::store::snapshot::{Snapshot, build_header_only_winner_error};

const MAX_VIOLATION_COUNT: usize = 100;

/// About this many entries are also looked up as requests do, which takes random reads.
const LOOKUP_SAMPLE_COUNT: u64 = 10_000;

const ASSISTANT_PAGE_SIZE: usize = 16_384;

const PREFETCHED_ASSISTANT_COUNT: usize = 64;

#[derive(Clone, Debug)]
pub struct AuditReport {
    /// The number of live memories.
    pub row_count: u64,
    /// Covers the whole entries of each live memory. Equal watermarks give equal digests.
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
            StoredForm::Full => self.insert(bytes_of(row)),
            StoredForm::HeaderOnly => self.insert(
                &[bytes_of(key), bytes_of(version), bytes_of(creation), bytes_of(position)]
                    .concat(),
            ),
            StoredForm::CompactedRange => {
                self.insert(bytes_of(&[version.incarnation.0, version.sequence.0, position.0]))
            }
            StoredForm::Removed => {}
        }
    }

    fn insert(&mut self, element: &[u8]) {
        self.count += 1;
        self.sum = self.sum.wrapping_add(xxh3_128(element));
    }
}

/// The index records of one assistant's live entries.
struct ExpectedRecords {
    count: u64,
    hash_sum: u64,
    /// An entry that has the assistant's name, which would take more memory than all the rest.
    position: LogPosition,
}

struct Audit<'a> {
    snapshot: &'a Snapshot,
    /// Whether no cleanup was pending, so that an assistant outside the stored shard is a violation.
    is_cleaned: bool,
    hash_seed: u64,
    rows: SetHash,
    /// The whole entries that a greater version replaced, in ascending order.
    superseded_positions: Vec<LogPosition>,
    /// The winners that may be concurrent with lower versions, in ascending order.
    contested_positions: Vec<LogPosition>,
    /// The `assistant_hash` of each erase.
    erased_assistants: BTreeSet<u64>,
    live_entries: SetHash,
    memory_count: u64,
    /// By the seeded hash of the assistant's name.
    expected_records: BTreeMap<u64, ExpectedRecords>,
    /// Counts the opportunities for a lookup.
    visited_count: u64,
    violations: Vec<String>,
    /// The assistant and id of a memory whose content is not known yet.
    header_only_winner: Option<(String, String)>,
}

/// `cleaned_depth` must have been read before `snapshot`.
pub(super) fn audit_snapshot(
    snapshot: &Snapshot,
    cleaned_depth: usize,
    hash_seed: u64,
    faults: &FaultReporter,
) -> RequestResult<AuditReport> {
    let mut audit = Audit {
        snapshot,
        is_cleaned: cleaned_depth == snapshot.stored_shard.id.depth(),
        hash_seed,
        rows: SetHash::default(),
        superseded_positions: Vec::new(),
        erased_assistants: BTreeSet::new(),
        live_entries: SetHash::default(),
        expected_records: BTreeMap::new(),
        memory_count: 0,
        contested_positions: Vec::new(),
        visited_count: 0,
        violations: Vec::new(),
        header_only_winner: None,
    };
    let steps = [Audit::read_rows, Audit::check_log, Audit::check_index, Audit::check_losses];
    if let Err(error) = steps.into_iter().try_for_each(|step| step(&mut audit)) {
        faults.report_storage_error(&error);
        audit.violations.push(error.to_string());
    }
    if let Some((assistant, id)) = audit.header_only_winner {
        return Err(build_header_only_winner_error(&assistant, &id).into());
    }
    Ok(AuditReport {
        row_count: audit.memory_count,
        digest: format!("{:032x}", audit.live_entries.sum),
        watermark: snapshot.watermark.clone(),
        violations: audit.violations,
    })
}

impl Audit<'_> {
    fn add_violation(&mut self, violation: String) {
        if self.violations.len() < MAX_VIOLATION_COUNT {
            self.violations.push(violation);
        }
    }

    /// Returns whether `assistant`, which `structure` has, belongs to the stored shard.
    fn check_ownership(&mut self, assistant: &str, structure: &str) -> bool {
        let is_owned = self.snapshot.stored_shard.owns_assistant(assistant);
        if !is_owned && self.is_cleaned {
            let violation = format!("the {structure} has assistant {assistant:?} of another shard");
            self.add_violation(violation);
        }
        is_owned
    }

    fn select_for_lookup(&mut self) -> bool {
        self.visited_count += 1;
        self.visited_count.is_multiple_of(self.rows.count / LOOKUP_SAMPLE_COUNT + 1)
    }

    fn hash_assistant(&self, assistant: &str) -> u64 {
        xxh3_64_with_seed(assistant.as_bytes(), self.hash_seed)
    }

    fn read_rows(&mut self) -> StorageResult<()> {
        let (snapshot, mut previous) = (self.snapshot, None::<Row>);
        let mut winner = None::<Row>;
        for row in snapshot.rows().scan_compacted_ranges() {
            self.rows.insert_row(&row?, snapshot);
        }
        for row in snapshot.rows().scan_hash_range(0..=u64::MAX) {
            let row = row?;
            self.rows.insert_row(&row, snapshot);
            if previous > Some(row) {
                self.add_violation(format!(
                    "the row of the entry at {} is out of order",
                    row.position
                ));
            }
            if previous.replace(row).is_some_and(|greater| greater.key == row.key)
                && snapshot.log.get_stored_form(&row) == StoredForm::Full
            {
                self.superseded_positions.push(row.position);
            }
            match winner.filter(|winner| winner.key == row.key) {
                Some(winner)
                    if self.contested_positions.last() != Some(&winner.position)
                        && self.is_sibling(&winner, &[], &row) =>
                {
                    self.contested_positions.push(winner.position);
                }
                Some(_) => {}
                None => winner = Some(row),
            }
            if row.operation() == Some(OperationKind::Erase) {
                self.erased_assistants.insert(row.key.assistant_hash);
            }
        }
        self.superseded_positions.sort_unstable();
        self.contested_positions.sort_unstable();
        Ok(())
    }

    /// Selects each origin's latest update, and every earlier creation. It ignores the parents and the
    /// stored heads that lookups rely on, so that it can detect a mistake in them.
    fn is_sibling(&self, winner: &Row, greater_siblings: &[Row], row: &Row) -> bool {
        let is_new_origin = (greater_siblings.iter().chain([winner]))
            .all(|other| other.version.incarnation != row.version.incarnation);
        row.version.generation == winner.version.generation
            && (row.version.is_update() && is_new_origin || row.creation < winner.creation)
            && self.snapshot.has_entry(row)
    }

    /// Reads the rows again, because those of all memories would take more RAM than the replica has.
    fn list_siblings(&self, key: RowKey, position: LogPosition) -> StorageResult<Vec<Row>> {
        let mut siblings = Vec::new();
        if self.contested_positions.binary_search(&position).is_ok()
            && let [winner, lower @ ..] =
                &self.snapshot.rows().list_rows(key, ExecutionMode::Blocking)?[..]
        {
            for row in lower {
                if self.is_sibling(winner, &siblings, row) {
                    siblings.push(*row);
                }
            }
        }
        Ok(siblings)
    }

    fn check_log(&mut self) -> StorageResult<()> {
        let snapshot = self.snapshot;
        let (mut logged, mut expected_rows) = (VersionVector::default(), SetHash::default());
        for result in snapshot.log.scan_frames(snapshot.log.range()) {
            let (position, frames) = result?;
            for row in RowBatch::new(&frames).iter_at(position).filter(|row| !row.is_request()) {
                expected_rows.insert_row(&row, snapshot);
            }
            for (offset, entry) in frames.iter_with_offsets() {
                let previous = logged.get(entry.incarnation());
                if entry.first_sequence() != previous.next() {
                    self.add_violation(format!("log entry {entry:?} follows sequence {previous}"));
                }
                logged.advance_to(entry.origin(), entry.sequence());
                if !entry.is_compacted_range()
                    && self.check_ownership(entry.assistant(), "log")
                    && entry.operation().has_content()
                    && !entry.is_header_only()
                {
                    self.check_whole_entry(entry, position + offset)?;
                }
            }
        }
        if logged != snapshot.watermark {
            self.add_violation(format!("the log holds {logged:?}, which is not the watermark"));
        }
        if self.rows != expected_rows {
            let (row_count, entry_count) = (self.rows.count, expected_rows.count);
            self.add_violation(format!(
                "the {row_count} rows differ from the {entry_count} log entries"
            ));
        }
        Ok(())
    }

    fn check_whole_entry(&mut self, entry: Entry<'_>, position: LogPosition) -> StorageResult<()> {
        let (snapshot, key) = (self.snapshot, RowKey::for_memory(entry.assistant(), entry.id()));
        let is_winner = self.superseded_positions.binary_search(&position).is_err();
        if self.select_for_lookup() {
            let winner = snapshot.rows().find_winner(key, ExecutionMode::Blocking)?;
            if winner.is_some_and(|row| row.position == position) != is_winner {
                self.add_violation(format!(
                    "a lookup of {entry:?} disagrees with a scan of the rows"
                ));
            }
        }
        if !is_winner {
            return Ok(());
        }
        let rows = self.list_siblings(key, position)?;
        let stored =
            snapshot.read_row_entries(&rows).into_iter().collect::<StorageResult<Vec<_>>>()?;
        let siblings =
            rows.iter().zip(&stored).map(|(row, entry)| (row.position, entry.as_entry()));
        let entries = Vec::from_iter([(position, entry)].into_iter().chain(siblings));
        let roles =
            assign_roles(&Vec::from_iter(entries.iter().map(|(_, entry)| Sibling::from(*entry))));
        let iter_sources = |min_role| {
            entries
                .iter()
                .zip(&roles)
                .filter(move |(_, role)| **role >= min_role)
                .map(|((_, entry), _)| entry)
        };
        if self.erased_assistants.contains(&key.assistant_hash)
            && let Some(erase) = snapshot.find_erase(entry.assistant(), ExecutionMode::Blocking)?
            && iter_sources(SiblingRole::Creation)
                .any(|source| source.creation() < erase.timestamp())
        {
            return Ok(());
        }
        iter_sources(SiblingRole::Content)
            .for_each(|source| self.live_entries.insert(source.as_bytes()));
        self.memory_count += u64::from(entry.assistant() != SYSTEM_ASSISTANT);
        let hash = snapshot.index().hash_expected_record(&entries);
        let slot = self.expected_records.entry(self.hash_assistant(entry.assistant()));
        let expected = slot.or_insert(ExpectedRecords { count: 0, hash_sum: 0, position });
        expected.count += 1;
        expected.hash_sum = expected.hash_sum.wrapping_add(hash);
        Ok(())
    }

    fn check_index(&mut self) -> StorageResult<()> {
        let (index, mut after) = (self.snapshot.index(), None::<String>);
        loop {
            let mut page = index.list_assistants(
                "",
                after.as_deref(),
                ASSISTANT_PAGE_SIZE,
                AssistantSelection::All,
            );
            for assistants in page.chunks(PREFETCHED_ASSISTANT_COUNT) {
                assistants.iter().for_each(|assistant| index.prefetch_assistant(assistant));
                assistants.iter().try_for_each(|assistant| self.check_assistant(assistant))?;
            }
            let Some(last) = page.pop() else { break };
            after = Some(last);
        }
        // These are in a range that is being rebuilt, or are missing from the index.
        while let Some((_, expected)) = self.expected_records.first_key_value() {
            let entry = self.snapshot.log.read_entry_at(expected.position)?;
            self.check_assistant(entry.as_entry().assistant())?;
        }
        Ok(())
    }

    fn check_losses(&mut self) -> StorageResult<()> {
        for report in iter_loss_reports(self.snapshot) {
            let report = report?;
            if !report.is_superseded {
                self.add_violation(report.loss.to_string());
            }
        }
        Ok(())
    }

    fn check_assistant(&mut self, assistant: &str) -> StorageResult<()> {
        if !self.check_ownership(assistant, "index") {
            return Ok(());
        }
        let expected = self.expected_records.remove(&self.hash_assistant(assistant));
        let (expected_count, expected_sum) =
            expected.map_or((0, 0), |expected| (expected.count, expected.hash_sum));
        let (mut count, mut hash_sum) = (0, 0);
        for view in self.snapshot.index().iter_audit_parts(assistant)? {
            let view = view?;
            if let Some(id) = view.find_header_only_winner() {
                self.header_only_winner = Some((assistant.to_owned(), id));
                return Ok(());
            }
            for (location, hash) in view.iter_record_hashes() {
                (count, hash_sum) = (count + 1, hash.wrapping_add(hash_sum));
                if self.select_for_lookup()
                    && let entry =
                        self.snapshot.log.read_entry(location, ExecutionMode::Blocking)?
                    && (entry.as_entry().assistant() != assistant
                        || view.find_record_hash(entry.as_entry().id()) != Some(hash))
                {
                    let position = location.position;
                    self.add_violation(format!(
                        "the index entry of {entry:?} at {position} differs"
                    ));
                }
            }
        }
        if (count, hash_sum) != (expected_count, expected_sum) {
            self.add_violation(format!(
                "the {count} index entries of assistant {assistant:?} differ from its {expected_count} live rows"
            ));
        }
        Ok(())
    }
}
