//! The `generate` command: one of the generators of a long run, which `tools/peak` starts and
//! summarizes.

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use serde_json::json;

use crate::cpu::CpuMeter;
use crate::driver::{RecallstoreDriver, RecallstoreTarget, wait_until_ready};
use crate::fraction::parse_fraction;
use crate::main_job::send_traffic;
use crate::open_loop::Schedule;
use crate::options::CommonOptions;
use crate::recorder::Recorder;
use crate::report::publish_report;
use crate::start_barrier::agree_on_start_time;
use crate::statistics::{build_counter_timeline, build_timeline};
use crate::threads::run_on_threads;
use crate::verifier::Verification;
use crate::workload::{Placement, TrafficShape, compute_assistant_sizes};

/// After the traffic, every member of its shard gets a search for each of this many assistants.
const PROBED_ASSISTANT_COUNT: usize = 200;

#[derive(clap::Args)]
pub struct GenerateOptions {
    /// Memories that all generators load together
    #[arg(long = "memories", value_name = "COUNT")]
    memory_count: NonZero<u64>,
    /// The rates of all generators together, which follow each other without a pause
    #[arg(long, value_name = "RATExSECONDS,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = parse_step)]
    steps: Vec<(NonZero<u32>, Duration)>,
    /// Number of generators. Each has assistants of its own, and waits until all have loaded theirs
    #[arg(long = "generators", value_name = "COUNT", default_value = "1")]
    generator_count: NonZero<u64>,
    /// Index of this generator, from 0
    #[arg(long = "index", value_name = "INDEX", default_value_t = 0)]
    generator_index: u64,
    /// A name that all generators of this run share, and that no earlier run of the cluster had
    #[arg(long, value_name = "NAME", default_value = "default")]
    run_name: String,
    /// Share of all operations that go to one assistant of generator 0
    #[arg(long = "hot-assistant-share", default_value_t = 0.0, value_parser = parse_fraction)]
    hot_assistant_share: f64,
    /// Index of this generator's region. Without it, the second of two replicas is measured as one
    /// member of twelve
    #[arg(long = "region", value_name = "INDEX")]
    region_index: Option<usize>,
    /// Send each request to a random replica of the region
    #[arg(long)]
    no_affinity: bool,
    /// Limit on each thread's concurrent operations. Time spent waiting for it counts as latency
    #[arg(long, value_name = "COUNT", default_value = "16384")]
    max_in_flight: NonZero<u32>,
    #[command(flatten)]
    shape: TrafficShape,
}

fn parse_step(text: &str) -> Result<(NonZero<u32>, Duration)> {
    let (rate, seconds) = text.split_once('x').context("expected RATExSECONDS")?;
    Ok((rate.parse()?, Duration::from_secs(seconds.parse()?)))
}

/// Prints lines of JSON: the load, the start, the timeline, the convergence, and the verification.
pub fn run_generator(
    target: &RecallstoreTarget,
    common: &CommonOptions,
    options: &GenerateOptions,
) -> Result<()> {
    let (generator_index, generator_count) =
        (options.generator_index, options.generator_count.get());
    ensure!(
        generator_index < generator_count,
        "--index is {generator_index}, but must be below --generators, which is {generator_count}"
    );
    let (has_affinity, replica_count) = (!options.no_affinity, target.region_size());
    let common = &common.with_placement(match options.region_index {
        Some(region_index) => Placement::Region { region_index, replica_count, has_affinity },
        None => Placement::SteadyState { has_affinity },
    });
    run_on_threads(target, 1, |_, driver| wait_until_ready(driver.client.list_replicas()))?;
    println!("{}", json!({"load_start_time": read_unix_time()?}));
    let own_memory_count = options.memory_count.get().div_ceil(generator_count);
    let recorder = common.load_workload(target, compute_assistant_sizes(own_memory_count))?;
    println!("{}", json!({"load_end_time": read_unix_time()?}));

    let start_time =
        agree_on_start_time(target, &options.run_name, generator_index, generator_count)?;
    println!("{}", json!({"start_time": start_time}));
    let delay = Duration::try_from_secs_f64(start_time - read_unix_time()?).unwrap_or_default();
    let schedule = plan_schedule(options, common.thread_count(), Instant::now() + delay);
    let cpu_meter = CpuMeter::new(vec![std::process::id()]);
    let threads = send_traffic(target, common, &recorder, &schedule, &Arc::default())?;
    let end = Instant::now();
    let timeline = json!({
        "cpu_seconds": cpu_meter.read_seconds(),
        "searches": build_timeline(threads.iter().flat_map(|thread| &thread.searches)),
        "writes": build_timeline(threads.iter().map(|thread| &thread.writes)),
        "start_delays": build_timeline(threads.iter().map(|thread| &thread.start_delays)),
        "attempts": build_counter_timeline(threads.iter().map(|thread| &*thread.counters)),
    });
    println!("{timeline}");
    run_on_threads(target, 1, |_, driver| async move { driver.wait_for_all_members().await })?;
    println!("{}", json!({"convergence_seconds": end.elapsed().as_secs_f64()}));
    let mut verification = recorder.verify_searches();
    verification.merge_from(probe_members(target, &recorder)?);
    publish_report(&verification, &verification, true)
}

fn read_unix_time() -> Result<f64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64())
}

/// Divides each rate among all generators, and this one's part among its `thread_count` threads.
fn plan_schedule(options: &GenerateOptions, thread_count: usize, start: Instant) -> Schedule {
    let hot_share = if options.generator_index == 0 { options.hot_assistant_share } else { 0.0 };
    let own_share =
        hot_share + (1.0 - options.hot_assistant_share) / options.generator_count.get() as f64;
    let (mut rates, mut duration) = (Vec::new(), Duration::ZERO);
    for (rate, step_duration) in &options.steps {
        rates.push((duration, f64::from(rate.get()) * own_share / thread_count as f64));
        duration += *step_duration;
    }
    let hot_share = hot_share / own_share;
    Schedule {
        start,
        workload_time: Duration::ZERO,
        warmup: Duration::ZERO,
        duration,
        rates,
        max_in_flight: options.max_in_flight.get(),
        shape: TrafficShape { constant_live_count: true, hot_share, ..options.shape },
    }
}

/// Checks that the members of a shard give the same answers, which must be the exact ones for all
/// writes of the run. The cluster must have converged.
fn probe_members(
    target: &RecallstoreTarget,
    recorder: &Arc<Recorder<RecallstoreDriver>>,
) -> Result<Verification> {
    let failures = run_on_threads(target, 1, |_, driver| {
        let (recorder, placements) = (Arc::clone(recorder), target.list_member_placements());
        async move {
            let mut failures = Verification::default();
            for index in
                recorder.list_verifiable_assistants().into_iter().take(PROBED_ASSISTANT_COUNT)
            {
                let probes =
                    placements.iter().map(|each| recorder.probe_replica(&driver, index, *each));
                for error in join_all(probes).await.into_iter().filter_map(Result::err) {
                    failures
                        .record_wrong_answer(format!("a search after the run failed: {error:?}"));
                }
            }
            Ok(failures)
        }
    })?;
    let mut verification = recorder.verify_searches();
    failures.into_iter().for_each(|each| verification.merge_from(each));
    Ok(verification)
}
