//! Runs asynchronous work on threads that each have their own runtime and driver.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use crate::driver::Target;

/// Calls `create_task` with a thread index and a driver on `thread_count` threads, and waits for
/// all the tasks.
pub fn run_on_threads<T, F, Output>(
    target: &T,
    thread_count: usize,
    create_task: impl Fn(usize, Arc<T::Driver>) -> F + Sync,
) -> Result<Vec<Output>>
where
    T: Target,
    F: Future<Output = Result<Output>> + Send + 'static,
    Output: Send + 'static,
{
    run_on_batching_threads(target, thread_count, Duration::ZERO, create_task)
}

/// Like `run_on_threads`, but a thread without work sleeps for `batch_interval` before it polls its
/// timer and its sockets. It then handles all their events after one wake-up.
pub fn run_on_batching_threads<T, F, Output>(
    target: &T,
    thread_count: usize,
    batch_interval: Duration,
    create_task: impl Fn(usize, Arc<T::Driver>) -> F + Sync,
) -> Result<Vec<Output>>
where
    T: Target,
    F: Future<Output = Result<Output>> + Send + 'static,
    Output: Send + 'static,
{
    let run_thread = &|thread_index| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().on_thread_park(move || std::thread::sleep(batch_interval));
        builder.build()?.block_on(async {
            // Waking a spawned task costs no system call, unlike waking the root future.
            tokio::spawn(create_task(thread_index, Arc::new(target.create_driver()?))).await?
        })
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..thread_count).map(|index| scope.spawn(move || run_thread(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect()
    })
}
