//! The `run` command: the main job at one or more rates.

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::cpu::{CpuMeter, read_steal_seconds};
use crate::disk::DiskMeter;
use crate::driver::Target;
use crate::figures::Figures;
use crate::loader::wait_until_converged;
use crate::open_loop::{Measurements, Schedule, run_schedule};
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::report::{RateReport, print_report, publish_report};
use crate::statistics::summarize_series;
use crate::threads::run_on_batching_threads;
use crate::workload::{TrafficShape, compute_assistant_sizes};

/// Lets the threads start before the first arrival.
const START_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct MainJobOptions {
    /// Measured seconds at each rate
    #[arg(long = "seconds", value_name = "SECONDS", default_value = "30")]
    duration_seconds: NonZero<u32>,
    #[command(flatten)]
    pub traffic: TrafficOptions,
}

impl MainJobOptions {
    pub fn duration(&self) -> Duration {
        Duration::from_secs(self.duration_seconds.get().into())
    }
}

#[derive(Clone, clap::Args)]
pub struct TrafficOptions {
    /// Memories to load first
    #[arg(long = "memories", value_name = "COUNT", default_value = "200000")]
    memory_count: NonZero<u64>,
    /// Sizes of further assistants to load, such as 1000000
    #[arg(long = "extra-assistants", value_name = "SIZE,...", value_delimiter = ',')]
    extra_sizes: Vec<u32>,
    /// Further assistants to load, which have one memory each and get no traffic
    #[arg(long = "idle-assistants", value_name = "COUNT")]
    idle_assistant_count: Option<NonZero<usize>>,
    /// Searches plus writes per second. A plain `run` measures several rates in turn
    #[arg(long = "rate", value_name = "RATE,...", value_delimiter = ',', default_value = "2000")]
    rates: Vec<NonZero<u32>>,
    /// Seconds at each rate before the measurement. Their answers are verified too
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    warmup_seconds: u32,
    /// Limit on concurrent operations. Time spent waiting for it counts as latency
    #[arg(long, value_name = "COUNT", default_value = "4096")]
    max_in_flight: NonZero<u32>,
    #[command(flatten)]
    shape: TrafficShape,
}

pub fn run_main_job(
    target: &impl Target,
    common: &CommonOptions,
    options: &MainJobOptions,
) -> Result<()> {
    let mut job = MainJob::load(target, common, &options.traffic)?;
    for &rate in &options.traffic.rates {
        let report = job.measure_rate(rate, options.duration(), || Ok(()))?;
        publish_report(&report, &report.verification, common.json)?;
    }
    Ok(())
}

/// A loaded workload, whose traffic can be measured several times.
pub struct MainJob<'a, T: Target> {
    target: &'a T,
    common: &'a CommonOptions,
    options: &'a TrafficOptions,
    pub recorder: Arc<Recorder<T::Driver>>,
    workload_time: Duration,
}

impl<'a, T: Target> MainJob<'a, T> {
    pub fn load(
        target: &'a T,
        common: &'a CommonOptions,
        options: &'a TrafficOptions,
    ) -> Result<Self> {
        if let Some(count) = options.idle_assistant_count {
            common.load_workload(target, vec![1; count.get()])?;
        }
        let mut sizes = compute_assistant_sizes(options.memory_count.get());
        sizes.extend(&options.extra_sizes);
        let recorder = common.load_workload(target, sizes)?;
        Ok(Self { target, common, options, recorder, workload_time: Duration::ZERO })
    }

    /// Runs `scenario` under traffic at the first rate, and prints the figures of both.
    pub fn measure_during(
        &mut self,
        min_duration: Duration,
        scenario: impl FnOnce() -> Result<Figures>,
    ) -> Result<()> {
        let as_json = self.common.json;
        let run_scenario = || print_report(&scenario()?, as_json);
        let report = self.measure_rate(self.options.rates[0], min_duration, run_scenario)?;
        publish_report(&report.to_figures("main job"), &report.verification, as_json)
    }

    /// Measures the main job while the assistants of `neighbor` get `rate` operations per second.
    pub fn measure_with_neighbor(
        &mut self,
        duration: Duration,
        label: &str,
        neighbor: &Arc<Recorder<T::Driver>>,
        rate: NonZero<u32>,
    ) -> Result<()> {
        let (target, common, schedule) =
            (self.target, self.common, self.plan_schedule(rate, duration));
        self.measure_during(duration, || {
            let schedule = Schedule {
                start: Instant::now() + START_DELAY,
                warmup: Duration::ZERO,
                ..schedule
            };
            let threads = send_traffic(target, common, neighbor, &schedule, &Arc::default())?;
            let searches = summarize_series(threads.iter().flat_map(|thread| &thread.searches));
            let writes = summarize_series(threads.iter().map(|thread| &thread.writes));
            Ok(Figures::new(label)
                .with("search_p50_ms", searches.p50_ms)
                .with("search_p99_ms", searches.p99_ms)
                .with("write_p99_ms", writes.p99_ms))
        })?;
        let verification = neighbor.verify_searches();
        publish_report(&verification, &verification, common.json)
    }

