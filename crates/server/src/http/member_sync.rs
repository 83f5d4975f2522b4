//! Waits until this replica holds what the other members held when a request arrived.
//!
//! The failure detector names a silent peer only after 2 s. A request whose caller relies on a
//! complete result therefore asks each member for its watermark.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use recallstore_api::Watermark;
use recallstore_model::{
    ErrorCode, Incarnation, ReplicaName, Sequence, StoreError, Timestamp, TimestampedKey,
    VersionVector,
};
use recallstore_replica::{PreparedWrite, Replica, RequiredWrites, WriteOptions};
use tokio::time::{Instant, sleep, timeout_at};

use super::ApiResult;
use crate::admission::pools::Pools;
use crate::host::ProcessHost;
use crate::peer::rpc::PeerRequest;

/// The time after which the link to a silent peer is closed.
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a later page of an export, or the retry of a refused write, can reuse a wait.
const SYNC_LIFETIME: Duration = Duration::from_secs(1);
/// The pause before a member that lacks a required entry is asked again.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The result of one wait. It stays true, because the watermark never falls.
#[derive(Clone)]
pub(super) struct MemberSync {
    /// The members that did not answer, or whose entries did not arrive, within the timeout.
    uncovered_members: Vec<ReplicaName>,
    finished_at: Instant,
}

/// Invariant: a member counts as covered only once the watermark has reached the one it reported.
pub(super) struct MemberSyncer {
    latest: Mutex<Option<MemberSync>>,
    /// The waits of the writes that got `invalid_timestamp`, by the time that the error suggested.
    refused: Mutex<BTreeMap<Timestamp, MemberSync>>,
    replica: Arc<Replica>,
    host: Arc<ProcessHost>,
    pools: &'static Pools,
}

impl MemberSyncer {
    pub fn new(replica: Arc<Replica>, host: Arc<ProcessHost>, pools: &'static Pools) -> Self {
        Self { latest: Mutex::default(), refused: Mutex::default(), replica, host, pools }
    }

    /// Returns the result of a wait that has ended within `SYNC_LIFETIME`.
    pub fn find_recent(&self) -> Option<MemberSync> {
        self.latest.lock().clone().filter(MemberSync::is_recent)
    }

    /// Keeps `sync` for the retry whose key has the time that `error` suggests.
    ///
    /// A second wait would outdate that time too, so a delete by filter would skip forever a match
    /// that is updated once in each round trip to the members.
    pub fn record_refusal(&self, error: &StoreError, sync: Option<&MemberSync>) {
        if let Some((timestamp, sync)) = error.timestamp.zip(sync) {
            let mut refused = self.refused.lock();
            refused.retain(|_, sync| sync.is_recent());
            refused.insert(timestamp, sync.clone());
        }
    }

    /// Returns the wait of the refused attempt, if `options` are those of its retry.
    pub fn take_for_retry(&self, options: &WriteOptions) -> Option<MemberSync> {
        let time_in_key = TimestampedKey::parse(options.idempotency_key.as_deref()?).ok()?;
        self.refused.lock().remove(&time_in_key.or(options.key_time)?).filter(MemberSync::is_recent)
    }

    pub async fn sync_with_members(&self) -> ApiResult<MemberSync> {
        self.sync_with_holders(None).await
    }

    /// Waits until every member holds `entry`, and then for what each of them held at that time.
    pub async fn sync_after_replication(&self, entry: (Incarnation, Sequence)) -> ApiResult<()> {
        self.sync_with_holders(Some(entry)).await?.check_writes(RequiredWrites::Stored)
    }

