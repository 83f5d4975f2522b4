//! Runs the work of one request: chooses its thread, and takes its tenant's share of the pools.

mod replica_call;

use std::sync::Arc;

use parking_lot::Mutex;
use recallstore_api::headers::Headers;
use recallstore_model::filter::Filter;
use recallstore_model::limits::MAX_FILTER_BYTES;
use recallstore_model::{ErrorCode, ReplicaName, StoreError};
use recallstore_replica::{ApiKey, ExecutionMode, PreparedWrite, RequestResult, WriteResponse};
use recallstore_storage::{MemoryUsage, ReadCause, meter_memory};
use serde_json::value::RawValue;
use tokio::sync::oneshot;

use self::replica_call::ReplicaCall;
use super::ApiResult;
use super::request_runtime::RequestRuntime;
use super::response::MAX_INLINE_BYTES;
use super::session_token::RequestToken;
use crate::activity::{Phase, RequestProfile};
use crate::admission::fair_semaphore::FairPermit;
use crate::admission::request_memory::Reservation;
use crate::admission::tenant::Tenant;

/// A decoded filter takes up to this multiple of the size of its JSON.
const FILTER_EXPANSION: usize = 25;
/// Writes up to this size cannot fill a commit queue, even with one from every connection.
const MAX_UNCOUNTED_WRITE_BYTES: usize = 3 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Workload {
    /// A read that is tried on the event loop first.
    Interactive,
    /// Like `Interactive`, for the preparation of a write.
    Write,
    /// Like `Write`, but it waits for a thread however long the queue is, since it may be a repeat.
    KeyedWrite,
    /// Always runs on a thread.
    Blocking,
    WideScan,
    Audit,
}

impl Workload {
    fn get_read_cause(self) -> ReadCause {
        match self {
            Self::Write | Self::KeyedWrite => ReadCause::WritePlanning,
            Self::Interactive | Self::Blocking | Self::WideScan => ReadCause::SearchEntries,
            Self::Audit => ReadCause::Other,
        }
    }

    /// Returns the memory that a request needs if its call holds `metered_bytes` of log entries.
    fn estimate_memory(self, metered_bytes: usize) -> usize {
        match self {
            // An update copies what it has read into its frame, and the commit copies the frame.
            Self::Write | Self::KeyedWrite => 3 * metered_bytes,
            // One audit runs at a time, and it keeps little of what it reads.
            Self::Audit => 0,
            Self::Interactive | Self::Blocking | Self::WideScan => metered_bytes,
        }
    }
}

pub(super) struct RequestExecutor {
    /// Whether the client prefers another replica for this request.
    pub is_displaced: bool,
    /// The replica that has sent the request, if it arrived on the peer port.
    pub peer_name: Option<ReplicaName>,
    /// The caller's key, unless it is the root key. It can be revoked while the request waits.
    pub key: Option<Arc<ApiKey>>,
    /// A call that needs more memory is refused. Only a search has no other bound.
    pub max_call_bytes: usize,
    pub token: RequestToken,
    pub profile: RequestProfile,
    runtime: &'static RequestRuntime,
    tenant: Tenant,
    /// Covers all that the request has received, decoded and read so far.
    memory: Reservation,
    has_submitted_write: bool,
    is_forwarded: bool,
}

impl RequestExecutor {
    pub fn new(runtime: &'static RequestRuntime, tenant: Tenant, headers: &Headers) -> Self {
        let memory = Reservation::new(&runtime.pools.memory);
        Self {
            is_displaced: false,
            peer_name: None,
            key: None,
            max_call_bytes: usize::MAX,
            token: RequestToken::new(runtime, headers),
            profile: RequestProfile::start(&runtime.activity),
            runtime,
            tenant,
            memory,
            has_submitted_write: false,
            is_forwarded: false,
        }
    }

    /// Fails if `key` is revoked. A key is marked before any later write becomes visible, so a read
    /// that precedes a successful check has seen no such write.
    pub fn check_key(&self) -> ApiResult<()> {
        self.key.as_deref().map_or(Ok(()), ApiKey::check_not_revoked)
    }

    pub fn tenant(&self) -> Tenant {
        self.tenant
    }

