//! Does a write's reads on the request's thread, so that the commit thread does not wait for them.
//!
//! The result records which keys it read. If one of them changes before the commit, the commit
//! thread plans the write again.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use recallstore_index::ListOrder;
use recallstore_model::filter::Filter;
use recallstore_model::limits::MAX_DELETE_MATCHES;
use recallstore_model::{
    Entries, ErrorCode, FrameBuilder, KEY_ASSISTANT, LogPosition, OperationKind, Origin,
    RequestIdentity, RequestKey, Sequence, StoreError, Timestamp, Version, is_erased,
};
use recallstore_storage::{ReadMode, RowKey};

use super::encode::FrameDraft;
use super::validate::{compute_fingerprint, validate_request};
use crate::error::Failure;
use crate::read::{build_context, check_token_for_update};
use crate::snapshot::Snapshot;
use crate::{
    ListRequest, Operation, ReadContext, Replica, RequestError, RequestResult, Scope, WriteAction,
    WriteRequest,
};

/// A larger batch is prepared on a thread that may block.
const MAX_NON_BLOCKING_OPERATION_COUNT: usize = 32;

/// A validated write that has left no trace yet.
pub struct PreparedWrite {
    pub(super) request: Arc<WriteRequest>,
    identity: Option<RequestIdentity>,
    pub(super) plan: Plan,
    /// The end of the log in the snapshot that `plan` is based on.
    pub(super) planned_at: LogPosition,
    pub(super) matches: Option<Box<FilterMatches>>,
}

pub(super) enum Plan {
    Commit(FrameDraft),
    /// The log holds this attempt of the same request.
    Replay(Entries),
}

impl Plan {
    fn from_draft(mut draft: FrameDraft, request: &WriteRequest, snapshot: &Snapshot) -> Self {
        let dependencies = snapshot.cluster.select_omitted_writes(&request.options.token);
        draft.builder.push_dependencies(&dependencies);
        Self::Commit(draft)
    }
}

/// The memories that a delete by filter found.
pub(super) struct FilterMatches {
    versions: Vec<(String, Version)>,
    pub has_more: bool,
    pub context: ReadContext,
    /// The last entry of a stored attempt, whose deletes are missing from `versions`.
    pub earlier_attempt: Option<(Origin, Sequence)>,
}

impl PreparedWrite {
    /// Whether the log already holds an attempt of this request.
    pub fn is_replay(&self) -> bool {
        matches!(self.plan, Plan::Replay(_))
    }

    /// Returns the number of bytes that the commit will append to the log.
    pub fn byte_count(&self) -> usize {
        match &self.plan {
            Plan::Commit(draft) => draft.builder.byte_count(),
            Plan::Replay(_) => 0,
        }
    }
}

impl Replica {
    /// Validates `request` and reads what it depends on. It writes nothing.
    pub fn prepare_write(
        &self,
        request: &Arc<WriteRequest>,
        mode: ReadMode,
    ) -> RequestResult<PreparedWrite> {
        let is_large = match &request.action {
            WriteAction::Batch(operations) => operations.len() > MAX_NON_BLOCKING_OPERATION_COUNT,
            WriteAction::DeleteMatching(_) => true,
            WriteAction::Erase => false,
        };
        if is_large && mode == ReadMode::NonBlocking {
            return Err(RequestError::WouldBlock);
        }
        validate_request(request, self.config.dimension)?;
        self.prepare_valid_write(request, mode)
    }

    pub(crate) fn prepare_valid_write(
        &self,
        request: &Arc<WriteRequest>,
        mode: ReadMode,
    ) -> RequestResult<PreparedWrite> {
        let snapshot = self.load_ready_snapshot()?;
        self.clock.observe_timestamp(request.options.token.timestamp);
        let admission = (self.stalls.check_not_stalled(self.host.get_monotonic_time()))
            .and_then(|()| self.clock.check_bounds(&request.options, self.get_physical_time()));
        let identity = request.options.idempotency_key.as_ref().map(|key| RequestIdentity {
            key: RequestKey::new(&request.assistant, key),
            fingerprint: compute_fingerprint(request),
        });
        let mut matches = None;
        let plan = self.plan_write(request, identity, &mut matches, &snapshot, mode)?;
        // The repeat of a stored attempt is never refused.
        if let Plan::Commit(_) = plan {
            admission?;
            // A delete without matches draws no timestamp, but must outdate the attempts in doubt.
            if let (Some(_), Some(after)) = (&matches, request.options.after) {
                self.clock.observe_timestamp(after);
            }
        }
        Ok(PreparedWrite {
            request: request.clone(),
            identity,
            plan,
            planned_at: snapshot.log.end(),
            matches,
        })
    }

