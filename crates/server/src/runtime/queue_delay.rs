//! Measures how long tasks wait for their event loop, and refuses requests while that stays long.
//!
//! A burst drains by itself. A queue that persists adds only latency, and makes clients hedge and
//! move to replicas with cold caches (journal/overload.md). Only the tenants that send the most
//! requests are refused. Requests that would read the disk cost the most, and are refused first.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use recallstore_model::{ErrorCode, StoreError};

use crate::admission::congestion::CONGESTION;
use crate::admission::tenant::Tenant;

const MAX_DELAY: Duration = Duration::from_millis(50);
const MAX_DISK_READ_DELAY: Duration = Duration::from_millis(40);
/// How long every request must have exceeded its maximum delay before the first refusal.
const MAX_BURST_DURATION: Duration = Duration::from_millis(200);
/// For this long after a refusal, no burst is allowed, or the queue would oscillate.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);

thread_local! {
    static QUEUE: RefCell<QueueState> = RefCell::default();
}

#[derive(Default)]
struct QueueState {
    /// The delay of the task that is being polled.
    delay: Duration,
    /// Since when every request has exceeded `MAX_DELAY`, and since when `MAX_DISK_READ_DELAY`.
    burst_start: Option<Instant>,
    congestion_start: Option<Instant>,
    overload_end: Option<Instant>,
    was_refused: bool,
    late_requests: LateRequests,
}

/// Counts each tenant's recent requests that waited longer than `MAX_DISK_READ_DELAY`.
#[derive(Default)]
struct LateRequests {
    counts: HashMap<u16, usize>,
    total_count: usize,
    max_count: usize,
    next_decay_at: Option<Instant>,
}

impl LateRequests {
    fn record_request(&mut self, tenant: Tenant, now: Instant) {
        while let Some(decay_at) = self.next_decay_at.filter(|decay_at| now >= *decay_at) {
            self.counts.values_mut().for_each(|count| *count /= 2);
            self.counts.retain(|_, count| *count > 0);
            self.total_count = self.counts.values().sum();
            self.max_count /= 2;
            self.next_decay_at = (self.total_count > 0).then(|| decay_at + OVERLOAD_DURATION);
        }
        self.next_decay_at.get_or_insert(now + OVERLOAD_DURATION);
        self.total_count += 1;
        let count = self.counts.entry(tenant.scope_bucket()).or_default();
        *count += 1;
        self.max_count = self.max_count.max(*count);
    }

    /// Whether no single tenant has sent most of the requests.
    fn is_load_general(&self) -> bool {
        self.max_count <= self.total_count / 2
    }

    /// Whether `tenant` has at least the mean count, rounded down.
    fn is_heavy_sender(&self, tenant: Tenant) -> bool {
        let count = self.counts.get(&tenant.scope_bucket()).copied().unwrap_or(0);
        count >= self.total_count / self.counts.len().max(1)
    }
}

impl QueueState {
    fn record_arrival(&mut self, tenant: Tenant, get_time: impl FnOnce() -> Instant) {
        if self.delay > MAX_DISK_READ_DELAY && !tenant.is_unscoped() {
            self.late_requests.record_request(tenant, get_time());
        }
    }

    fn admit_request(&mut self, tenant: Tenant, get_time: impl FnOnce() -> Instant) -> bool {
        if self.delay <= MAX_DISK_READ_DELAY {
            (self.burst_start, self.congestion_start, self.was_refused) = (None, None, false);
            return true;
        }
        let now = get_time();
        self.congestion_start.get_or_insert(now);
        if tenant.is_unscoped() {
            // The request's assistant was not known at its arrival.
            self.late_requests.record_request(tenant, now);
        }
        if self.delay <= MAX_DELAY {
            (self.burst_start, self.was_refused) = (None, false);
            return true;
        }
        let is_burst = now < *self.burst_start.get_or_insert(now) + MAX_BURST_DURATION
            && Some(now) >= self.overload_end;
        if is_burst {
            return true;
        }
        self.overload_end = Some(now + OVERLOAD_DURATION);
        if !self.late_requests.is_heavy_sender(tenant) {
            return true;
        }
        // Refusals take CPU time too, so refusing every late request could leave none for answers.
        self.was_refused = !self.was_refused;
        !self.was_refused
    }

    fn admit_disk_read(&self, tenant: Tenant, get_time: impl FnOnce() -> Instant) -> bool {
        let Some(congestion_start) = self.congestion_start else { return true };
        let now = get_time();
        let is_burst =
            now < congestion_start + MAX_BURST_DURATION && Some(now) >= self.overload_end;
        // Under an unscoped key each assistant is a tenant, and an uncached one sends few requests.
        let is_responsible = self.late_requests.is_heavy_sender(tenant)
            || tenant.is_unscoped() && self.late_requests.is_load_general();
        is_burst || !is_responsible
    }
}

