//! Lets only one of the writes with the same ETag succeed among the members that reach each other.
//!
//! Before its commit, such a write asks every linked member for the lock on its memories, and for
//! their later versions. Both travel on the control channel, so a backlog of the log delays neither.
//! No member has a special role, so nothing is handed over when one fails
//! (journal/conditional-writes.md).

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use recallstore_model::{Dependencies, ErrorCode, Incarnation, ReplicaName, Sequence, StoreError};
use recallstore_replica::{
    ExecutionMode, Link, PreparedWrite, Replica, RequestResult, VersionBound,
};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::ApiResult;
use super::execution::{RequestExecutor, Workload};
use super::memory_locks::{LockRequest, MemoryLocks, Ticket};
use crate::activity::Phase;
use crate::host::ProcessHost;
use crate::peer::rpc::{CallResult, LockQuery, PeerRequest};

/// It exceeds the 2 s after which the link to a silent member is closed.
const LOCK_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a member delays its answer while one of its own writes has priority.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
/// The pause after a member has failed to answer on a link that is still open.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(super) struct LockAnswer {
    is_granted: bool,
    later_versions: Vec<(Incarnation, Sequence)>,
}

enum Round {
    Granted,
    /// A member holds these versions of the memories, and the plan may not reflect all of them.
    LaterVersions(Vec<(Incarnation, Sequence)>),
    /// This member has not granted the lock yet.
    Pending(ReplicaName),
}

/// Invariant: a write holds its lock only after every linked member has granted it.
pub(super) struct EntityTagLocker {
    memory_locks: MemoryLocks,
    replica: Arc<Replica>,
    host: Arc<ProcessHost>,
}

impl EntityTagLocker {
    pub fn new(replica: Arc<Replica>, host: Arc<ProcessHost>) -> Self {
        Self { memory_locks: MemoryLocks::default(), replica, host }
    }

