//! Finds the live memories among the expiry rows that have become due.

use itertools::Itertools;
use recallstore_model::{DateTime, Fields, OwnedEntry, Timestamp, select_content_sources};
use recallstore_storage::{ExecutionMode, ExpiryBound, ExpiryRow, Row, StorageResult, StoredForm};

use super::permit::DeletePermit;
use crate::ExpiredMemory;
use crate::store::snapshot::Snapshot;
use crate::store::stored_memory::StoredMemory;

/// One step examines at most this many rows.
const STEP_ROW_COUNT: usize = 4096;

/// One pass over the rows within `bound`.
///
/// Invariant: each row before `next_row` was seen without a live memory that had expired.
pub(super) struct Sweep {
    pub bound: ExpiryBound,
    /// The number of requests that precede this sweep.
    pub request_count: u64,
    /// The version time after `bound` was taken. No entry within `bound` has a later generation.
    started_at: Timestamp,
    next_row: Option<ExpiryRow>,
}

#[derive(Default)]
pub(super) struct SweepStep {
    /// The memories that the permit covers, each with its assistant.
    pub deletable: Vec<(String, ExpiredMemory)>,
    /// The date of the row at which the next step starts, if its memory is live.
    pub oldest_expiry: Option<DateTime>,
    pub has_advanced: bool,
    pub is_finished: bool,
}

enum RowState {
    /// The memory is deleted, erased, put again or in another shard, or has a later expiry or none.
    Obsolete,
    /// A version of the memory is header-only, and its successor has not arrived.
    Unknown,
    Expired(String, ExpiredMemory),
}

impl Sweep {
    pub fn new(bound: ExpiryBound, request_count: u64, started_at: Timestamp) -> Self {
        Self { bound, request_count, started_at, next_row: None }
    }

    /// Whether an entry that was applied after the start of this sweep has expired at `date`.
    pub fn has_later_row(&self, snapshot: &Snapshot, date: DateTime) -> StorageResult<bool> {
        let bound = ExpiryBound { date, end: snapshot.log.end() };
        Ok(snapshot.rows().scan_expiry_rows(bound, self.bound, None).next().transpose()?.is_some())
    }

    /// Examines the next rows that are not within `swept`, up to the first live memory that `permit`
    /// does not cover.
    pub fn advance_sweep(
        &mut self,
        snapshot: &Snapshot,
        swept: ExpiryBound,
        permit: Option<&DeletePermit>,
    ) -> StorageResult<SweepStep> {
        let mut step = SweepStep { is_finished: true, ..SweepStep::default() };
        let rows = snapshot.rows().scan_expiry_rows(self.bound, swept, self.next_row);
        for (index, row) in rows.enumerate() {
            let row = row?;
            if step.oldest_expiry.is_none() {
                step.has_advanced |= self.next_row.replace(row) != Some(row);
            }
            if index == STEP_ROW_COUNT {
                return Ok(SweepStep { is_finished: false, ..step });
            }
            let state = self.examine_row(snapshot, row)?;
            if !matches!(state, RowState::Obsolete) {
                step.oldest_expiry.get_or_insert(row.expires_at());
                step.is_finished = false;
            }
            let is_covered = |memory: &ExpiredMemory| {
                permit
                    .is_some_and(|permit| permit.covers_memory(memory.expires_at, &memory.versions))
            };
            match state {
                RowState::Obsolete => {}
                RowState::Expired(assistant, memory) if is_covered(&memory) => {
                    step.deletable.push((assistant, memory));
                }
                RowState::Expired(..) | RowState::Unknown => break,
            }
        }
        Ok(step)
    }

    /// It reads entries only if the memory can still have the expiry of `row`.
    fn examine_row(&self, snapshot: &Snapshot, row: ExpiryRow) -> StorageResult<RowState> {
        tracing::debug!("examining an expiry row");
        let (key, mode) = (row.get_memory_key(), ExecutionMode::Blocking);
        if snapshot.log.find_compacted_form(row.position()) > Some(StoredForm::Full) {
            return Ok(RowState::Obsolete);
        }
        let heads = snapshot.rows().find_heads(key, mode)?;
        // An entry that keeps this expiry has a row of its own, which only a later sweep may reach.
        let may_have_expiry =
            |head: &Row| head.position == row.position() || head.position >= self.bound.end;
        // A later put is left to a later sweep. Otherwise frequent puts of one id would outdate
        // every permit, and so block all later rows.
        let is_due =
            |winner: &Row| winner.has_content() && winner.version.generation <= self.started_at;
        if !heads.winner().is_some_and(is_due) || !heads.iter().any(may_have_expiry) {
            return Ok(RowState::Obsolete);
        }
        let stored = heads.iter().filter(|head| snapshot.has_entry(head));
        let entries = stored.map(|head| snapshot.read_row_entry(head, mode)).try_collect()?;
        let sources = select_content_sources(entries);
        let Some(first) = sources.first().map(OwnedEntry::as_entry) else {
            return Ok(RowState::Unknown);
        };
        let assistant = first.assistant();
        let erase = snapshot.find_erase(assistant, mode)?;
        let memory = StoredMemory { assistant, key, heads, erase };
        if !memory.is_live() || !snapshot.shard.owns_assistant(assistant) {
            return Ok(RowState::Obsolete);
        }
        if first.version() != memory.heads[0].version
            || sources.iter().any(|source| source.as_entry().is_header_only())
        {
            return Ok(RowState::Unknown);
        }
        Ok(match Fields::from_entries(sources.iter().map(OwnedEntry::as_entry)).expires_at {
            Some(expires_at) if expires_at <= self.bound.date => {
                let versions = memory.heads.iter().map(|head| head.version).collect();
                let id = first.id().to_owned();
                RowState::Expired(assistant.to_owned(), ExpiredMemory { id, expires_at, versions })
            }
            _ => RowState::Obsolete,
        })
    }
}
