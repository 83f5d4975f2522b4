//! Ends the evaluation of a filter whose result has no receiver (journal/filter-cost.md).

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use recallstore_storage::{RetryCause, StorageError, StorageResult};

thread_local! {
    /// The guard of the job that this thread is running.
    static GUARD: RefCell<Option<Weak<()>>> = const { RefCell::new(None) };
}

/// Returns `job` and a guard. Once the guard is dropped, the job's filters fail with `Cancelled`.
pub fn make_cancellable<T>(job: impl FnOnce() -> T) -> (impl FnOnce() -> T, Arc<()>) {
    let guard = Arc::new(());
    let weak_guard = Arc::downgrade(&guard);
    let run_job = move || {
        GUARD.set(Some(weak_guard));
        let value = job();
        GUARD.set(None);
        value
    };
    (run_job, guard)
}

pub(crate) fn check_not_cancelled() -> StorageResult<()> {
    GUARD.with_borrow(|guard| match guard {
        Some(guard) if guard.strong_count() == 0 => Err(StorageError::Retry(RetryCause::Cancelled)),
        _ => Ok(()),
    })
}