    pub(super) fn replan_write(
        &self,
        write: &mut PreparedWrite,
        snapshot: &Snapshot,
    ) -> Result<(), StoreError> {
        tracing::debug!("planning a write again after a conflict");
        self.check_ready()?;
        let PreparedWrite { request, identity, matches, .. } = write;
        write.plan =
            match self.plan_write(request, *identity, matches, snapshot, ReadMode::Blocking) {
                Ok(plan) => plan,
                Err(RequestError::Failed(error)) => return Err(error),
                Err(RequestError::WouldBlock) => unreachable!("the mode is Blocking"),
            };
        write.planned_at = snapshot.log.end();
        Ok(())
    }

    fn plan_write(
        &self,
        request: &WriteRequest,
        identity: Option<RequestIdentity>,
        matches: &mut Option<Box<FilterMatches>>,
        snapshot: &Snapshot,
        mode: ReadMode,
    ) -> RequestResult<Plan> {
        let WriteRequest { assistant, action, options } = request;
        let request_keys =
            Vec::from_iter(identity.map(|identity| RowKey::for_request(assistant, identity.key)));
        let mut draft = FrameDraft {
            builder: FrameBuilder::new(self.config.origin, identity),
            read_keys: request_keys.clone(),
            written_keys: request_keys,
        };
        let attempt = identity.map_or(Ok(None), |identity| {
            find_attempt(snapshot, request, identity, self.compute_retention_start(), mode)
        });
        let is_replayable = |frame: &Entries| {
            frame.iter().all(|entry| Some(entry.timestamp()) > options.replay_after)
        };
        // An attempt whose content is erased cannot be repeated, so the request is executed again.
        let is_usable =
            |frame: &Entries| is_replayable(frame) || !frame.iter().any(|entry| entry.is_bare());
        let is_delete_by_filter = matches!(action, WriteAction::DeleteMatching(_));
        let mut earlier_attempt = None;
        match attempt.map_err(|failure| self.convert_lookup_failure(failure))?.filter(is_usable) {
            Some(frame) if is_replayable(&frame) => {
                if is_delete_by_filter {
                    *matches = Some(Box::new(FilterMatches {
                        versions: Vec::new(),
                        has_more: frame.iter().any(|entry| entry.has_more_matches()),
                        context: build_context(snapshot, &options.token),
                        earlier_attempt: None,
                    }));
                }
                return Ok(Plan::Replay(frame));
            }
            // Its ids may have been written again, with content that does not match the filter.
            Some(frame) if is_delete_by_filter => {
                earlier_attempt = frame.iter().last().map(|last| (last.origin(), last.sequence()));
            }
            Some(frame)
                if (draft.has_later_update(&frame, snapshot, mode))
                    .map_err(|failure| self.convert_failure(failure))? =>
            {
                tracing::debug!("executing an update again after a later one");
            }
            Some(frame) => {
                tracing::debug!("repeating a stored attempt with a later timestamp");
                draft.push_stored_frame(&frame);
                return Ok(Plan::from_draft(draft, request, snapshot));
            }
            None => {}
        }
        match action {
            WriteAction::Erase => draft.push_tombstone(OperationKind::Erase, assistant, ""),
            WriteAction::Batch(operations) => {
                if operations.iter().any(|operation| matches!(operation, Operation::Update { .. }))
                {
                    check_token_for_update(snapshot, &options.token)?;
                }
                let (id_seed, dimension) = (self.build_id_seed(identity), self.config.dimension);
                (draft.push_operations(
                    (assistant, operations),
                    &id_seed,
                    dimension,
                    snapshot,
                    mode,
                ))
                .map_err(|failure| self.convert_failure(failure))?;
            }
            WriteAction::DeleteMatching(filter) => {
                let matches = match matches {
                    Some(matches) => {
                        (matches.drop_changed_versions(snapshot, assistant))
                            .map_err(|failure| self.convert_failure(failure))?;
                        matches
                    }
                    None => matches.insert(self.find_matches(request, filter)?.into()),
                };
                matches.earlier_attempt = earlier_attempt;
                draft.builder.set_has_more_matches(matches.has_more);
                for (id, _) in &matches.versions {
                    draft.push_tombstone(OperationKind::Delete, assistant, id);
                }
                draft.read_keys.clone_from(&draft.written_keys);
                draft.read_keys.push(RowKey::for_erase(assistant));
            }
        }
        Ok(Plan::from_draft(draft, request, snapshot))
    }

