//! The `disk-use` command: space and write amplification under sustained overwrites and deletes.

use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::JoinSet;

use super::compare_digests;
use crate::disk::{DiskMeter, sum_allocated_bytes};
use crate::driver::{RecallstoreDriver, RecallstoreTarget};
use crate::figures::Figures;
use crate::main_job::{MainJob, MainJobOptions};
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::report::print_report;
use crate::threads::run_on_threads;
use crate::workload::{Operation, OperationKind, SESSIONS_PER_ASSISTANT, Workload};

const WRITERS_PER_THREAD: usize = 64;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const PRINTED_SAMPLE_COUNT: u32 = 10;

#[derive(clap::Args)]
pub struct DiskUseOptions {
    /// Further writes per second, to uniformly chosen memories: 80% updates, 10% deletes, 10% adds
    #[arg(long, value_name = "RATE", default_value = "2000")]
    overwrite_rate: NonZero<u32>,
    #[command(flatten)]
    job: MainJobOptions,
}

pub fn run_disk_use(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &DiskUseOptions,
) -> Result<()> {
    let mut job = MainJob::load(target, common, &options.job.traffic)?;
    let recorder = Arc::clone(&job.recorder);
    job.measure_during(Duration::ZERO, || measure_disk_use(target, common, options, &recorder))?;
    compare_digests(target)
}

fn measure_disk_use(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &DiskUseOptions,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
) -> Result<Figures> {
    let directory = target.get_last_replica()?.directory.join("data");
    let memory_bytes = estimate_memory_bytes(&recorder.workload);
    let (start, duration) = (Instant::now(), options.job.duration());
    let (meter, deadline) = (DiskMeter::new(Some(&directory)), start + duration);
    let (mut ratios, mut printed_count) = (Vec::new(), 0);
    let stored_count = thread::scope(|scope| {
        let (thread_count, rate) = (common.thread_count(), options.overwrite_rate);
        let writers =
            scope.spawn(move || overwrite_memories(target, recorder, thread_count, rate, deadline));
        while !writers.is_finished() {
            let live_bytes = recorder.count_live_memories() as f64 * memory_bytes;
            let ratio = sum_allocated_bytes(&directory) / live_bytes;
            ratios.push(ratio);
            if start.elapsed() >= duration * printed_count / PRINTED_SAMPLE_COUNT {
                let sample = Figures::new(format!("at {} s", start.elapsed().as_secs()));
                let sample = sample.with("live_mb", live_bytes / 1e6).with("disk_ratio", ratio);
                print_report(&sample, common.json)?;
                printed_count += 1;
            }
            thread::sleep(SAMPLE_INTERVAL);
        }
        writers.join().expect("a thread panicked")
    })? as f64;
    let stored_bytes = stored_count * memory_bytes * target.count_replicas_on_disk() as f64;
    let late_ratios = &ratios[ratios.len() / 2..];
    Ok(Figures::new("disk-use")
        .with("stored_per_second", stored_count / start.elapsed().as_secs_f64())
        .with("second_half_mean_ratio", late_ratios.iter().sum::<f64>() / late_ratios.len() as f64)
        .with("max_ratio", ratios.iter().copied().fold(0.0, f64::max))
        .with(
            "write_amplification",
            meter.read_traffic().map(|io| io.written_bytes / stored_bytes),
        ))
}

/// Returns the mean size of a memory's id, text, metadata and vector.
fn estimate_memory_bytes(workload: &Workload) -> f64 {
    const SAMPLE_COUNT: u32 = 10_000;
    let count_bytes = |index| {
        let (id, content) = (workload.generate_id(0, index), workload.generate_content(0, index));
        let vector_bytes = size_of_val(content.embedding.as_slice());
        id.len() + content.text.len() + content.metadata_json.len() + vector_bytes
    };
    (0..SAMPLE_COUNT).map(count_bytes).sum::<usize>() as f64 / f64::from(SAMPLE_COUNT)
}

/// Writes until `deadline`. Returns the number of contents stored, the main job's included.
fn overwrite_memories(
    target: &RecallstoreTarget,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
    thread_count: usize,
    rate: NonZero<u32>,
    deadline: Instant,
) -> Result<usize> {
    let interval = Duration::from_secs((thread_count * WRITERS_PER_THREAD) as u64) / rate.get();
    let sizes = recorder.workload.assistant_sizes.iter().enumerate();
    let owners: Arc<[usize]> =
        sizes.flat_map(|(index, &size)| std::iter::repeat_n(index, size as usize)).collect();
    let initial_count = recorder.count_stored_contents();
    run_on_threads(target, thread_count, |_, driver| {
        let create_writer = |_| {
            let (recorder, driver, owners) = (recorder.clone(), driver.clone(), owners.clone());
            async move {
                let mut due_at = Instant::now() + interval.mul_f64(fastrand::f64());
                while due_at.max(Instant::now()) < deadline {
                    tokio::time::sleep_until(due_at.into()).await;
                    // The recorder accounts for failures, which lower the reported rate.
                    let _ = recorder.run_operation(&driver, generate_write(&owners)).await;
                    due_at += interval;
                }
            }
        };
        let writers: JoinSet<_> = (0..WRITERS_PER_THREAD).map(create_writer).collect();
        async { Ok(writers.join_all().await) }
    })?;
    Ok(recorder.count_stored_contents() - initial_count)
}

/// `owners` has the assistant index of each loaded memory.
fn generate_write(owners: &[usize]) -> Operation {
    // An odd selector chooses uniformly, which is the worst case for compaction.
    let selector = fastrand::u32(..) | 1;
    let kind = match fastrand::u8(..10) {
        0 => OperationKind::Add,
        1 => OperationKind::Delete { selector },
        _ => OperationKind::Update { selector },
    };
    let assistant_index = owners[fastrand::usize(..owners.len())];
    Operation { assistant_index, session_index: fastrand::usize(..SESSIONS_PER_ASSISTANT), kind }
}