    /// Charges the rest of the request to the assistant or prefix `name`.
    pub fn set_assistant(&mut self, name: &str) {
        self.tenant = self.tenant.with_assistant(name);
        self.profile.set_assistant(name);
    }

    /// Records that the answer comes from other replicas, which may commit the request if `is_write`.
    pub fn mark_forwarded(&mut self, is_write: bool) {
        self.is_forwarded = true;
        self.profile.enter_phase(Phase::Forwarding);
        self.has_submitted_write |= is_write;
    }

    pub fn is_forwarded(&self) -> bool {
        self.is_forwarded
    }

    pub fn memory(&self) -> &Reservation {
        &self.memory
    }

    /// Reserves `byte_count` more bytes until the response is built.
    pub async fn reserve_memory(&mut self, byte_count: usize) -> ApiResult<()> {
        let total_bytes = self.memory.byte_count() + byte_count;
        if !self.memory.try_resize(self.tenant, total_bytes) {
            let previous_phase = self.profile.enter_phase(Phase::MemoryWait);
            self.memory.resize(self.tenant, total_bytes).await?;
            self.profile.enter_phase(previous_phase);
        }
        Ok(())
    }

    /// Like `reserve_memory`, but fails instead of waiting.
    pub fn try_reserve_memory(&mut self, byte_count: usize) -> ApiResult<()> {
        self.memory.resize_or_refuse(self.tenant, self.memory.byte_count() + byte_count)
    }

    /// Releases all but `byte_count` bytes of the reservation.
    pub fn reduce_memory(&mut self, byte_count: usize) {
        self.memory.try_resize(self.tenant, byte_count);
    }

    /// Ends the request, and returns the reservation for a response that holds `byte_count` bytes.
    pub fn finish_request(&mut self, byte_count: usize) -> ApiResult<Reservation> {
        let mut memory = self.memory.take();
        match memory.resize_or_refuse(self.tenant, byte_count) {
            // A refusal would claim that nothing was written.
            Err(error) if !self.has_submitted_write => Err(error),
            _ => Ok(memory),
        }
    }