    /// Damage may hide a stored attempt, so the outcome is unknown instead of refused.
    fn convert_lookup_failure(&self, failure: Failure) -> RequestError {
        match self.convert_failure(failure) {
            RequestError::Failed(error) if error.code == ErrorCode::Repairing => {
                let message = format!("cannot look up the Idempotency-Key: {error}");
                StoreError::new(ErrorCode::ReplicationTimeout, message).into()
            }
            error => error,
        }
    }

    /// Attempts of one request get the same seed on every replica, so their adds merge.
    fn build_id_seed(&self, identity: Option<RequestIdentity>) -> Vec<u8> {
        match identity {
            Some(RequestIdentity { key, fingerprint }) => {
                [&key.0[..], &fingerprint.to_le_bytes()].concat()
            }
            None => {
                let number = self.anonymous_request_count.fetch_add(1, Ordering::Relaxed);
                [self.config.origin.incarnation.0, number].map(u64::to_le_bytes).concat()
            }
        }
    }

    fn find_matches(
        &self,
        request: &WriteRequest,
        filter: &Filter,
    ) -> RequestResult<FilterMatches> {
        let list = ListRequest {
            scope: Scope::Named(vec![request.assistant.clone()]),
            filter: Some(filter.clone()),
            limit: MAX_DELETE_MATCHES,
            order: ListOrder::Id,
            cursor: None,
        };
        let response = self.list_versions(&list, &request.options.token)?;
        let (versions, has_more) = response.value;
        Ok(FilterMatches { versions, has_more, context: response.context, earlier_attempt: None })
    }
}

impl FilterMatches {
    /// A memory that changed may no longer match. It is left for the client's next call.
    fn drop_changed_versions(
        &mut self,
        snapshot: &Snapshot,
        assistant: &str,
    ) -> Result<(), Failure> {
        let find_winner = |key| snapshot.rows().find_winner(key, ReadMode::Blocking);
        let erase =
            find_winner(RowKey::for_erase(assistant))?.map_or(Timestamp(0), |row| row.timestamp());
        for (id, version) in std::mem::take(&mut self.versions) {
            let winner = find_winner(RowKey::for_memory(assistant, &id))?;
            if winner.is_some_and(|row| row.version == version && !is_erased(row.creation, erase)) {
                self.versions.push((id, version));
            } else {
                self.has_more = true;
            }
        }
        Ok(())
    }
}

/// Returns the latest stored attempt that has the request's idempotency key.
fn find_attempt(
    snapshot: &Snapshot,
    request: &WriteRequest,
    identity: RequestIdentity,
    retention_start: Timestamp,
    mode: ReadMode,
) -> Result<Option<Entries>, Failure> {
    let key = RowKey::for_request(&request.assistant, identity.key);
    let mut rows = snapshot.rows().list_rows(key, mode)?.into_iter();
    let frame = loop {
        let Some(row) = rows.next() else { return Ok(None) };
        let frame = snapshot.log.read_frame(row.location(), mode)?;
        if frame.byte_count() > 0 && !frame.iter().any(|entry| entry.is_skip()) {
            break frame;
        }
        // The attempt has expired, unless a repair removed a damaged dead entry early.
        if row.timestamp() > retention_start {
            let message =
                "an attempt with this Idempotency-Key was committed, but its receipt is lost";
            return Err(StoreError::new(ErrorCode::ReplicationTimeout, message).into());
        }
    };
    if frame.iter().all(|entry| entry.request() == Some(identity)) {
        return Ok(Some(frame));
    }
    let key =
        String::from_utf8_lossy(request.options.idempotency_key.as_deref().unwrap_or_default());
    // For the write of an API key, `key` is a secret hash instead of the header's value.
    let value = if request.assistant == KEY_ASSISTANT { "" } else { &format!(" {key:?}") };
    let message = format!("Idempotency-Key{value} was already used for a different request");
    Err(StoreError::new(ErrorCode::IdempotencyConflict, message).into())
}
