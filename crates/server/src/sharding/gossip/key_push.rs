//! Delivers the creation or revocation of a key to every shard before its request is answered.
//!
//! Gossip alone would take seconds, and whoever uses a key has no token that could wait for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use recallstore_model::{ErrorCode, KeyId, ShardId, ShardRecord, StoreError, hash_parts};
use recallstore_replica::KeyCopy;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::Gossip;
use super::message::Call;
use crate::peer::propagation::{POLL_INTERVAL, PROPAGATION_TIMEOUT, wait_for_peers};

/// Concurrent changes share one call to each shard, and those calls are at least this far apart.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);

/// The shards that have not confirmed a batch. The sender is dropped when all have answered.
type PendingShards = watch::Receiver<BTreeSet<ShardId>>;

#[derive(Default)]
pub(super) struct PushQueue {
    /// The batch that has not been sent yet.
    open_batch: Option<(Vec<KeyId>, PendingShards)>,
    last_sent_at: Option<Instant>,
}

impl Gossip {
    /// Sends what this replica knows about the key `id` to all other shards. Returns those that
    /// have not confirmed it for all their members within `PROPAGATION_TIMEOUT`.
    pub async fn push_key(&'static self, id: KeyId) -> Vec<ShardId> {
        let deadline = Instant::now() + PROPAGATION_TIMEOUT;
        let Some(mut pending) = self.enqueue_key(id) else { return Vec::new() };
        _ = timeout_at(deadline, pending.wait_for(BTreeSet::is_empty)).await;
        Vec::from_iter(pending.borrow().iter().copied())
    }

    /// Returns `None` if there is no other shard.
    fn enqueue_key(&'static self, id: KeyId) -> Option<PendingShards> {
        let view = Arc::clone(&self.shards.borrow_current_view(&self.replica));
        let view = Some(view).filter(|view| view.map.shard_count() > 1)?;
        let queue = &mut *self.push_queue.lock();
        let (ids, pending) = queue.open_batch.get_or_insert_with(|| {
            let own_id = view.own_record().id;
            let ids = view.map.records().iter().map(|record| record.id);
            let (sender, receiver) = watch::channel(ids.filter(|id| *id != own_id).collect());
            let send_at = queue.last_sent_at.map_or(Instant::now(), |time| time + BATCH_INTERVAL);
            // A task, so that the push outlasts the timeout and a client that disconnects.
            tokio::spawn(async move {
                sleep_until(send_at).await;
                self.send_batch(view.map.records(), sender).await;
            });
            (Vec::new(), receiver)
        });
        ids.push(id);
        Some(pending.clone())
    }

    async fn send_batch(&self, records: &[ShardRecord], pending: watch::Sender<BTreeSet<ShardId>>) {
        let (ids, _) = {
            let mut queue = self.push_queue.lock();
            queue.last_sent_at = Some(Instant::now());
            queue.open_batch.take().expect("only this task closes its batch")
        };
        let table = self.replica.keys().load_key_table();
        let call = &Call::PushKeys(ids.into_iter().filter_map(|id| table.find_copy(id)).collect());
        let targets = records.iter().filter(|record| pending.borrow().contains(&record.id));
        let push =
            |record| async move { self.push_to_shard(record, call).await.then_some(record.id) };
        let mut pushes = FuturesUnordered::from_iter(targets.map(push));
        while let Some(confirmed_id) = pushes.next().await {
            pending.send_if_modified(|ids| confirmed_id.is_some_and(|id| ids.remove(&id)));
        }
    }

    /// Tries the members of `record`, those of this region first, until one of them takes `call`.
    /// Returns whether all members have confirmed it.
    async fn push_to_shard(&self, record: &ShardRecord, call: &Call) -> bool {
        let mut members = Vec::from_iter(&record.members);
        // The order is the same for each batch, so that one connection to each shard is reused.
        let own_name = self.replica.config().origin.replica;
        members.sort_by_cached_key(|member| {
            let has_failed = self.transport.get_connection(member).probe_failure();
            let rank = hash_parts(&[own_name.as_str().as_bytes(), member.name.as_str().as_bytes()]);
            (has_failed, member.region != self.region, rank)
        });
        for member in members {
            match self.call_member(member, call).await {
                Ok(is_confirmed) => return is_confirmed,
                Err(error) => tracing::debug!("cannot push keys to {}: {error:#}", member.name),
            }
        }
        false
    }

    /// Returns whether all members have logged `copies` within `PROPAGATION_TIMEOUT`. It fails if
    /// this replica cannot log them, so that the caller tries another member.
    pub(super) async fn accept_push(&self, copies: &[KeyCopy]) -> Result<bool, StoreError> {
        let deadline = Instant::now() + PROPAGATION_TIMEOUT;
        self.add_key_copies(copies);
        loop {
            self.replica.keys().check_keys_current()?;
            if let Some(entries) = self.replica.keys().find_key_entries(copies) {
                return Ok(wait_for_peers(&self.replica, &entries, deadline).await.is_empty());
            } else if Instant::now() >= deadline {
                let message = "this replica could not log the keys in time";
                return Err(StoreError::new(ErrorCode::Overloaded, message));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
