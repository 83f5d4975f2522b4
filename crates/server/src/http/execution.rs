//! Decides on which thread the work of a request runs.

use std::time::Duration;

use recallstore_model::ErrorCode;
use recallstore_replica::{ReadMode, RequestError, RequestResult, collect_deferred_reads};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::blocking_pool::Share;
use super::{Api, ApiResult};

/// JSON of this size takes well under a millisecond to parse or render.
pub(super) const MAX_INLINE_BYTES: usize = 128 << 10;
/// Each round repeats the work before it, so a request that needs more goes to a thread.
#[cfg(target_os = "linux")]
const MAX_READ_ROUND_COUNT: u32 = 6;
/// How long a request waits for the watermark to cover its token.
const TOKEN_TIMEOUT: Duration = Duration::from_millis(500);

/// A request holds one of these through all its rounds of reads. Others then wait here, where a
/// cancellation wastes nothing, and not in the device's queue, where they would delay commits.
#[cfg(target_os = "linux")]
static DISK_PERMITS: Semaphore = Semaphore::const_new(12);
/// A longer wait means that the disk is overloaded, so clients must send less (journal/overload.md).
#[cfg(target_os = "linux")]
const DISK_PERMIT_TIMEOUT: Duration = Duration::from_millis(100);

#[cfg(target_os = "linux")]
async fn acquire_disk_permit() -> ApiResult<SemaphorePermit<'static>> {
    let permit = tokio::time::timeout(DISK_PERMIT_TIMEOUT, DISK_PERMITS.acquire()).await;
    permit.map(|permit| permit.expect("never closed")).map_err(|_| {
        let message = format!("the request waited {DISK_PERMIT_TIMEOUT:?} for the disk");
        recallstore_model::StoreError::new(ErrorCode::Overloaded, message)
    })
}

#[derive(Clone, Copy)]
pub(super) enum Workload {
    /// Tried on the event loop first.
    Interactive,
    /// Like `Interactive`, for work that grows with the size of an assistant.
    AssistantScan(Share),
    /// Like `Interactive`, but never refused before its key is looked up, since it may be a repeat.
    KeyedWrite,
    LogRead,
    WideScan,
    Audit,
}

impl Api {
    /// Runs `call`, which must write nothing, and repeats it as needed: after its disk reads, on a
    /// blocking thread if it is long, and after each advance of a watermark that is behind its token.
    pub(super) async fn call_replica<T: Send + 'static>(
        &'static self,
        workload: Workload,
        mut call: impl Fn(ReadMode) -> RequestResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let (pool, mut is_inline) = match workload {
            Workload::Interactive | Workload::AssistantScan(_) | Workload::KeyedWrite => {
                (&self.request_pool, true)
            }
            Workload::LogRead => (&self.request_pool, false),
            Workload::WideScan => (&self.scan_pool, false),
            Workload::Audit => (&self.audit_pool, false),
        };
        let (mut deadline, mut reads, mut read_round_count) = (None, Vec::new(), 0);
        let mut disk_permit: Option<SemaphorePermit<'_>> = None;
        loop {
            disk_permit.take_if(|_| !is_inline);
            // Created before the call, so that an advance during the call is not missed.
            let advanced = self.host.watermark_advanced.notified();
            let result;
            (result, call) = match workload {
                _ if is_inline => {
                    let result;
                    (result, reads) = collect_deferred_reads(reads, || call(ReadMode::NonBlocking));
                    (result, call)
                }
                Workload::KeyedWrite => {
                    pool.run_job_when_possible(move || (call(ReadMode::Blocking), call)).await?
                }
                Workload::AssistantScan(share) => {
                    let permit = share.acquire_permit().await?;
                    let call_with_permit = move || {
                        let _permit = permit;
                        (call(ReadMode::Blocking), call)
                    };
                    pool.run_job(call_with_permit).await?
                }
                _ => pool.run_job(move || (call(ReadMode::Blocking), call)).await?,
            };
            match result {
                Ok(value) => return Ok(value),
                #[cfg(target_os = "linux")]
                Err(RequestError::WouldBlock)
                    if !reads.is_empty() && read_round_count < MAX_READ_ROUND_COUNT =>
                {
                    read_round_count += 1;
                    // A write makes few reads, and would miss its `Recall-Not-After` in the queue.
                    if disk_permit.is_none() && !matches!(workload, Workload::KeyedWrite) {
                        let _admitted = pool.admit_job()?;
                        disk_permit = Some(acquire_disk_permit().await?);
                    }
                    reads = crate::disk_ring::perform_reads(reads).await.unwrap_or_default();
                    is_inline = !reads.is_empty();
                }
                Err(RequestError::WouldBlock) => is_inline = false,
                Err(RequestError::Failed(error)) if error.code == ErrorCode::BehindToken => {
                    (reads, disk_permit) = Default::default();
                    let now = Instant::now();
                    let deadline = *deadline.get_or_insert(now + TOKEN_TIMEOUT);
                    if now >= deadline || timeout_at(deadline, advanced).await.is_err() {
                        return Err(error);
                    }
                }
                Err(RequestError::Failed(error)) => return Err(error),
            }
        }
    }

    /// Runs `job`, which parses or renders about `byte_count` bytes, inline if it is short.
    pub(super) async fn process_bytes<T: Send + 'static>(
        &'static self,
        byte_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> ApiResult<T> {
        if byte_count <= MAX_INLINE_BYTES {
            Ok(job())
        } else {
            self.request_pool.run_job(job).await
        }
    }
}
