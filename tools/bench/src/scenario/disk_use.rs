//! The `disk-use` command: space and write amplification under sustained overwrites and deletes.

use std::num::NonZero;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use recallstore_storage::Directory;
use tokio::task::JoinSet;

use super::compare_digests;
use super::recovery::{Loss, measure_restarts};
use crate::cpu::CpuMeter;
use crate::disk::{DiskMeter, sum_allocated_bytes};
use crate::driver::{RecallstoreDriver, RecallstoreTarget};
use crate::figures::Figures;
use crate::main_job::{MainJob, MainJobOptions};
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::threads::run_on_threads;
use crate::workload::{Operation, OperationKind, SESSIONS_PER_ASSISTANT, Workload};

const WRITERS_PER_THREAD: usize = 128;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct DiskUseOptions {
    /// Further writes per second, to uniformly chosen memories: 80% updates, 10% deletes, 10% adds
    #[arg(long, value_name = "RATE", default_value = "2000")]
    overwrite_rate: NonZero<u32>,
    /// The share of the memories that get those writes
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=100))]
    overwritten_percent: u8,
    /// What the last replica loses afterwards, as in the restart command
    #[arg(long = "then-lose", value_name = "LOSS,...", value_delimiter = ',')]
    losses: Vec<Loss>,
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
    measure_restarts(target, &mut job, &options.losses)?;
    compare_digests(target)
}

fn measure_disk_use(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &DiskUseOptions,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
) -> Result<Figures> {
    let replica = target.get_last_replica()?;
    let directory = replica.directory.join("data");
    let memory_bytes = estimate_memory_bytes(&recorder.workload);
    let (start, duration) = (Instant::now(), options.job.duration());
    let thread_count = common.thread_count();
    thread::scope(|scope| {
        let writers = scope.spawn(|| {
            overwrite_memories(target, recorder, thread_count, options, start + duration)
        });
        // In the first half, garbage accumulates up to its budget.
        thread::sleep(duration / 2);
        let (start, initial_count) = (Instant::now(), recorder.count_stored_contents());
        let disk = DiskMeter::new(Some(&directory));
        let cpu = CpuMeter::new(replica.get_process_id().into_iter().collect());
        let mut samples = Vec::new();
        while !writers.is_finished() {
            let live_bytes = recorder.count_live_memories() as f64 * memory_bytes;
            let measure_ratio =
                |part: Directory| sum_allocated_bytes(&directory.join(part.as_str())) / live_bytes;
            samples.push(Directory::ALL.map(measure_ratio));
            thread::sleep(SAMPLE_INTERVAL);
        }
        writers.join().expect("a thread panicked")?;
        let stored_count = (recorder.count_stored_contents() - initial_count) as f64;
        let stored_bytes = stored_count * memory_bytes * target.count_replicas_on_disk() as f64;
        let amplification = disk.read_traffic().map(|traffic| traffic.written_bytes / stored_bytes);
        Ok(summarize_ratios(&samples)
            .with("stored_per_second", stored_count / start.elapsed().as_secs_f64())
            .with("write_amplification", amplification)
            .with("cpu_us_per_stored", cpu.read_seconds().map(|cpu| cpu * 1e6 / stored_count)))
    })
}

/// Each sample has the size of the log, the rows and the index, relative to the live data.
fn summarize_ratios(samples: &[[f64; 3]]) -> Figures {
    let [log, rows, index] = [0, 1, 2]
        .map(|part| samples.iter().map(|sample| sample[part]).sum::<f64>() / samples.len() as f64);
    Figures::new("disk-use")
        .with("mean_ratio", log + rows + index)
        .with("max_ratio", samples.iter().map(|sample| sample.iter().sum()).fold(0.0, f64::max))
        .with("log_ratio", log)
        .with("rows_ratio", rows)
        .with("index_ratio", index)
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

fn overwrite_memories(
    target: &RecallstoreTarget,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
    thread_count: usize,
    options: &DiskUseOptions,
    deadline: Instant,
) -> Result<()> {
    let interval = Duration::from_secs((thread_count * WRITERS_PER_THREAD) as u64)
        / options.overwrite_rate.get();
    let sizes = recorder.workload.assistant_sizes.iter().enumerate();
    let owners: Vec<usize> =
        sizes.rev().flat_map(|(index, &size)| std::iter::repeat_n(index, size as usize)).collect();
    let owner_count = (owners.len() * usize::from(options.overwritten_percent)).div_ceil(100);
    let owners: Arc<[usize]> = owners[..owner_count].into();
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
    Ok(())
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