    /// Runs `call`, which must write nothing, and repeats it as needed: after its disk reads, on a
    /// blocking thread if it is long, after a wait for memory, and once the watermark has the
    /// entry that its token needs. The memory of its result stays reserved.
    pub async fn call_replica<T: Send + 'static>(
        &mut self,
        workload: Workload,
        call: impl Fn(ExecutionMode) -> RequestResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.call_resumably(workload, move |mode| std::future::ready(call(mode))).await
    }

    /// Like `call_replica`, for a call that is pending during its disk reads, and then resumes.
    pub fn call_resumably<T: Send + 'static, F: Future<Output = RequestResult<T>> + Unpin>(
        &mut self,
        workload: Workload,
        start_call: impl Fn(ExecutionMode) -> F + Send + 'static,
    ) -> impl Future<Output = ApiResult<T>> {
        ReplicaCall::new(self, workload).run(start_call)
    }

    /// Runs `job`, which parses or renders about `byte_count` bytes, inline if it is short.
    /// Its memory must be reserved already.
    pub async fn process_bytes<T: Send + 'static>(
        &mut self,
        byte_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        if byte_count <= MAX_INLINE_BYTES { Ok(job()) } else { Box::pin(self.run_job(job)).await }
    }

    /// Runs `job` once on a blocking thread. Its memory must be reserved already.
    pub async fn run_job<T: Send + 'static>(
        &mut self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        self.run_with_reservation(Workload::Blocking, |_| job()).await
    }

    /// Decodes a filter of which the request will hold `copy_count` copies.
    pub async fn parse_filter(
        &mut self,
        json: Box<RawValue>,
        copy_count: usize,
    ) -> ApiResult<Filter> {
        let byte_count = json.get().len();
        // A larger filter is refused before it is decoded.
        if byte_count <= MAX_FILTER_BYTES {
            self.reserve_memory(copy_count * FILTER_EXPANSION * byte_count).await?;
        }
        self.process_bytes(byte_count, move || Filter::parse(json.get())).await?
    }

    /// Submits `write` within the tenant's share of the commit queue, and waits for its result.
    pub async fn commit_write(&mut self, write: PreparedWrite) -> ApiResult<WriteResponse> {
        self.commit_with_guard(write, ()).await
    }

    /// Like `commit_write`, but keeps `guard` until the write has its result, also if the request
    /// is dropped before.
    pub async fn commit_with_guard(
        &mut self,
        mut write: PreparedWrite,
        guard: impl Send + 'static,
    ) -> ApiResult<WriteResponse> {
        self.profile.enter_phase(Phase::Commit);
        write.api_key = self.key.clone();
        let queue_permit = match write.byte_count() {
            ..=MAX_UNCOUNTED_WRITE_BYTES => None,
            byte_count => Some(self.acquire_commit_queue(byte_count).await?),
        };
        self.has_submitted_write = true;
        // The callback owns both, because the write stays queued if its client disconnects.
        let memory = self.memory.take();
        let (sender, receiver) = oneshot::channel();
        let send_result = move |result| {
            drop((queue_permit, guard));
            _ = sender.send((result, memory));
        };
        self.runtime.replica.submit_write(write, Box::new(send_result));
        let result;
        (result, self.memory) = receiver.await.map_err(|_| {
            StoreError::new(ErrorCode::ReplicationTimeout, "the result of the write was lost")
        })?;
        result
    }

    async fn acquire_commit_queue(&self, byte_count: usize) -> ApiResult<FairPermit> {
        let pools = &self.runtime.pools;
        let is_small = byte_count <= self.runtime.replica.config().settings.small_write_bytes;
        let queue = if is_small { &pools.small_writes } else { &pools.large_writes };
        // A write that exceeds a tenant's share takes all of that share.
        queue.acquire(self.tenant, byte_count.min(queue.capacity() / 2)).await
    }

    /// Runs `job` on a thread, where its reads enlarge the reservation beyond `base_bytes` as long
    /// as that needs no wait.
    async fn run_on_thread<T: Send + 'static>(
        &mut self,
        workload: Workload,
        base_bytes: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<(T, MemoryUsage)> {
        let (tenant, max_call_bytes) = (self.tenant, self.max_call_bytes);
        let run_metered_job = move |memory: &Arc<Mutex<Reservation>>| {
            workload.get_read_cause().assign_to_thread();
            let memory = memory.clone();
            let try_grow = move |metered_bytes| {
                let required_bytes = base_bytes + workload.estimate_memory(metered_bytes);
                let mut memory = memory.lock();
                metered_bytes <= max_call_bytes
                    && (required_bytes <= memory.byte_count()
                        || memory.try_resize(tenant, required_bytes))
            };
            meter_memory(0, Box::new(try_grow), job)
        };
        self.run_with_reservation(workload, run_metered_job).await
    }

    /// Shares the reservation with `job`, which continues if the client disconnects.
    async fn run_with_reservation<T: Send + 'static>(
        &mut self,
        workload: Workload,
        job: impl FnOnce(&Arc<Mutex<Reservation>>) -> T + Send + 'static,
    ) -> ApiResult<T> {
        let pools = &self.runtime.pools;
        let pool = match workload {
            Workload::WideScan => &pools.scan_threads,
            Workload::Audit => &pools.audit_thread,
            _ => &pools.request_threads,
        };
        let previous_phase = self.profile.enter_phase(Phase::ThreadWait);
        let thread_permit = match workload {
            Workload::KeyedWrite => {
                pool.threads().acquire_without_queue_limit(self.tenant, 1).await?
            }
            _ => pool.threads().acquire(self.tenant, 1).await?,
        };
        self.profile.enter_phase(previous_phase);
        let memory = Arc::new(Mutex::new(self.memory.take()));
        let job_memory = memory.clone();
        let result =
            pool.run_job(thread_permit, self.profile.meter_job(move || job(&job_memory))).await;
        self.memory = memory.lock().take();
        self.check_key().and(result)
    }
}

pub(super) fn build_search_size_error(max_bytes: usize) -> StoreError {
    StoreError::invalid_request(format!(
        "the results need more than the {} MiB of RAM that this replica has for one search; lower k",
        max_bytes >> 20
    ))
}
