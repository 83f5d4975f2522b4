//! A bounded number of threads with a bounded queue, of which one assistant gets only a share.

use std::hash::{BuildHasher, RandomState};

use recallstore_model::{ErrorCode, StoreError};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::ApiResult;

/// One assistant may use this fraction of the threads and of the queue (journal/isolation.md).
const SHARE_DIVISOR: usize = 4;
/// Assistants with equal hashes modulo this number use the same share.
const SHARE_COUNT: usize = 1024;

/// Limits on the jobs that run, and on those that run or wait.
struct JobLimits {
    running: Semaphore,
    admitted: Semaphore,
}

impl JobLimits {
    fn new(thread_count: usize, queue_length: usize) -> Self {
        let admitted = Semaphore::new(thread_count + queue_length);
        Self { running: Semaphore::new(thread_count), admitted }
    }

    fn admit_job(&self, job_name: &str) -> ApiResult<SemaphorePermit<'_>> {
        self.admitted.try_acquire().map_err(|_| {
            StoreError::new(ErrorCode::Overloaded, format!("the queue of {job_name} is full"))
        })
    }
}

pub(super) struct BlockingPool {
    /// Only supplies the threads. Each event loop's runtime would keep its own, at about 1 MiB each.
    runtime: tokio::runtime::Runtime,
    job_name: &'static str,
    limits: JobLimits,
}

impl BlockingPool {
    pub fn new(
        job_name: &'static str,
        thread_count: usize,
        queue_length: usize,
    ) -> std::io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(thread_count).thread_name("blocking").build()?;
        Ok(Self { runtime, job_name, limits: JobLimits::new(thread_count, queue_length) })
    }

    pub fn admit_job(&self) -> ApiResult<SemaphorePermit<'_>> {
        self.limits.admit_job(self.job_name)
    }

    pub async fn run_job<T: Send + 'static>(
        &'static self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        let admitted = self.admit_job()?;
        self.run_job_when_possible(move || {
            let _permit = admitted;
            job()
        })
        .await
    }

    /// Waits for a thread however long the queue is.
    pub async fn run_job_when_possible<T: Send + 'static>(
        &'static self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        let running = self.limits.running.acquire().await;
        let (job, _cancellation_guard) = recallstore_replica::make_cancellable(job);
        // The job owns the permits, because it may continue if the client disconnects.
        let task = self.runtime.spawn_blocking(move || {
            let _permit = running;
            job()
        });
        task.await.map_err(|_| StoreError::new(ErrorCode::Overloaded, "the replica is stopping"))
    }
}

/// Keeps the requests of one assistant, which may all wait for one load of its view, from
/// occupying a whole pool.
pub(super) struct AssistantShares {
    hasher: RandomState,
    limits: Vec<JobLimits>,
}

#[derive(Clone, Copy)]
pub(super) struct Share(&'static JobLimits);

impl AssistantShares {
    /// The arguments are those of the pool.
    pub fn new(thread_count: usize, queue_length: usize) -> Self {
        let build_limits =
            |_| JobLimits::new(thread_count.div_ceil(SHARE_DIVISOR), queue_length / SHARE_DIVISOR);
        Self { hasher: RandomState::new(), limits: (0..SHARE_COUNT).map(build_limits).collect() }
    }

    pub fn get_share(&'static self, assistant: &str) -> Share {
        Share(&self.limits[self.hasher.hash_one(assistant) as usize % SHARE_COUNT])
    }
}

impl Share {
    /// The job must own the result, because it continues if its client disconnects.
    pub async fn acquire_permit(self) -> ApiResult<SemaphorePermit<'static>> {
        let _admitted = self.0.admit_job("this assistant's long requests")?;
        Ok(self.0.running.acquire().await.expect("never closed"))
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[tokio::test]
    async fn an_assistant_beyond_its_share_waits_and_is_then_refused_while_others_run() {
        let shares: &AssistantShares = Box::leak(AssistantShares::new(4, 4).into());
        let share = shares.get_share("huge");
        let running = share.acquire_permit().await.unwrap();
        let context = &mut Context::from_waker(Waker::noop());
        let mut waiting = [(); 2].map(|()| Box::pin(share.acquire_permit()));
        assert!(waiting.iter_mut().all(|job| job.as_mut().poll(context).is_pending()));
        assert_eq!(share.acquire_permit().await.unwrap_err().code, ErrorCode::Overloaded);

        let mut others = (0..).map(|index: u32| shares.get_share(&index.to_string()));
        let other = others.find(|other| !std::ptr::eq(other.0, share.0)).unwrap();
        assert!(other.acquire_permit().await.is_ok());
        drop(running);
        assert!(matches!(waiting[0].as_mut().poll(context), Poll::Ready(Ok(_))));
    }
}
