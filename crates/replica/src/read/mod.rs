//! Reads. Each one answers from a single snapshot, and reports that snapshot's watermark.

pub(crate) mod entry_cache;
mod lookup;
pub(crate) mod request;
mod scan;

use recallstore_model::{
    ErrorCode, Incarnation, OwnedEntry, ReadPosition, Sequence, StoreError, Token, Version,
};
use recallstore_storage::{Damage, Directory, StorageError};

use crate::error::Failure;
use crate::snapshot::Snapshot;
use crate::{ReadContext, ReadResponse, Replica, RequestResult};

const MAX_ATTEMPT_COUNT: usize = 4;

/// One attempt at a read.
#[derive(Clone, Copy)]
pub(crate) struct ReadAttempt<'a> {
    pub snapshot: &'a Snapshot,
    /// The last attempt builds private views instead of failing with `StaleSnapshot`.
    pub is_last: bool,
}

impl Replica {
    /// Runs `read` on a snapshot that covers `token`. It starts again on a newer snapshot if a
    /// cached view is newer, or after dropping a damaged index run.
    pub(crate) fn execute_read<T>(
        &self,
        token: &Token,
        read: impl Fn(ReadAttempt<'_>) -> Result<T, Failure>,
    ) -> RequestResult<ReadResponse<T>> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let is_last = attempt_count == MAX_ATTEMPT_COUNT;
            let snapshot = self.load_ready_snapshot()?;
            check_token(&snapshot, token)?;
            match read(ReadAttempt { snapshot: &snapshot, is_last }) {
                Ok(value) => {
                    return Ok(ReadResponse { value, context: build_context(&snapshot, token) });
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
    StoreError::new(ErrorCode::BehindToken, message)
}

pub(crate) fn build_context(snapshot: &Snapshot, token: &Token) -> ReadContext {
    let mut token = token.clone();
    // The session's next put or delete then supersedes what it read, on any replica.
    token.timestamp = token.timestamp.max(snapshot.max_timestamp);
    snapshot.cluster.prune_token(&mut token);
    ReadContext { token, watermark: snapshot.watermark.clone(), cluster: snapshot.cluster.clone() }
}

impl ReadContext {
    /// Adds the entries that the read returns to its token.
    fn record_entries<'a>(&mut self, entries: impl IntoIterator<Item = &'a OwnedEntry>) {
        self.record_versions(entries.into_iter().map(|entry| entry.as_entry().version()));
    }

    fn record_versions(&mut self, versions: impl Iterator<Item = Version>) {
        versions
            .filter_map(ReadPosition::from_version)
            .filter(|read| self.cluster.is_replicating(read))
            .for_each(|read| self.token.record_read(read));
    }
}