    fn plan_schedule(&self, rate: NonZero<u32>, duration: Duration) -> Schedule {
        let thread_count = self.common.thread_count();
        Schedule {
            start: Instant::now() + START_DELAY,
            workload_time: self.workload_time,
            warmup: Duration::from_secs(self.options.warmup_seconds.into()),
            duration,
            rates: vec![(Duration::ZERO, f64::from(rate.get()) / thread_count as f64)],
            max_in_flight: self.options.max_in_flight.get().div_ceil(thread_count as u32),
            shape: self.options.shape,
        }
    }

    /// Calls `action` after the warm-up, and sends until it has returned and `min_duration` is over.
    fn measure_rate(
        &mut self,
        rate: NonZero<u32>,
        min_duration: Duration,
        action: impl FnOnce() -> Result<()>,
    ) -> Result<RateReport> {
        let (target, common, recorder) = (self.target, self.common, &self.recorder);
        let schedule = self.plan_schedule(rate, min_duration);
        let measurement_start = schedule.start + schedule.warmup;
        let is_extended = Arc::new(AtomicBool::new(true));
        let mut initial_steal_seconds = None;
        let (threads, [server_meter, generator_meter], disk_meter) = std::thread::scope(|scope| {
            let senders =
                scope.spawn(|| send_traffic(target, common, recorder, &schedule, &is_extended));
            std::thread::sleep(measurement_start.saturating_duration_since(Instant::now()));
            let meters = [target.list_process_ids(), vec![std::process::id()]].map(CpuMeter::new);
            initial_steal_seconds = read_steal_seconds();
            let disk_meter = DiskMeter::new(target.get_data_directory());
            // The senders must also stop after a panic, or the scope would never end.
            let result = catch_unwind(AssertUnwindSafe(action));
            is_extended.store(false, Ordering::Relaxed);
            result.unwrap_or_else(|panic| resume_unwind(panic))?;
            anyhow::Ok((senders.join().expect("a thread panicked")?, meters, disk_meter))
        })?;
        self.workload_time += Duration::from_secs(schedule.start.elapsed().as_secs());
        let elapsed_seconds = measurement_start.elapsed().as_secs_f64();
        let generator_seconds = generator_meter.read_seconds();
        let disk_traffic = disk_meter.read_traffic();
        let steal_seconds = read_steal_seconds().zip(initial_steal_seconds);
        // Replication that lags behind the acknowledgements is part of the cost.
        wait_until_converged(target)?;
        let convergence_seconds = measurement_start.elapsed().as_secs_f64() - elapsed_seconds;
        let server_seconds = server_meter.read_seconds();

        let verification = recorder.verify_searches();
        let searches = summarize_series(threads.iter().flat_map(|thread| &thread.searches));
        let writes = summarize_series(threads.iter().map(|thread| &thread.writes));
        let success_count = searches.success_count + writes.success_count;
        let correct_count = success_count.saturating_sub(verification.wrong_count) as f64;
        let search_count = searches.success_count as f64;
        Ok(RateReport {
            seed: recorder.workload.seed,
            offered_per_second: rate.get().into(),
            correct_per_second: correct_count / elapsed_seconds,
            correct_per_core_second: server_seconds.map(|seconds| correct_count / seconds),
            server_cores: server_seconds.map(|seconds| seconds / elapsed_seconds),
            generator_cores: generator_seconds.map(|seconds| seconds / elapsed_seconds),
            steal_cores: steal_seconds.map(|(last, first)| (last - first) / elapsed_seconds),
            disk_written_mb_per_second: disk_traffic
                .map(|disk| disk.written_bytes / 1e6 / elapsed_seconds),
            elapsed_seconds,
            convergence_seconds,
            peak_memory_mb: target.read_peak_memory_bytes().map(|bytes| (bytes >> 20) as f64),
            disk_reads_per_search: disk_traffic.map(|disk| disk.read_count / search_count),
            disk_read_kb_per_search: disk_traffic.map(|disk| disk.read_bytes / 1e3 / search_count),
            searches,
            searches_by_size: std::array::from_fn(|class| {
                summarize_series(threads.iter().map(|thread| &thread.searches[class]))
            }),
            writes,
            start_delay: summarize_series(threads.iter().map(|thread| &thread.start_delays)),
            verification,
        })
    }
}

pub fn send_traffic<T: Target>(
    target: &T,
    common: &CommonOptions,
    recorder: &Arc<Recorder<T::Driver>>,
    schedule: &Schedule,
    is_extended: &Arc<AtomicBool>,
) -> Result<Vec<Measurements>> {
    let batch_interval = Duration::from_micros(common.batch_interval_us.into());
    run_on_batching_threads(target, common.thread_count(), batch_interval, |index, driver| {
        run_schedule(Arc::clone(recorder), driver, index, schedule.clone(), Arc::clone(is_extended))
    })
}