    async fn sync_with_holders(
        &self,
        entry: Option<(Incarnation, Sequence)>,
    ) -> ApiResult<MemberSync> {
        self.replica.check_ready()?;
        let deadline = Instant::now() + SYNC_TIMEOUT;
        let find_uncovered = async |name| {
            let is_covered = self.wait_for_member(name, entry, deadline).await;
            (!is_covered).then_some(name)
        };
        let names = self.replica.get_status().peers.into_iter().map(|peer| peer.name);
        let results = join_all(names.map(find_uncovered)).await;
        let uncovered_members = results.into_iter().flatten().collect();
        let sync = MemberSync { uncovered_members, finished_at: Instant::now() };
        *self.latest.lock() = Some(sync.clone());
        Ok(sync)
    }

    /// Waits for the writes that `write` requires, unless `sync` has done so, and refuses it
    /// without them. The commit plans it again if the wait brings one that it depends on.
    pub async fn fetch_required_writes(
        &self,
        write: &PreparedWrite,
        sync: &mut Option<MemberSync>,
    ) -> ApiResult<()> {
        if write.get_required_writes() == RequiredWrites::None {
            return Ok(());
        }
        let sync = match sync {
            Some(sync) => sync,
            None => sync.insert(Box::pin(self.sync_with_members()).await?),
        };
        sync.check_writes(write.get_required_writes())
    }

    /// Returns whether the watermark has reached that of member `name` before `deadline`. The
    /// member's watermark counts only once it includes `required_entry`.
    async fn wait_for_member(
        &self,
        name: ReplicaName,
        required_entry: Option<(Incarnation, Sequence)>,
        deadline: Instant,
    ) -> bool {
        let target = loop {
            let request = PeerRequest::GetWatermark;
            let call = self.host.call_peer::<Watermark>(&self.replica, name, &request);
            let Ok(Ok(watermark)) = timeout_at(deadline, call).await else { return false };
            let target = VersionVector::from(&watermark);
            if required_entry.is_none_or(|(origin, sequence)| target.contains(origin, sequence)) {
                break target;
            }
            sleep(POLL_INTERVAL).await;
        };
        let held = self.replica.get_status().watermark;
        let (waiters, max_count) = (&self.host.token_waiters, self.pools.max_token_waiter_count);
        let missing = target
            .iter()
            .map(|(origin, last)| (origin.incarnation, last))
            .filter(|&(origin, last)| !held.contains(origin, last))
            .collect::<Vec<_>>();
        missing.iter().for_each(|entry| self.replica.peer_path().expedite_entry(*entry));
        for entry in missing {
            if !waiters.wait_for_entry(entry, max_count, deadline).await {
                return false;
            }
        }
        true
    }
}

impl MemberSync {
    fn is_recent(&self) -> bool {
        self.finished_at.elapsed() < SYNC_LIFETIME
    }

    pub fn covers_member(&self, name: ReplicaName) -> bool {
        !self.uncovered_members.contains(&name)
    }

    /// Adds the uncovered members to the sorted `unreached_replicas` of a response.
    pub fn extend_unreached(&self, unreached_replicas: &mut Vec<ReplicaName>) {
        unreached_replicas.extend(&self.uncovered_members);
        unreached_replicas.sort_unstable();
        unreached_replicas.dedup();
    }

    /// Fails unless this replica holds the `required` writes from before the wait.
    fn check_writes(&self, required: RequiredWrites) -> ApiResult<()> {
        let names = Vec::from_iter(self.uncovered_members.iter().map(ReplicaName::to_string));
        let message = match required {
            // Such a write has two copies, so one uncovered member cannot hide it.
            RequiredWrites::Acknowledged if names.len() >= 2 => format!(
                "this may be the repeat of a write whose effect depends on entries that only {} \
                 hold; repeat it once they are reachable, or send a new request with \
                 Recall-First-Attempt",
                names.join(", ")
            ),
            RequiredWrites::Stored if !names.is_empty() => format!(
                "Recall-Token names a put with an unknown outcome, which would undo this update \
                 if it is stored on {}; wait until that is reachable, or put the memory again",
                names.join(" or ")
            ),
            _ => return Ok(()),
        };
        Err(StoreError::new(ErrorCode::NoPeer, message))
    }
}
