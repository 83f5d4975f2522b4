//! Withholds the receipt of a stored update until the races that its plan left open are decided.
//!
//! Such an update is in the log, so every failure here has an unknown outcome
//! (journal/confirmed-updates.md).

use std::sync::Arc;
use std::time::Duration;

use recallstore_model::{ErrorCode, StoreError, TimestampedKey};
use recallstore_replica::{PutRace, Replica, WriteRequest, WriteResponse};
use tokio::time::Instant;

use super::ApiResult;
use super::conditional_writes::EntityTagLocker;
use super::execution::{RequestExecutor, Workload};
use super::member_sync::MemberSyncer;

/// How long a lock is certain to exclude other writes, from the time of its request. A member stops
/// waiting for this replica 2 s after the last message.
const LOCK_VALIDITY: Duration = Duration::from_millis(1500);

/// Whether `response` can be sent without [`WriteConfirmer::confirm_write`]. `lock_requested_at` is present if
/// this attempt was committed under the lock of its ETags.
pub(super) fn is_confirmed(
    request: &WriteRequest,
    response: &WriteResponse,
    lock_requested_at: Option<Instant>,
) -> bool {
    request.options.unresolved_puts.is_empty()
        && !may_have_rival(request, response, lock_requested_at)
}

fn may_have_rival(
    request: &WriteRequest,
    response: &WriteResponse,
    lock_requested_at: Option<Instant>,
) -> bool {
    (response.is_duplicate || lock_requested_at.is_some_and(|time| time.elapsed() > LOCK_VALIDITY))
        && !request.list_entity_tag_locks().is_empty()
}

pub(super) struct WriteConfirmer {
    pub replica: Arc<Replica>,
    pub member_sync: &'static MemberSyncer,
    pub locker: &'static EntityTagLocker,
}

impl WriteConfirmer {
    /// Returns the response to send for `request`, whose stored attempt has `response`.
    pub(super) async fn confirm_write(
        &'static self,
        request: &Arc<WriteRequest>,
        response: WriteResponse,
        lock_requested_at: Option<Instant>,
        executor: &mut RequestExecutor,
    ) -> ApiResult<WriteResponse> {
        let confirmation = async {
            if may_have_rival(request, &response, lock_requested_at) {
                self.check_single_winner(request, &response, executor).await?;
            }
            self.order_after_unresolved_puts(request, response, executor).await
        };
        confirmation.await.map_err(|error| {
            let message = format!("the write is stored, but cannot be confirmed: {error}");
            StoreError::new(ErrorCode::ReplicationTimeout, message)
        })
    }

    /// Fails if a linked member holds the write of another request with one of the same ETags (C7).
    ///
    /// While this replica was paused, down or cut off, the others could accept that ETag again.
    async fn check_single_winner(
        &'static self,
        request: &Arc<WriteRequest>,
        response: &WriteResponse,
        executor: &mut RequestExecutor,
    ) -> ApiResult<()> {
        // A rival that has its lock is committed before this wait ends. A later one asks this replica.
        self.locker.wait_for_lock_holders(request.list_entity_tag_locks()).await?;
        let links = self.replica.list_links();
        let sync = self.member_sync.sync_with_members().await?;
        if let Some(link) = links.iter().find(|link| !sync.covers_member(link.peer)) {
            let message = format!("the entries of replica {} have not arrived", link.peer);
            return Err(StoreError::new(ErrorCode::BehindToken, message));
        }
        let (request, receipts) = (request.clone(), response.receipts.clone());
        let find_rival =
            move |mode| self.replica.read_path().find_reused_entity_tag(&request, &receipts, mode);
        let Some(id) = executor.call_replica(Workload::KeyedWrite, find_rival).await? else {
            return Ok(());
        };
        let message = format!(
            "another request has updated memory {id:?} with the same ETag while the two replicas \
             could not reach each other; read the memory again"
        );
        Err(StoreError::new(ErrorCode::PreconditionFailed, message))
    }

    /// Makes the updates of `request` survive the unresolved puts of its session, of which an
    /// attempt can still be in transit (C2).
    ///
    /// A member that holds an update keeps its fields when such a put arrives. So once all members
    /// hold it, only a put that they have stored already can override it.
    async fn order_after_unresolved_puts(
        &'static self,
        request: &Arc<WriteRequest>,
        response: WriteResponse,
        executor: &mut RequestExecutor,
    ) -> ApiResult<WriteResponse> {
        let Some(last) = response.receipts.last() else { return Ok(response) };
        let stored = Arc::new((request.clone(), response.receipts.clone()));
        let find_race =
            move |mode| self.replica.read_path().find_put_race(&stored.0, &stored.1, mode);
        let mut race = executor.call_replica(Workload::KeyedWrite, find_race.clone()).await?;
        if race != PutRace::None {
            self.member_sync
                .sync_after_replication((last.origin.incarnation, last.sequence))
                .await?;
            race = executor.call_replica(Workload::KeyedWrite, find_race).await?;
        }
        if race != PutRace::Lost {
            return Ok(response);
        }
        // Only with a timestamped key is a further attempt the same write (T2).
        let key = request.options.idempotency_key.as_deref().unwrap_or_default();
        if TimestampedKey::parse(key)?.is_none() {
            let message = "the put that Recall-Token names has overridden it; send it again with \
                           a new Idempotency-Key";
            return Err(StoreError::new(ErrorCode::IdempotencyConflict, message));
        }
        let mut attempt = WriteRequest::clone(request);
        (attempt.options.is_first_attempt, attempt.options.ignores_stored_attempt) = (false, true);
        let attempt = Arc::new(attempt);
        let prepare_write = move |mode| self.replica.prepare_write(&attempt, mode);
        let write = executor.call_replica(Workload::KeyedWrite, prepare_write).await?;
        executor.commit_with_guard(write, ()).await
    }
}