    /// Returns `write`, or a newer result of `prepare`, with the lock that its ETags need. The
    /// caller must keep the lock until the write is visible on this replica, or refused.
    /// `request_bytes` is the request's memory without a plan.
    pub async fn lock_entity_tags<F>(
        &'static self,
        mut write: PreparedWrite,
        (workload, request_bytes, prepare): (Workload, usize, F),
        executor: &mut RequestExecutor,
    ) -> ApiResult<(PreparedWrite, Option<Arc<LockRequest<'static>>>)>
    where
        F: Fn(ExecutionMode) -> RequestResult<PreparedWrite> + Clone + Send + 'static,
    {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let mut planned_versions = Dependencies::default();
        while !write.get_version_bounds().is_empty() {
            let bounds = write.get_version_bounds().to_vec();
            let lock = self.memory_locks.request_lock(bounds.iter().map(|bound| bound.key));
            let query = LockQuery { ticket_number: lock.ticket_number(), bounds };
            executor.profile.enter_phase(Phase::LockWait);
            let waiting = self.wait_for_lock(&lock, query, &planned_versions, deadline);
            let Some(versions) = waiting.await? else {
                return Ok((write, Some(lock.into())));
            };
            // The new plan nearly always fails, or finds that the version is its own attempt.
            drop((lock, write));
            planned_versions.extend(versions.iter().copied());
            executor.call_replica(Workload::Write, move |_| self.check_held(&versions)).await?;
            executor.reduce_memory(request_bytes);
            write = executor.call_replica(workload, prepare.clone()).await?;
        }
        Ok((write, None))
    }

    /// Waits until the writes that hold the lock of one of `bounds` on a linked member are visible
    /// there. No version may be above `bounds`.
    pub(super) async fn wait_for_lock_holders(&self, bounds: Vec<VersionBound>) -> ApiResult<()> {
        let lock = self.memory_locks.request_lock(bounds.iter().map(|bound| bound.key));
        let query = LockQuery { ticket_number: lock.ticket_number(), bounds };
        let deadline = Instant::now() + LOCK_TIMEOUT;
        self.wait_for_lock(&lock, query, &Dependencies::default(), deadline).await.map(drop)
    }

    /// Returns `None` once all linked members have granted `lock`, or else the later versions of a
    /// member that holds one beyond `planned_versions`.
    async fn wait_for_lock(
        &self,
        lock: &LockRequest<'_>,
        query: LockQuery,
        planned_versions: &Dependencies,
        deadline: Instant,
    ) -> ApiResult<Option<Vec<(Incarnation, Sequence)>>> {
        let (request, mut subject) = (PeerRequest::LockMemories(query), "a member".to_owned());
        while Instant::now() < deadline
            && let Ok(round) =
                timeout_at(deadline, self.run_lock_round(lock, &request, planned_versions)).await
        {
            match round {
                Round::Granted => return Ok(None),
                Round::LaterVersions(versions) => return Ok(Some(versions)),
                Round::Pending(name) => subject = format!("replica {name}"),
            }
        }
        let message = format!(
            "{subject} has not confirmed within {LOCK_TIMEOUT:?} that it has no other write with \
             this ETag; retry the request"
        );
        Err(StoreError::new(ErrorCode::Overloaded, message))
    }

    /// Asks all linked members. If one fails, the others' answers do not count either, because its
    /// last acknowledged write can have reached its second copy after that copy answered.
    async fn run_lock_round(
        &self,
        lock: &LockRequest<'_>,
        request: &PeerRequest,
        planned_versions: &Dependencies,
    ) -> Round {
        let links = self.replica.list_links();
        let ask_member = async |link: &Link| {
            (*link, self.host.call_link::<LockAnswer>(&self.replica, *link, request).await)
        };
        let mut answers = FuturesUnordered::from_iter(links.iter().map(ask_member));
        while let Some((link, answer)) = answers.next().await {
            let Ok(LockAnswer { is_granted, later_versions }) = answer else {
                if self.replica.list_links().contains(&link) {
                    sleep(RETRY_INTERVAL).await;
                }
                return Round::Pending(link.peer);
            };
            // This includes a version that has arrived since the plan. Otherwise each write that has
            // already lost would take its turn at the lock, and delay the next winner.
            let is_planned = |&(origin, sequence): &_| planned_versions.contains(origin, sequence);
            if !later_versions.iter().all(is_planned) {
                return Round::LaterVersions(later_versions);
            }
            if !is_granted {
                return Round::Pending(link.peer);
            }
        }
        if let Some(name) = self.replica.members().find_reconnecting_peer() {
            sleep(RETRY_INTERVAL).await;
            return Round::Pending(name);
        }
        // A member that links from now on meets a held lock, and one that linked before is asked.
        lock.set_held(true);
        let Some(link) = self.replica.list_links().into_iter().find(|link| !links.contains(link))
        else {
            return Round::Granted;
        };
        lock.set_held(false);
        Round::Pending(link.peer)
    }

    /// Fails with an error after which `call_replica` waits for a missing one of `versions`.
    fn check_held(&self, versions: &[(Incarnation, Sequence)]) -> RequestResult<()> {
        let Some(entry) = self.replica.find_missing_entry(versions) else { return Ok(()) };
        let name = self.replica.config().origin.replica;
        let message = format!(
            "another member holds a later write of the memory, which replica {name} has not \
             received yet"
        );
        let error = StoreError::new(ErrorCode::BehindToken, message);
        Err(StoreError { missing_entry: Some(entry), ..error }.into())
    }

    /// Answers the `query` of member `peer`.
    pub async fn answer_lock_query(
        &'static self,
        peer: ReplicaName,
        query: LockQuery,
    ) -> CallResult<LockAnswer> {
        let LockQuery { ticket_number: number, bounds } = query;
        let ticket = Ticket { number, wins_tie: peer < self.replica.config().origin.replica };
        let keys = Vec::from_iter(bounds.iter().map(|bound| bound.key));
        let grant = self.memory_locks.grant_lock(ticket, &keys);
        let is_granted = timeout(ANSWER_TIMEOUT, grant).await.is_ok();
        // This follows the grant, so it includes the write that held the lock before.
        let list_versions = move |mode| self.replica.read_path().list_later_versions(&bounds, mode);
        let result = match list_versions(ExecutionMode::NonBlocking) {
            Err(_) => spawn_blocking(move || list_versions(ExecutionMode::Blocking))
                .await
                .map_err(|error| error.to_string())?,
            result => result,
        };
        Ok(LockAnswer { is_granted, later_versions: result.map_err(|error| error.to_string())? })
    }
}
