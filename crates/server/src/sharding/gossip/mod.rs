//! Spreads the shard map, the API keys and the version time between shards
//! (journal/shard-gossip.md).
//!
//! Each second, a replica compares digests with one random member of another shard, and fetches
//! what it lacks. So its cost does not depend on the number of shards.

mod key_push;
mod map_fetch;
mod message;
mod name_reservations;
mod partners;
mod readiness_exchange;
mod responder;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use recallstore_model::Member;
use recallstore_replica::{KEY_BUCKET_COUNT, KeyCopy, Replica};
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::key_push::PushQueue;
pub(crate) use self::map_fetch::MapFetcher;
pub(crate) use self::message::CALL_NAME;
use self::message::{Call, Comparison, Digests};
use self::name_reservations::NameReservations;
use self::partners::Partners;
use super::ShardDirectory;
use super::transport::ShardTransport;

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The transport detects a silent member sooner. This ends a call to one that only answers pings.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// With 300,000 keys, a call then has 60 KB of summaries, and its response up to 500 KB of keys.
const BUCKETS_PER_CALL: usize = 16;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Gossip {
    replica: Arc<Replica>,
    shards: Arc<ShardDirectory>,
    transport: Arc<ShardTransport>,
    region: String,
    push_queue: Mutex<PushQueue>,
    name_reservations: Mutex<NameReservations>,
    /// Holds a permit if the replica may have key copies that its log lacks.
    unlogged_keys: Notify,
    next_warning_at: Mutex<Instant>,
}

impl Gossip {
    pub fn new(
        replica: Arc<Replica>,
        shards: Arc<ShardDirectory>,
        transport: Arc<ShardTransport>,
        region: String,
    ) -> Self {
        let (push_queue, name_reservations, unlogged_keys) = Default::default();
        let next_warning_at = Instant::now().into();
        Self {
            replica,
            shards,
            transport,
            region,
            push_queue,
            name_reservations,
            unlogged_keys,
            next_warning_at,
        }
    }

    /// Never returns. It does nothing while the cluster has one shard.
    pub async fn run_tasks(&'static self) {
        self.shards.wait_for_first_split().await;
        tokio::join!(self.run_rounds(), self.run_readiness_exchanges(), self.run_key_logger());
    }

    async fn run_rounds(&'static self) {
        // Replicas that start together must not call at the same instants.
        sleep(ROUND_INTERVAL.mul_f64(fastrand::f64())).await;
        let mut partners = Partners::default();
        loop {
            let next_round_at = Instant::now() + ROUND_INTERVAL;
            let partner = partners.choose_partner(&self.shards.borrow_view(), &self.region);
            if let Some(partner) = partner.filter(|_| !self.replica.is_leaving()) {
                let exchange = async {
                    let comparison = self.compare_digests(&partner).await?;
                    self.pull_keys(&partner, &comparison.bucket_digests).await
                };
                if let Err(error) = exchange.await {
                    tracing::debug!("gossip with {} failed: {error:#}", partner.name);
                    partners.remove_partner(partner.name);
                }
            }
            if self.replica.keys().load_key_table().has_unlogged_copies() {
                self.unlogged_keys.notify_one();
            }
            sleep_until(next_round_at).await;
        }
    }

    fn build_digests(&self) -> Digests {
        Digests {
            version_clock: self.replica.peer_path().build_version_report(),
            map_digest: self.shards.borrow_view().map_digest,
            key_digest: self.replica.keys().load_key_table().compute_digest(),
        }
    }

    /// Gives both replicas the later time and the merged map.
    async fn compare_digests(&self, member: &Member) -> Result<Comparison> {
        let comparison = self.call_member(member, &Call::Compare(self.build_digests())).await?;
        let Comparison { digests, records, .. } = &comparison;
        self.replica.peer_path().handle_version_report(digests.version_clock);
        if !records.is_empty() {
            let result = self.shards.merge_records(records);
            let view = self.shards.load_view();
            if let Err(error) = result {
                // The keys are still exchanged, so that a wrong map delays no revocation.
                self.warn_rarely(&format!(
                    "cannot merge the shard map of {}: {error:#}",
                    member.name
                ));
            } else if view.map_digest != digests.map_digest {
                self.call_member::<()>(member, &Call::MergeMap(view.map.records().to_vec()))
                    .await?;
            }
        }
        Ok(comparison)
    }

    /// Fetches what `member` has in the buckets whose digests differ from `bucket_digests`.
    async fn pull_keys(&'static self, member: &Member, bucket_digests: &[u64]) -> Result<()> {
        let mut buckets = 0..bucket_digests.len().min(KEY_BUCKET_COUNT);
        loop {
            let table = self.replica.keys().load_key_table();
            let differs =
                |bucket: &usize| table.get_bucket_digests()[*bucket] != bucket_digests[*bucket];
            let selected = buckets.by_ref().filter(differs).take(BUCKETS_PER_CALL);
            let known = Vec::from_iter(
                selected.map(|bucket| (bucket as u16, table.list_summaries(bucket))),
            );
            if known.is_empty() {
                return Ok(());
            }
            let copies: Vec<KeyCopy> = self.call_member(member, &Call::PullKeys(known)).await?;
            if !copies.is_empty() {
                spawn_blocking(move || self.add_key_copies(&copies)).await?;
            }
        }
    }

    fn add_key_copies(&self, copies: &[KeyCopy]) {
        self.replica.keys().add_key_copies(copies);
        self.unlogged_keys.notify_one();
    }

    /// Writes the copies from other shards to the log, one batch at a time. They are already in
    /// force, so a refusal only postpones the write until the next round.
    async fn run_key_logger(&'static self) {
        loop {
            self.unlogged_keys.notified().await;
            while let Ok(Ok(Some(write))) =
                spawn_blocking(|| self.replica.keys().prepare_key_copies(fastrand::u64(..))).await
            {
                let (sender, receiver) = oneshot::channel();
                self.replica.submit_write(write, Box::new(|result| _ = sender.send(result)));
                if !matches!(receiver.await, Ok(Ok(_))) {
                    break;
                }
            }
        }
    }

    async fn call_member<T: DeserializeOwned>(&self, member: &Member, call: &Call) -> Result<T> {
        let call = self.transport.call_member(member, CALL_NAME, postcard::to_stdvec(call)?.into());
        let response = timeout(CALL_TIMEOUT, call).await.context("the call has timed out")??;
        Ok(postcard::from_bytes(&response)?)
    }

    /// Logs at most one `message` in each `WARNING_INTERVAL`, because every round can repeat it.
    fn warn_rarely(&self, message: &str) {
        let (mut next_warning_at, now) = (self.next_warning_at.lock(), Instant::now());
        if now >= *next_warning_at {
            *next_warning_at = now + WARNING_INTERVAL;
            tracing::warn!("{message}");
        }
    }
}
