//! Lets a call wait for its deferred reads and then resume, instead of starting again
//! (journal/resumable-search.md).
//!
//! Such a call is a future that is pending only where a plain call would fail with
//! `RetryCause::DiskRead`. It registers no waker, because its caller performs the reads.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use crate::{RetryCause, StorageError, StorageResult, get_memory_charge, reduce_memory_charge};

/// Suspends the call until `read` has no deferred read left.
pub fn wait_for_reads<T>(
    mut read: impl FnMut() -> StorageResult<T>,
) -> impl Future<Output = StorageResult<T>> {
    poll_fn(move |_| {
        let charged_bytes = get_memory_charge();
        match read() {
            Err(StorageError::Retry(RetryCause::DiskRead)) => {
                reduce_memory_charge(charged_bytes);
                Poll::Pending
            }
            result => Poll::Ready(result),
        }
    })
}

/// Starts or resumes `call`, which is pending while it has deferred reads.
pub fn poll_call<T>(call: Pin<&mut impl Future<Output = T>>) -> Poll<T> {
    call.poll(&mut Context::from_waker(Waker::noop()))
}

/// Runs `call` for a caller that does not perform deferred reads, and fails instead of suspending it.
pub fn run_without_suspension<T, E: From<RetryCause>>(
    call: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    match poll_call(pin!(call)) {
        Poll::Ready(result) => result,
        Poll::Pending => Err(RetryCause::DiskRead.into()),
    }
}
