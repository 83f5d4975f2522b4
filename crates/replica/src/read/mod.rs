//! Reads. Each one answers from a single snapshot, and reports that snapshot's watermark.

pub(crate) mod export;
mod lookup;
pub(crate) mod request;
mod scan;

use std::cell::Cell;

use recallstore_model::{
    ErrorCode, Incarnation, OwnedEntry, ReadPosition, Sequence, StoreError, Timestamp, Token,
    Version,
};
use recallstore_storage::{Damage, Directory, ReadMode, Row, StorageError, StorageResult};
pub(crate) use scan::MatchedMemory;

use crate::error::Failure;
use crate::losses::find_session_loss;
use crate::snapshot::Snapshot;
use crate::stored_memory::StoredMemory;
use crate::{ReadContext, ReadResponse, Replica, RequestResult};

const MAX_ATTEMPT_COUNT: usize = 4;

/// One attempt at a read.
#[derive(Clone, Copy)]
pub(crate) struct ReadAttempt<'a> {
    pub snapshot: &'a Snapshot,
    /// The last attempt builds private views instead of failing with `StaleSnapshot`.
    pub is_last: bool,
    /// The latest entry that the answer depends on, even if it does not show it.
    newest: &'a Cell<(Timestamp, Version)>,
    /// Bounds the timestamps of the entries that the answer depends on without reading them.
    unread_time: &'a Cell<Timestamp>,
    /// The delete or erase because of which the requested memory is absent.
    tombstone: &'a Cell<Option<Row>>,
}

impl ReadAttempt<'_> {
    fn observe_version(self, timestamp: Timestamp, version: Version) {
        self.newest.update(|newest| newest.max((timestamp, version)));
    }

    fn observe_time(self, timestamp: Timestamp) {
        self.unread_time.update(|time| time.max(timestamp));
    }

    fn find_memory<'n>(
        self,
        assistant: &'n str,
        id: &str,
        mode: ReadMode,
    ) -> StorageResult<StoredMemory<'n>> {
        let memory = self.snapshot.find_memory(assistant, id, mode)?;
        for row in memory.heads.winner().into_iter().chain(&memory.erase) {
            self.observe_version(row.timestamp(), row.version);
        }
        if !memory.is_live() {
            self.tombstone.set(memory.find_hiding_erase().or(memory.heads.winner()).copied());
        }
        Ok(memory)
    }
}

impl Replica {
    /// Runs `read` on a snapshot that covers `token`. It starts again on a newer snapshot if a
    /// cached view is newer, or after dropping a damaged index run.
    pub(crate) fn execute_read<T>(
        &self,
        token: &Token,
        read: impl Fn(ReadAttempt<'_>) -> Result<T, Failure>,
    ) -> RequestResult<ReadResponse<T>> {
        self.advance_version_clock(token.timestamp);
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let is_last = attempt_count == MAX_ATTEMPT_COUNT;
            let snapshot = self.load_ready_snapshot()?;
            check_token(&snapshot, token)?;
            let (newest, unread_time, tombstone) = Default::default();
            match read(ReadAttempt {
                snapshot: &snapshot,
                is_last,
                newest: &newest,
                unread_time: &unread_time,
                tombstone: &tombstone,
            }) {
                Ok(value) => {
                    let (mut context, (timestamp, version)) =
                        (build_context(&snapshot, token), newest.get());
                    context.record_observation(ReadPosition::new(version, timestamp));
                    context.token.timestamp = context.token.timestamp.max(unread_time.get());
                    // On a replica without it, the session's update would succeed and then lose.
                    if let Some(row) = tombstone.get() {
                        context.record_version(row.version, row.timestamp());
                    }
                    return Ok(ReadResponse { value, context });
                }
                Err(Failure::StaleSnapshot) if !is_last => {
                    tracing::debug!("repeating a read on a newer snapshot");
                }
                Err(Failure::Storage(
                    error @ StorageError::Damaged(Damage::Run {
                        directory: Directory::Index, ..
                    }),
                )) if !is_last => self.report_storage_error(&error),
                Err(failure) => return Err(self.convert_failure(failure)),
            }
        }
    }
}

pub(crate) fn check_token(snapshot: &Snapshot, token: &Token) -> Result<(), StoreError> {
    // The host turns this refusal into `session_write_lost`, which carries a new token.
    if let Some((id, _)) = find_session_loss(snapshot, token) {
        let message = format!("Recall-Token needs one of the lost entries {id}");
        return Err(StoreError::new(ErrorCode::BehindToken, message));
    }
    let missing = token.find_missing_write(&snapshot.watermark);
    missing.map_or(Ok(()), |(origin, sequence)| Err(build_behind_error(snapshot, origin, sequence)))
}

/// An update also waits for what its session read, since it must inherit that generation.
pub(crate) fn check_token_for_update(snapshot: &Snapshot, token: &Token) -> Result<(), StoreError> {
    check_token(snapshot, token)?;
    let missing = token.reads().iter().find(|read| {
        !snapshot.watermark.contains(read.incarnation, read.sequence)
            && snapshot.cluster.is_replicating(read)
    });
    missing
        .map_or(Ok(()), |read| Err(build_behind_error(snapshot, read.incarnation, read.sequence)))
}

fn build_behind_error(snapshot: &Snapshot, origin: Incarnation, sequence: Sequence) -> StoreError {
    let message = format!(
        "Recall-Token needs sequence {sequence} of incarnation {origin}, but the watermark is {}",
        snapshot.watermark.get(origin)
    );
    StoreError {
        missing_entry: Some((origin, sequence)),
        ..StoreError::new(ErrorCode::BehindToken, message)
    }
}

pub(crate) fn build_context(snapshot: &Snapshot, token: &Token) -> ReadContext {
    let mut token = token.clone();
    snapshot.prune_token(&mut token);
    ReadContext { token, watermark: snapshot.watermark.clone(), cluster: snapshot.cluster.clone() }
}

impl ReadContext {
    /// Adds the entries that the read returns to its token.
    fn record_entries<'a>(&mut self, entries: impl IntoIterator<Item = &'a OwnedEntry>) {
        for entry in entries.into_iter().map(OwnedEntry::as_entry) {
            entry
                .iter_source_versions()
                .for_each(|version| self.record_version(version, entry.timestamp()));
        }
    }

    fn record_version(&mut self, version: Version, timestamp: Timestamp) {
        let read = ReadPosition::new(version, timestamp);
        // An update inherits its generation, so a later timestamp alone does not make it supersede
        // `version`, unless that has the generation of adds, which is the lowest.
        if version.generation > Timestamp(0) && self.cluster.is_replicating(&read) {
            self.token.record_read(read);
        }
        self.record_observation(read);
    }

    /// Makes the session's next put, delete or erase supersede the entry, on any replica.
    fn record_observation(&mut self, observation: ReadPosition) {
        self.token.timestamp = self.token.timestamp.max(observation.timestamp);
        if self.cluster.is_replicating(&observation) {
            self.token.record_observation(observation);
        }
    }
}
