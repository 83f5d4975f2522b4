//! Runs one call of the replica until it has a result, and removes each cause of a retry.

use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use recallstore_model::{Incarnation, Sequence, StoreError};
use recallstore_replica::{ExecutionMode, RequestError, RequestResult, collect_deferred_reads};
use recallstore_storage::{
    DeferredRead, MemoryUsage, RetryCause, get_memory_charge, meter_memory, poll_call,
    run_without_suspension,
};
use tokio::time::Instant;

use super::{RequestExecutor, Workload, build_search_size_error};
use crate::activity::Phase;
use crate::admission::disk_admission::DiskPermit;
use crate::http::ApiResult;
use crate::metrics::record_retry;

/// An event loop runs one call at a time, which may read this much before it has a reservation.
const MAX_INLINE_READ_BYTES: usize = 4 << 20;
/// Only a search resumes after a round, so a request that needs more goes to a thread.
#[cfg(target_os = "linux")]
const MAX_READ_ROUND_COUNT: u32 = 6;
/// How long a request waits for the watermark to cover its token.
const TOKEN_TIMEOUT: Duration = Duration::from_millis(500);

/// The state of a call between its attempts.
///
/// Invariant: it holds a disk permit and read buffers only from one attempt on the event loop to
/// the next. It waits for memory, a thread or an entry without them.
pub(super) struct ReplicaCall<'a> {
    executor: &'a mut RequestExecutor,
    workload: Workload,
    /// The request's reservation before the call.
    base_bytes: usize,
    /// Whether the next attempt runs on the event loop. It never becomes true again.
    is_inline: bool,
    disk: DiskRounds,
    token_deadline: Option<Instant>,
}

/// An attempt that resumes after its deferred reads.
///
/// Invariant: it is kept only with a disk permit, which bounds the snapshots and views that such
/// attempts hold.
struct Suspended<F> {
    attempt: F,
    /// The size of the entries that it has read.
    held_bytes: usize,
}

/// The reads that attempts on the event loop have deferred.
#[derive(Default)]
struct DiskRounds {
    /// Those of the last attempt, which are not performed yet.
    deferred: Vec<DeferredRead>,
    completed: Vec<DeferredRead>,
    permit: Option<DiskPermit>,
    #[cfg(target_os = "linux")]
    round_count: u32,
}

impl<'a> ReplicaCall<'a> {
    pub fn new(executor: &'a mut RequestExecutor, workload: Workload) -> Self {
        let base_bytes = executor.memory.byte_count();
        let is_inline =
            matches!(workload, Workload::Interactive | Workload::Write | Workload::KeyedWrite);
        let (disk, token_deadline) = Default::default();
        Self { executor, workload, base_bytes, is_inline, disk, token_deadline }
    }

