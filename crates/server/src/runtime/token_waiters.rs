//! The requests that wait for the watermark to reach an entry of their session token.
//!
//! A waiter holds a connection or a stream, so their number is limited. While a region is down, its
//! origins attract thousands that cannot be satisfied. Each origin therefore gets only a share of
//! the limit, and the others' sessions still wait as usual (journal/token-waiters.md).

use std::collections::BTreeMap;

use parking_lot::Mutex;
use recallstore_model::{Incarnation, Sequence, VersionVector};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// An origin may use what the others leave of the limit, divided by this.
const SHARE_DIVISOR: usize = 2;
const STALLED_SHARE_DIVISOR: usize = 32;

#[derive(Default)]
pub(crate) struct TokenWaiters(Mutex<State>);

#[derive(Default)]
struct State {
    /// That of the latest commit, which may have followed a request's snapshot.
    watermark: VersionVector,
    /// No queue is empty.
    queues: BTreeMap<Incarnation, Queue>,
    next_waiter_id: u64,
}

#[derive(Default)]
struct Queue {
    senders: BTreeMap<WaiterKey, oneshot::Sender<()>>,
    /// Whether a waiter has timed out since one was last woken.
    is_stalled: bool,
}

/// The awaited sequence, and a unique id.
type WaiterKey = (Sequence, u64);

impl TokenWaiters {
    /// Returns whether the watermark reached the entry before `deadline`. Returns `false` at once
    /// if the origin has its share of `max_waiter_count`.
    pub async fn wait_for_entry(
        &self,
        (origin, sequence): (Incarnation, Sequence),
        max_waiter_count: usize,
        deadline: Instant,
    ) -> bool {
        let (sender, receiver) = oneshot::channel();
        let key = {
            let state = &mut *self.0.lock();
            if state.watermark.contains(origin, sequence) {
                return true;
            }
            if !state.has_capacity(origin, max_waiter_count) {
                return false;
            }
            state.next_waiter_id += 1;
            let key = (sequence, state.next_waiter_id);
            state.queues.entry(origin).or_default().senders.insert(key, sender);
            key
        };
        let mut registration = Registration { waiters: self, origin, key, has_timed_out: false };
        registration.has_timed_out = timeout_at(deadline, receiver).await.is_err();
        !registration.has_timed_out
    }

    /// Wakes the waiters whose entries `watermark` contains, and no others.
    pub fn advance_watermark(&self, watermark: &VersionVector) {
        let state = &mut *self.0.lock();
        state.watermark.clone_from(watermark);
        state.queues.retain(|&origin, queue| {
            let satisfied = ..=(watermark.get(origin), u64::MAX);
            for (_, sender) in queue.senders.extract_if(satisfied, |_, _| true) {
                queue.is_stalled = false;
                _ = sender.send(());
            }
            !queue.senders.is_empty()
        });
    }
}

impl State {
    fn has_capacity(&self, origin: Incarnation, max_waiter_count: usize) -> bool {
        let total_count: usize = self.queues.values().map(|queue| queue.senders.len()).sum();
        let queue = self.queues.get(&origin);
        let own_count = queue.map_or(0, |queue| queue.senders.len());
        let is_stalled = queue.is_some_and(|queue| queue.is_stalled);
        let divisor = if is_stalled { STALLED_SHARE_DIVISOR } else { SHARE_DIVISOR };
        own_count < max_waiter_count.saturating_sub(total_count - own_count).div_ceil(divisor)
    }
}

/// Removes its waiter when it is dropped, which covers a cancelled request too.
struct Registration<'a> {
    waiters: &'a TokenWaiters,
    origin: Incarnation,
    key: WaiterKey,
    has_timed_out: bool,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let queues = &mut self.waiters.0.lock().queues;
        let Some(queue) = queues.get_mut(&self.origin) else { return };
        queue.is_stalled |= queue.senders.remove(&self.key).is_some() && self.has_timed_out;
        if queue.senders.is_empty() {
            queues.remove(&self.origin);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;
    use futures_util::future::BoxFuture;
    use recallstore_model::Origin;

    use super::*;

    const MAX_WAITER_COUNT: usize = 64;
    const LONG_TIMEOUT: Duration = Duration::from_secs(600);

    /// Returns `None` if the wait ended at once.
    fn start_wait(
        waiters: &TokenWaiters,
        origin: u64,
        sequence: u64,
        timeout: Duration,
    ) -> Option<BoxFuture<'_, bool>> {
        let entry = (Incarnation(origin), Sequence(sequence));
        let mut wait =
            waiters.wait_for_entry(entry, MAX_WAITER_COUNT, Instant::now() + timeout).boxed();
        (&mut wait).now_or_never().is_none().then_some(wait)
    }

    fn fill_share(waiters: &TokenWaiters, origin: u64) -> Vec<BoxFuture<'_, bool>> {
        std::iter::from_fn(|| start_wait(waiters, origin, 9, LONG_TIMEOUT)).collect()
    }

    #[tokio::test]
    async fn a_commit_wakes_only_the_waiters_that_it_satisfies() {
        let waiters = TokenWaiters::default();
        let waits = [(1, 5), (1, 6), (2, 5)].map(|(origin, sequence)| {
            start_wait(&waiters, origin, sequence, LONG_TIMEOUT).unwrap()
        });
        let mut watermark = VersionVector::default();
        watermark.advance_to(
            Origin { incarnation: Incarnation(1), replica: "a".parse().unwrap() },
            Sequence(5),
        );
        waiters.advance_watermark(&watermark);
        assert_eq!(waits.map(FutureExt::now_or_never), [Some(true), None, None]);
        assert!(waiters.0.lock().queues.is_empty());
        assert!(waiters.wait_for_entry((Incarnation(1), Sequence(5)), 0, Instant::now()).await);
    }

    #[tokio::test]
    async fn an_origin_that_does_not_advance_leaves_the_limit_to_the_others() {
        let waiters = TokenWaiters::default();
        let first = start_wait(&waiters, 1, 9, Duration::from_millis(20)).unwrap();
        let mut others = fill_share(&waiters, 1);
        assert_eq!((1 + others.len(), fill_share(&waiters, 2).len()), (32, 16));
        assert!(!first.await);
        others.truncate(1);
        others.extend(fill_share(&waiters, 1));
        assert_eq!((others.len(), fill_share(&waiters, 2).len()), (2, 31));
    }
}
