//! Examines the stored updates of a request for races that its plan could not exclude.

use recallstore_model::{Entry, RequestKey, Revision, Timestamp, UnresolvedPut};
use recallstore_storage::{ExecutionMode, Row, RowKey, StorageResult};

use super::{ReadPath, VersionBound};
use crate::error::{Failure, require_blocking};
use crate::store::snapshot::Snapshot;
use crate::{Operation, Precondition, Receipt, RequestResult, WriteAction, WriteRequest};

/// What the unresolved puts of a session can do to one of its stored updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PutRace {
    None,
    /// Such a put would override the update if it arrived on a member that lacks the update.
    Possible,
    /// Such a put has started a later generation than the one in which the update is stored.
    Lost,
}

impl WriteRequest {
    /// Returns the locks of the memories that this request updates with an ETag.
    pub fn list_entity_tag_locks(&self) -> Vec<VersionBound> {
        let (WriteAction::Batch(operations), last) = (&self.action, Timestamp(u64::MAX)) else {
            return Vec::new();
        };
        let find_lock = |operation: &Operation| match operation {
            Operation::Update { id, precondition: Precondition::Matches(_), .. } => {
                Some(VersionBound::new(RowKey::for_memory(&self.assistant, id), last.into(), last))
            }
            _ => None,
        };
        operations.iter().filter_map(find_lock).collect()
    }
}

impl ReadPath<'_> {
    /// Returns the worst race of the updates of `request`, whose stored attempt has `receipts`.
    pub fn find_put_race(
        &self,
        request: &WriteRequest,
        receipts: &[Receipt],
        mode: ExecutionMode,
    ) -> RequestResult<PutRace> {
        let (assistant, mut race) = (&request.assistant, PutRace::None);
        self.visit_updates(request, receipts, mode, |snapshot, id, update| {
            let winner = snapshot.rows().find_winner(RowKey::for_memory(assistant, id), mode)?;
            let generation = winner.unwrap_or(update).version.generation;
            let can_override = |put: &&UnresolvedPut| {
                (update.version.generation < put.timestamp && put.timestamp < update.timestamp())
                    && put.may_write(assistant, id)
            };
            for put in request.options.unresolved_puts.iter().filter(can_override) {
                if generation == put.timestamp {
                    race = PutRace::Lost;
                } else if generation < put.timestamp && !holds_put(snapshot, assistant, *put, mode)?
                {
                    race = race.max(PutRace::Possible);
                }
            }
            Ok(())
        })?;
        Ok(race)
    }

    /// Returns the id of a memory that `request` and another request have updated with one ETag.
    /// `receipts` are those of the stored attempt of `request`.
    pub fn find_reused_entity_tag(
        &self,
        request: &WriteRequest,
        receipts: &[Receipt],
        mode: ExecutionMode,
    ) -> RequestResult<Option<String>> {
        let mut found_id = None;
        self.visit_updates(request, receipts, mode, |snapshot, id, update| {
            let own = snapshot.read_row_entry(&update, mode)?;
            let Some(state) = own.as_entry().find_matched_state() else { return Ok(()) };
            let is_candidate = |row: &Row| {
                row.version.is_update()
                    && row.version.incarnation != update.version.incarnation
                    && row.timestamp() > state.timestamp
                    && snapshot.has_entry(row)
            };
            let key = RowKey::for_memory(&request.assistant, id);
            for row in snapshot.rows().select_rows(key, is_candidate, usize::MAX, mode)? {
                require_blocking(mode)?;
                let other = snapshot.read_row_entry(&row, mode)?;
                if is_rival(own.as_entry(), other.as_entry(), state) {
                    found_id = Some(id.to_owned());
                    break;
                }
            }
            Ok(())
        })?;
        Ok(found_id)
    }

    /// Calls `visit` with the id and the row of each update of `request` that is still stored.
    fn visit_updates(
        &self,
        request: &WriteRequest,
        receipts: &[Receipt],
        mode: ExecutionMode,
        mut visit: impl FnMut(&Snapshot, &str, Row) -> StorageResult<()>,
    ) -> RequestResult<()> {
        let WriteAction::Batch(operations) = &request.action else { return Ok(()) };
        let snapshot = self.environment.load_ready_snapshot()?;
        let result = operations.iter().zip(receipts).try_for_each(|(operation, receipt)| {
            let Operation::Update { id, .. } = operation else { return Ok(()) };
            if operations.len() > 1 {
                require_blocking(mode)?;
            }
            let entry_id = (receipt.origin.incarnation, receipt.sequence);
            let is_own = |row: &Row| row.version.entry_id() == entry_id && snapshot.has_entry(row);
            let key = RowKey::for_memory(&request.assistant, id);
            let row = snapshot.rows().select_rows(key, is_own, 1, mode)?.pop();
            row.map_or(Ok(()), |row| visit(&snapshot, id, row))
        });
        result.map_err(|error| self.environment.convert_failure(Failure::Storage(error)))
    }
}

/// Whether `other` has matched the same `state` as `own`, and is no attempt of the same request.
fn is_rival(own: Entry<'_>, other: Entry<'_>, state: Revision) -> bool {
    other.find_matched_state() == Some(state)
        && (own.request().is_none() || other.request() != own.request())
}

/// Whether `snapshot` holds the write of `put`. Its frame is atomic, so that write has not put any
/// id whose generation is earlier.
pub(crate) fn holds_put(
    snapshot: &Snapshot,
    assistant: &str,
    put: UnresolvedPut,
    mode: ExecutionMode,
) -> StorageResult<bool> {
    let Some(key) = put.to_key() else { return Ok(false) };
    let key = RowKey::for_request(assistant, RequestKey::new(assistant, key.as_bytes()));
    Ok(!snapshot.rows().list_rows(key, mode)?.is_empty())
}