    /// `start_call` returns an attempt, which may be pending only for its deferred reads.
    pub async fn run<T: Send + 'static, F: Future<Output = RequestResult<T>> + Unpin>(
        mut self,
        mut start_call: impl Fn(ExecutionMode) -> F + Send + 'static,
    ) -> ApiResult<T> {
        let mut suspended = None;
        loop {
            self.executor.profile.enter_phase(Phase::Processing);
            let (result, usage);
            if self.is_inline {
                (result, usage) = self.run_inline(&start_call, &mut suspended);
            } else {
                let job = move || {
                    (run_without_suspension(start_call(ExecutionMode::Blocking)), start_call)
                };
                let attempt = self.executor.run_on_thread(self.workload, self.base_bytes, job);
                ((result, start_call), usage) = Box::pin(attempt).await?;
            }
            self.executor.check_key()?;
            match self.reserve_result(result, usage)? {
                Ok(value) => return Ok(value),
                Err(RequestError::Retry(cause)) => {
                    Box::pin(self.prepare_retry(cause, usage, &mut suspended)).await?;
                }
                Err(RequestError::Failed(
                    error @ StoreError { missing_entry: Some(entry), .. },
                )) => {
                    if !Box::pin(self.wait_for_entry(entry)).await {
                        return Err(error);
                    }
                }
                Err(RequestError::Failed(error)) => return Err(error),
            }
        }
    }

    /// Resumes `suspended` or starts an attempt, and leaves it there if it is pending.
    fn run_inline<T, F: Future<Output = RequestResult<T>> + Unpin>(
        &mut self,
        start_call: &impl Fn(ExecutionMode) -> F,
        suspended: &mut Option<Suspended<F>>,
    ) -> (RequestResult<T>, MemoryUsage) {
        self.workload.get_read_cause().assign_to_thread();
        let held_bytes = suspended.as_ref().map_or(0, |suspended| suspended.held_bytes);
        let poll_attempt = || {
            let mut attempt = (suspended.take())
                .map_or_else(|| start_call(ExecutionMode::NonBlocking), |each| each.attempt);
            let Poll::Ready(result) = poll_call(Pin::new(&mut attempt)) else {
                *suspended = Some(Suspended { attempt, held_bytes: get_memory_charge() });
                return Err(RetryCause::DiskRead.into());
            };
            result
        };
        // The closure captures nothing, so its box does not allocate.
        let allowance = Box::new(|byte_count| byte_count <= MAX_INLINE_READ_BYTES);
        let run_call = || meter_memory(held_bytes, allowance, poll_attempt);
        let outcome;
        (outcome, self.disk.deferred) = collect_deferred_reads(&mut self.disk.completed, run_call);
        outcome
    }

    /// Reserves the memory of `result`, or replaces it by a retry if that would need a wait.
    fn reserve_result<T>(
        &mut self,
        result: RequestResult<T>,
        usage: MemoryUsage,
    ) -> ApiResult<RequestResult<T>> {
        let required_bytes = self.base_bytes + self.workload.estimate_memory(usage.byte_count);
        let RequestExecutor { memory, tenant, max_call_bytes, .. } = self.executor;
        if usage.byte_count > *max_call_bytes {
            return Err(build_search_size_error(*max_call_bytes));
        }
        let lacks_memory =
            usage.is_exceeded || result.is_ok() && !memory.try_resize(*tenant, required_bytes);
        Ok(if lacks_memory { Err(RequestError::Retry(RetryCause::MemoryLimit)) } else { result })
    }

    async fn prepare_retry<F>(
        &mut self,
        cause: RetryCause,
        usage: MemoryUsage,
        suspended: &mut Option<Suspended<F>>,
    ) -> ApiResult<()> {
        record_retry(cause);
        if cause == RetryCause::DiskRead && self.perform_deferred_reads(suspended).await? {
            return Ok(());
        }
        (self.disk, self.is_inline, *suspended) = (DiskRounds::default(), false, None);
        if cause == RetryCause::MemoryLimit {
            self.wait_for_memory(usage).await?;
        }
        Ok(())
    }

    /// Returns false if a thread must read instead.
    #[cfg(target_os = "linux")]
    async fn perform_deferred_reads<F>(
        &mut self,
        suspended: &mut Option<Suspended<F>>,
    ) -> ApiResult<bool> {
        self.executor.profile.enter_phase(Phase::DiskRead);
        let (disk, RequestExecutor { runtime, memory, tenant, is_displaced, .. }) =
            (&mut self.disk, &mut *self.executor);
        // The cache keeps all index blocks, but only the entries that are worth their memory.
        disk.completed.retain(|read| read.cause() != recallstore_storage::ReadCause::IndexBlocks);
        let buffer_bytes: usize = disk.completed.iter().map(DeferredRead::count_buffer_bytes).sum();
        let held_bytes = suspended.as_ref().map_or(0, |suspended| suspended.held_bytes);
        if disk.deferred.is_empty()
            || disk.round_count == MAX_READ_ROUND_COUNT
            || !memory.try_resize(*tenant, self.base_bytes + held_bytes + buffer_bytes)
        {
            return Ok(false);
        }
        disk.round_count += 1;
        // A write makes few reads, and a repeat must get its receipt under overload.
        if disk.permit.is_none() && self.workload != Workload::KeyedWrite {
            let acquisition = runtime.pools.disk_reads.acquire_permit(*tenant, *is_displaced);
            let mut acquisition = std::pin::pin!(acquisition);
            let permit = match futures_util::future::poll_immediate(&mut acquisition).await {
                Some(permit) => permit,
                None => {
                    *suspended = None;
                    acquisition.await
                }
            };
            disk.permit = Some(permit?);
        }
        let reads =
            runtime.pools.disk_reads.perform_reads(std::mem::take(&mut disk.deferred)).await;
        Ok(reads.map(|reads| disk.completed.extend(reads)).is_some())
    }

    /// Only Linux has asynchronous reads.
    #[cfg(not(target_os = "linux"))]
    async fn perform_deferred_reads<F>(&mut self, _: &mut Option<Suspended<F>>) -> ApiResult<bool> {
        Ok(false)
    }

    async fn wait_for_memory(&mut self, usage: MemoryUsage) -> ApiResult<()> {
        self.executor.profile.enter_phase(Phase::MemoryWait);
        let RequestExecutor { memory, tenant, .. } = self.executor;
        // A call that was stopped needs more than it has asked for so far, and doubling bounds the
        // repetitions.
        let factor = if usage.is_exceeded { 2 } else { 1 };
        let call_bytes = factor * self.workload.estimate_memory(usage.byte_count);
        memory.try_resize(*tenant, self.base_bytes);
        memory.resize(*tenant, self.base_bytes + call_bytes).await
    }

    /// Returns whether the watermark has reached `entry` before the call's deadline.
    async fn wait_for_entry(&mut self, entry: (Incarnation, Sequence)) -> bool {
        self.executor.profile.enter_phase(Phase::TokenWait);
        (self.disk.completed, self.disk.permit) = (Vec::new(), None);
        let (runtime, now) = (self.executor.runtime, Instant::now());
        let deadline = *self.token_deadline.get_or_insert(now + TOKEN_TIMEOUT);
        runtime.replica.peer_path().expedite_entry(entry);
        let max_waiter_count = runtime.pools.max_token_waiter_count;
        now < deadline
            && runtime.host.token_waiters.wait_for_entry(entry, max_waiter_count, deadline).await
    }
}
