//! The `run` command: the main job at one or more rates.

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::cpu::CpuMeter;
use crate::driver::Target;
use crate::loader::wait_until_converged;
use crate::open_loop::{Schedule, run_schedule};
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::report::{RateReport, publish_report};
use crate::statistics::summarize_series;
use crate::threads::run_on_threads;
use crate::workload::{Popularity, compute_assistant_sizes};

/// Lets the threads start before the first arrival.
const START_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct MainJobOptions {
    /// Memories to load first
    #[arg(long = "memories", value_name = "COUNT", default_value = "200000")]
    memory_count: NonZero<u64>,
    /// Sizes of further assistants to load, such as 1000000
    #[arg(long = "extra-assistants", value_name = "SIZE,...", value_delimiter = ',')]
    extra_sizes: Vec<u32>,
    /// Searches plus writes per second. Several rates run in turn on the same cluster
    #[arg(long = "rate", value_name = "RATE,...", value_delimiter = ',', default_value = "2000")]
    rates: Vec<NonZero<u32>>,
    /// Measured seconds at each rate
    #[arg(long = "seconds", value_name = "SECONDS", default_value = "30")]
    duration_seconds: NonZero<u32>,
    /// Seconds at each rate before the measurement. Their answers are verified too
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    warmup_seconds: u32,
    /// Limit on concurrent operations. Time spent waiting for it counts as latency
    #[arg(long, value_name = "COUNT", default_value = "4096")]
    max_in_flight: NonZero<u32>,
    #[command(flatten)]
    popularity: Popularity,
}

pub fn run_main_job(
    target: &impl Target,
    common: &CommonOptions,
    options: &MainJobOptions,
) -> Result<()> {
    let mut sizes = compute_assistant_sizes(options.memory_count.get());
    sizes.extend(&options.extra_sizes);
    let recorder = common.load_workload(target, sizes)?;
    let thread_count = common.thread_count();
    let warmup = Duration::from_secs(options.warmup_seconds.into());
    let duration = Duration::from_secs(options.duration_seconds.get().into());
    for (rate_index, rate) in (0..).zip(&options.rates) {
        let schedule = Schedule {
            start: Instant::now() + START_DELAY,
            workload_time: (warmup + duration) * rate_index,
            warmup,
            duration,
            operations_per_second: f64::from(rate.get()) / thread_count as f64,
            max_in_flight: options.max_in_flight.get().div_ceil(thread_count as u32),
            popularity: options.popularity,
        };
        let report = measure_rate(target, &recorder, thread_count, schedule)?;
        publish_report(&report, &report.verification, common.json)?;
    }
    Ok(())
}

fn measure_rate<T: Target>(
    target: &T,
    recorder: &Arc<Recorder<T::Driver>>,
    thread_count: usize,
    schedule: Schedule,
) -> Result<RateReport> {
    let measurement_start = schedule.start + schedule.warmup;
    let create_task = |index, driver| run_schedule(Arc::clone(recorder), driver, index, schedule);
    let (threads, [server_meter, generator_meter]) = std::thread::scope(|scope| {
        let senders = scope.spawn(|| run_on_threads(target, thread_count, create_task));
        std::thread::sleep(measurement_start.saturating_duration_since(Instant::now()));
        let meters = [target.list_process_ids(), vec![std::process::id()]].map(CpuMeter::new);
        (senders.join().expect("a thread panicked"), meters)
    });
    let threads = threads?;
    let elapsed_seconds = measurement_start.elapsed().as_secs_f64();
    let generator_seconds = generator_meter.read_seconds();
    // Replication that lags behind the acknowledgements is part of the cost.
    wait_until_converged(target)?;
    let convergence_seconds = measurement_start.elapsed().as_secs_f64() - elapsed_seconds;
    let server_seconds = server_meter.read_seconds();

    let verification = recorder.verify_searches();
    let searches = summarize_series(threads.iter().flat_map(|thread| &thread.searches));
    let writes = summarize_series(threads.iter().map(|thread| &thread.writes));
    let success_count = searches.success_count + writes.success_count;
    let correct_count = success_count.saturating_sub(verification.wrong_count) as f64;
    Ok(RateReport {
        seed: recorder.workload.seed,
        offered_per_second: (schedule.operations_per_second * thread_count as f64).round(),
        correct_per_second: correct_count / elapsed_seconds,
        correct_per_core_second: server_seconds.map(|seconds| correct_count / seconds),
        server_cores: server_seconds.map(|seconds| seconds / elapsed_seconds),
        generator_cores: generator_seconds.map(|seconds| seconds / elapsed_seconds),
        elapsed_seconds,
        convergence_seconds,
        searches,
        searches_by_size: std::array::from_fn(|class| {
            summarize_series(threads.iter().map(|thread| &thread.searches[class]))
        }),
        writes,
        start_delay: summarize_series(threads.iter().map(|thread| &thread.start_delays)),
        verification,
    })
}
