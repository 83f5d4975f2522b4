//! Stores the initial memories.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::driver::{Driver, Target};
use crate::recorder::Recorder;
use crate::threads::run_on_threads;
use crate::workload::ContentIndex;

const MEMORIES_IN_FLIGHT_PER_THREAD: usize = 2000;
const MAX_SENDERS_PER_THREAD: usize = 128;

/// The assistant index and the first memory of each batch that has not been sent.
type BatchQueue = Mutex<Vec<(usize, ContentIndex)>>;

pub fn load_memories<T: Target>(
    target: &T,
    recorder: &Arc<Recorder<T::Driver>>,
    thread_count: usize,
    batch_size: usize,
) -> Result<()> {
    let sizes = &recorder.workload.assistant_sizes;
    let memory_count: u64 = sizes.iter().copied().map(u64::from).sum();
    eprintln!("loading {memory_count} memories into {} assistants", sizes.len());
    let start = Instant::now();
    let mut batches = Vec::new();
    for (assistant_index, &size) in sizes.iter().enumerate() {
        batches.extend((0..size).step_by(batch_size).map(|first| (assistant_index, first)));
    }
    // A large assistant grows over a long time, so its memories are not adjacent in a log.
    fastrand::Rng::with_seed(recorder.workload.seed).shuffle(&mut batches);
    let largest_batch = sizes.iter().max().map_or(1, |&size| (size as usize).clamp(1, batch_size));
    let sender_count =
        MEMORIES_IN_FLIGHT_PER_THREAD.div_ceil(largest_batch).min(MAX_SENDERS_PER_THREAD);
    let batches = Arc::new(BatchQueue::new(batches));
    run_on_threads(target, thread_count, |_, driver| {
        let create_sender =
            |_| send_batches(driver.clone(), recorder.clone(), batches.clone(), batch_size);
        let senders: JoinSet<_> = (0..sender_count).map(create_sender).collect();
        async { senders.join_all().await.into_iter().collect::<Result<()>>() }
    })
    .context("loading failed")?;
    target.finish_loading()?;
    wait_until_converged(target)?;
    eprintln!("loaded in {:.1?}", start.elapsed());
    Ok(())
}

pub fn wait_until_converged(target: &impl Target) -> Result<()> {
    run_on_threads(target, 1, |_, driver| async move { driver.wait_until_converged().await })?;
    Ok(())
}

async fn send_batches<D: Driver>(
    driver: Arc<D>,
    recorder: Arc<Recorder<D>>,
    batches: Arc<BatchQueue>,
    batch_size: usize,
) -> Result<()> {
    let workload = &recorder.workload;
    let take_batch = || batches.lock().pop();
    while let Some((assistant_index, first)) = take_batch() {
        let indexes = (first..workload.assistant_sizes[assistant_index]).take(batch_size);
        let memories = indexes.map(|index| {
            let id = workload.generate_id(assistant_index, index);
            (id, workload.generate_content(assistant_index, index))
        });
        driver.load_memories(&recorder.build_route(assistant_index, 0), memories.collect()).await?;
    }
    Ok(())
}
