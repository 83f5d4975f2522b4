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

const BATCH_SIZE: usize = 500;
const BATCHES_IN_FLIGHT_PER_THREAD: usize = 4;

/// The assistant index and the first memory of each batch that has not been sent.
type BatchQueue = Mutex<Vec<(usize, ContentIndex)>>;

pub fn load_memories<T: Target>(
    target: &T,
    recorder: &Arc<Recorder<T::Driver>>,
    thread_count: usize,
) -> Result<()> {
    let sizes = &recorder.workload.assistant_sizes;
    let memory_count: u64 = sizes.iter().copied().map(u64::from).sum();
    eprintln!("loading {memory_count} memories into {} assistants", sizes.len());
    let start = Instant::now();
    let mut batches = Vec::new();
    for (assistant_index, &size) in sizes.iter().enumerate() {
        batches.extend((0..size).step_by(BATCH_SIZE).map(|first| (assistant_index, first)));
    }
    // A large assistant grows over a long time, so its memories are not adjacent in a log.
    fastrand::Rng::with_seed(recorder.workload.seed).shuffle(&mut batches);
    let batches = Arc::new(BatchQueue::new(batches));
    run_on_threads(target, thread_count, |_, driver| {
        let create_sender = |_| send_batches(driver.clone(), recorder.clone(), batches.clone());
        let senders: JoinSet<_> = (0..BATCHES_IN_FLIGHT_PER_THREAD).map(create_sender).collect();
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
) -> Result<()> {
    let workload = &recorder.workload;
    let take_batch = || batches.lock().pop();
    while let Some((assistant_index, first)) = take_batch() {
        let indexes = (first..workload.assistant_sizes[assistant_index]).take(BATCH_SIZE);
        let memories = indexes.map(|index| {
            let id = workload.generate_id(assistant_index, index);
            (id, workload.generate_content(assistant_index, index))
        });
        driver.load_memories(&recorder.build_route(assistant_index, 0), memories.collect()).await?;
    }
    Ok(())
}
