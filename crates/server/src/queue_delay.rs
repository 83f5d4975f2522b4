//! Measures how long tasks wait for their event loop, and refuses requests while that stays long.
//!
//! A burst drains by itself. A queue that persists adds only latency, and makes clients hedge and
//! move to replicas with cold caches (journal/overload.md).

use std::cell::RefCell;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use recallstore_model::{ErrorCode, StoreError};

const MAX_DELAY: Duration = Duration::from_millis(50);
/// How long every request must have exceeded `MAX_DELAY` before the first refusal.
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
    burst_start: Option<Instant>,
    overload_end: Option<Instant>,
    was_refused: bool,
}

impl QueueState {
    fn admit_request(&mut self, get_time: impl FnOnce() -> Instant) -> bool {
        if self.delay <= MAX_DELAY {
            (self.burst_start, self.was_refused) = (None, false);
            return true;
        }
        let now = get_time();
        let is_burst = now < *self.burst_start.get_or_insert(now) + MAX_BURST_DURATION
            && Some(now) >= self.overload_end;
        if is_burst {
            return true;
        }
        self.overload_end = Some(now + OVERLOAD_DURATION);
        // Refusals take CPU time too, so refusing every late request could leave none for answers.
        self.was_refused = !self.was_refused;
        !self.was_refused
    }
}

/// Call it in the poll in which a request starts.
pub(crate) fn check_queue_delay() -> Result<(), StoreError> {
    QUEUE.with_borrow_mut(|queue| {
        if queue.admit_request(Instant::now) {
            return Ok(());
        }
        let message = format!("the request waited {:.0?} for a CPU", queue.delay);
        Err(StoreError::new(ErrorCode::Overloaded, message))
    })
}

pub(crate) fn record_empty_queue() {
    QUEUE.with_borrow_mut(|queue| queue.burst_start = None);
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
            let is_admitted = queue.admit_request(|| start + Duration::from_millis(time_ms));
            assert_eq!(is_admitted, expected, "at {time_ms} ms");
        }
    }
}