/// Counts a request of any kind, so that a flood of probes or invalid requests is attributed to
/// its sender.
pub(crate) fn record_arrival(tenant: Tenant) {
    QUEUE.with_borrow_mut(|queue| queue.record_arrival(tenant, Instant::now));
}

/// Call it in the poll in which a request starts.
pub(crate) fn check_queue_delay(tenant: Tenant) -> Result<(), StoreError> {
    check_admission(|queue| queue.admit_request(tenant, Instant::now))
}

pub(crate) fn check_delay_before_disk_read(tenant: Tenant) -> Result<(), StoreError> {
    check_admission(|queue| queue.admit_disk_read(tenant, Instant::now))
}

fn check_admission(admit: impl FnOnce(&mut QueueState) -> bool) -> Result<(), StoreError> {
    QUEUE.with_borrow_mut(|queue| {
        CONGESTION.record_wait(queue.delay);
        if admit(queue) {
            return Ok(());
        }
        CONGESTION.record_refusal();
        let message = format!("the request waited {:.0?} for a CPU", queue.delay);
        Err(StoreError::new(ErrorCode::Overloaded, message))
    })
}

/// Returns how long the calling task has just waited for its event loop.
pub(crate) fn get_queue_delay() -> Duration {
    QUEUE.with_borrow(|queue| queue.delay)
}

pub(crate) fn record_empty_queue() {
    QUEUE.with_borrow_mut(|queue| (queue.burst_start, queue.congestion_start) = (None, None));
}

/// Wraps a task's waker, to record when the task became runnable.
pub(crate) struct TimedWaker {
    task: Waker,
    woken_at: Mutex<Option<Instant>>,
}

impl TimedWaker {
    pub fn new(task: &Waker, spawned_at: Instant) -> Arc<Self> {
        Arc::new(Self { task: task.clone(), woken_at: Mutex::new(Some(spawned_at)) })
    }

    pub fn poll_task<T>(
        self: &Arc<Self>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        let delay = self.woken_at.lock().take().map(|time| time.elapsed()).unwrap_or_default();
        QUEUE.with_borrow_mut(|queue| queue.delay = delay);
        poll(&mut Context::from_waker(&self.clone().into()))
    }
}

impl Wake for TimedWaker {
    fn wake(self: Arc<Self>) {
        self.woken_at.lock().get_or_insert_with(Instant::now);
        self.task.wake_by_ref();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_persistent_queue_causes_refusals() {
        let (mut queue, start) = (QueueState::default(), Instant::now());
        for (time_ms, delay_ms, expected) in [
            (0, 900, true),
            (150, 900, true),
            (160, 1, true),
            (300, 60, true),
            (500, 60, false),
            (510, 40, true),
            (520, 60, false),
            (521, 60, true),
            (522, 60, false),
            (530, 1, true),
            (1600, 60, true),
        ] {
            queue.delay = Duration::from_millis(delay_ms);
            let is_admitted =
                queue.admit_request(Tenant::ANONYMOUS, || start + Duration::from_millis(time_ms));
            assert_eq!(is_admitted, expected, "at {time_ms} ms");
        }
    }

    #[test]
    fn disk_reads_are_refused_first_unless_one_other_assistant_causes_the_queue() {
        let unscoped = Tenant::from_key_scope(&recallstore_model::KeyScope::All);
        for (assistant_count, expected) in [(20, false), (1, true)] {
            let mut queue = QueueState { delay: MAX_DELAY, ..QueueState::default() };
            let (start, uncached) = (Instant::now(), unscoped.with_assistant("uncached"));
            let others = (0..).map(|number: u32| unscoped.with_assistant(&number.to_string()));
            let busy = others.filter(|tenant| *tenant != uncached).take(assistant_count).cycle();
            for (time_ms, tenant) in (0..300).zip(busy) {
                assert!(queue.admit_request(tenant, || start + Duration::from_millis(time_ms)));
            }
            assert!(queue.admit_disk_read(uncached, || start));
            assert_eq!(queue.admit_disk_read(uncached, || start + MAX_BURST_DURATION), expected);
        }
    }

    #[test]
    fn only_the_tenant_that_causes_the_queue_is_refused() {
        let mut queue = QueueState { delay: 2 * MAX_DELAY, ..QueueState::default() };
        let (start, mut refusal_counts) = (Instant::now(), [0, 0]);
        for time_ms in 0..3200 {
            let bucket = u16::from(time_ms % 10 == 9);
            let get_time = || start + Duration::from_millis(time_ms);
            queue.record_arrival(Tenant::from_bucket(bucket), get_time);
            let is_admitted = queue.admit_request(Tenant::from_bucket(bucket), get_time);
            refusal_counts[usize::from(bucket)] += u32::from(!is_admitted);
        }
        assert_eq!(refusal_counts, [1350, 0]);
    }
}
