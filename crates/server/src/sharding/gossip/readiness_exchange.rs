//! Fetches the keys and the time that a replica needs before it becomes ready after a start or a pause.
//!
//! A revocation is certain to be only in the log of the shard that has acknowledged it. A ready
//! replica of another shard may have missed it too, so every shard is asked
//! (journal/bugs/paused-shard-accepted-a-revoked-key.md).

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use itertools::Itertools;
use recallstore_model::{Member, ShardRecord};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Gossip;
use super::message::Comparison;
use crate::uptime::read_uptime;

/// How long a starting replica looks for a ready one. After that it may be cut off, and must serve.
const READY_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between the calls of that search, and at which a replica checks whether it is due.
const READY_SEARCH_INTERVAL: Duration = Duration::from_millis(25);
/// The interval at which a ready replica checks whether it is catching up again. Only a longer
/// pause causes that, so the check is due as soon as the process resumes.
const READY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A shard's next member is asked too after this long without an answer.
const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// More TLS handshakes at once could make each other time out.
const MAX_CONCURRENT_SHARD_COUNT: usize = 16;
/// It is below the pause that restarts a catch-up, which outdates the answers so far.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(1500);

impl Gossip {
    /// Runs an exchange whenever the replica's readiness waits for one.
    pub(super) async fn run_readiness_exchanges(&'static self) {
        loop {
            if self.replica.check_ready().is_ok() {
                sleep(READY_CHECK_INTERVAL).await;
                continue;
            }
            if self.replica.peer_path().is_awaiting_shard_exchange() {
                tokio::select! {
                    biased;
                    () = wait_for_pause() => {}
                    () = self.run_exchange() => self.replica.peer_path().finish_shard_exchange(),
                }
            }
            sleep(READY_SEARCH_INTERVAL).await;
        }
    }

    /// One ready replica comes first, so that an empty disk fetches most keys only once.
    async fn run_exchange(&'static self) {
        if !self.exchange_with_ready_replica().await {
            tracing::info!("no replica of any shard is ready to supply keys and the time");
        }
        let mut asked_ids = HashSet::from([self.shards.own_shard_id()]);
        // An answer can reveal a split, whose children have separate logs.
        loop {
            let mut records = self.shards.borrow_view().map.records().to_vec();
            records.retain(|record| asked_ids.insert(record.id));
            if records.is_empty() {
                return;
            }
            fastrand::shuffle(&mut records);
            let pull_keys = |record| self.pull_from_shard(record);
            stream::iter(records).for_each_concurrent(MAX_CONCURRENT_SHARD_COUNT, pull_keys).await;
        }
    }

    /// Takes the keys of the members of `record` until one of them has all that its shard has logged.
    /// If none is reachable, this replica may be cut off, and must serve.
    async fn pull_from_shard(&'static self, ShardRecord { id, mut members, .. }: ShardRecord) {
        fastrand::shuffle(&mut members);
        members.sort_by_key(|member| member.region != self.region);
        let (mut candidates, mut pulls) = (members.iter(), FuturesUnordered::new());
        loop {
            pulls.extend(candidates.next().map(|member| self.pull_from_member(member)));
            match timeout(HEDGE_DELAY, pulls.next()).await {
                Ok(Some(Ok(true))) => return,
                Ok(None) => return tracing::info!("no member of shard {id} has current keys"),
                _ => {}
            }
        }
    }

    /// Returns whether `member` has caught up with its shard.
    async fn pull_from_member(&'static self, member: &Member) -> Result<bool> {
        let comparison = self.compare_digests(member).await?;
        self.pull_keys(member, &comparison.bucket_digests).await?;
        Ok(comparison.has_current_keys || comparison.is_awaiting_exchange)
    }

    /// Returns whether it has succeeded. A transfer from a ready replica outlasts the timeout.
    ///
    /// It also takes the revocations of the others, because all shards may be starting at once.
    async fn exchange_with_ready_replica(&'static self) -> bool {
        let deadline = Instant::now() + READY_SEARCH_TIMEOUT;
        let members = self.list_search_order();
        let (mut candidates, mut calls) = (members.iter().cycle(), FuturesUnordered::new());
        let (mut next_call_at, mut pulled_digests) = (Instant::now(), HashSet::new());
        loop {
            tokio::select! {
                biased;
                Some((member, result)) = calls.next() => {
                    let Ok(Comparison { digests, bucket_digests, has_current_keys, .. }) = result else {
                        continue;
                    };
                    let pull = self.pull_keys(member, &bucket_digests);
                    if has_current_keys {
                        if pull.await.is_ok() {
                            return true;
                        }
                    } else if pulled_digests.insert(digests.key_digest) {
                        _ = timeout_at(deadline, pull).await;
                    }
                }
                () = sleep_until(deadline) => return false,
                () = sleep_until(next_call_at) => {
                    next_call_at = Instant::now() + READY_SEARCH_INTERVAL;
                    let compare = |member| async move { (member, self.compare_digests(member).await) };
                    calls.extend(candidates.next().map(compare));
                }
            }
        }
    }

    /// Returns the other members of all shards. It takes them in turn from four shuffled groups, so
    /// that neither a partition nor the restart of one shard or region hides the ready ones.
    fn list_search_order(&self) -> Vec<Member> {
        let (view, own_name) = (self.shards.load_view(), self.replica.config().origin.replica);
        let list_group = |is_own_shard: bool, is_own_region: bool| {
            let is_selected =
                |record: &&ShardRecord| (record.id == view.own_record().id) == is_own_shard;
            let members =
                view.map.records().iter().filter(is_selected).flat_map(|record| &record.members);
            let mut group = Vec::from_iter(members.filter(|member| {
                (member.region == self.region) == is_own_region && member.name != own_name
            }));
            fastrand::shuffle(&mut group);
            group.into_iter()
        };
        let other_shards = list_group(false, true).interleave(list_group(false, false));
        let own_shard = list_group(true, true).interleave(list_group(true, false));
        other_shards.interleave(own_shard).cloned().collect()
    }
}

/// Returns at the first poll after the process was paused for `MIN_PAUSE_DURATION`.
async fn wait_for_pause() {
    loop {
        let started_at = read_uptime();
        sleep(READY_SEARCH_INTERVAL).await;
        if read_uptime() - started_at >= MIN_PAUSE_DURATION {
            return;
        }
    }
}
